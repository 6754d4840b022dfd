# Attacking the lean node

**Current.**

An internal check, by a reviewer who wrote none of them, played [the clues](clues.md), [the lean verifier](lean-verifier.md) and the new ranking of rounds on real processes. **All 18 records passed `gridsum-lab check`, and no node panicked.**
The build was a9b64214 with debug assertions. Each run had a new seed, 6,000 relayed meters of which 5% were hostile, and two intervals. That is too few meters for a backlog, so the relay's bounds and the order of sending were hardly tried.

| runs | faults |
|--:|---|
| 4 | two liars: `all` and `abet` beside a tenth of hacked meters, `grind`, and `flood` on a lossy path |
| 4 | beside liars: a node wiped twice, three paused with meters on 100,000 sources, five killed twice, and a partition across both cutoffs |
| 5 | `all` with three workers, twice; with four operators; and with ten, twice |
| 3 | [wrong clues](../experiments/wrong-clues.patch), with seven operators and with ten: zero, one, `p`, all ones, a flipped bit, another report's, and none, differing by peer. In one, three honest nodes were killed in the burst. |
| 2 | All seven nodes of cc2582cd were killed with an interval open, and the new ones started on their folders, with the old meters and observer. 3,147 and 5,872 readings had been saved, and all were counted. |

Three things are worth noting.

- **No liar of the lab sends a wrong clue.** Without the patch, only unit tests try that.
- Several committees and a compiler shared four cores for a time. Totals then came up to 46 s after the cutoff with ten operators, and 16 s with three workers. Alone, with other seeds, both took under 0.4 s.
- After a SIGKILL one node warned that its file of evidence for the open interval was damaged, and treated it as missing. It rejoined. We suppose that the kill fell while the file was being made, but did not trace it.
