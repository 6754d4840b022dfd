# Short lanes

**Partly replaced.** Passes still travel in this form. Whom to ask for what is lacking, and when, is now decided by [one scheduler](one-scheduler.md).

**Problem.** A pass is a 4-byte slot and a 32-byte id, sent to six peers: 218 bytes a reading, against an aim of 40, which allows
6.7 bytes a pass. Peers mostly hold the reports already. But some meters die mid-send or sign two reports, and in a burst nodes admit
reports seconds apart. A lane is followed in order, so one unknown id holds up every pass behind it.

Only the form on the wire changes. The receiver guesses the whole batch, and the author's signature says whether it guessed right.
[The protocol](../docs/protocol.md#compact-batches) has the rules.

## Options

Only the last was built. The other figures are arithmetic.

| option | bytes a reading | why not |
|---|---|---|
| leave out the ids that another lane has given | 106 | far from the aim |
| slots only, and ask for what is lacking | 24 | most batches cost a round trip, twice on the way to an ack |
| sort the slots and code the gaps, with a tag byte | 18, and parities | peers judge in a batch's order, which now follows their chunks on disk; and it needs a parser |
| one parity for every 24 passes | 32 | two unknown ids share a parity in 2% of batches of 800, and 6% of 2,400 |
| Reed-Solomon parities | about 30 | a new dependency on the round's thread; not timed |
| no queue: pull the lane whenever a guess has gaps | 32 to 250 | a node that is behind gets one run of batches for each round trip |
| **slot and tag in 4 bytes, three rows of parities, ask for the rest** | **32, and headers, statuses and fetches** | |

## Measured

Seven nodes and the meters shared one 32-core machine with AVX-512 IFMA. Meters sent within 10 s and 0.5% died; the cutoff was 15 s,
or 45 s for a million. Every run passed `gridsum-lab check`. Each cell is whole batches, then short ones. These are the last pairs at
200,000, when other work on the machine had nearly stopped, and every pair at a million. That size saturates the machine, and the first
pair had heavy other work beside it.

| meters | bytes to peers | proofs checked | CPU, µs | ack p99, s | cutoff to total, s | ids asked for, a node |
|---|---|---|---|---|---|---|
| 200,000 | 223 / 40 | 0.43 / 0.43 | 77 / 78 | 0.18 / 0.72 | 0.32 / 0.33 | 691 |
| ... 25 ms each way | 223 / 40 | 0.43 / 0.43 | 77 / 78 | 0.28 / 0.28 | 0.51 / 0.52 | 0 |
| ... 25 ms, 1% hostile | 221 / 40 | 0.43 / 0.43 | 85 / 78 | 0.30 / 0.29 | 0.55 / 0.53 | 0 |
| ... 1% hostile, two killed | 221 / 40 | 0.51 / 0.51 | 90 / 90 | 0.78 / 0.76 | 0.85 / 0.88 | 1 |
| 1,000,000 | 220 / 37 | 0.45 / 0.47 | 51 / 57 | 19.5 / 13.9 | 0.40 / 0.48 | 22,000 |
| 1,000,000 | 220 / 45 | 0.46 / 0.48 | 57 / 60 | 7.1 / 8.9 | 0.40 / 0.37 | 247,000 |
| 1,000,000 | 221 / 139 | 0.46 / 0.46 | 57 / 56 | 8.0 / 9.5 | 0.41 / 0.36 | 704,000 |
| 1,000,000 | 219 / 39 | 0.46 / 0.46 | 53 / 53 | 7.1 / 13.4 | 0.41 / 0.39 | 42,000 |

While nodes keep up, the parities cover everything and acks are as quick. In the first row something stalled: the meters fell 35 ms
behind, against 2 ms, and the median ack did not move. We did not find out whether short batches made that stall worse.

**When nodes are short of CPU, acks seem slower.** The p99 was worse in three of the four pairs at a million. In 17 earlier pairs at
200,000, beside heavy other work, it was worse in 13, and a reading took 40 to 58 bytes. The noise was as large as the effect.
The likely cause is that a request for ids, and its reply, each wait for a sync of the disk.

## On separate machines, and the choice

Two million meters on seven 8-core machines, 30 to 80 ms apart. The two builds took turns, on the same readings. Every run passed `gridsum-lab check`.

| whole / short | bytes to peers | CPU, µs | ack p99, s | cutoff to total, s |
|---|---|---|---|---|
| 10 s burst | 218 / 35 | 45 / 43 | 9.8 / 7.4 | 0.68 / 0.64 |
| again | 218 / 35 | 42 / 42 | 6.1 / 8.8 | 0.64 / 0.62 |
| again | 218 / 35 | 43 / 45 | 6.8 / 10.8 | 0.63 / 0.66 |
| spread over 50 s | 219 / 36 | 51 / 51 | 0.40 / 0.34 | 0.76 / 0.65 |
| two killed | 218 / 35 | 48 / 47 | 11.9 / 10.2 | 1.24 / 1.23 |
| last 5 s, 1% hostile, two killed (not back to back) | 218 / 37 | 59 / 51 | 16.2 / 13.4 | 15.6 / 12.6 |

Acks were quicker in four pairs of six, so we cannot say that they changed; five later runs of the burst gave 4.6 to 12.4 s. **We kept short lanes:** an
operator sends 7 GB a day in place of 42, and the hardest case was no slower and took at most 1.6 GiB where it had taken 2.1. The price is 300 lines, none
of which is trusted. Whole batches are in the history up to `b453814`.

## Wrong guesses

- **That only the author need be asked.** If it dies, its last batches stay unfollowed wherever they had gaps. Two runs with killed nodes had
  an ack as late as 13 s; we did not prove that this was why, but a test shows the gap. Such a lane is now pulled from any peer.
- **That any peer may be asked once the ids are 500 ms late.** In an overload they can be, and the run with 139 bytes made 121 pulls a
  node. Others are now asked only if the author has fallen silent. That change came after all the runs above.

## What a liar can do

It can keep 9 MB waiting at each peer (25 [since](narrow-links.md)), and delay its own lane. It can also name two invented reports for each meter. Where a receiver lacks the
real one, each has the right tag once in 2,048 at two million meters, and the wrong guess costs a pull. Guesses never enter the table, and
forks are found from statuses, as before.

Batches written after the door shuts go whole. We expected a burst in the last seconds to save little for that reason, but a backlog holds the door open.
