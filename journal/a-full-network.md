# A full network

**Current,** and [crowding](crowding.md) has since cured most of what it left.

**Problem.** Ten million meters beside two liars [lost 1 to 18%](the-bad-day-on-separate-machines.md) on a network that carried about 110,000 datagrams a second. We suspected needless probes and notes.

## How we knew

[A patch](../experiments/full-network.patch) plays that at one part in 400 on real processes. The lab's fleet limits each node's datagrams in both directions, with a queue of 150 ms, and writes down every one. The node's pace of answers, its checks and its forwards are scaled alike.
So 25,000 meters stand for ten million, sent over 30 s with a cutoff of 60 s, while operators 2 and 5 lie in every way. Rates below are scaled up again.

| case | datagrams a second | what else is short |
|---|--:|---|
| sized | 125,000 | nothing. Receipts take about a second. |
| slow checks | 125,000 | A node checks 280,000 reports a second, of 333,000. |
| slow links | 125,000 | Each link forwards 14 MB a second, of about 23. |
| poor | 105,000 | Each forwards 11, as on the separate machines. |

**It is a rough copy.** Datagrams and forwards have separate limits, fetches have none, and no lane is long enough to fall behind. Three to five runs shared seven busy cores, and that load decides how many receipts take over a second. So only runs of one batch compare well.

An honest node gets 48,000 first copies a second. The liars' meters add 19,000 probes and 19,000 envelopes, which the promises require. Each needs an answer, so 86,000 go out, and the node's own pace was 90,000. These are thousands a second at an honest node, before any change:

| | sized, at 20 s | sized, at 35 s | poor, at 20 s | poor, at 55 s |
|---|--:|--:|--:|--:|
| in: first copies | 48 | 0 | 48 | 0 |
| in: later envelopes and copies | 18 | 4 | 33 | **762** |
| in: probes | 28 | 2 | **167** | 10 |
| in: polls | 24 | **99** | 20 | 1 |
| out: notices | 27 | 4 | 80 | 71 |
| out: notes | **60** | 6 | 26 | 21 |
| out: receipts | 27 | 116 | 0 | 0 |

There were two causes.

1. **The node's own pace.** A receipt that takes over 0.9 s gets a note before it. Notes then used up the pace, and receipts waited 17 s in the node, even with no limit on the link. Meters polled, and each poll drew a second receipt: 1.7 for a reading.
2. **Forwards went oldest first.** With links that carry half, every report is late after ten seconds, and every meter probes. A quarter of the first copies were dropped. Only this lost readings.

## What each change gained by itself

Each figure is one run. *Sent* is datagrams for a reading, and *lost* is of 25,000.

| change | sized: sent; median receipt | slow checks: sent | poor: sent; lost | |
|---|---|--:|---|---|
| none | 2.69; 16.8 s | 3.07 | 14.1; 317 | |
| **A busy relay holds a first envelope for 2.2 s** | **1.66; 1.5 s** | | 14.1; 437 | kept |
| **A pace of 112,000** | **1.64; 6.2 s** | 2.01, at 120,000 | 14.1; 352 | kept |
| **Forwards that do not fit go last, for all peers alike** | | | **9.6; 179** | kept |
| The last copies are spread over a second | | | 15.0; 566 | **Kept for the sweep only:** see below. |
| Each link forwards the newest first | | | 8.9; 157 | Each peer gets other reports, which leaves gaps in lanes. |
| No notes after the quorum's | | 2.65 | 14.4; 380 | They are few. |
| Later notes wait 2 s | | | 14.4; 422 | |
| No note is urgent | | | 18.4; 1,618 | |
| The newest receipts first | | | 14.2; 444 | |
| Tags state four times the sending queue | | 2.77 | | Meters ask by half of their time anyway. |
| No probe after a silent relay | | | 14.2; 318 | An envelope takes its place. |
| No probe after a relay that gives no custody | | | 14.1; 304 | The same. |
| Meters back off after two silences | | | 13.6; 377 | |
| No recounts in custody | | | 14.6; 383 | Few are in custody. |
| No repeats in the last resort | | | 18.6; 1,311 | |

So 300 to 450 is no change. **Our guesses were wrong:** fewer notes, fewer probes and an earlier backoff gained nothing. The link counts datagrams, and a meter that is not held must go on asking, whatever it sends.

