# floor-lost-at-restart: a meter's program forgot the time when it was started again

**Fixed.** While the operators were paused across a cutoff, `submit` without `--interval` and a daemon that had just restarted sent no report, and lost the reading, though they had a receipt from the interval before.

**How it showed.** In the case `real-fresh-meters`, all seven nodes were paused from 5 s before a close to 2 s after its cutoff. 200 of 240 real meters were told `late`. Only the daemons that had run on were counted.

**Cause.** It came with [banked-reports](bug-banked-reports.md). The floor was only in memory, so each new process had to hear three operators.

**Fix.** The folder has a file `floor`, with the time and its uptime. Its checksum is keyed, and covers the boot and the newest committee, so it is void after damage, a boot or a handover. A new process thus knows no more than one that ran on.
A recording neither reads nor writes it, since its uptime is its own. A container's offsets of the uptime are now part of the boot's id. Formatting removes the file, so that an old floor [takes nothing back](bug-format-taken-back.md).

**Test.** `a_second_submit_sends_its_report_though_nobody_tells_the_time` failed without the fix. `a_new_process_of_the_same_boot_need_not_hear_the_time_again` has the folder alone,
and `a_kept_floor_dates_nothing_early_nor_after_a_boot_or_damage_or_a_handover` its bounds. The case then counted all 720 readings, and none was told `late`.

**Cost.** A write of 32 bytes, not synced, whenever the floor rises, which is usually once in an interval. The firmware is as it was.

**Attack.** Only read: a kept floor under another boot, committee or recording, an uptime that has gone back, and two processes that share the file. None dates a reading early. A handover still voids the floor, so a meter that follows one just before the operators are paused has to wait for them. That was not run.
