# A short hold-up moved a sample beyond the tolerance

**Fixed.** A sign of life or a telegram without a time of its own that was held up only briefly was dated by its arrival, so if its source then died, older values than the tolerance allows stood for a boundary.

**Found by** a search for the siblings of [hang-moves-boundary](bug-hang-moves-boundary.md). It was played only in virtual time.

**How it showed.** Signs came every 10 s. The one from 50 s before a close came 25 s late, and was the last. It stood for that close, so the reading was 851 Wh for 900, and the next had the rest. Telegrams gave 861 Wh.

**Cause.** [The rule for backlogs](../backlogs.md#reference) lets a sign be late by the tolerance, and a telegram [by twice that](../../docs/meters.md#late-telegrams). The core allowed the tolerance on top.

**Fix.** The source says how far each arrival is behind its pace, which is the median of the last 64 gaps. A sample that may so be from before a boundary's tolerance is dated just outside it, and cannot stand for that boundary.

| option | why not, or why |
|---|---|
| Take every sign and telegram to be as old as it can be. | A sound dongle that passes on a telegram in 45 s would lose two boundaries in three. |
| Leave the sample out, as a stand-in is. | It is a real sample. Merged movements can pass for coarse steps, which depends on the load. |
| Date every late sample back. | One that was only written late would then be too new for the boundary before it. |
| **Go by the pace, and date it outside the tolerance.** | Chosen. The core still hears each movement, and it goes by times alone. |

Arrivals cannot show a delay that stays the same, or grows evenly. One that has lasted for twice the tolerance passes for the source's new phase, and lateness under a second is ignored.

**Test.** `a_last_sign_that_was_held_up_moves_no_boundary_beyond_the_tolerance` and `nor_does_a_last_telegram` fail without the fix. The second also demands that an idle home sends the same reports at the same moments. `a_slow_dongle_that_keeps_its_pace_is_not_taken_to_be_late` guards against silence.

**Cost.** Such a hold-up now costs the reading on each side. So may a sign or telegram that was lost in the minute before the source's last, since that looks the same.

An independent test found that punctual signs or telegrams pass for late if they come in pairs, or after their pace has slowed, since the median gap is then too short. No sample from before a close then stands for it. At intervals of a minute, 4 of 11 readings were late after a change from 1 to 28 s.

## Signs in bunches are not this

Rows and signs that were passed on every 7 s, at intervals of 10 s and a tolerance of 4 s, gave 130 Wh for 100. Plain rows every 7 s, each with its true time, give 140 Wh on the same real programs. Both are what the register moved between two samples within the tolerance. The readings between span 7 s, and are refused as too short. So samples should be much closer together than an interval.
