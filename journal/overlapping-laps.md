# Overlapping laps: where a far operator's 80 seconds went

**Current.** It mends most of [farther-haul](bugs/bug-farther-haul.md), which has the figures.

**Problem.** Beside two liars, an operator two seconds away delayed the totals to 76 or 81 s after the cutoff, [even with no hidden branch](heavy-seals.md). We traced every message to and from it.

| seconds | `haul` | `graft` |
|---|--:|--:|
| sealing, and learning that the branches exist | 14 | 11 |
| three laps in which the window grows from 0.5 to 24 MiB | 12 | 12 |
| eleven or twelve laps of 24 MiB, each a round trip of 4.1 s | 50 | 49 |
| the vote and the sums | | 9 |

Neither the link nor a thread was busy. Two lanes take 288 MB, a reply holds 24 MiB, and the next request had to name the head that the last reply had brought. So four holders each sent the same 6 MB a second.
We had guessed that the cure lay in what may be sealed.

| option | why not, or why |
|---|---|
| Longer replies | Each queue between two peers holds 32 MiB, and a reply is made in one go on the round's thread. |
| Each holder sends another part. | A part cannot be checked until all newer ones have come, so liars could fill the memory. It needs a chain of digests first. It is still the lead for narrow links. |
| **Ask the same holder for the next part before the last has come.** | Chosen. A request names the part by its count of entries. Parts come in order, so nothing unchecked is kept. |

A holder is asked so only once its own laps show that it could fill more than the longest reply. Laps are then as far apart as its bytes took, and at least 1.25 s. That is what its budget at the asker allows, and is within its share of the link at two million meters.
The simulator scales neither of those, so it would have shown a shorter spacing as a gain. If a reply leaves a gap, the next lap begins at the head again.

Nothing changes in what is followed, sealed or decided, so the formal model is as it was. It was not measured on real links.

**Cost.** More copies are on their way when a branch is complete, or a gap shows. In `haul` the far link carries 842 bytes a meter, where it carried 590.
