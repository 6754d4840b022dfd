# Three scripts for benchmarks and loads

**Current.**

There were sixteen, and a newcomer could not tell which gave the manual's figures. They had four ways to name the program, and three copies of the code that starts processes and keeps their logs.

| now | before |
|---|---|
| `scripts/benchmark` and `scripts/benchmark-cores` | the same |
| `scripts/benchmark --streets`, with `--districts` and `--workers` | `benchmark-streets` |
| `scripts/benchmark changes`, `control-room`, `features`, `mesh` and `timeline` | `benchmark-changes` and so on, and `timeline` |
| `scripts/load burst`, `full-links`, `siege` and `soak`, which pass or fail | scripts of those names |
| `one_node.py`, `close_times.py`, `growing_fleet.py`, `month_of_totals.py` and `plot_benchmark.py` in `experiments/` | `benchmark-node`, `close-times`, `growing-fleet`, `benchmark-month` and `plot-benchmark`, which only the journal cites |

Each name after a script is a module in `scripts/benchmarks/` or `scripts/loads/`. The scenarios and limits are unchanged, with these exceptions:

- `--streets` takes a new seed and one number of districts for each run. The old script's seed was 0, its `--faults dead` is now a `--fault` beside `--districts`, and it also counted the districts that had a total.
- `full-links` takes `--rates` and `--paths` in place of variables, and `mesh` takes `--gridsum` in place of `--lab`.
- `burst` and `soak` build the lab unless they are given one, and `soak` keeps its nodes' data under `--dir`.

**This makes them easier to find, and not much shorter:** 100 lines went, and 440 moved to `experiments/`. The modules measure different things, and options of one script would have hidden that. `changes`, `control-room` and `features` still name their programs in their own ways.
Each was played once at a small size, but for `control-room`, `timeline` and the five experiments, whose measurements were not repeated.

## What was not deleted

An internal review proposed to delete two models. Both stay.

- `crates/testing/sim/src/load` is what `tests/load.rs` and `tests/backlog.rs` run on. Those hold the close to its deadline beside liars, far operators and stalls, and nothing else plays that at the scale of two million meters.
- `crates/testing/lab/src/stand_ins` is how `scripts/benchmark-cores` measures a node.

A search for public items of the lab and the simulator that nothing names found none.
