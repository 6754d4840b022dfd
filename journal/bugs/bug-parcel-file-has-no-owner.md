# A gateway's file of parcels can be overwritten, or left behind

**Open.** Two mesh gateways with the same `--handovers` overwrite each other's parcels, and whole reports stay in that file if the disk fills or the gateway next starts without `--link-kbit-s`.

**Found by** an independent test of the fix of [cut-off-gateway-dies-with-parcels](bug-cut-off-gateway-dies-with-parcels.md). With both gateways cut off and one killed, none of its four readings counted, as before that fix. Four reports were still on the disk 105 s after their cutoff.

**Cause.** The file has no lock. It is emptied by writing a new one, and only by a gateway that uses it.

**A fix to try.** Have a second gateway wait for a lock, remove the file when it would be empty, and do so at any start.

**Meanwhile.** Give each gateway its own file, and delete `FILE.parcels` when you retire one.

**Test.** `nor_are_they_lost_if_another_gateway_is_given_the_same_file` is expected to fail. The reports that stay have none.
