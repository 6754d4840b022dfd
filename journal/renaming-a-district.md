# Renaming a district

**Current.**

A register disowns a meter to which it gives another district, so [a renaming cost every total](bugs/bug-renaming-refuses-totals.md) until the roster and the registers agreed. [Guessing at renamings](annexes.md#why-it-was-undone) leaked twice, since a district in a depot looks the same.

| option | why not, or why |
|---|---|
| Open a refused district later, once registers give it cover. | The utility runs 49 meters in a depot beside one home, and then fits them. Today's register gives cover to yesterday's list. |
| A second district on any meter's line | The utility then chooses which meters go by which, and [refitted ones stay](bugs/bug-refitted-meters-stay.md). |
| A second name with an expiry | A stuck interval can outlast any date, and the refusal is final. |
| **A second name for one whole district, which counts only while the roster lacks the first** | Chosen. The register's keeper vouches for it, and no node guesses. |

## Reference

- Every complete line of the district has the same `also`, which is no other district's name or `also`. Otherwise the register is refused whole. So two districts swap their names by way of a third.
- While the roster has both names, the meters under the second are disowned. So the column serves no merger, and no move of a part.
- A renaming is a move, and so waits for a person. The utility cannot start a district's allowance again by renaming it to and fro.
- Approved or not, no node signs for rows that would put both names in the roster. Nor does it for rows that move all of a district to one new name, if its register would disown them for that or cannot be read.
- A district may still follow a register that has only its new name. Its totals are being refused by then, and the alternative is to ask the keeper to give a depot the district's name.

`also` is read apart from the other columns. Among them, the check for misspelt headings would have refused every register with a column `DSO`.

**What is left.** A register that is renamed without the column, or loses it while an interval under the old name is open, is [a false one](bugs/bug-false-register-refuses-district.md).
