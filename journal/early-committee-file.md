# A meter whose committee has yet to take over

**Current.**

## The problem

A committee file has no first interval. A meter that was set up with one during its notice dealt every reading to it, and lost them all for up to three hours. An independent test of the meters lost 9 of 9 on each of two routes.

## The options

| option | why not |
|---|---|
| Print only the committee in charge. | Done too, but files that were printed already, and the ceremony's own, stay early. |
| Put the first interval in the file. | It is not known when the file is signed, and the meter would still lack the keys to deal to. |
| Have the new committee sign its first interval. | The safest, but nodes and gateways would need a new exchange of signatures. |
| **Fetch the predecessor.** | Chosen. The file names its fingerprint, and its own signatures prove the handover. |

## Reference

Servers answer for the epoch `e + 2^30` with the handover to `e`, holding the file of `e - 1`. A meter asks for it after a refusal, and needs the same witnesses as for a handover.

The predecessor's keys may have leaked since, and could sign a handover at a later time. A recent file used to rule that out. So the meter asks only until it has a receipt and [no earlier reading waits](bugs/bug-late-first-reading-never-answered.md), takes no adoption that lies in the future, looks back once, and deals only the intervals of one notice to the predecessor. Whoever has five of those keys, and is all that a new meter hears, can thus open that many of its readings.

The search takes 2.1 KB of flash, so the Cortex-M0's image with billing leaves out the feature `early-committee`.

## Room in the Cortex-M0

The image had 448 bytes to spare under its limit of 253,952, and the meter's other fixes added 4.7 KB.

| change, in order | code, bytes |
|---|--:|
| all fixes | 260,256 |
| without this search | 258,144 |
| one time poller for both committees, a tag in place of a stored sample, and other limits on inlining | 254,416 |
| no hoisting of loads or strength reduction, shorter merged tails, and C's own `memset` | 252,192 |

libgcc's arithmetic made a report's branches depend on the secrets, which the test of constant time caught. Taking `inline(always)` off BLAKE3's rounds by an option of LLVM had no effect. A report takes the M0 about 83 million instructions.

Later fixes brought the image to 256,160 bytes. `curve25519-dalek` has two reductions of scalars, and `verify_strict` needs the one that meters can do without. So `PublicKey::verify` now applies the same rules itself, and a test holds it to `verify_strict` on crafted signatures. With one more option of LLVM, that saves 4.5 KB. No other option saved over 400 bytes.
