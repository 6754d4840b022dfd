# Where things stand

This is the state of version 0.3.0, which is not yet released. [Promises](../docs/promises.md#latest-results) has its results, and [performance](../docs/performance.md) its figures.

## What was found and fixed

These could give away a reading, lose one, stop totals or make a bill wrong.

| in version 0.2 | the fix |
|---|---|
| The utility alone could take over the committee, through a ceremony's predecessor. | [A ceremony follows what the node saw adopted.](false-predecessor.md) |
| It could enrol a new home among its own meters, stop districts, and fill every disk. | [Nothing changes without five operators.](certified-changes.md) |
| A meter's restart, or a step of its clock, shrank its reading and so revealed a neighbour's. | [It signs none for such an interval.](meter-clocks.md) |
| A failed read or an empty disk let an interval be opened twice. A full disk needed a person. | [A node sits out what it has forgotten.](forgetful-disks.md) |
| Two liars used up views until the totals missed the deadline. | [Timeouts go by round trips and the time waited.](timeouts.md) |
| Totals outgrew a message, and one stuck interval stopped all others. | [Pieces, lost reports and forced seals.](stalls.md) |
| A clock that was wrong for two seconds cut a node off. | [A jump waits for confirmation.](clocks.md) |
| Some meters paid nothing, and merged bands were priced in the home's favour. | [The office believes less, and marks estimates.](wrong-bills.md) |
| One liar filled a Python reader's memory, or a node's uplink. | Limits [on the socket](hostile-answers.md) and [on replies](serving-peers.md). |
| A vendor's prover could follow the wire format and leak readings. | [The prover is specified, with vectors.](specifying-the-prover.md) |
| A sharp burst choked the links past the deadline. | [One datagram to a relay.](relaying.md) |

| in the new code, before its release | found by |
|---|---|
| Liars that pretended to come and go kept the new timeouts too short. | [a review](timeouts.md) |
| Replays and liars kept receipts from meters, or multiplied a relay's work. | [an attack](attacking-relays.md) |
| The utility read a home with part of an approved move, and three lesser holes. | [an attack](attacking-changes.md) |
| It read a home by leaving it behind in a renamed district, and five lesser holes. | [another](attacking-changes-again.md) |
| The utility could leave a home alone in a district that an approval emptied, and five lesser holes. | [a second attack](attacking-changes-again.md) |
| A rotation did not wait for the nodes' pads, and lost readings. | [a run under load](certified-changes.md#waiting-for-the-pads) |
| A backlog fed itself through relays, and a meter that was held up across the cutoff spun. | [five and twenty million meters](five-million.md) |
| A silent meter's invoice gave a lone peer's statement away, and eight figures were wrong in silence. | [an attack](attacking-the-series.md) |
| The monthly rotation locked the mirror out. | [a newcomer's trial](home-assistant.md) |
| Forged notices kept a meter from turning to HTTP, and eleven changed tests were weaker than the old. | [reviews](replaced-tests.md) |

| in version 0.1, or while 0.2 was built | found by |
|---|---|
| The utility could move a home among invented meters, and a jam could single one out. | [attacks on 0.1](vouching.md) |
| Strangers could take a node to 13 GB, or keep an interval's readings out. | [the same](strangers.md) |
| One liar could pass off an old total as the latest. | [the same](staleness.md) |
| Senders could hold the close for 200 s. | [review](the-cutoff.md) |
| A late replay could take an on-time report's place, and four lesser faults of admission. | [a review](attacking-admission.md) |
| Meters' polls collapsed a full link, [before the cutoff](datagrams.md) and [after it](one-scheduler.md#polls-starved-the-close). | two million meters; a throttled network |
| Eight attacks on availability, by forged addresses, crowds and the utility's key. | [an outsider](outside-attack.md) |
| Whoever set meters' clocks could read a home, from a total or from a bill, in several ways. | [an outsider](attacking-bills.md) |
| A restart could abandon an epoch's last round. Liars and rival committees could miss the deadline. | [the simulator](simulator.md) |
| On very slow links a lost request was given up too late, and a total missed the deadline. | [the campaign](fault-campaign.md#after-the-cutoff-became-exact) |
| Six rewritten fault tests were weaker than the old. | [a review](replaced-tests.md) |
| Expired certificates lost every reading, in silence. | [a trial](silent-outages.md) |

## Where the design changed

| change | why |
|---|---|
| A meter has one place at an operator, and ticket keys go with their epoch. | [tickets](tickets.md) |
| A slow verdict is sent unasked. | [datagrams](datagrams.md) |
| Meters answer after a period, and the office signs the moves. | [statements](statements.md) |
| A sample carries the meter's uptime, and only intervals that it confirms give cover. | [attacking bills](attacking-bills.md) |
| A relay gives no proof of delivery, and has a ticket of its own. | [relaying](relaying.md#what-we-changed-in-b) |
| An approval of rows holds only for the sizes that it showed, and a change is given up 30 s after the cutoff. | [attacking changes](attacking-changes.md) |

## Musts missed

| target | wanted | got |
|---|--:|--:|
| bytes from peers into a narrow node, for a reading | 100 | 190 under `phantom`, whose liars push most of them unasked; 60 under `ambush` |
| wait for a receipt in the sharp burst with two liars, p99 | 35 s | 28.2, 28.7 and 43.7 s |
| the same from 400 machines: with no faults, and with one liar and one node down | 20 s, 35 s | 25.9 s, 44.9 s |
| an operator's CPU for a reading at 67,000 a second, against version 0.2 | 0.8 | [0.90, 0.99, 0.97](five-million.md#at-high-rates-there-is-no-hot-spot-left) |
| memory for each of two million meters | 600 B | 588 to 598 at most nodes, and up to 628 at one or two in each run |
| a worker's start with a roster of 20 million, against one of 2 | 1.2 | 0.8 at a restart, but 8.6 s against 0.9 when it must scan the roster |
| kinds of thread in a node | 8 | [10](mirror.md#what-is-left) |
| cutoff to last total with the mirror, against version 0.2 | 1.05 | 0.93, 1.02, 1.15 |
| useful part of a link of a half, and a quarter, of the size | 70% | 48%, 55% |

[Performance](../docs/performance.md) and [porting](../docs/porting.md) list the aims that were missed.

## Not run

- `scripts/full-links` and the campaign on any path but relays, and the campaign with three workers. Their results are of version 0.2.
- A sharp burst with more than two million meters for each worker, and an audit of twenty million.
- A stall that fills the disk at full size. The disks in the sizing table are calculated.
- A million seeds of the simulator, and long runs of the fuzzers.
- The units under systemd, the image under Docker, the workflows on a forge, and any physical meter.

## Still open

- **Two liars can make the totals miss the deadline if an honest operator is over 1.2 s away,** each way. [At 1.5 s they took 82 s](timeouts.md#what-is-left) of the 60 allowed.
- **A node that shares a busy filesystem restarts slowly.** Its storage library syncs the whole filesystem as it starts. Beside heavy builds, restarts took 13 to 18 s, and two campaign runs of 46 then told on-time readings `late`. That cause is inferred, and was not traced.
- With five million meters a worker and two operators away, [most receipts come only after the cutoff](five-million.md#twenty-million).
- If an approval shrinks a district to a few homes, [the utility chooses which stay](attacking-changes-again.md). Two liars can also lengthen a handover by two sevenths, which firmware with a small buffer cannot follow.
- Through relays, the deadline is not expected to hold on [a link of under a fifth of the size](relaying.md#what-is-not-good-yet).
- A stranger who can overtake meters' datagrams with copies can [delay their receipts](attacking-relays.md#what-is-left), though the readings count.
- A register that the utility feeds is no safeguard, though [a ceiling](certified-changes.md#the-ceiling) now keeps it from growing a node without bound.
- A new operator that starts after its epoch's first totals sits out. Beside two liars, the totals then wait until it runs `gridsum rejoin`.
- Five clocks that are wrong alike for over 15 minutes are believed.
- One campaign run of version 0.2 failed. Through gateways on an overloaded machine, [2,176 readings sent just before the cutoff were told `late`](fault-campaign.md#on-the-final-code). It has since been [traced to waits for a core](late-through-gateways.md), which are now shorter. The run at full size has not been repeated.
- **Whoever can cut the power of a home's neighbours** can [read that home in a total](attacking-bills.md), since they truly use nothing.
- Whoever sets a meter's clock can blank its bill, or get one day's figures. Invented moves give weekly ones.
- After a stall, the last few hundred receipts of two million [come up to 103 s after the totals](fault-check-relayed.md).
- A reading that has no ack is lost if its meter has died and no honest node wrote it down.
- A wiped node beside two dead ones can hold up an interval until one of those returns.
- A meter can sign twice for an interval if all its records are wiped or rolled back together.
- Reconciliation is coarse where readings were missed: 0.5% of them leave room for a lie of about 2% of a district's energy.
- The live estimate has [no margin](industrial-meters.md) where meters may be industrial. The reader says where none is, and nothing checks that.
- Restoring the office's database loses the statements that came after the backup.
- A meter skips a period whose calendar comes after the next one's, and is estimated.
- Meters' numbers, intervals and times are all `u64`. Some type names still have [several meanings](outside-readers.md), and `seat`, `slice` and `slot` keep their names.
- There has been no outside audit. Our curve arithmetic, our verifier and the ceremony's roll call need one.
