# Thin links and slow receipts: ask before sending again

**Current,** but for what a meter does while no note comes, which [a later entry](waiting-meters.md) has.

**Problem.** A meter without a receipt sent its report to the next operator. That cures a dead or lying relay, and worsens a full link or a backlog. So no length of turn was right.
At 14 s, the one meter in 21 that began with two liars waited 26 s, and a committee that was 25 s behind still got each report three times. Behind 150 kbit/s, 2,000 meters sent ten copies each.

**Choice.** The meter finds out which case it is in. It *probes* the next operator in 108 bytes, where an envelope has 426, and sends again only if told to. A link keeps its order, so no copy is sent while the first still queues.
One relay's word holds it for 5.5 s, and a longer wait needs three operators'. On a link that it is told is thin, it takes a note of 44 bytes, and fetches its receipt after the cutoff. [The wire format](../docs/wire-format.md#what-a-meter-does) has the rule.

## What each part gains

This is simulated time, with the meter's real code and a model committee, on three seeds. `cargo test -p gridsum-meter --test exchange figures -- --ignored --nocapture` prints such figures.
The mesh has 2,000 meters in 96 s, a cutoff of 110 s, a queue of 2 s and two relays that swallow reports. The table predates the spreading of second tries, below.

| | before | probes, and receipts at once | notes, and short turns with no probes | both |
|---|--:|--:|--:|--:|
| mesh: lost on 150 kbit/s | 118 to 173 | 6 to 28 | 0 | **0** |
| on 120 | 350 to 386 | 345 to 403 | 0 | **0** |
| on 110 | 445 to 490 | 449 to 498 | 100 to 139 | 170 to 222 |
| on 200, where none is lost: p99 of receipts | 44 s | 18 s | 189 s | 189 s |
| lost of 1,000 that are told nothing; round trip 6 s, queue 30 s, 5% loss | 1 to 4 | 0 | 157 to 163 | **0** |
| a committee 25 s behind: copies, and all datagrams | 3.2, 3.2 | 1, 3.2 | 3, 3.1 | **1**, 3.2 |
| a wide link and two liars: p99 | 26 s | 6.9 s | 7.3 s | **6.9 s** |
| all down until 10 s after the cutoff: datagrams | 30 | 8.9 | 8.9 | **8.9** |

So notes buy a fifth of the link and cost minutes of waiting. They are used only where receipts at once would fill two thirds of the window.

**The limit.** Beside two faulty relays a fresh meter needs 4/3 envelopes and a note, or 653 bytes. That fills 100 kbit/s for 104 of the 110 s. We use 700 to 720, so **100 kbit/s is missed.** With no fault, 85 lose nothing.

## On real nodes

One run had ten links beside two liars (`all`), and passed the check.

| kbit/s; queue | meters, and their burst | lost | last answer, from the close |
|---|---|--:|--:|
| 150; 0.5, 2 and 30 s | 2,000 in 96 s | 0 | 232 s |
| 130, 120 and 100; 2 s | the same | 0, 0 and 221 | 250, 261 and 291 s |
| 60; 2 and 30 s | the same | 684 and 586 | 408 s |
| 150; 2 and 30 s | 800 in 8 s | 0 | 162 s |

120 is the edge: a run beside two dead operators lost 83 there. At 60 kbit/s the model has 84 to 90% of the link carrying first copies.
Of 1,000 meters that were told nothing of 150 kbit/s with 5% loss, all counted with a round trip of 6 s, and all with a queue of 30 s.

## When all send at once

[Retries kept a deep queue full.](bugs/bug-deep-queue-after-outage.md) These are readings lost of 2,000 on 150 kbit/s, beside two relays that swallow reports, as the mean of four seeds. Each attempt stands alone.

| burst, and queue | 8 s, 60 s | 15 s, 30 s | 30 s, 30 s | its harm elsewhere |
|---|--:|--:|--:|---|
| before | 27 | 39 | 120 | |
| a backoff of two round trips at least | 0 | 1 | 148 | |
| any answer ends the silences | 0 | 1 | 275 | |
| no copy without a probe | 0 | 9 | 122 | |
| second tries spread for a minute's senders | 47 | 0 | 0 | |
| the first turn doubled | 0 | 0 | 0 | loses 160 of a burst behind a queue of 2 s |
| a sixth more for each silence | 0 | 0 | 0 | the tries stay in waves: a burst on 130 kbit/s loses 630, and not 490 |
| **later turns stretched at random** | 0 | 0 | 0 | on 200 kbit/s with 20% loss, 1.9% are lost, and not 0.5%. So the stretch shrinks as the link widens, to none at that rate. |

Two more changes came with it. A relay's `pending` no longer shortens its turn, which saves 120 to 150 bytes a meter when notes are slow. And second tries begin up to 10 s sooner, since a shallow queue left the link idle from the 10th second to the 17th.
That costs 25 bytes behind a deep queue, and saves 41 readings beside liars that *lure*: they ask for a report, and drop it. With slow notes 12 are still lost there. Beginning twice as much sooner loses 3, but nearly fills a link with a deep queue. Spreading for 28 s loses 2 to 9, but harms an even burst.

All three together, on seeds that played no part in the choice:

| mean lost | before, 20 seeds | now, 60 seeds |
|---|--:|--:|
| 8 s, a queue of 30 s, two dead, slow notes | 99 | 0 |
| 22 s, a queue of 30 s, two swallow; with slow notes | 128; 233 | 0; 0 |
| 8 s, a queue of 60 s, two swallow | 19 | 0 |
| 8 s, a queue of 2 s, two lure; with slow notes | 155; 219 | 0; [2.6](bugs/bug-burst-needs-wider-link.md) |
| 96 s, on 120 and 110 kbit/s, two swallow (20 seeds) | 0.9 and 185 | 0 and 123 |

On real nodes with two killed, three links with a queue of 30 s lost 93, 108 and 105. The same run now loses none, nor does its link with a queue of 2 s.

**The price** is paid when all seven are down for so long that the link cannot carry every report in the time left. If they are back after 70 s, 870 are lost, and not 800; behind a deep queue 850, and not 670. After 52 s it is 390, and not 480.
Leaving the stretch out from the third silence wins back little of that, and loses readings of a burst again. Of the other rows of `figures`, only one on 85 kbit/s loses more, by 0.5%.

## What went wrong

- **Old witnesses gave liars long turns.** In a real backlog of 150,000 meters beside two liars, p99 was 50 s, where it had been 34. What honest operators had said in the backlog still counted towards three.
  The first long waits now need fresh witnesses. Two runs then had 11 and 14 s, on nodes that had also become faster. The model had not shown it, since its operators' estimates are exact.
- **Second tries came in waves.** When all 2,000 sent within 8 s, 180 to 310 were lost on 150 kbit/s. Spreading the earliest senders' second tries leaves none, on real nodes too. A deep queue [needed more](#when-all-send-at-once).
  Spreading those of all who send in the first minute did harm in an even burst: it lost about 50 on 120 kbit/s, and up to 1% of 200 meters on 15. So it ends after 19 s, and links as tight as 130 kbit/s do without.
- **Readings were the smaller part.** A receipt that comes after 57 s does not date the next reading, so meters ask for the time. And a handover is 23 kB a meter.
  `collector.rs` plays 2,000 whole devices through one, beside two dead operators. Told nothing, they lose 27,410 of 28,000 readings, and never recover.
  Keeping handovers out of the window, with rests of 6 minutes, still lost 1,000 to 2,200, and over half with a deep queue: crowded-out requests for the time turned urgent, and were padded.
  Rests of half an hour, and asking one operator at a time, lose none.

## Not built

- **A note as soon as the report is on disk.** It needs a second wait for the disk, and promises less than an ack. A tag that travels with the ack needs neither.
- **Tags that prove a backlog,** in place of the two probes. A note and a receipt together outgrow an envelope. Without them two probes are the least, since any two operators may lie.
- **The receipt unasked after the cutoff,** which would save the poll. It fits only with tags of 3 bytes, and liars would then stop about two meters in an interval.
- **Six datagrams in an outage.** A meter cannot tell that from heavy loss, and must reach three operators just before the cutoff. After it, an answer within a minute beside two dead operators takes three polls a minute.
- **Witnesses that serve only a handover's summary,** which would save a third to two thirds of its bytes. The summary's offset would come from the very handover that is in doubt.
