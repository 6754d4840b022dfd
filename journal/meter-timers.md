# When a meter sends, sends again, and gives up on UDP

**Partly replaced.** The window stands. [Relaying](relaying.md) changed the timers, and [one sender for every meter](one-device.md) the turn to HTTP, which is now [only towards gateways](mirror.md).

Whatever one meter does, two million do in the same minute. So each timer was judged twice: does this meter get through, and what
happens to a server if all of them do the same?

## The window

The committee file names a window after the close, by default half of the time to the cutoff. That leaves the last meter
as long to try again as the whole fleet had to arrive. A handover can change the window and the cutoff, so the node no longer keeps
one timetable: it keeps the closes, and asks the interval's own committee for the rest.

A meter's place in the window is a hash of its secret. Its number would do as well for spreading, but anyone could then tell when to jam
one home. A new draw in each interval would spread as evenly, but a meter that reboots would move, and so would the load of a cell.

## Three faults of the first timers

The first version had CoAP's timers and little else. Model servers on a model network (`crates/edge/meter/tests/exchange`) were run against it
and against the second. These are single runs.

| case | first | second | the change |
|---|--:|--:|---|
| 7 s round trip, acks after 40 s: reports sent, and bytes | 77; 62 kB | 19; 29 kB | A notice counts for any unanswered request. It had counted only for the last, so on this link never. |
| two operators always say "it has not arrived", acks after 100 s: datagrams to each, and bytes in all | 303; 487 kB | 27; 56 kB | A server gets two prompt resends, and is then paced like any other. |
| through a gateway, 5% loss, first sent 3 to 4 s before the cutoff: late, of 20,000, at 20 and 300 ms one way | 54, 83 | 12, 21 | The timeout shrinks to a third of the time left, and no further than 1.2 s. |

The last row cannot reach zero. A server may hold its answer for 0.9 s, so three seconds have room for two or three tries, and one datagram
carries everything. A direct meter has seven chances at once. The window is what keeps real meters away from that edge.

After the cutoff a meter only polls, since reports are then of no use and the link may be full. Its clock may be the one that is wrong,
so an operator's "it has not arrived", which is only said while there is time, still brings the report. A meter that began late wants that
from three operators, or two liars could collect late reports and have them counted.

## Falling back to HTTP

These were weighed on paper, and only the last was built.

- *After a fixed few seconds without a receipt.* Every slow burst would then bring seven TLS connections from each meter.
- *The whole report again by HTTP, when too few operators answer.* With three operators down, the four that are up would get the
  connections. And a meter that reaches four by UDP and three by TCP alone would hold neither receipt.
- **For each operator, after it has been silent for half of the time left.** An authenticated "not decided yet" is an answer, so a busy operator
  is never connected to. Acks by both means go into one state machine, and make one receipt.

Hints and ICMP errors shorten the wait only when three operators send them, and only for those three. Each operator sees enough of the
CoAP token to give hints in the others' names, which would have let one liar turn a fleet to TCP. So a meter has a connected socket for each, and drops
a datagram that names another.

Not built: remembering that UDP was blocked last time. It would save such a meter up to 15 s, which it can spare, and it would keep a fleet on TCP
after one bad interval.

## Hearing of handovers

A meter asked one operator at random three times in each period of notice. With two liars, (2/7)^3 of a fleet, or 47,000 meters, would
have been taken by surprise, and each would have connected to all seven, twice, during the burst. It now asks them in turn, so one of any three is honest.
