# stalled-sums-fill-mirror: running sums were charged to nobody

**Fixed.** Requests for `/v1/energy` that were never taken held 15 times what they were charged.

**How it showed.** With 400 districts, 4,000 such requests were charged 18 MiB and took 268.

**Cause.** A request keeps a sum for each district between two chunks.

**Fix.** It is charged 256 bytes for each.

**Test.** `a_request_for_energy_is_charged_for_its_running_sums` fails without the fix. In the first reproduction the mirror grew by 47 MiB, which is
the address's share.

**Cost.** None.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.
