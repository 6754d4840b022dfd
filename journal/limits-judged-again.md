# The limits, judged again

At 3acd3b40, 38 faults were given up: 16 because no fix was thought possible, and 22 as outside the promises. A weaker promise is no fix, so each argument was judged again.

**This is a model's review by reading, and no outside audit.** The model wrote none of the code, and built and ran nothing. It read each bug's entry, or the manual where there is none. It read the code only in part, chiefly where it doubted an argument. No fix below has been tried.

An argument is upheld if two cases that need different answers truly look alike, or if the case takes more than two faults or breaks no promise. "The brief" is the statement of what gridsum must do, as P1 to P10.
**27 are upheld. Two more are sound, but break the brief's words. Nine are not upheld, in whole or in part.**

## Not upheld

| fault | why | fix to try | expected failure |
|---|---|---|---|
| [long-pause-overflows-socket](bugs/bug-long-pause-overflows-socket.md) | Any buffer fills under a flood. But the run had only 10,000 honest meters, whose repeats filled it. A request's kind and counter are in the clear, so the kernel can tell those. It breaks P10, and "however busy that machine is". | Steer polls and repeats to a socket of their own. Size the buffer for first copies by the roster, and not by a constant. | `what_a_pause_overflows_is_counted_as_dropped`: send first copies among repeats that overflow, and demand every first copy. |
| [far-lone-holder](bugs/bug-far-lone-holder.md) | It takes no fault, and 300 dying meters are far below the brief's 10,000. The brief counts every reading that is on time. Five crossings are a choice. | At the cutoff, push the reports that are still uncertified, unasked and up to a bound. That takes one crossing. | `of_hundreds_that_reached_only_an_operator_two_seconds_away_just_some_count`: demand all. |
| [unnamed-disowned-refuse-district](bugs/bug-unnamed-disowned-refuse-district.md) | A passing partition between workers and leads costs a total for good. P8 and P9 allow only delay. | The entry's own: the lead's lane names every slice's meters. | `silent_meters_cost_a_total_only_where_three_workers_never_hear_from_their_leads`: demand the total. |
| [gaps-fill-profile](bugs/bug-gaps-fill-profile.md) | The invoice is marked, but measured quarter hours that cannot be replaced are overwritten, after 21 days of a promised 68. | Keep one point for a quarter hour, with a mark for its gaps that the sieve reads. Or give short intervals more pages. | `a_missed_minute_in_every_twenty_overwrites_the_start_of_a_month_and_marks_it`: demand that only the gaps are spread. |
| [unseen-outage](bugs/bug-unseen-outage.md) | The utility reads a home, against P4. The argument holds for one bare sample an interval. But a gap can be judged by the source's own pace, whatever the load, and Home Assistant and CSV cannot tell of an outage only because nothing asks them. | Take a breaker's state and a count of failures from those sources. Where there is neither, take a gap in a steady source for an outage, which costs those readings. | `a_home_that_is_switched_off_unseen_reads_zero`: give it samples every 10 s and then a gap, and demand no reading. |
| [uncontradicted-sample](bugs/bug-uncontradicted-sample.md), in part | Upheld for a source without power, and for a slewed clock. But power is held only against a register that lags. One that leaps 1.5 kWh in 10 s beside a steady power is contradicted, and still believed. | Hold rises against the power too, with room for a surge between samples. | A new one in the daemon, with such telegrams. The present test has no power, and stays as a limit. |
| [false-register-refuses-district](bugs/bug-false-register-refuses-district.md), in part | Nodes cannot publish. But the argument leaves out waiting, which a mass disowning now does. A town of up to 1,000 meters still loses all totals for good to one bad export. | Wait there too, when a register newly disowns most of the roster. | A copy of `a_bad_export_that_all_operators_share_costs_no_total_and_no_reading_once_it_is_mended` with a small town. The round's test stays as a limit. |
| [flood-delays-node-without-pads](bugs/bug-flood-delays-node-without-pads.md) | Each datagram must be checked, but not all after the cutoff. The brief lets no sender move the deadline, and 15 to 30 s is an estimate that leaves out a slow disk. | Spool by ranges of meters, and check each range once its pads are there. Check only meters that have no place yet. | `a_flood_puts_off_the_end_of_admission_at_a_node_that_gets_its_pads_at_the_cutoff`: demand the same end as without the flood. |
| [idle-restart-shows-load](bugs/bug-idle-restart-shows-load.md) | It shows one bit, and no reading. But S1 says that whether a meter reports shows no load, and the entry admits a fix that was not tried. | Store that the power showed the idle interval to be real, so that no thaw is suspected. Without power, drop the reading at each restart, which costs readings. | `a_restart_after_an_idle_interval_shows_only_whether_the_home_used_over_1100_wh`: demand that all four loads look alike. |

