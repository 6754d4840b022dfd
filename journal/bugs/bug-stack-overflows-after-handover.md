# The Cortex-M0's firmware could not boot once it had followed a handover

**Fixed.** With a handover in its flash, the image for the Cortex-M0 overflowed its stack of 18 KB in `gridsum_open`, and so at every boot.

**Found by** giving the Cortex-M4 the M0's options for small code, to free flash. The test of a reboot after two handovers then failed. It had only ever run the M4's image, and the M0's of bee6d361 failed it too. Earlier images were not tried.

**Cause.** One function opened the meter and built the device around it. Those options keep large frames apart, so its 6 KB lay under the meter's, the epochs' and the 7 KB of checking a committee's signatures.

**Fix.** The device is built in a function of its own. The peak is 17.3 KB on all three images. The M4 with billing has the options too, which give it 9 KB of flash.

**Test.** `test_the_stack_holds_a_boot_after_handovers`.
