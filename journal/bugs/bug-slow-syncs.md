# slow-syncs: slow disks made every view fail

**Fixed.** With nobody faulty and syncs of 0.4 s, totals came 146 s after the close. One slow disk did the same beside two dead or lying operators.

**How it showed.** The check's cases `slow-syncs`, `slow-syncs-two-dead` and `slow-syncs-liars`.

**Cause.** A view waits for about 14 syncs in a row, but its timeout went by pings, which touch no disk. Simplex also keeps each view in a file of its own, which takes three syncs to create.
So an operator with syncs of 0.7 s needed 2.8 s to record each failed view, fell far behind in the short ones, and could not vote for half a minute.

**Fix.** Each worker times its syncs, gives a view 14 of them, and holds its echoes back so that peers do too (`engine/disk_pace.rs`). Liars can hide that from peers, so the [views of 8 s](bug-far-operator.md) are needed as well.
With only those, two of seven other pairs of liars still took 69 and 72 s from the cutoff, on real processes. So the first 14 files are now created while the round waits for its cutoff (`engine/sections.rs`).
A round that has had under half a minute on a slow disk has only some of them, as in the case with liars, whose cutoff is 20 s.

| cutoff to totals, s | before | after |
|---|--:|--:|
| all syncs take 0.4 s | 86.5 | 14.6 |
| two are dead, and one other's take 0.6 s | 83.1 | 16.1 |
| two liars, and one other's take 0.7 s | 133.0 | 47.8 |
| the same with the four other pairs of liars that had been slowest | | 18.5 to 21.0 |

**Test.** `one_or_all_operators_with_slow_disks_keep_the_deadline_though_the_liars_hold_their_views`, in which the simulator charges three syncs for a new file. Without the files made ahead, 2 of its 21 cases miss the deadline. The table has the first reproductions.

**Cost.** Each round creates 14 empty files, with 42 syncs, spread over a minute. Where syncs take over 50 ms, a faulty leader costs up to 14 of them.

**Attack.** Seventeen strategies, each with every pair of liars, took at most 37.25 s in the simulator with syncs of 0.7 s on one or all honest operators, and the participation record's sync included.
The files that are made ahead were only read about: the storage library gives a fresh header to a file whose creation was cut short, and repairs a torn end in any file, not only the newest. An empty file holds no vote, so it cannot hide one that has [rotted](bug-votes-rot.md).
