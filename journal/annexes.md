# Annexes: two needless refusals, and one more batch

**Current.** [The protocol](../docs/protocol.md#cover) has the rules.

A refusal is final. Two harmless things caused one: [a renamed district](bugs/bug-renaming-refuses-totals.md), and [leads that could not reach their workers](bugs/bug-unnamed-disowned-refuse-district.md). In both, the lead knew more than its lane could say.

## A renamed district

| option | why not, or why |
|---|---|
| The register gives both names. | Whoever forgets still loses the totals. |
| Wait for a person, as in a mass disowning. | One street would stop all rounds, and the roster's change needs a round. |
| Accept a renaming once the roster has adopted it. | Nodes confirm rows by the register, so that usually changes first. |
| Take the same meters under another name for the same district. | A district that has gone whole to a depot looks the same. 49 of its meters and one home of another would open the pool. |
| **The same, but they give the pool no cover.** | Chosen. |

Its own total is safe because the register still has all of its meters together, and no other enrolled meter with them. So none is a home beside a depot. That must hold in all rosters that still count, taken together:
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

- Whole rounds have liars that forge annexes, registers that differ, and lost messages. Real nodes play a renaming.
- The simulator had no registers. Now every seed has a twin with 128 silent disowned meters, one that reports, and a renamed district. Its judge works out by itself which sets may open.
- The formal model has no cover. To it an annex is an empty batch, as a declaration is, and no rule of saving or closing has changed.

## Cost

- A lane's first batch may take 1.8 MB, where it took 1.3. An honest one grows by 12 bytes for each disowned meter of another slice.
- At each close a further worker passes once more over its slice, and sends its lead 8 bytes for each silent meter, up to 1.6 MB. It sends as much again every 5 s while the round lives.

## What an attack found

- [A new home in a depot's district could be read](bugs/bug-depot-shows-new-home.md).
- An export that respells every district is no longer a mass disowning, so nothing waits, and the pool is refused for good. That is not mended.
- A renaming that reuses another district's name is not spared during its notice. Nor is that.
