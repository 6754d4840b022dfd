# One sender for every meter

**Partly replaced.** One sender stands. A meter now turns to HTTP [only towards a gateway or the office](mirror.md).

`gridsum-meter` had a sender of its own, beside the `Device` that firmware runs. Both chose routes, retried, followed handovers and went to the office, and they had drifted apart: only one moved on at once from a closed
port, and only the other asked for handovers at a boot. With the default route about to change, that would have been written twice again.

## The difficulty was HTTP
A `Device` knows only datagrams. A home behind a firewall that blocks UDP has only HTTP.

| option | why not, or why |
|---|---|
| Drop the fallback. | The least code by far, but such a home could no longer report, even to a gateway. |
| Teach `Device` about HTTP. | Firmware would carry it, and each new route would have to know of it. |
| Have servers take CoAP inside HTTP. | A thin meter, but a new way in for strangers at every node, gateway and office. |
| **Translate underneath the device.** | Chosen. `Uplink` reads each request that it carries. If UDP fails for it, it makes the matching HTTP request, and turns the response into the datagram that the server would have sent. |

The device still verifies everything, and HTTP has no timers: a call starts only when the device sends again. A notice that came over a connection is given the tag that the operator would have put on it, since the meter has the same key.

The device gained what a command line needs: to send one reading at once, to be told that a server is unreachable, and to say whether a sending was refused or how an errand ended. Receipts and calendars reach the folder through `Storage`, so
a receipt is still written before its reading stops waiting.

## What it cost
We expected about 600 lines to go. The source grew by about 180 instead. The second sender did go, but the translation and its error messages take about 500 lines, which only dropping the fallback would save.

- Old readings are sent one at a time, and no longer eight. A newer one still goes first.
- A meter that starts, `submit` included, asks each source for a handover, with a datagram of some 20 bytes.
- The turn to HTTP waits for the next datagram, so its threshold is a third of the time that is left, and no longer half.
- Sources are asked for handovers in turn, and no longer all at once. A liar can make its turn last, by serving up to 256 pieces slowly.

## What went wrong
The thread that reads telegrams first logged its complaints itself, ahead of samples that were still queued. A test that kills the meter on such a line then lost an interval's first sample. Complaints now keep their place in the queue.

A question about handovers lasts 6 s, so it must turn to HTTP early. But one liar's hint makes a device ask everyone, and in the burst honest servers are slow, so that would have turned the fleet to TCP. Such questions now wait while a report is on its way.

## Reference

These details hold for version 0.3. [The manual](../docs/meters.md) has what a user needs of them.

| a source of a handover has | at first | doubled |
|---|---|---|
| for each answer, in three tries | 2 s, or twice the round trip if the last four sources were all slower than 1 s | for every `f + 1` sources that stay silent or fall silent, up to 16 s |
| for the whole handover | five times that | for every `f + 1` that do not finish, up to 32 times |

So two liars hold a meter up for 20 s, and one whose round trip is 40 s still follows within the notice.
A refusal shows that the link is up, and undoes the doubling for silence. Between a cutoff and the next close it does so only if it is the interval's first, so [near liars cannot keep the timeouts short](bugs/bug-near-denial-strands-meter.md).
Where that time is under ten minutes, refusals that keep coming are heeded for 15 minutes, and passed over for the next 15.

With a gateway, the meter has one timer:

| after | the next datagram follows in |
|---|---|
| silence, before the cutoff | 2 to 4 s, doubled each time, but half of the time left at most; down to 1.2 to 1.8 s as the cutoff nears |
| a gateway's silence, after the cutoff | up to 16 to 24 s |
| "not decided yet" | the time that the server names, up to 30 s, and at least a quarter of the time waited so far (of which 4 s at most count before the cutoff, or after "busy") |
| "it has not arrived" | 0.3 s, twice; after that as for "not decided yet" |

**When it turns to HTTP.** Too late would lose the reading, and too soon would bring a fleet's connections down on gateways that are
merely busy. So a server that answers datagrams is never connected to, however slow its verdict.

| what happens | what gets HTTP, and when |
|---|---|
| a gateway is silent for a third of the time left to the cutoff (1.2 to 15 s) | that gateway, with the next datagram |
| a gateway has a closed port, or hints at a refusal | that gateway, at once |
| a gateway or the office is silent about a handover or a statement | that server, with the second datagram, unless a report is on its way |
| it has answered by HTTP, and no datagram since | that server, at once, until the meter has nothing more to send |

No wait is longer than half of `--timeout`. HTTP requests repeat only when datagrams would. After 30 s of silence, a server's name is resolved
anew and it gets a new socket, since either end may have another address by then.

| when | the meter |
|---|---|
| after a boot, or an interval with no timely receipt | asks every gateway and operator, and the office if it bills, at its own moment in the third quarter of the interval |
| its clock is [in doubt](../docs/billing.md#what-is-in-a-statement), as after every boot | asks at that moment in each interval, until they confirm it |
| the reading is due, and still not dated | asks them at once, then after 2 to 3 s, doubled each time, but after about a quarter of the time to the cutoff at most |
| two rounds have not brought enough | pads every other round in full. An operator then passes on two peers' times too, so one is enough. |
| a handover shows that a reading was dated by an earlier committee than its interval's | asks again, since those keys may have been retired |
| no answer is enough within `--timeout` | says `none`, and that the clock should be checked. The reading is signed once it can no longer count, to fetch its receipt. |
| a time does not verify, and a reading waits or the first round has failed | asks at once for a handover, as after a refusal |
| the program starts again in the same boot, as `submit` does each time | goes on from what it had heard, which is in the file `floor`. A recording does not. |
| the clock is put back | forgets the readings that it has not signed, so their intervals get true ones |

| what goes wrong | what the core does |
|---|---|
| a read fails for the moment | It tries again each second until the cutoff, and then every five minutes. |
| the clock is wrong for less than an interval | It loses the interval under way. It spends no other, and forgets no reading. |
| the clock is ahead by over a tenth of an interval | It signs nothing, and spends no interval. A reading whose interval its caller has named is held back until well after its cutoff once the clock is put back, or once three operators say, after its own cutoff, that the interval has not closed. Where they cannot be heard, a gateway's word is enough if no server says anything else. |
| the clock shows many dates, far apart | It keeps eight runs of intervals that it has signed for. If they cannot be joined over time that is past or short, it forgets the farthest, which has had no receipt. |

Without `--interval`, `submit` sends a waiting reading again before it refuses a different one, so that whoever sets the clock cannot tell whether the two are equal.
