# Attacking the relays

**Current.**

A meter [sends one datagram to a relay](../docs/protocol.md#relaying), which passes it on and brings back the receipt. This entry is about an attack on that route by someone who had not
written it. The attacker was two operators, a tenth of the meters, and a stranger who sees, replays and forges datagrams but cannot drop them.

No attack kept a reading out of the totals, or crashed anything. Four kept receipts from meters, and three made work for honest nodes.

## The simulator did not play the route

Its cutoff comes 1.5 s after the close, and a meter with under 10 s left uses no relay. Running the meters' clocks ten times as fast was considered and dropped, since a relay's 900 ms before its notice would
have looked like silence. So each plan now has its own timetable, and [seeds with relays](../docs/testing.md#the-simulator) have a cutoff of 12 s.

The old rule `on-time` asks only about reports that reached three honest operators, and a meter that wrongly stops at one relay would pass it. In half of the new seeds nothing is wrong but liars and the stranger,
and there every honest meter must end with a receipt.

| seeds, from 3,000,000,000 | code | failures |
|---|---|--:|
| the first 80 | as it was | 13 |
| the first 900 | with the first four changes below | 0 |

The stranger hounded the meters in all 13. With liars and faults alone, nothing failed.

## What worked, and what was changed

| attack | cause | change |
|---|---|---|
| The stranger repeats a meter's request, and the relay never answers that meter again. | Each copy was charged to the meter's allowance, and what went beyond it was dropped. | A request whose counter is not new is neither charged nor forwarded. Whatever is not forwarded is answered by that operator alone. |
| The stranger turns any old datagram of a meter into a poll about this interval. | A ticket covered a report's id and a counter, and a poll names its interval beside them. An old, high counter makes all of the meter's own look like replays, also on the direct route. | A poll's ticket is for a hash of the interval and the id. |
| A liar forwards questions about past intervals. | They needed no ticket. Each is a read of the disk, and they shared one queue with honest relays' questions. | Such forwards get no answer. Relays had just stopped sending them for another reason, so the queue is gone. |
| A liar says that it has taken only the newest forward, again and again. | The earlier ones were sent again, and the window did not shrink. It drew 3,471 forwards for the 500 that it took. | A loss is taken out of the window. It now draws at most three for each. |
| A liar gives the meter one honest relay's ack, and the meter ignores that relay's receipt. | A meter heard only the operators whose verdicts it lacked. | It takes a receipt from any operator. |
| After the cutoff, the stranger forges hints that the meter is unknown, and the meter gives up. | Three hints were believed, even by a meter that five operators had answered under their keys. | Hints end nothing once `f + 1` operators have shown that they have the report. |
| The stranger gives a parcel to a liar, which forwards it to the meter's relay alone. | The relay took it that all peers had the report, and left it out of its forwards. It also went on waiting for a peer's pass before verifying, until 3 s before the cutoff. Done to a whole fleet, that moves all verifying to the end. | The relay verifies a report as soon as another's copy overtakes it, and peers fetch it. |

The last was found by reading, and is tested in two parts. Its cost to a fleet was not measured. Always sending the report to three peers would also have closed it, at half of what leaving reports out saves on a slow link.

**The counter alone was not enough.** It stops a stranger who repeats a request, but not one whose copy arrives first. Only answering every request does that: with the counter and without that, two of the eleven seeds from 3,000,000,036 still fail.

**Hacked meters could fill the relay's memory.** This is arithmetic and not a measurement. A request is kept for 30 s, and a meter could have two at once and another after 20 s. For 200,000 hacked meters that is 600,000 of the
1,048,576 that a worker keeps, beside some 360,000 honest ones. The spacing is now the time for which a request is kept, which makes it 400,000.

## What is left

- A stranger whose copies overtake a meter's own takes its turn at each relay. The meter then needs five answers and not one, and those count as replays, of which a socket answers 5,000 a second. The direct route has the same limit. The reading counts all the same.
- A meter that fewer than three operators have answered can still be stopped after the cutoff by three hints, forged or from liars.
- A hacked meter can give its report to all seven relays at once, with wrong tickets for their peers, and each then forwards it. For a tenth of the fleet that is about half as much again on each link. It was not measured.
- A liar's copy that reaches the round in the instant between a relay's reading a datagram and handing it over does not end the waiting.
- The simulator's model of load has no relays, and keeps datagrams and streams in separate queues.
