# A shorter loop

**Current.**

## The problem

A review of 1bd5d95f measured 55 core-minutes for a release build, and 23 to 35 minutes for `.ci/run` on 32 cores. The targets were 35 and 18, and the aims 25 and 12.
Unless a row says otherwise, figures are from one virtual machine with 32 cores.

## The release build

| | core-minutes | machine |
|---|--:|---|
| 1bd5d95f | 40.7 | ours, nearly idle |
| without debug information, and with the two edges cut | 32.8 | ours, busy; the anchor's crate was in, and no other fix |
| 1bd5d95f | 43.6 | a second, quiet one |
| c21aef6a: that, ten cold crates optimised less, and all the fixes | **38.1** | the second |

Each is one cold build. **The target is missed.** The fixes' new code took back most of what the profile gave, though the two machines cannot be compared exactly. We did not time the cold crates by themselves: they took about 85 s before.

Four of our own crates took 39% of the compiler's time: the node 272 core-seconds, `gridsum` 161, the simulator 160 and `gridsum-lab` 102.

| option | why not |
|---|---|
| A lower level for the two programs | The bodies of `async` functions are compiled where they are polled, so the node's and the fleet's hot code may be in them. It needs a benchmark first. |
| The simulator as a program of its own | `gridsum-lab simulate` is documented, and the three programs would only seem cheaper. |
| `Arc<dyn Runtime>` in place of the node's type parameter | It would compile the node once for both runtimes. It belongs with the rebuilding of the data path. |

## Two edges

The node linked the client, and so the meter, for three small things. The simulator linked the lab, and so the office and `sqlx`, for keys and made-up reports. Those are now the crates `connect` and `fixtures`, and `scripts/check-programs` keeps the edges cut.

## CI

Tests with real committees mostly wait. They ran four programs at a time, so a program's slowest tests ran alone at its end. Now each is a job, the longest first, under one limit. The firmware's tests run beside the proofs.
Everything is built before any test starts, since a build starves nodes and holds up their syncs.

| cold, in a fresh clone | builds and lints | tests | firmware's tests | in all |
|---|--:|--:|--:|--:|
| first try, with the firmware's tests in a row and six tests waiting out their timeouts | 5.6 min | 9.5 | 15.3 | 21.0 |

We had guessed that the committees were the long pole. It was the emulator: 29 tests on one core, of which one takes over four minutes. They now run side by side too.

## What went wrong

- Making the relay the lab's default renamed a group of options that another option named. clap checks such names only in its own debug build, which ours is not, so [the release could not be packed](bugs/bug-release-cannot-be-packed.md).
- `scripts/full-links` relied on the old default, and played relays where it meant uploads, until [a second reader](replaced-tests.md) saw it.
- `cargo build --workspace --bins` after `cargo test` costs 15 core-minutes, since the dependencies' features differ, and it replaces programs under running tests. So CI gives the firmware's tests the tests' own programs.
- **The second try failed four tests and the firmware's committee, and was stopped.** With their times known, the 16 heaviest committees started together, beside six emulators, the simulator and the proofs. The load average passed 230, and the disk was saturated.
  In each of the four a change of the committee or the roster was not adopted in its time. We take the cause to be overload, since pads are derived at the lowest priority, but did not trace it. No test was changed.
- With nothing beside them and eight at a time, `the_roster_and_the_committee_change_with_two_of_seven_down_at_every_step` still failed: two nodes' restart ended 5 s after the interval that it was to precede. Tasks waited for the disk over a third of that minute.
  Each operator's anchor syncs to that same disk. So there is now one committee for every eight cores, and **the target of 18 minutes is missed.** What to try next is a limit by each job's own load, and a disk for the anchors.

## Eight committees on 14 cores

We guessed that with cheaper reports, eight committees would fit 14 cores while builds had the rest. They did not. The longest jobs go first, and for twelve minutes the load was 290 to 700, with some 170 threads waiting for the disk.
Eight jobs failed in that time, with silent anchors and late rounds. Each then passed once, unchanged, with its files in memory. Five others failed because they had not followed a change, and were mended.

One committee of the `outages` test makes about 250 flushes and 1,000 writes a second. Keeping all tests' files in memory would allow more at once, but syncs would then take no time in the fault tests. So the suite stays on the disk, at four.
