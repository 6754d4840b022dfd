# A full mesh whose timetable has no quiet time loses readings to a rotation

**Open.** If the cutoff is within an eighth of an interval of the next close, a full mesh beside two dead operators loses up to 6% of its readings during a rotation. Some meters then lack the handover when it holds, and lose every reading until they have it. Choose a cutoff that leaves a quiet time.

**Found by** the model of whole devices, with 40 meters on 2 kbit/s and a cutoff of 880 s. Eight seeds lost 2 to 36 of 560. Before [the single sender](../one-sender.md) that case lost 10 of 440. With its first build, two seeds lost none, and what changed since was not found.

**Cause.** By reading, such a timetable counts as quiet throughout, so the budget's 70% of the link comes on top of the readings and their receipts. The queue then holds up answers with the time, and further requests for it take up to 5,000 of the 5,625 bytes that a meter has in an interval.

**Tried.** Not to ask for peers' fresh times on a tight link lost 5 to 38, so those are not the cause. A smaller budget is worse, since fewer meters get the handover: a mean of 14 at 70%, 18 at 60%, 35 at 50% and 70 at 30%.

**A fix to try.** Keep upkeep out of the window there, or have the ceremony refuse a mesh such a cutoff.

**Test.** `a_timetable_with_no_quiet_time_loses_nothing_to_a_handover` is expected to fail.
