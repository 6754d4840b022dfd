# The Cortex-M4's firmware reset as it opened its meter

**Fixed.** It overflowed its 18 KB of stack at every boot. Only builds after 3acd3b40 were seen to.

**Found by** the firmware's tests.

**Cause.** All of opening was inlined into `gridsum_open`, whose frame had 8.3 KB. It was held while the committee's file was verified, which takes 10 KB more.

**Fix.** The rest of the opening is a function of its own, which is called afterwards.

**Test.** `test_ram_flash_and_instructions` fails without the fix.

**Cost.** None. The peak is 17,680 of 18,432 bytes, so little is spare.
