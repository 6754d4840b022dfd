# Custody before the receipt

**Current.**

**Problem.** When receipts were slow, meters sent more, and that lost readings. Two million meters in a sharp burst beside two liars, with a cutoff of 10 s on 32 cores, sent 12 to 14 datagrams a reading, and 4 to 5% were not saved.
Until its report is verified, a meter cannot tell a busy committee from a relay that has dropped it. So it asked three operators, again after each wait, and sent a copy whenever a probe went unanswered.

**Choice.** An operator confirms *custody* as soon as the report is on its disk, and the relay passes the tags on. With five, three honest operators will judge the report, which is P10's premise, so the meter can be silent. [The wire format](../docs/wire-format.md#custody) has the bytes.

## The options

These are a model's figures, in datagrams a reading beside two liars. Its meter of cc2582cd is the real code. [The first design](../experiments/bounded-exchange/first-design.md), [its review](../experiments/bounded-exchange/review.md) and both models are kept.

| | 2 million, sharp | 8 million over 30 s | 8 million, sharp | why not |
|---|--:|--:|--:|---|
| cc2582cd | 3.1 | 12 | 24 | |
| a budget of copies, no tags | 2.6 | 8.6 | 11 | The whole fleet spends it. |
| tags, then silence until the cutoff | 1.3 | 1.6 | 5.8 | Liars put two receipts in seven past the cutoff. |
| tags, then a fixed 10 s | 1.4 | 5.1 | 9.0 | It feeds any longer backlog. |
| the first design: tags with a backlog, and a fixed plan | 1.4 | 2.1 | 6.5 | It failed eight fault tests, and lost 30% of the readings sent 3 to 5 s before the cutoff beside two dead relays. |
| the same, with probes and the last resort under three tags | 1.5 | 2.4 | 7.5 | Chosen. |

The first design also gave `saved(i)` the meaning of custody, which would have made ported meters show an invalid report as saved. And its relay's last note could be used up by two junk tags, which lost 4.8% on a mesh.

## Where the build departs from the review

An internal review read these before they were built, and upheld each.

**The request is a CoAP option with a ticket of its own, and no new kind of payload.** The review had asked for a kind, since no ticket covered an option. But a node of cc2582cd does not admit an unknown kind, and refuses only 1,000 a second, so in a burst it looks dead. Probes cannot tell it from a new node.
A meter would need a learnt flag, which a power cut wipes just when it is needed, or up to three wasted envelopes. That node skips an elective option, and answers as ever. **So a new meter never has to tell an old node from a dead one.** To strip the option gains no more than to drop the notes.

**Each tag has its operator's own second.** With one that the relay names, a peer whose clock is a little behind must withhold its custody or spend a bit. It costs six bytes in a full note.

**A note has only the new tags.** Four whole notes take 270 bytes, so two timed junk tags would push the receipt out of the request's bytes, and cost every meter a poll. Four increments take 124, and fit beside a usual receipt in an envelope that is padded to 465.
A lost increment loses its tags. So where no receipt has to fit, the quorum's note is whole.

**An ack releases the tag too.** A peer that fetches a report, because a liar's copy overtook the forward, would otherwise never tag it.

The review found one fault. The early note was to go with two tags, so a third that came just after it was never told in a partition, and the meter would have spent its last resort. It now waits for three.
It also advised charging a parked poll when it is forwarded. It is charged when it is parked, because the rate limit then bounds the parking too, with two polls a meter and no replay.

## When a tag leaves

The round confirms an id if it is the only one that it stores for the meter, nothing is known against it, admission is open, and the round is not recovering. Such a report is due, so the lane cannot end without it.
The confirmation is an action like an ack, and so waits for the sync, the participation record and the anchor. It does not wait for the lane's witnesses, since those take a verified pass. A holder that loses its disk is one of the two faults, even if it recovers in time, since no anchor keeps an unpassed report.

A wrong guess: that a second question from one relay could get its notice beside its tag. A notice waits for no anchor, and would have closed the request first. Custody is now that question's only answer.

## The meter

A meter that knows of no shared link asks for custody. Its turns are not replaced: **each tag stands for its operator's answer to a probe.** One that states 2 s or more says to wait 8 s and one and a half times that, and three such make the meter wait, as three notices did.
With five tags it sends no copy or probe, and its polls are parked. Under three, nothing changes, so the probes and the last resort that the review demanded are the old ones. Three operators are asked by half of the time whatever tags say, since a liar can show good tags and keep the receipt (M2). That costs two polls once a backlog passes some 16 s.

