# Tickets: admission that needs no reputation

**Current.**

**Problem.** A node could not tell a real report from junk without a curve operation, about one unit (one Ed25519 verification).
So admission was dear, and everything around it existed to ration that: debts for senders of bad reports, suspects, sampling,
and pushing back on senders when the queue was long. With a datagram's address forgeable, none of it could be carried over to UDP.

**Choice.** Each report travels with 8 bytes of a hash under a key that only the meter and that operator can compute
([the protocol](../docs/protocol.md#admission)). Junk then costs a hash and a lookup, and whatever passes came from the meter.
The roster bounds what is stored, so nobody is ever slowed down, and the four mechanisms above were deleted.

## Where we left the design that we were given

These were reasoned, and then held to the simulator. None was a measured trade.

| the design said | we built | because |
|---|---|---|
| admit two ids for each meter | one | A second id is verified only when a lane mentions it, and whoever mentions it can serve it. A second place would only let hacked meters double the disk and the queue. |
| verify every signature in judging | skip it once `f + 1` lanes have passed the id | The id covers the signature, and one of those lanes is honest. The same rule already spared proofs. |
| store a late copy | only in place of fetching it | Otherwise replays could fill a node's disk after the cutoff. |
| keep `K_i` as long as the lists | erase it with the term's pads | A question about a past interval is answered from its list, which is public. Such questions share a small allowance, so a flood can delay a meter's `late` across a handover, but not change it. |

## What it cost

A stored copy may be junk from a hacked meter, so every use of a report had to ask whether its signature was known to be good:
conflicts, fails, evidence and serving peers. [A review](attacking-admission.md) found five faults around the new intake, one of which could lose a reading.

A gateway cannot check tickets, and so [needed a defence of its own](outside-attack.md#junk-at-a-gateway).

`experiments/one_node.py` measures what a forged datagram costs, and [performance](../docs/performance.md) has the figures.
