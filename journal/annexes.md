# Annexes: two needless refusals, and one more batch

**Current,** but that the sparing of renamed districts [was undone](#why-it-was-undone), and that the meters are now [named in further batches](bugs/bug-full-annex-refuses-district.md). [The protocol](../docs/protocol.md#cover) has the rules.

A refusal is final. Two harmless things caused one: [a renamed district](bugs/bug-renaming-refuses-totals.md), and [leads that could not reach their workers](bugs/bug-unnamed-disowned-refuse-district.md). In both, the lead knew more than its lane could say.

## A renamed district

| option | why not, or why |
|---|---|
| The register gives both names. | Whoever forgets still loses the totals. |
| Wait for a person, as in a mass disowning. | One street would stop all rounds, and the roster's change needs a round. |
| Accept a renaming once the roster has adopted it. | Nodes confirm rows by the register, so that usually changes first. |
| Take the same meters under another name for the same district. | A district that has gone whole to a depot looks the same. 49 of its meters and one home of another would open the pool. |
| **The same, but they give the pool no cover.** | Chosen, and later undone. |

Its own total was thought safe because the register still has all of its meters together, and no other enrolled meter with them. So none is a home beside a depot. That must hold in all rosters that still count, taken together:
one change could bring a home in and the next take the depot out, and the roster between them is never checked by itself. Nodes still page their operators, and add no meter to such a district.

The pool's figure is taken for each sealer, and only then is the third highest chosen. A vote on "renamed" beside a vote on the count would fail. If one honest register sees a renaming and two disown the meters, neither has three.

## Workers that are not told

| option | why not, or why |
|---|---|
| A worker waits for its lead. | A dead lead would stop its other workers. |
| It copies what three peers have named. | Two of those may lie. |
| The lead names the meters, and asks which are listed. | A link that fails one way would stop totals that came before. |
| **The lead names them, and workers send their silent meters unasked.** | Chosen. The lead asks only for what is missing, and waits only if a district would be refused. |

Each sealer's silent meters come off its own count, so the third highest still lies between two honest figures, and none of those is under the listed meters that its register disowns. The decisions fix whether that step is taken, so all leads rule alike.
It is taken only beside an annex, which no earlier program writes. So a round that was decided before an upgrade opens the same sets after it.

The annex is part of the lane's first batch. In a batch of its own, a torn log could lose the mark of a renamed district and keep its cover. So it has [a bound](bugs/bug-full-annex-refuses-district.md), and leads still tell their workers, which has none.

## How it was tried

- Whole rounds have liars that forge annexes, registers that differ, and lost messages.
- The simulator had no registers. Now every seed has a twin with 128 silent disowned meters, one that reports, and a district that is disowned whole. Its judge works out by itself which sets may open.
- The formal model has no cover. To it an annex is an empty batch, as a declaration is, and no rule of saving or closing has changed.

## Cost

- A lane's first batch may take 1.8 MB, where it took 1.3. An honest one grows by 12 bytes for each disowned meter of another slice.
- At each close a further worker passes once more over its slice, and sends its lead 8 bytes for each silent meter, up to 1.6 MB. It sends as much again every 5 s while the round lives.

## Why it was undone

Sparing renamed districts mended refused totals, and caused worse:

| bug | kind |
|---|---|
| [A new home in a depot's district was read](bugs/bug-depot-shows-new-home.md), while the registers could not be. | a leak |
| [So was a home that the registers call `removed`](bugs/bug-depot-shows-removed-home.md). That took no fault at all. | a leak |
| [An export that respells every district no longer waited](bugs/bug-respelt-export-loses-pool.md). | lost totals |
| Names that were swapped were not spared. By reading, nor was a district that a meter left during the notice. | the old bug |

**The wrong guess** was that "all of its meters together" can be read from a register. Every other use of the register errs on the safe side when it is stale or wrong about a meter: it disowns too much, or no less than before. Sparing gave cover *back*, and so needed the register to be fresh, and right about every meter of the district.
Each leak had a patch of a few lines, and the first got one. Nothing showed that there was no third.

| option | why not, or why |
|---|---|
| Patch the second leak too. | A district in a depot and a renamed one still give the same register. Safety would rest on a list of all the ways that a home can be among its meters. |
| Have every renaming wait as a mass disowning. | The roster's change needs a round, and no round opens meanwhile. The one answer that lets rounds go on refuses the totals. A large renaming waits in any case. |
| **Disown them again.** | Chosen. The design is `experiments/spared-renamings.patch`. Later [registers came to give both names](renaming-a-district.md). |

Two things that such a node stored still open:

- **A lane that marks a district.** Nodes still heed the mark, which only ever takes cover from the pool. Otherwise a round that was decided before an upgrade could open other sets after it, and the two could be subtracted.
- **A file of disowned meters that spares a district.** It lacks that district's meters. So the node opens no round until it has read its register.
