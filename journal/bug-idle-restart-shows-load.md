# idle-restart-shows-load: a restart just after an idle interval shows one bit of the load

**Open.** Whoever can restart the meter's process without a boot, in the interval after one in which the home moved no energy, can learn whether it has since used over 1.1 kWh. That reading is then missing, and a statement is marked. Let nobody outside the home restart the program.

**How it showed.** It is what is left of [marks-show-load](bug-marks-show-load.md). A power cut does not do it, since that interval has no reading in any case.

**Cause.** A frozen reader that thaws at a restart gives the same samples, and [its reading must not be sent](bug-unseen-leap-billed-as-exact.md).

**Tried.** Nothing was built, since each way has a worse cost. To believe the rise would put a wrong reading in a total. To drop the reading after each idle interval would show that one's reading, and to drop it at each restart would cost sound homes readings.
To judge by the last sample before the restart would believe a thaw that came while the program was down for a few minutes.

**Test.** `nor_does_a_restart_after_an_idle_interval` is expected to fail.

**Cost.** None.
