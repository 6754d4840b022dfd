# First copies go before what only waits

**Current.**

## The problem

A test under load lost up to a third of a gateway's readings whenever the committee gave no receipts, in [three](bugs/bug-waiting-uploads-fill-share.md) [different](bugs/bug-stall-fills-gateway.md) [queues](bugs/bug-vetting-waits-past-cutoff.md).
Each freed its room only when five operators had answered. A receipt can be fetched at any time, but a first copy is worthless after the cutoff.

## At the node

| option | why not, or why |
|---|---|
| Ask for larger shares | 8 MiB held about 290,000 waiting reports. Any size is filled by a longer stall. |
| Hold no new response while the share is half full | It needs no list. But a stuck interval's responses would keep the room, and a sound one's would end before their verdicts. |
| **End the oldest responses beyond half** | Every upload waits for a while, and the other half still holds the longest body. |

That alone would have moved the queue to the link. A gateway asks again within 5 s, and 360,000 reports are 120 MB for each of seven operators, or over a gigabit.
So while any cutoff is to come, it has 2 MiB of repeats on the way to each at most. After the cutoff there is no limit, since at a round trip of a second it would delay those receipts by a minute.
A request that failed is no repeat, because the operator may lack it.

## In the gateway

A full gateway gives up, in this order:

| upload | what is lost | for |
|---|---|---|
| five operators have it | nothing | any parcel |
| its cutoff has passed | nothing that a further try could save | a parcel that is on time |
| three have it, or all that can be reached | further tries at the others, until its meter sends it again | the same |

The third row does not wait until the others are known to be gone. A silent connection is given up only after 20 s, which is a third of the default cutoff. Requests that are under way go on for 20 s after an eviction.

## Vetting

The first idea was to stop waiting once three operators had accepted every parcel of a manifest. One forgery in each would have brought the whole wait back, so each parcel is settled alone.
