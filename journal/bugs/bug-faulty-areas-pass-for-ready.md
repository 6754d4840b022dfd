# The feed said that it was ready while its areas had a fault

**Fixed.** One bad row in the file of areas gave one line in the log, and nothing else. The feed went on by the last sound file, so a switch was not followed, while both substations' figures were `good`. Its next restart would have failed.

**Found by** [a utility's second week](../a-utilitys-second-week.md).

**Cause.** The fault was logged, and not kept.

**Fix.** Until the file is sound again, `/readyz` says so, `gridsum_feed_areas_faulty` is 1, and an alert fires. The figures still go out, since to stop them for a typing error would cost more.

**Test.** `test_a_feed_says_so_for_as_long_as_its_areas_have_a_fault`.

**Cost.** A control room that watches only MQTT or Modbus is not told.
