# invented-past: the utility put an epoch of its own before the first ceremony

**Fixed.** The utility could invite operators to a ceremony after a committee of its own. Their registers were then ignored in silence, and it read a home among 49 invented meters.

**How it showed.** Seven operators ran the guide's command with `--register`, and went on to sign a total of 1,234 Wh, which was one home's reading.

**Cause.** `Grounds::check` passed any plan after epoch 0, and no node held the roster that it inherited against its register.

**Fix.** An operator takes part in a later ceremony only if `f + 1` of the new members stay from the committee before, so that one of them is honest. Otherwise it must say `--take-utilitys-word`.
The register is not asked there: the host need not show the rows that were adopted since the first roster, and one stale row would give the utility a veto.
A committee that began with too many liars could still pass its roster on, a few seats at a time. So each node also counts the enrolled meters that its register lacks, and `GridsumMetersUnregistered` tells its operator.

**Test.** `newcomers_take_no_roster_from_a_past_for_which_too_few_stay_to_vouch` fails without the fix. In the first reproduction the operators now refuse before the roll call.

**Cost.** To replace more than four operators of seven at once, each member of the new committee must check the roster by hand and give the flag.

**Attack.** Only read. A plan with a later epoch and no earlier files is refused, by relay and by folder. An earlier file needs every member's signature, so an honest key cannot be listed in an invented one. No road was found.

**Attack by running.** The real commands were given plans after a committee of puppets. A newcomer refused when 0, 1 or 2 of seven stayed, 1 of four, or 3 of ten, when the three were from an epoch before the last, and when the earlier files were taken away. It took part when 3 or 4 of seven stayed, or 2 of four, which is more liars than such a committee withstands.
