# Attacking the new admission

**A record** of a review of version 0.2. Its fixes stand. Meters have since come to send [through relays](relaying.md), and [vouching is gone](one-count.md).

**Problem.** Tickets, datagrams and the exact cutoff replaced the node's whole way in. The simulator knew only uploads,
and its forgeries now stopped at the ticket, so it no longer reached the check of a signature. This is a review by
someone who did not write that change.

## Choices

**The node's own intake and responder, behind a stand-in for the socket.** Each datagram in the simulated socket holds
a stamp of its own, where the real reader moves one stamp along. Both give the same watermark, and this one needs no
task that wakes every 10 ms. The price is that the loop in `udp.rs` is not simulated.

**The sender's address carries the question.** The intake is generic over addresses, so the simulator's says which
report was asked about and how long the request was. The judge then checks each response as it leaves, with no table.

**A node cannot excuse itself.** An upload that is answered `busy` has always counted as not delivered. For a datagram
the judge asks only whether the host was well and had the round open, so shedding a first report would be caught.

**Late means late everywhere.** The judge used to go by when a report was sent. It now goes by each copy's arrival on
its own host's clock, which needs no exception for slow clocks, nor for twins.

**A theme for the rarest trap.** To be hurt by a conflict that its lane has not mentioned, an operator needs two faulty
peers, three reports and a particular wiring. `decoys` stages that. We did not measure whether chance would find it.

**Direct tests for what 109 meters cannot fill.** `worker/ingress/tests` has a worker whose round is played by the test.

## Bugs found

The simulator found none. All five came from reading. Four were shown by a test that failed before the fix; the
fourth has a test of the fix only.

1. **A late replay could cost an on-time reading.** The first copy to be *read* took the meter's place. With two
   sockets, a replay that arrived after the cutoff could be read before the original in a backlog, which then counted
   as a replay and could be shed. Now a late copy leaves the place free for one that came on time.
2. **One overheard datagram could starve every late meter.** Questions about past intervals shared 10,000 answers a
   second, replays included. Now each meter gets one a second of those.
3. **Strangers could fill the responder's mailbox,** so that new reports were admitted but not answered. Half of it is
   now kept for open intervals.
4. **Senders that hung up left a channel each** until their report had a verdict: up to four for each meter while a round
   is stalled. Closed channels are now swept out.
5. **A busy node said `missing` after the cutoff,** which makes a meter send a report that can only be late.

## What is still open

- A node whose link is behind no longer puts off asking for ids. The old test of that allowed 600 ids for 400 meters.
  The same scene now takes 978, and 40 reports are fetched that were on their way. On a full link those bytes compete with reports.
- An upload is stamped when its handler has read the last byte, and not by the kernel. A paused or starved process makes it late.
- A stamp means nothing once the clock has been set back. The judge owes nothing for what lay unread at that moment.
- Ticket keys go with the term's seat. Questions about an earlier term are then answered from the allowance that junk also uses.

## Wrong guesses

- With the new plans, 4 of 46 mutants were missed in 600 seeds. One was caught by a new rule before the
  rules that it listed. Two had always been rare, and now have themes of their own (`mixed_answers`, `lost_chunk`). For the
  fourth the judge now compares each district's count of vouched meters.
- `lost_chunk` at first failed 15 of 1,500 seeds with nothing planted. Its sender asked one operator for ever, and was owed a quorum.
