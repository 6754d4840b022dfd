# Liars beside narrow links: not mended

**Problem.** Two million meters send in the last 5 s. Two operators lie (`phantom`), so all five honest ones are needed, and one of those has 300 Mbit/s, a fifth of what
[the sizing table](../docs/scaling.md#sizing) asks for. The other four have 600. The totals came 66.8 s after the cutoff, where P6 allows 60
([the run](fault-campaign.md#after-the-last-change-to-the-door)). With 500 and 1,000 Mbit/s they came after 37.1 s.

The narrow link is full throughout, so only bytes matter. It carried 1,400 MB of uploads and 1,006 MB from peers, which is 64 s.

| from peers, by the connections' counters | MB | needed |
|---|--:|---|
| the two liars | 360 | up to 288: each liar's lane names two invented reports for most meters, and honest seals reach it |
| four honest peers | 645 | 48 for short batches, and the ids of reports that have not come yet |

Two kinds of waste were found.

- **Honest lanes come whole.** A node that lacks a report guesses a liar's invention in its place, and each wrong guess pulls 16,384 entries. So does a batch that finds
  no room to wait. Even the faster nodes took 90 MB from each honest peer, where 12 would do.
- **Traced batches come once from each sealer.** The slow node had not followed the liars' lanes to their ends, and asked every sealer for the same batches. We
  infer, and did not measure, that this is the 12 s between its seal and its vote.

## What was tried

All three changes are in `c4ca4c4`. The smaller runs were on one machine, with each node in a network namespace, a million meters, and links of 150 and 300 Mbit/s.

| cutoff to last total, s; each change on top of the last | a million meters | two million, on separate machines |
|---|--:|--:|
| as it is | 58.7, 57.3, 55.4 | 66.8 |
| four to eight times the room for waiting batches, and patience while ids keep coming | 48.9, 56.1, 54.6 | not run |
| after one wrong guess, trust a report that is not held only if three have passed it | 53.6, 54.8 | 60.7 |
| ask at most three sealers for the same batches | not run | 67.8 |

**None was kept.** The run fails with them too, and it varies by more than they gain: the slow node took 733 MB from its peers in one, and 1,116 MB in the next. The second
change does what it should at a million, where wrong guesses fell from about 80 to 1. The 48.9 s looked like a cure for the first, but was luck: the liars
were convicted early in that run, so their lanes were shorter.

## What we would try next

- **Keep short batches unread while the link is behind.** A whole lane is 8 MB in that form, and by the end the node holds the reports and needs no ids. But the door now earns
  time from [peers' passes](full-links.md#an-eighth-the-slowest-node), which it would then see late.
- **Trace from one peer, and ask others only if it dawdles.** A liar that is chosen can dawdle just inside the limit, 244 times for a full lane, so the limit must come from honest replies.
- **Read each peer at a bounded rate while uploads wait.** Without that, a liar can fill a narrow link with anything at all, and no saving elsewhere is enough.
