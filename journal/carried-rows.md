# Carrying rows past the operators' own amendments

**Current.**

The utility signs rows for one place in the history. Operators end overlaps and hand over by themselves, and that [took the place of rows that waited](bugs/bug-waiting-rows-displaced.md).

| option | bytes more | why not, or why |
|---|--:|---|
| The utility signs for the coming places too. | 64 a place | An announcement cannot be foreseen. |
| It signs for a chain of rows alone. | 0 | Every change would have a new format, and rows that wait during an upgrade would not gain. |
| The warrant names the place that was signed for. | 40 | A digest leaves the warrant out. A liar could give a node copies whose warrants are each good and do not form a chain, and that node could then not follow the adoption. |
| **The amendment names it.** | 41 | Chosen. The operators sign for that too, and only carried rows have the new form. |

Five operators gain only time by it. They can carry nothing past other rows, so no run is adopted twice, or on another roster than the utility saw. They cannot join pieces of two runs, since the places that were signed for must form a chain. And nothing passes a committee with another key for the utility, even if a later one brings the first key back.

Nodes tell each other of an application for as long as it can be carried. So a withdrawal reaches a node that was away, and a newcomer hears of the rows.
