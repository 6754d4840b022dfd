# Gateways that speak datagrams

**Partly replaced.** Receipts are still sent unasked, and a full gateway still makes room. [Vetting](outside-attack.md#junk-at-a-gateway) has taken the place of the shares by address.

**Problem.** With a connection for each meter, a reading cost a gateway 454 to 650 µs, about ten units, and a waiting meter 45 kB.
A unit is one Ed25519 verification, 34 to 40 µs here. The targets were 1.5 units and 2.4 kB on the meter's wire, and the aims 0.7 and 1.4.

Everything below is a single run on a 32-core machine with a load average of 60 to 280. *Actors* are operators that sign at once and judge nothing.

## Send the receipt, and do not predict it

A poll is padded to a receipt's size, so it costs 660 bytes on top of 1,394, and a second one breaks the target. We set out to estimate how long
the operators would take, so that a meter would poll just once. On paper each estimator failed somewhere. Past waits say nothing when a
burst begins, and lag behind a growing backlog. Queue length over rate can be inflated by junk. None was built.

A hint and a receipt together are shorter than the parcel. So the gateway says "pending", and later sends the receipt unasked, which amplifies
nothing. Polls are only for when that is lost, and can be rare: after 5, 20, 50 and 80 s. The price is that a lost receipt
is then made up for slowly, as the last row of [the results](#results) shows. Nodes [came to do the same](datagrams.md).

## Room is made, and not refused

A gateway cannot check a ticket. Plain junk leaves when three operators refuse it. But a real parcel with two tickets spoiled, while a third operator is down,
never gets an answer, and anyone who overhears one parcel can make millions. A limit for each meter would let junk in a meter's name lock it out. So a full gateway
gives up on the oldest upload that a quorum has taken. Its readings are safe, and only receipts are late.

Junk goes out seven times, so it fills the link to the operators first. While uploads take over a second to reach three operators, each address gets four parcels
a second. Counting refusals against an address was rejected: a hacked meter can flood with valid parcels, and a forged sender could frame a whole NAT.

At 20,000 readings and 100,000 forgeries a second against actors, every reading got its receipt in the last two runs, with the junk from the meters' address and from
another. In an earlier run from one address, 3,778 parcels were told "busy", and 629 of 100,000 meters, which there never send twice, had no receipt.

A flood with forged addresses could still fill that link with a seventh of its bandwidth, so [vetting](outside-attack.md#junk-at-a-gateway) has since replaced the shares by address.

## How many threads

| design | what happened |
|---|---|
| four sockets, each with its own table | The flood test failed: a replay from another port found another table, and was forwarded again. |
| one socket | It read about 50,000 datagrams a second, at 13 µs each, half of that in the kernel. Beside junk, 58% of readings were dropped. |
| four sockets and one table, with junk answered only when a socket is empty | None was dropped beside the same junk. Without junk it took 100,000 a second in one run, and dropped a seventh of them in two others. At 200,000 it always dropped. |

## Signatures, and not tasks

We expected the cost to lie in a task and a channel for each report. Against real nodes a reading cost 75 µs, and 33 of them were curve arithmetic, where five
signatures for 32 reports should be 6. In a backlog a node answers a group in several frames ([lanes](lanes.md)), each with its own signature.

| option | verdict |
|---|---|
| let nodes wait longer for whole groups | It trades away the wait for an ack, and a liar can split groups anyway. Not tried. |
| verify many at once | It accepts signatures that the strict rules refuse, so a liar could spoil receipts. Not tried. |
| leave verifying to the meter | A liar's first forgeries would make an honest gateway look false. Not tried. |
| tables of multiples for each operator's key | **Taken.** 11 µs in the next run, which also had a smaller backlog, so not all of the gain is theirs. |

## Results

One gateway, seven real nodes on the same machine, and 200,000 meters in 10 s. Every run passed `gridsum-lab check`.

| run | median wait, s | slowest 1%, s | µs a reading | units | meter's bytes | peak MB |
|---|--:|--:|--:|--:|--:|--:|
| before the tables | 3.6 | 6.6 | 75 | 2.0 | 1,492 | 513 |
| with them | 0.3 | 2.6 | 44 | 1.2 | 1,416 | 279 |
| again | 3.7 | 7.1 | 56 | 1.4 | 1,606 | 423 |
| again, at a load of 200 | 11.7 | 14.8 | 58 | 1.5 | 2,546 | 447 |
| a node killed, one paused, and 5% each lost, duplicated and reordered | 12.0 | 32.7 | 71 | 1.9 | 2,426 | 468 |

The last two miss the target for bytes, and the last that for CPU. At a load of 200, meters polled 1.4 times where once was due, and 22% sent again. We suspect that
the gateway or the fleet was kept from the cores for longer than a meter's timeout, and did not confirm it. Against actors whose acks took 10 s, with meters that never poll, it was 1,435 bytes.
The aim of 0.7 units was met only against actors, from 50,000 a second. A waiting meter costs about 2 kB, where we had hoped for one.

## Counting what the kernel drops

`SO_RXQ_OVFL` reports a loss only with the next datagram that gets in, so a socket's count is read from `/proc/self/net/udp`. For listen queues `/proc` has only
the whole machine's sum, which would blame a node for its neighbours. Each listener's own count comes from `sock_diag`, as `ss` gets it.

## Reference

A gateway cannot check a ticket, and each parcel leaves it seven times. So it passes on only 4,096 *unvetted*, and regains one place for each that is saved, and 100 a second. For the rest it first sends the operators a [manifest](../docs/wire-format.md#manifests), and uploads only what three of them recognise, or all that answer in time for the cutoff, up to three parcels a meter in an interval. Addresses play no part, so a shared NAT does no harm.

Under load, new parcels and their receipts come before polls and handovers. At `--reports-max`, it forgets the oldest upload that five operators have taken, whose readings still count. For a parcel that is on time, it next forgets those whose cutoff has passed, and then those that three operators have, or all that it can reach. Only if there is none does it turn parcels away.
