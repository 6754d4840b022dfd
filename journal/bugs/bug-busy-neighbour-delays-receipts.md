# Other programs on a node's cores delay the receipts after a stall

**Fixed.** After a stall, nodes that shared their cores with busy programs answered `busy`, so that receipts could come later than the promised 60 s. No reading was lost.

**Found by** the promise check's `relayed-busy`, with seed 52207, on a machine whose load was over 100. Of 11,292 answers, 551 were late, by up to 10 s.

**Cause.** Once a round is retired, its verdicts were read from the list by a thread of niceness 15. That yields to every other program. The case starves those threads for 25 s on purpose, beside two dead operators, so each meter needs all five others. In that run the machine went on starving them for 30 s more.
The meters that were traced asked at least every 10 s from their first `busy` on. These are the nodes' answers of `busy`, with the same seed:

| seconds after the case's crowd had left | 0 to 10 | 10 to 20 | 20 to 30 | the last answer, after the totals |
|---|--:|--:|--:|--:|
| in that run | 3,899 | 2,760 | 651 | 69.5 s |
| with four cores to itself | 97 | 0 | 0 | 51.6 s |

It is the edge that [busy-relays-delay-receipt](bug-busy-relays-delay-receipt.md) names, and the sibling of [busy-neighbour-delays-totals](bug-busy-neighbour-delays-totals.md).

**Fix.** Questions about a list run at the node's own niceness, for an eighth of a core's time and a second at once. Datagrams and uploads have that allowance each. Beyond it they run at niceness 15 as before, so whoever floods a node with questions takes at most a quarter of a core from its rounds.

| option | why not |
|---|---|
| The usual niceness for all such work. | Anyone can ask by datagram, and on few cores late receipts would become late totals. |
| Only for good tickets, and for a minute after the totals. | A ticket is checked in that very thread, a stranger can replay one, and hacked meters have their own. It would need the allowance too. |
| Rest between turns at the usual niceness. | An idle node would answer an eighth as fast. |

**Tests.** `meters_questions_about_a_list_yield_to_no_other_program` was the expected failure. `questions_without_end_fall_back_to_the_low_priority` has the allowance. The run with seed 52207 at a load of over 100 was not repeated.

**Cost.** Four more idle threads. Beside busy programs, questions beyond the allowance still wait.
