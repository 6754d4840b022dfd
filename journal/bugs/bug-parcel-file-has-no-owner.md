# A gateway's file of parcels could be overwritten, or left behind

**Fixed.** Two mesh gateways with the same `--handovers` overwrote each other's parcels, and whole reports stayed in that file if the disk filled or the gateway next started without `--link-kbit-s`.

**Found by** an independent test of the fix of [cut-off-gateway-dies-with-parcels](bug-cut-off-gateway-dies-with-parcels.md). With both gateways cut off and one killed, none of its four readings counted, as before that fix. Four reports were still on the disk 105 s after their cutoff.

**Cause.** The file had no lock. It was emptied by writing a new one, and only by a gateway that used it.

**Fix.** A mesh's gateway holds a lock on `FILE.parcels.lock`. A second waits 10 s, in case the first is stopping, and then refuses to start. The file is removed when it would be empty, which a full disk allows. A gateway without `--link-kbit-s` delivers what it finds there and removes the file, unless another holds the lock.

A file for each gateway was the other way. But a gateway has no name that lasts across a restart, and files would be left with no owner.

**Tests.** `no_other_gateway_touches_their_file_until_it_has_died_and_then_any_empties_it` replaces the expected failure, which wanted both gateways' parcels in one file. `the_parcels_of_a_gateway_that_reaches_no_operator_outlive_its_deaths` now demands that the file is gone, and not only short.
The finder's run was played again. The second gateway was refused, the first one's readings counted, and no file was left on the full disk or by the gateway without the option.

**Cost.** Two mesh gateways can no longer share `--handovers`. Where no lock can be made, a gateway logs that and serves without. One that is stopped for good while it is cut off leaves its file, since it cannot know that it will not start again. The file's old blocks are not overwritten.