## Sound, but against the brief's words

| fault | why it is sound | what it breaks |
|---|---|---|
| [unmarked-late-upload](bugs/bug-unmarked-late-upload.md) | The node wakes to the same bytes, and the stricter rule lost readings. | P7. It is an open bug. |
| [reboot-waits](bugs/bug-reboot-waits.md) | A site that has restarted looks like one that was restored, and going on could give two totals. | P6: once the node is back, only two are faulty, and no totals come. Only a counter in hardware, or a second anchor elsewhere, is left to try. `beside_absent_operators_a_restart_waits_only_if_its_anchor_could_have_vouched_for_a_spare_and_forgotten` would demand totals where the anchor has only restarted. [The wait for calendars](bugs/bug-reboot-holds-calendars.md) has no deadline, and stays a limit. |

## Upheld: no fix is possible

| fault | why |
|---|---|
| [shallow-reset](bugs/bug-shallow-reset.md) | A register that is put back and one that comes right give the same samples. The other rule overbilled, and the invoice is marked. |
| [transformer-ratio](bugs/bug-transformer-ratio.md) | The data are those of a smaller home. Only the installer knows. |
| [series-misses-bills](bugs/bug-series-misses-bills.md) | One series cannot equal both exact totals and estimated bills. The difference is shown. |
| [blank-last-stay](bugs/bug-blank-last-stay.md) | The exact figure is the leak, and the estimate is marked. |
| [stalled-lone-holder](bugs/bug-stalled-lone-holder.md) | A holder that hands nothing over looks like a liar, so to wait for it gives up P6. P10 asks for three holders for that reason. A push, as for a far holder, might narrow it. |
| [signed-on-others-consent](bugs/bug-signed-on-others-consent.md) | `Signer::consider` skips its own files only after five consents, and still refuses a rival. The same five could have published anyway. |
| [restored-meter-signs-twice](bugs/bug-restored-meter-signs-twice.md) | Its state is one in which it had to sign. One reading counts at most, so P1 holds. |
| [last-digit](bugs/bug-last-digit.md) | Any exact sum shows it, and a digit is no reading. Rounding every register would hide it, but break the promise that readings add up to the registers exactly. |
| exact-totals-leak | P2 and P5 demand exact sums of 50, so P4 cannot hold against 49 colluding meters in any design. The brief leaves that edge to [the threat model](../docs/threat-model.md#how-well-a-total-hides-a-home). |

## Upheld: outside the promises

| fault | why |
|---|---|
| three-liars | The brief allows two. Three shares must open a sum for two liars not to stop it. |
| anchor-goes-back-too | A node with no memory left anywhere is a third fault beside two liars, and nothing honest remains to tell it. `--accept-risk` is a person's choice. |
| [restored-before-shelved](bugs/bug-restored-before-shelved.md) | It takes five faults, which remove every copy. |
| false-syncs | Three disks that lie are three faults, and no program can see it. |
| [rival-handover-on-the-only-route](bugs/bug-rival-handover-on-the-only-route.md) | It takes five operators' keys. Keys that are erased with their epoch would still be worth having. |
| [short-notice](bugs/bug-short-notice.md) | `--at-once` asks that the old key stop counting. To open reports takes three members. |
| mesh-after-outage | All seven are down, and those readings reach no machine in time. |
| unsynced-report | The reading was not saved, and an operator that crashes is not one of P10's three. |
| lost-report-stall | It takes a third fault, and costs no saved reading. No disk holds a stall of any length. |
| coarse-meters-not-counted | Such a meter signs no reading, as is promised, and totals say how many they count. To count it without cover, like a disowned one, would be a feature. |
| five-wrong-clocks | Five faults, and no other source of time. [Three restarts that confirm a jump](bugs/bug-restarts-confirm-jump.md) were a bug of their own. |
| register-fed-by-utility | Whoever alone says which meters exist can invent them, in any design. Two deployments cannot know of each other. |
| statistical-hiding | A bound on a statistical distance gives nobody a reading. The bound itself was not derived again. |
| [slightly-early-reading](bugs/bug-slightly-early-reading.md) | The promise states the 90 s, and no energy is lost. A named interval has no moment to date. |
| lies-within-class | P10 allows exactly this, and estimates are marked. |
| [logs-name-meters](bugs/bug-logs-name-meters.md) | P2 publishes ids, and those errors hold no reading. The security policy was narrowed for this, but the brief asks no more. |
| what-is-public | P2 demands the list and the exact sum, and a bill needs its bands. |
| advice | These are instructions, and no faults. |
