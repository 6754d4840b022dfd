# reboot-drops-rotation: a reboot ended that month's rotation

**Fixed.** A machine that rebooted while the monthly rotation waited for a late operator would not try again until the next month, so nobody's keys were renewed.

**How it showed.** By reading. The units have never run under systemd.

**Cause.** The timer notes that it has fired, and the service's retries end with the boot.

**Fix.** The service leaves the file `rotation-due` until the rotation has succeeded, and a path unit starts it while that is there.

**Test.** `test_a_rotation_is_due_after_a_reboot_unless_it_has_finished` runs the unit's own commands for each way of ending, and failed without the fix.

**Cost.** To give a rotation up, an operator must remove that file.

**Attack.** Only read. A reboot in the moment between a rotation's success and the file's removal starts another, which waits for the other operators. Nothing else was found.
