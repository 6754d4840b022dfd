# On a tight link, `submit` meets each rotation unprepared

**Open.** Meters that use only `submit` on a shared link with under 8,000 bytes each in the window all need a handover at once when it holds, and can then lose every reading for hours or for good. Use `run` there, or give them the new committee file when it takes over.

**Found by** the model of a collector. All of 60 meters on 15 kbit/s, beside two dead operators, lost each of the 11 readings that were played after the rotation. Before [the link was spared](bug-handover-questions-fill-roomy-link.md), 56 to 60 did, and up to 27 in each interval of the notice.

**Cause.** `submit` ends with its answer, before the quiet time in which such a link carries handovers. Once its report is refused it fetches in haste, as do all the others. It ends before three operators have served it, and the next run starts from nothing.

**A fix to try.** Keep in the folder which operators have served which handover, and let a share of the runs stay for one turn in the quiet time. It was not tried.

**Test.** `meters_that_run_only_for_each_reading_lose_none_to_a_rotation` is expected to fail.
