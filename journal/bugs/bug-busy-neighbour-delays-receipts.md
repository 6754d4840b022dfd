# Other programs on a node's cores delay the receipts after a stall

**Open.** After a stall, nodes that share their cores with busy programs answer `busy`, so that receipts can come later than the promised 60 s. No reading is lost.

**Found by** the promise check's `relayed-busy`, with seed 52207, on a machine whose load was over 100. Of 11,292 answers, 551 were late, by up to 10 s.

**Cause.** Once a round is retired, its verdicts are read from the list, by a thread of niceness 15. That yields to every other program. The case starves those threads for 25 s on purpose, beside two dead operators, so each meter needs all five others. In that run the machine went on starving them for 30 s more.
The meters that were traced asked at least every 10 s from their first `busy` on. These are the nodes' answers of `busy`, with the same seed:

| seconds after the case's crowd had left | 0 to 10 | 10 to 20 | 20 to 30 | the last answer, after the totals |
|---|--:|--:|--:|--:|
| in that run | 3,899 | 2,760 | 651 | 69.5 s |
| with four cores to itself | 97 | 0 | 0 | 51.6 s |

It is the edge that [busy-relays-delay-receipt](bug-busy-relays-delay-receipt.md) names, and the sibling of [busy-neighbour-delays-totals](bug-busy-neighbour-delays-totals.md).

**Not tried.** At the node's own niceness that thread would outrank the checks of open intervals, and anyone can give it work by datagram. On few cores that could turn late receipts into late totals.

**A fix to try.** Give the usual niceness only to questions with good tickets, and only for a minute after their totals.

**Meanwhile.** Give a node cores of its own.

**Test.** `meters_questions_about_a_list_yield_to_no_other_program` is expected to fail.
