# Keeping hidden branches from being decided, which was not enough

**Current.** Nothing of this is in the product, and [farther-haul](bugs/bug-farther-haul.md) is still open. [Overlapping laps](overlapping-laps.md) later mended most of it.

**Problem.** Liars choose how much a far operator must fetch before it can sign. The cure that was proposed is for seals to name only heads that five operators have signed, so that no hidden branch is decided.

| option | why not, or why |
|---|---|
| Five signatures on each sealed head | Not built. A saved reading must be under every acker's seal, so acks and settling would have to wait for those signatures too. That is one more round trip to the far operator for each. And the last row below shows that it would not keep the deadline. |
| Follow a lane only a little beyond four peers, and not three. | Not built. By argument, beside two silent liars and an operator 2 s away, an honest lane of two million would take a minute to follow. |
| Voters shun *heavy* seals. | [Built](../experiments/heavy-seals.patch), as a way to the same end with no new message. |

The patch has two rules. Both only refuse or delay, so no argument for safety changes.

- For the first 24 s of a vote, nobody proposes or approves a seal that reaches over 631,000 unknown ids in a branch, unless three sealers reach them too.
- An operator that is behind on a lane takes peers' word for its length only while their earlier heads are on its own branch. That is meant to keep honest seals from being heavy.

It also has `ballast`, a liar that knows the first rule. It hides as many inventions as that allows, and fills up with real reports.

## What it gave

In the simulator of load, with two million meters, once each. These are seconds from the cutoff, of 60 allowed.

| liars | 2 s away, 10 Gbit/s | 2 s, 300 Mbit/s | 1 s, 300 Mbit/s | 1 s, a tenth of the meters hoarding |
|---|--:|--:|--:|--:|
| **with the patch** | | | | |
| `shun`, who help with nothing | 17 | | | 30 |
| `haul` | 26 | 26 | 17 | 36 |
| `ballast` | **74** | **80** | 48 | **61** |
| `graft` | **81** | **87** | 49 | **61** |
| **without it** | | | | |
| `haul` | **76** | | | |
| `graft` | **81** | | | |
| `graft` with its fork left out | **83** | | | **61** |

So the patch brings the trials of both expected failures within the deadline, and mends nothing. Against an honest seal that is heavy it would also cost 24 s. It was taken out.

## What we learned

**The delay needs no hidden branch.** In the last row the liars only keep their lanes from the far operator. Those have real reports, and the four other honest operators follow them, so six would sign their heads. No rule on what may be sealed or decided can refuse them.

**Longer replies do not mend it.** With the patch, six times the entries in a reply and a window that grows twice as fast, `graft` took 77 s in the first column and `ballast` 81 s in the second. We did not find out why so little was gained.

Two leads are left, and neither was tried. Half of those lanes' entries declare a loss, which an honest lane seldom does, so a bound on declarations would halve them. And some 280 MB crossed the link for them, since every holder sends a copy.
A chain of the batches' digests would let each send another part.
