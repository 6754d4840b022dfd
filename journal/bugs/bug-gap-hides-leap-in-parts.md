# gap-hides-leap-in-parts: a leap in parts is billed as exact if a gap follows its fall

**Fixed.** If a register gained too much over several intervals and fell back after the period's end, and no sample came until the home had used as much as it fell, the invoice was too high and was marked exact.

**How it showed.** In an attack on [leap-in-parts](bug-leap-in-parts.md). With a gap of six hours after the fall, 692 kWh were stated for 672. Without the gap the statement is marked.

**Cause.** `RegisterHistory::observe` takes any rise to the old level by half the fall's depth for a jump back, however long it took. The fall then counts as a dip, and only a step as large as all of it is doubted.

**Fix.** The meter no longer works out from a list of falls which points they speak against. It counts *contradictions*, and each point of the load profile carries the count. A stay whose last point has another count than the present is marked.
Nothing that follows a fall takes its count back, and the count cannot overflow. The four fates of a fall are gone. The list is kept only to watch for a register's return, and to take a leap off if its meter is replaced.

The same mistake hid a return: a gap's energy passed for the jump back from a dip, and the true jump was then billed as exact. So did one jump that passed for the return from two dips.
A rise over a gap now ends no watch, and a jump ends only one.

**Test.** `a_leap_in_parts_is_not_stated_as_exact_though_a_gap_follows_its_fall`, which is the first reproduction, `the_return_from_a_dip_is_not_stated_as_exact_though_a_gap_has_passed_for_it` and `in_lives_of_tangled_faults_each_statement_is_right_or_marked`.
All fail without the fix. The random towns from seed 20,000 on play such faults.

**Cost.** Any fall between a period's end and its call marks that period's invoice, also a dip or a reset that left it right. Only the stay's last interval is marked for an earlier leap within the class, where the leap's own was too.
A point's first number in a page holds the count's difference. The outbox's record has 22 more bytes, and one less for each fall. The first fall after a point costs a write. With the fixes beside it, the Cortex-M0 image grows by 3.3 KB.

**Attack.** A second generator and oracle, `in_lives_of_overlapping_faults_each_statement_is_right_or_marked`, overlaps dips, leaps, freezes, steps and boots, and states each week soon after its end.
The count held. [A leap passed for a return](bug-leap-passes-for-return.md), [a thaw was not counted](bug-seen-leap-billed-as-exact.md), and [a lost outbox forgot a dip](bug-lost-outbox-forgets-dip.md). No faultless life was marked.
