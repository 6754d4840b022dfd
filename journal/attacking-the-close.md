# Attacking the close and the links

**Current.** Someone who wrote none of it attacked [the wait before a seal](seal-wait.md), [the links](links.md), and the serving of reports. The goals were a reading that is owed and not counted, a late total,
an honest operator taken for a cheat, a forged frame, and memory with no bound.

## What broke

Both touch only an unsaved reading that reached one or two operators, and both are fixed.

- [done-on-a-lost-pass](bugs/bug-done-on-a-lost-pass.md). My first schedule for it counted the reading, and so did random ones. It needs a round trip to the holder of about 0.25 s, and two operators too far away to stand in.
- [reset-taken-for-death](bugs/bug-reset-taken-for-death.md).

## What was run

| trial | result |
|---|---|
| Before the fixes, 384 closes on the round's bench, with a lone report, random delays of up to 480 ms and up to two kills | 381 counted it. Three had no total. The bench cannot replace a leader that dies, which is the likely cause. They were not traced. Later, 10 closes on real processes, each with a lone report, slow syncs and one or two kills, all counted it within 4.2 s. That is too few to rule out 3 in 384, and no link was delayed. |
| A proxy between real links flips a byte, replays a message, puts an old body behind a new length, or skips a message, under each cipher | Each ends the connection, and nothing is delivered. It is now a test. |
| With the fixes: the round's 208 tests, the links' 14, three trials of load and 60 fresh seeds | All pass. |
| `far-rush`, `farther-rush`, `far-holder` and `dying-at-cutoff` on real nodes, with the fixes, seed 0 and a debug build, once each | Every promise is kept. The totals took 4.0, 8.5, 8.3 and 0.9 s from the cutoff. |

## What was only read

- **No liar draws a lie from an honest node.** A seal's form and signature are checked by the same rules when it is followed and when it is proposed.
- **Nor junk.** Totals with padded signatures do not verify, so no honest node serves them on.
- **No nonce repeats.** Each direction has its own two keys and counters, a sealed length chooses the cipher, and the count starts again only under a new key.
- **The queues** to and from a peer are bounded in bytes and in messages. No memory was measured.
- **The ration of reads** ends at the cutoff. Hacked meters that make an honest peer exceed it only put off fetches, as they can by sending late.
- **A view that is skipped wrongly** costs that view. Slow disks and restarts during the vote were not played.

## The tests that the authors changed

| test | verdict |
|---|---|
| The two dawdler tests, and the tests of the inbox's budget, the screen and the server's wait | As strict as before. |
| The three tests of forming a link | Stricter: both ends must hear. |
| The two tests of the seal's graces | Weaker by design: a peer that is done got 0.25 s, for 0.75 or 2.25. That let the first bug in, whose fix gives the graces back where they are needed. |
| The two deleted tests of a lane that is held up | Their mechanism is gone. The round's tests of lone holders are unchanged, and cover the outcome. |
