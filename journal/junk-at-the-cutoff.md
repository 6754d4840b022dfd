# Junk at the cutoff

**Current.**

## The problem

With two million meters, a tenth of them hacked and striking in the last 2 s, and two operators down, the totals came 12.3 s after the cutoff.
A lane may not end before all that was admitted has been verified, so the time is whatever the junk costs.

It cost so much because the hunt for bad items was made for a few. It halved each batch down to single items, with two sums at each step, and a short sum
has the fixed costs of a long one. A bad proof cost 15 times a good one, and a bad signature 40 times.

## Options

**Give no verdict on junk.** A good report that reached three honest operators in the last second must count, and until it is checked it looks like junk. Operators could first tell each
other what they hold, and verify only what three have. That is a new message and a new argument for the close, and hacked meters would answer by sending to exactly three. Not built.

**Share the verdicts,** so that three fails spare the rest as three passes do. The hacked meters already give each operator junk of its own. Not built.

**Check one by one where many are bad.** Chosen. By Straus's method, eight equations go through the lanes side by side, and the fixed bases have tables that all of them share.
The cost is then the same whatever the verdicts are. No rule of the protocol changes, and no verdict.

Our first version checked a whole span of 64 one by one as soon as it held two bad items. That was simple, and with 5% of shares and 5% of proofs bad it cost 98 µs where the old hunt took 67.
So halving stays, down to 8, and a batch changes over only while more than one in 16 has been bad.

## What a report costs

The figures are µs to check a share and a proof, in batches of 512, in thread CPU time on a busy Zen 5. Each is the least of three, and they move by a tenth or more.

| bad proofs | IFMA, before | after | AVX2, before | after |
|---|--:|--:|--:|--:|
| none | 19 | 19 | 60 | 50 |
| 1%, at random | 26 | 25 | 74 | 72 |
| 6% | 57 | 53 | 172 | 184 |
| 10% | 77 | 49 | 236 | 220 |
| 25% | 120 | 46 | 359 | 230 |
| all | 284 | 51 | 831 | 223 |
| all, and 7% of the shares too | 271 | 66 | 802 | 247 |
| all but the first 8 of each batch | 292 | 66 | 814 | 234 |
| every 17th | 61 | 57 | 180 | 175 |
| a pair in every 34 | 72 | 73 | 207 | 221 |

The last four rows are answers to the new hunt. They make it search twice, fool its first look, or stay just under its threshold. None gets beyond four times the cost of good proofs with IFMA, or five with AVX2.
A batch of bad signatures went from over 160 µs each to 10.

## Whole committees

Seven nodes ran on one busy machine, with two killed. Each had as many hacked meters for a judging thread as in the large run, or nearly. These are single runs, and every record passed the checker.
"After" also has the slower ticks before the cutoff, which came at the same time. About 0.6 s of each is the view of a dead leader. The first row's 23.9 s probably includes a node that was starved by other work.

| hacked meters, and judging threads | what each sends | cutoff to total, before | after |
|---|---|--:|--:|
| 25,000, one | [the lab's mixture](../docs/testing.md#hacked-meters) | 23.9 s | 2.1 s |
| 90,000, four | the same | 7.7 s | 2.3 s |
| 25,000, one | a bad proof, or one in 12 a bad share: the dearest for the new hunt | 13.5 s | 2.1 s |
| 25,000, one | a valid report to one operator, which four must fetch | 4.2 s | 1.9 s |
| 25,000, one | a different valid report to each operator | 5.7 s | 2.2 s |

Junk is now little dearer than valid reports sent awkwardly, so a cheaper hunt would only change what the hacked meters send.

## What is left

- These runs have an eighth to a half of the large run's junk, and no real links. In the last two rows at full size, each node would fetch up to 140 MB after the strike.
- Without IFMA all of it costs three to four times as much.
- Hacked meters that mix with the honest burst, at one in 16 or more, make every proof in those batches cost as a bad one does. That is 2.7 times the usual, where a tenth made it 4 times before.
- Four reports in seven wait for their turn in the line before anyone knows that they are junk. Ending all patience a second before the cutoff might gain 0.4 s, by arithmetic. It would cost repeated proofs in every interval, and was not tried.