**The spread copies lose alone, and gain beside the rest.** Every meter sent its last three at exactly 3, 2 and 1 s before the cutoff, so the link overflowed and idled by turns. In one batch with the other three changes, 30 were lost with the spread, and 92 and 95 without.
But the last resort repeats its copies at random times anyway, and earlier copies only made more repeats: 31 datagrams, where a fault test allows 30. A sweep has no repeats, so only that is spread. It lost 85, against 152 in the same batch.

## Together

| case | before: sent; lost | after |
|---|---|---|
| sized | 2.7; none | 1.7; none, in two runs |
| slow checks | 3.1; none | 2.5 and 2.6; none |
| slow links | 8.2; none | 3.7 and 4.1; none |
| poor, with five million | 4.1; none | 2.1; none |
| poor | 14.1 and 15.8; **317 and 671** | 6.6, 7.9 and 10.7; **23, 85 and 139** |

The 671 and the 139 are from one batch. In each of the first three rows, one later run still had the last resort spread. All runs share one scenario. **So the loss on a poor network falls to about a fifth, and is not gone.** The sized links lost nothing here before either, so these runs do not show that ten million are carried.

With a round trip of 1.5 s for a quarter of the meters, the sized case still sent 1.7. Meters of cc2582cd lost nothing against the new nodes with slow links, nor new meters against its nodes, in one run each with no limit on datagrams.

These were tried on top of the four, in the poor case:

| change | sent; lost | the four alone, in that batch |
|---|---|---|
| Later notes wait 2 s. | 6.5; 92 | 6.5; 95 |
| No recount before the cutoff | 9.5; 219 | 10.2; 197 |
| A wait on three operators' word lasts 15 s at least. | 9.7; 195 | the same |
| A node states a lag of 15 s at most, so that it never seems cut off. | 9.2; 302 | 7.9; 85 |
| **The lag leaves deferred groups out.** | 10.6; **25,** and 9.5; **10** | 7.9; 85, and 6.6; 23 |

**The last loses fewer, and was not taken.** A liar's meter is no longer told that its report may be on its way, so it turns to an honest relay early. But so does every deferred meter. With slow links that sent 5.4 for 3.7, and dropped 18% of the first copies for 8%. It gives up the promise that late forwards draw no second copy, and where datagrams and forwards share one limit it may lose more.

## The rules

- **A request is patient** if it brings a new report in a padded envelope, its meter has not probed this node, and the cutoff is over 12 s away. Then its meter is in its first turn, which lasts over 3 s. We had thought that a relay [could not tell](order-of-answers.md#the-rules).
  It is held only while requests come at over a third of the pace, and not in a backlog of 3 s, since the hold takes 1.3 s from a slow meter's margin.
- **A group is deferred** while groups have waited 0.5 s for more than `f` peers' windows. It then gets what later groups leave. The links carry the same bytes, and are never idle for it. Two liars can bring that about only beside one slow honest peer, which every receipt then needs.
- **The pace** is nine tenths of what the sizing table asks. It had been taken back on a suspicion that answers take room from forwards. These runs cannot show that.

## What is left

- [At full size](the-bad-day-on-separate-machines.md#with-the-networks-fixes), five million and the minutes now lose none. **Ten million lose as many as before.**
- That last change, which is `PROMPT_LAG=1` in the patch, lost 3.1% there for 4.7%, and was left out again. Whatever else we can think of needs a new message, such as a peer's word that a report is waiting at its relay.
- `overload.sh` took 25.1 datagrams a reading in one run, for 26.0, and again had no totals after 240 s. The hold does nothing in a backlog of checks.

To play a case, apply the patch and build for release:

```sh
gridsum-lab scenario --out s --meters 25000 --districts 20 --seed 110302 --interval-s 900 --cutoff-s 60 --window-s 30 \
    --dying 0 --fault 'kind="lie", nodes=[2,5], strategy="all", at_s=0'
SCALE=400 LINK=105000 FORWARD_MB_S=11 TRACE=trace gridsum-lab run s --out record --relayed --threads 8 --delay-ms 15
```

`CHECKS=280000` slows the checks, and `PACE=45 HOLD=900 DEFER=999999 METER=64` turns the four changes off.
