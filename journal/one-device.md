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
