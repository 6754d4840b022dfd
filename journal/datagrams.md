# Datagrams: answer at once, and then do not wait to be asked

**Partly replaced.** Meters now send [through a relay](relaying.md), and to all operators only as a last resort. A slow verdict comes as a CoAP notification.

**Problem.** With a connection for each meter, a reading cost a node 683 µs and the meter's link 23 kB. A report fits in one datagram and needs
no secrecy, so meters now speak CoAP over UDP. What remained open was how a meter gets an ack that is not ready within its timeout.

All runs below had two million meters on eight machines, and seven nodes with 8 cores each. Each is a single run. The machines' links carried about 100,000 datagrams a second.

## Polling collapsed

The first design held a request for 0.9 s, then said "ask again in `t`" and forgot the meter. `t` was the time to work off the backlog, so
each meter should have polled once. That held while nodes kept up, and failed as soon as they were a second behind:

| burst | datagrams sent, against seven a meter | sent 3 s early and not counted | cutoff to last total |
|---|--:|--:|--:|
| 30 s | as many | 0 | 0.3 s |
| 15 s | four times as many | 4,032 | 6.4 s |
| 25 s, with nodes that came up 4 to 6 s late | 18 polls a meter | 2,313 to 4,786 | |

A poll is a packet like any other. One poll from each meter doubles what comes in, just when the link is fullest. The link then drops reports and
peers' messages alike, acks take longer, and more meters poll.

## Options

| option | verdict |
|---|---|
| estimate `t` from the rate at which the node has really been verifying | Kept, but not enough: even a perfect estimate doubles the packets. |
| let unanswered polls back off to 48 s | Built, and dropped. With a quarter of datagrams lost and two operators down, meters in the test of loss were left without a receipt. |
| **send the verdict unasked** | Taken. |

We had ruled the last one out because it needs state for each meter, and because a NAT may have forgotten the meter. But the round already keeps a waiter for each report, so the
state is an address and a token more. It is dropped after 30 s, and polling remains for what is lost. The notice and the verdict together are shorter than the report, so nothing is amplified.

With it, a 30 s burst without faults took no polls at all, and one with two liars 0.07 a meter.

## Bursts overflow the sender's own queue

In runs that were otherwise clean, 1 to 11 readings of dying meters were missing. Such a meter sends once, and no node's socket had dropped anything.
The counters of the machines' interfaces showed where they went:

| machine | dropped on the way out, in five runs | why |
|---|--:|---|
| each of three that played meters | 143 to 3,899 | After a stall of 40 to 70 ms the fleet sent all that was overdue at once, into a queue of 2,000. |
| a node | 521,127 | Verdicts become ready in thousands, with each sync of the disk. |

The second hardly shows while five of seven acks are enough, and costs seconds when two operators lie. Both now spread what is due over a tenth of a second or so. Our first pacing counted sleeps of 1 ms, which
doubled the median wait for an ack on those machines. It now goes by the clock.

That left 1 or 2 such readings lost in each of two runs. To be sure of the cause, we changed one thing: the queues of the machines that play meters went from 2,000 packets to 30,000.
The same two scenarios then lost none, and the one without planted loss needed no resend in 14 million datagrams. So the datagrams had never left their machine, and the checker, which
takes a dying meter's word for whom it reached, was right to fail those runs. A real meter has a link of its own, and one that dies after a lost datagram is simply not counted.

## Not built: the proof only to those who check it

Only three operators check a report's proof, so the other four could get a stub, which would save about 2 kB of a meter's 7. But then only three
operators hold the report, two of whom may lie, and "a reading that reached three honest operators cannot be dropped" would need a second round trip.
A meter that dies mid-send has none. We kept the promise, and missed the aim of 6 kB.
