# The new data path on separate machines

**Current.**

## The questions

On one machine of 32 threads, seven nodes and two million meters keep every thread busy for 20 s or more ([the runs](the-data-path.md)). Each operator has the use of three or four threads there, and no link has a delay.
That leaves these questions, which were written down before any machine was borrowed.

| question | why one machine cannot answer it |
|---|---|
| How long do receipts take in the sharp burst when each operator has 8 cores: with no fault, with two killed, and beside two liars? | That needs 56 cores for the nodes, and about 50 for the meters at the peak. |
| Does one machine carry 8 million meters beside two liars, or 15 million? | Seven nodes and the fleet would need about 120 s of all 32 threads, and the cutoff is 60 s. |
| Are 34,000 and 82,000 districts signed in time when operators are 50 ms apart, on limited links? | The sums are the largest messages after the cutoff, and the loopback carries them at once. |
| Do 2.4 million meters fit a cutoff of 20 s each minute, through a rolling restart? | One machine needs longer than that for two million. |
| Does a real power cut at the peak, to nodes and anchors, lose a saved reading? | A killed process keeps what it wrote and did not sync. |

The smallest set-up that answers them is seven machines of 8 cores for the operators, twelve for the meters, and one that observes.

## The runs

Each is one run of 3acd3b40 with seed 60311, by [the lab's steps for many machines](../docs/testing.md). Operators were 50 ms apart, and all but one had only AVX2. The network's tunnels ran on the nodes' own cores, and took about two of the eight.
Unless a row says otherwise, meters used relays and the cutoff was 60 s.

| meters and faults | link, Mbit/s | receipts: p50, p99, slowest, s | cutoff to last total, s | datagrams sent for a reading | on-time readings lost |
|---|--:|--:|--:|--:|--:|
| 2 million, sharp | 800 | 5.4, 8.8, 15 | 0.39 | 2.0 | 0 |
| the same, two killed at 2 s | 800 | 16, 26, 72 | 0.39 | 6.0 | 0 |
| the same, two liars | 800 | 14, 21, 96 | 0.45 | 5.1 | 0 |
| 2.4 million in 34,000 districts, sharp, two liars that spoil every sum | 800 | 11, 35, 76 | 1.06 | 4.4 | 0 |
| 5 million in 82,000 districts, over 30 s, the same liars | 3,200 | 9, 32, 64 | 2.50 | 3.9 | 0 |
| 8 million over 30 s, two liars | 3,200 | 90, 134, 149 | **85** | 21 | **462,727** |
| 2.4 million over 10 s, three minutes with a cutoff of 20 s; a liar, and a restart in the last two | 800 | 19, 36, 110 | 8.5, **15.0, 13.7** | 12 | **47,050** |
| the same through twelve gateways, the last two minutes | 3,200 | about 3, 10, 10 | 2.4, 0.3 | about 2 | 0 |

The first five passed the check. An honest node took 38 to 45 µs a reading with no fault, and 58 to 63 beside liars.

## Probes fill a network that counts datagrams

We had expected the processor to be the limit. It was with no fault: all cores were busy for 12 s. But with two nodes killed, a node sent a flat 125,000 datagrams a second from 10 s to 24 s, while a third of its time was idle.
With eight million meters it received just that many, and was again partly idle. We take that rate for the tunnels' limit, but did not measure them alone.

Once the backlog is longer than a first turn, every meter probes until three operators have told it to wait. Receipts queue behind the answers. If the network then drops datagrams, meters take the silence for faults, and send more.
A cutoff of 20 s adds the last resort of every meter that has no receipt yet. So the load that follows an overload is five to ten times the load that caused it. Probes save bytes, for which [they were made](thin-links.md), and cost datagrams.

| option | state |
|---|---|
| Gateways. | They carried the load of one-minute intervals, though on a wider link. |
| In a backlog, let the relay bring a note on wide links too. One datagram would then do the work of the probes and of the last resort. | Not built. It is what we would try first. |
| Longer first turns. | Not tried. Liars get them too. |

## What went wrong, and what is unanswered

- The first three runs were lost to a mistake in our script.
- The run through gateways began while the fleet of the run before was still sending. That spoilt its first minute, and it failed the check for that.
- A run of 16 minutes through gateways and a full rolling restart was started, but the machines were closed as idle before we fetched its record. Nothing is known of it.
- Power cuts, 15 million meters, the whole hour and many source addresses were not played.

## 120 minutes on one machine

20,000 meters reported each minute with a cutoff of 20 s, beside one liar, and each node was killed for 90 s in turn. Other work loaded the machine heavily meanwhile.
The worst time from a close to its totals was 20.6 s, and the record passed the check.
From the fifth minute to the 105th, the honest nodes' memory went from 176–183 MiB to 191–203, and their CPU stayed near 6 s a minute. The seven folders grew by a steady 48 MB a minute, since nothing is pruned in the first two hours.