**The padding nearly sank it.** Without room for the notes, they push the receipt out, and every meter in a backlog must poll. But padding fills a slow link that meters know nothing of. `meters_that_know_nothing_of_a_slow_and_lossy_link_do_not_fill_it` allows 1,400 envelopes for 1,000 readings, and none was lost in any row:

| first envelope, in bytes | probes | envelopes, at worst |
|---|---|--:|
| 398, no custody | whole | 1,303 |
| 405 | whole | 1,343 |
| 440 | whole | 1,488 |
| 480 | whole | 1,483 |
| 480 | short until a holder is heard | 1,446 |
| **465** | short until a holder is heard | 1,293 |

Two short probes save 64 bytes, which pays for the 67 just where the link is slow. The length was chosen on that test's own seeds, and the step from 465 to 480 shows that it has little margin. Later envelopes are padded only once an answer has come quickly.
To pad only in the first seconds after the close was rejected, since it would suit the lab's sharp burst and no other.

A healthy reading now takes 860 bytes and not 793, and one in a backlog of 10 s takes 954 and not 1,171. Two tests that pin bytes were changed by those 67, which an internal review checked. No fault test was changed.

On real processes, 250,000 meters in a sharp burst beside two liars overloaded an unoptimised build on four cores. These are single runs on the new nodes, from before the probes were shortened. Each saved every reading.

| meter | datagrams a reading | median receipt | cutoff to totals | nodes' core-seconds |
|---|--:|--:|--:|--:|
| of cc2582cd | 5.8 | 39 s | 10.0 s | 242 |
| custody, no padding | 4.5 | 46 s | 10.5 s | 246 |
| custody, padded to 480 | 3.2 | 27 s | 0.4 s | 193 |

A release build is not overloaded by the same meters, and there **the gain has a price beside liars.** These are single runs on four cores of a busy machine, where the core-seconds of a calm run varied by a fifth. Each saved every reading, and passed `gridsum-lab check`. *Old* is cc2582cd.

| case | meters | nodes | datagrams a reading | receipts in seconds: median, 99%, last | nodes' core-seconds |
|---|---|---|--:|---|--:|
| 100,000, calm | old | old | 1.00 | 0.6, 0.8, 0.9 | 36 |
| | old | new | 1.00 | 0.6, 0.8, 0.9 | 37 |
| | new | new | 1.00 | 0.6, 0.8, 0.9 | 30 |
| 250,000, sharp | old | old | 2.23 | 7, 10, 11 | 76 |
| | new | new | 1.00 | 7, 10, 12 | 76 |
| the same beside two liars | old | old | 3.31 | 13, 23, 58 | 100 |
| | new | old | 3.32 | 10, 20, 54 | 101 |
| | old | new | 3.24 | 12, 26, 78 | 112 |
| | new | new | 2.27 | 19, 54, 81 | 144 |
| | new | new, again | 1.91 | 14, 32, 77 | 122 |

[The causes of the slower receipts](waits-in-custody.md) were found later. That entry has the present rules and figures, and the padding on fresh seeds.

## The time and news in the tags

[The sender](one-sender.md#traffic-that-went) reads both. A second stops at 255, and is stated when the forward arrives, so it never counts as fresh. Two liars can always set either bit.
A receipt that is ready within a second comes with no note, shared links go without custody, and gateways bring no tags.

## Tests

`a_report_is_tagged_while_nothing_is_verified_and_counts_after_every_node_is_killed` runs seven real nodes. `however_tags_are_timed_the_last_is_told_within_four_notes_unless_the_receipt_needs_its_room` plays every timing for each size of committee.
The lab's liars withhold tags, send junk at once and after 0.95 and 1.3 s, and state no backlog or the longest. Their relays show some meters all the tags, and never a receipt.

## Two mismatches with the kernel's manual

`SO_REUSEPORT` was set after `bind`, which works but is ruled out, and left the sockets' order undefined. A socket that does not share now proves the port free and is closed, and the others wait if a starting child holds a copy of it.

A datagram's age was the difference of two readings of the wall clock, so a step back during a pause made waiting reports late. The kernel has no other stamp. But a stamp is by the clock as it was when the socket was last empty, or as it is now, and the datagram came since then.
A step that is longer than the wait leaves one of the two. After a shorter one a datagram gets the earlier time, so one that is late by less than the step may count.
