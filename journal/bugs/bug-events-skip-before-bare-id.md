# A subscriber that left right after an event missed the gap before it

**Fixed.** If an interval was published out of order, a subscriber of `/v1/events` that left between its event and the bare `id` never got the intervals that it had overtaken.

**Found by** an independent reading of [the earlier fix](bug-events-skip-after-restart.md), which had admitted it.

**Cause.** The event and the place to resume at were two messages.

**Fix.** The id of such an event has a leading zero for each step back to the gap, as in `004` where 2 and 3 are missing. A stream that resumes with it starts at the gap, on any node. The bare `id` still follows, for clients that keep the id as a number.

| option | why not, or why |
|---|---|
| Give the event the id of the last interval before the gap, or none. | Programs that take the id for the interval would store a total under the wrong one. |
| Let no event overtake another. | One stuck interval would stop the stream. |
| Let the node remember its order of publishing. | A client may come back to another node, or after a restart. |
| **Keep the id's number, and put the gap in its spelling.** | Chosen. A standard client sends the text back as it is. |

**Test.** `so_does_one_that_leaves_right_after_the_later_one` fails without the fix. The other tests of the stream now demand each id's exact text, which has zeros only where an event overtakes. It was played on the real router, and not on a running node.

**Cost.** A program that compares the id as text, or reads it as octal as a shell's arithmetic does, must take `interval` from the data. A client that keeps only the number, and heeds no bare `id`, asks for the intervals after that one, and gets just those.
