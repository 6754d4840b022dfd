# One meter stopped the example head-end for the whole fleet, and small meters got no answers

**Fixed.** It takes only a mailbox of the right kind and length, waits for no slow meter, and writes in blocks.

**Found by** a review and an independent test of d9c22dcf.

**How it showed.** A meter that answered with the number 70,000 ended the run. One whose blocks never ended held every other for ever. A meter that takes 256 bytes at once saved no reading, and a SET that was refused passed for done.

**Cause.** The answer was not checked, each round waited for all meters, and `dlms-cosem` has no SET in blocks.

**Fix.** A round carries the mailboxes that have come within 5 s, and slower meters join a later one without being waited for again. With 1 s, the test of a polled fleet failed on a busy machine, probably because its short visits ended before the slower meters had a round. A deadline for each exchange would still have let one meter slow every round to it. The end of a visit closes what is left. Blocks are written by the example itself, and have met only stand-ins. Several SETs would not do, since one datagram can be longer than an APDU.

**Tests.** `tests/test_head_end.py`.

**Cost.** A thread for each meter of a visit, up to 1,000.
