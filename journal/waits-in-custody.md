# Why custody made the slowest receipts slower

**Current.**

**Problem.** With [custody](custody.md), two million meters in a sharp burst beside two liars sent 2.6 datagrams a reading, where 1.9 are allowed. And the slowest 1% of receipts took 42 s, where they had taken 27.

**How we knew.** A patch made the lab's fleet print every datagram of one meter in 23, with the tags' contents. 150,000 meters on two cores gave nearly the large run's figures: 2.8 datagrams, and 42 s.

## The causes

1. **Notes pushed the receipt out.** The padding was sized for a receipt of 341 bytes and four notes. But a receipt has 361 if its acks cover only a part of the group, as is common in a burst, and a relay whose tags are late sends a notice too. Two liars' timed tags then left it as little as two bytes short, and it was dropped in silence. 4 to 14% of honest relays' meters had no receipt from them, and waited out a whole turn.
2. **The first meters were told of no backlog.** A third of a sharp burst comes in two seconds. Its tags stated 0 or 1 s, and its receipts took 5 to 23 s, since admitting the rest took the cores. Those meters polled two or three operators after 5.5 s.
3. **Stale witnesses gave liars long turns** ([slowest-receipt](bugs/bug-slowest-receipt.md)).
4. **A meter gave way until the cutoff for an answer that was only late,** or because its own sweep had overtaken it.

## The rules

- Once a relay has told a quorum's tags, it sends no note that takes the receipt's room. Those include three honest tags, so the meter waits anyway. Requests that want no receipt still get every tag.
- While reports come faster than its cores could verify them, a node states the backlog that five such seconds would make.
- A tag that states a backlog says to wait 8 s and one and a half times that, where it was 3 s. A wait that is too short costs every meter a poll, and one that is too long delays only liars' meters.
- A meter with no shared link recounts after every long wait before the cutoff. It ends each with a poll, and not a probe, so that an honest operator can push the receipt. A late answer cancels a silence.
- In a backlog, an envelope whose report is not new is parked like a poll. It had been forwarded to all for its tags.
