# few-copies-on-bad-path: a very lossy path and two dead operators can cost a reading

**Open.** A relayed meter that hears nobody sends about six copies before the cutoff, so that a committee which is down gets ten datagrams at most. Some go to the dead, and a path that loses a quarter can lose the rest. The meter is told `late`.

**How it showed.** The test of such a path has 200 seeds, and passed by luck. These are 6,000, with delays of up to 3 s:

| the last resort | lost |
|---|--:|
| to all, again and again, as in 8f8c1c2c | 0 |
| `n` copies less the silences in a row | 26 |
| the same, once [only the latest operator can volunteer](bug-volunteer-inherits-backoff.md) | 45 |
| as now: `n` if any operator has ever answered, and otherwise one more than before, but for the floor of `f + 1` | 7 |
| `2n` if any has answered | 7 |

With a tenth lost and short delays, none of 15,000 was lost even before that change.

**Why it is open.** A meter cannot tell such a path from an outage. More copies would break the bound of ten datagrams.

**Tests.** `a_bad_path_loses_a_reading_in_five_hundred_at_most` passes. `a_bad_path_loses_no_reading` is expected to fail.
