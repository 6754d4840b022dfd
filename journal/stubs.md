# Stubs that no keys can open

**Current.**

**Problem.** An audit needs each listed report's `C_0`, and its meter's signature on it. The first stub was the whole
report less its proof, so it also had the nonce and the offset. With those and three operators' keys, the reading falls
out. Anyone may download stubs, and a bundle is meant to be kept for years, so one later theft would have opened every
archive. We knew, and had written it down as a limit.

**Choice.** The meter signs `(epoch, meter, interval, class, C_0)` and one hash of everything else. The blinding in `C_0`
is a sum of masks, each a hash of a pad and the nonce. A thief of all keys has the pads, but must still guess 128 bits
for one meter and one interval: masks are keyed by both, so a guess at one target says nothing of another.

**Weighed, and not built.**

| option | why not |
|---|---|
| Publish only `C_0`, unsigned | Five operators could then list readings that no meter sent, and the audit is meant to catch even seven. |
| A second signature, on the public part | 64 more bytes on the meter's link, and a second check for every report. |
| Move the hidden fields together in the report | One slice to hash in place of four, and the same number of BLAKE3 blocks. Not worth a new layout. |
| Keep the count of commitments in the stub | The audit checked it, but only `C_0` bears on a total. Without it every stub has one length. |

**Measured,** with seven operators:

| | before | after |
|---|--:|--:|
| a stub | 262 bytes | 149 |
| a household's report | 680 bytes | 680 |
| the stubs of a demo's interval, 1,995 meters counted | 522,690 bytes | 297,255 |
| its bundle, with the roster and the list | 753,689 bytes | 527,328 |
| parsing a report: the best of six runs, on a busy machine | 1,649 ns | 1,675 |
| the same: the runs' medians | 1,724 to 1,851 ns | 1,728 to 1,986 |

Parsing was expected to get faster, since an allocation went. It did not: both forms hash 14 blocks, and the new one in more pieces.
Hashing slices of the wire bytes might win back 0.1 µs, but would define the digest twice.

**Where else a hidden field could show.**

| place | holds |
|---|---|
| lists, receipts, answers | the id, a hash over the hidden part's hash. Testing a guess against it takes the nonce too |
| evidence of two readings | two stubs |
| evidence of bad sums | sums of `C_0` to `C_f` over whole districts, and no nonce |
| the published blinding | a sum of masks, which again take the nonces |
| logs | nothing, but `Report` and `Header` would have printed it all under `{:?}`. They no longer do, and the [search of the logs](secrets-in-logs.md) looks for these fields |

**The test** holds all 21 coalition secrets, reads every route that the OpenAPI document names from all seven operators,
and adds a bundle, receipts and evidence. It tries every 16 bytes in all that as the nonce, with the *right* guess, and
cannot confirm it. Given the old stub's header, the same code confirms the reading and refutes its neighbour. Its first
form waited for nothing and assumed that the nodes would serve a stub of both of a meter's two readings; on a busy machine
they did not, so the test now makes that evidence itself.

**What remains.** Whole reports cross the network, and lie on each node's disk for 8 intervals. Whoever records them and
later steals three keys reads them, as does whoever gets a meter's seed.
