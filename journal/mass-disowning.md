# Telling a depot from a bad register by its size

**Current.**

Meters that registers disown give no cover. But a register that all operators share could then stop every total, so a district that listed 90% was exempt, and [49 meters in a depot could expose a home](bugs/bug-district-taken-away.md).
That entry argued that no fix was possible, since nodes see the same in both cases. That is true of one district, and not of the roster: the mistake that matters is large, and the attack that is cheap is small.

| the exemption holds | meters that a utility needs, of two million | a bad export of the whole register |
|---|--:|---|
| always | 49 | stops no district that lists 90% |
| never | no number is enough | stops every total |
| if the decided counts disown over 5% and over 1,000 | 100,001 that are disowned, of which 49 report | stops no district that lists 90% |
| **if the discounts add up to that** | 100,001 that are disowned and report | the same |

The last was chosen. Counts include silent meters, so a utility could have reached the mass by never applying to remove what it scraps in a roll-out. Discounts are of listed meters, and are fixed by the same decisions.

**The price.** A register that is false by less than the mass can stop whole districts. Of 400 districts of 5,000 that is 26, since each takes 3,751 meters. Of districts with barely 50 meters it can be nearly all.

**Readers** refused `disowned` at 90%, and cannot see discounts. They can see the least discount that would explain each such refusal, so version 2 of their rule adds those up, and rejects a sum that is a mass.
It allows all that version 1 did. So totals carry no number for it, and stored ones verify unchanged. A number in the terms would have left every running committee exposed until its next ceremony, and a new reason for the refusal would have changed four formats and let no reader check more.

Nodes of the two versions would open different sets, so the protocol between peers has a new version.
