# A swap that was planned anew three hours ahead lost its overlap

**Fixed.** If another device was planned for a swap only just three hours ahead, as the runbook allows, the device on the wall stopped counting at the planned time. A late visit lost each reading until then, and nothing said so.

**Found by** an independent test of the operators' tools, in which two homes whose visits were four intervals late each lost four readings.

**Cause.** `roster sync` enrols the device on the wall again before the new one, since only one former key counts. It did so only if the new one could still hold from its date, which takes a notice and an interval. If the first row was put off by an interval, the next plan dropped it.

**Fix.** It also does so if the new device then holds one interval after its date, since the visit costs that interval anyway, and with two more that liars can add. The command then names the row as late.

**Test.** `the_device_on_the_wall_stays_the_former_if_another_is_planned_just_a_notice_ahead` fails without the fix.

**Cost.** A punctual visit that was planned anew with up to two intervals less than a notice loses one reading more than before. With still less warning, the old device stops when the new one holds, as before.

**Rerun.** Eight swaps were planned anew 12 or 13 intervals ahead, on seven real nodes. Before the fix three homes lost nine readings. After it one punctual home lost two, and was named. Intervals lasted 2 s, so each change took two of them, and not one.
