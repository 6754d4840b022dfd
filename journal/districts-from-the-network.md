# Districts from the network's own tree

**Current.** [The manual](../docs/reading.md#areas) has the procedures.

Networks want a total for each transformer, but most feed fewer than 50 homes. Joining them by hand does not go for 2.4 million meters.

## How large

The chance that a district has under 50 readings in an interval, if meters are missing independently:

| meters | 1% missing | 5% | 10% |
|--:|--:|--:|--:|
| 50 | 0.39 | 0.92 | 0.99 |
| 57 | 1e-7 | 0.007 | 0.21 |
| **63** | 2e-15 | 2e-6 | 0.003 |
| 72 | 2e-28 | 4e-13 | 3e-7 |

The alarm for an outage goes at 10%, and 63 holds until about there. A district is called too small only under 57, or one demolished house would force a merger.

## Which neighbours

An export has no geography. So neighbours are transformers on one feeder, in the order of their names. Packing them by size would give more districts, but would join the ends of a long line. That was not measured.

A feeder under 63 must share a district. Leaving that district outside both feeders would make the larger one's sum short, and nothing would show it. So the two become one area, and every area in the tree is exact.
A substation under 63 stays a district that is refused, since joining it would cost its neighbour its exact sum.

## Next month's export

Two plans cover different intervals, so no subtraction gives a reading. But homes that change district show as a step in two totals, and anyone who can edit the export could steer which. Each move also needs five operators' approval.

A made-up network of 2.4 million meters lost 0.2% of them, and gained as many:

| the second plan | meters with another district | groups parted from their neighbours | of up to five homes | of one |
|---|--:|--:|--:|--:|
| afresh | 27,180 | 200 | 48 | 16 |
| **keeps the roster** | 0 | 0 | 0 | 0 |

So the command must be given `--roster` or `--first`. It reads the roster and not its own last output, which may never have been adopted. With `--allow-moves` a small district is merged whole, and a large one is never split.
A lone home that was switched to another feeder does move alone. The operators' review shows that as it does any move.

Two faults on the way:

- Feeders were first joined only while one was small. Random networks showed that a small one which then grew made its old meters misplaced, though nothing had been switched. Now feeders stay joined while whole transformers of both share a district. Single meters join none, or each month's corrections would chain a substation's feeders together.
- A substation whose region was blank in some rows became two, each short. That is now refused.

## Time

One core of a busy machine, in a release build of the library, with shuffled rows and ids of 17 characters:

| meters | reading | planning | writing | in all |
|--:|--:|--:|--:|--:|
| 240,000 | 0.41 s | 0.02 s | 0.25 s | 0.7 s |
| 2.4 million, in 18,871 districts | 4.1 s | 0.4 s | 1.7 s | 6.1 s, and 213 MB |
| the same, with the roster | 6.8 s | 0.4 s | 1.5 s | 8.7 s |

It runs once a month, so the reading was left as it is.

## Reference

These details hold for version 0.3. [The manual](../docs/reading.md#areas) has what a user needs of them.

Each area has a district's columns, with its name as `district`, and these. Add up rows of one level only.

| column | holds |
|---|---|
| `net_wh` | the sum, unless one of its districts is refused |
| `partial_wh` | the sum of those that have a total. An exact one would give the refused district away. |
| `missing` | the refused districts |
| `level`, `parent` | its place in the tree |

Most transformers feed fewer than the 50 homes that a total needs. `gridsum districts` joins small ones on their feeder, in the order of their names, until they have 63 meters. A fifth can then be missing; `--missing-percent` changes that.
A feeder that is too small is joined with another, as in `F2 +1`, and so are two whose transformers come to share a district. Nothing is joined across substations, so each of those is an exact sum.

A home that moves between districts shows as a step in both totals, so a later run moves none. New meters join their transformer's district, and new transformers a neighbour's or their own. A whole district on another feeder only changes the tree.
