# Telling a depot from a bad register

**Current.**

Meters that registers disown give no cover. But a register that all operators share could then have every total refused, and a refusal is final. Nodes see the same in both cases.

## The first two rules

At first a district that listed 90% was exempt, and [49 meters in a depot could expose a home](bugs/bug-district-taken-away.md). The second rule went by size: the mistake that matters is large, and the attack that is cheap is small.

| the exemption holds | meters that a utility needs, of two million | a bad export of the whole register |
|---|--:|---|
| always (version 1) | 49 | stops no district that lists 90% |
| if the decided counts disown over 5% and over 1,000 | 100,001 that are disowned, of which 49 report | the same |
| if the discounts add up to that (version 2) | 100,001 that are disowned and report | the same |
| never | no number is enough | refuses every total, for good |
| **never, and a mass waits for a person (version 3)** | no number is enough | delays every total |

The wrong guess was that 100,001 meters are out of a utility's reach. One that replaces its fleet has that many in its depots.

## Where to wait

| option | what stopped it |
|---|---|
| After the decision, before the shares leave. Each operator then picks the strict or the sparing ruling. | An operator signs one root. If three confirm and four reject, neither root gets five, and the interval is stuck for good. One operator's wrong "reject" gives two liars their third share. |
| The same, with an exchange of verdicts until five agree | Liars can show five for each side once one person changes their mind. That takes a second agreement. |
| Before the lead's seal, with a later batch that lowers its counts | It is sound, and receipts would go on. It takes a new kind of batch, a new protocol between peers, and so an upgrade of all nodes at once. Not built. |
| **Before the round opens** | Receipts wait too. |

The last changes no message. The decision still fixes one set of discounts, so operators who answer differently cannot split a total: the third highest of five sealers' counts stands, as always. Each node goes by its own register alone, so liars cannot make it wait. Reports already wait on disk for a round that cannot open.

**What counts as a mass** is the meters that are new since the last accepted check, so one confirmation lasts. In [a small town](bugs/bug-small-town-does-not-wait.md), most of the roster is enough. A register that worsens by under 5% at each check never waits, and its meters are simply discounted, which is the safe side. Planned devices count, since otherwise an export that called all meters planned would refuse every total. They can no longer buy cover, as nothing does.

**The confirmation** is the renaming of one file, and no command. It is atomic, it outlasts a restart, and it names exactly the meters that the node found. To delete the file is no answer.

**Readers** no longer bound the refusals. Version 3 allows all that version 2 did, so stored totals verify unchanged. Nodes of the two versions open the same sets unless a mass is declared, so the protocol between peers keeps its version, and the changelog says to upgrade outside a mass disowning.
