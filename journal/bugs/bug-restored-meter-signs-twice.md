# restored-meter-signs-twice: a meter that is restored across a boot can sign twice

**A limit.** If a meter's folder is restored from a backup on another machine, in another place or across a reboot, it can sign a second reading for an interval. Nothing is miscounted, and nothing revealed but whether the two are equal. If they differ, operators hold proof against the meter. Wait for the next cutoff before you start such a meter.

**How it showed.** It is what is left of [rolled-back-records](bug-rolled-back-records.md). A process with another `RUNTIME_DIRECTORY` than the one that signed has no copy either. Under a right clock it takes `submit` or a recording, since live samples give no reading for an interval in which the machine booted.

**Cause.** The meter is then in a state that it has truly been in, in which it had to sign.

**Tried.** No rule in the meter can help. Its disk, its empty memory and its clock are those of a meter that has merely booted, and has yet to send this interval's reading. Asking the operators does not tell the two apart, since the first report may be held on its way.
So it must sign in both cases or in neither. Giving up the open interval after each boot would lose every reading of a device that is switched on to submit one, and a clock that is put back would still get round it. A cure needs a counter in hardware.

**Test.** `a_meter_that_is_restored_on_another_machine_signs_no_second_reading` is expected to fail.

**Cost.** None.

**Attack.** The argument was checked by someone else, and holds. A meter that boots from the backup having sent nothing, and one that boots from it having sent a report that is held on its way, have the same disk, memory, clock and datagrams.
The first must sign, so the second does. That the report is the same bytes each time helps only if the reading is. Only the same machine in the same boot, with the folder in another place, could be told apart, and one key in two folders is ruled out anyway.

**Closed as a limit.** A meter that is restored may sign twice. One reading counts, and such evidence may show a restore and not fraud. [The limits](../../docs/limits.md) say what to do. Nothing in the product changed. What was expected to fail now passes, and pins the edge: `a_meter_that_is_restored_on_another_machine_signs_no_second_reading` became `only_a_meter_that_is_restored_on_another_machine_signs_a_second_reading`.
