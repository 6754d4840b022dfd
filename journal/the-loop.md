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

### One unit of code for each crate

3acd3b40 took 37 to 38 core-minutes. With `codegen-units = 1`, and six more crates that never run left unoptimised, one cold build on a busy machine took 30.8, and `gridsum` shrank from 81 MB to 54.
We expected the code to be no slower. It was a fifth slower:

| a node's µs for each of 150,000 readings, in turn on six cores | | | |
|---|--:|--:|--:|
| 16 units | 30.4 | 27.3 | 31.8 |
| one | 39.0 | 33.3 | 37.5 |

A profile put all of that in the vector code behind `Engine::vectorize`, which took a verifying thread 11.9 µs and not 4.2. In one unit, BLAKE3's lanes are not vectorised at all: `gridsum-crypto` has no vector rotation, where it had 448. So it is no setting for the whole workspace.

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
- `scripts/load full-links` relied on the old default, and played relays where it meant uploads, until [a second reader](replaced-tests.md) saw it.
- `cargo build --workspace --bins` after `cargo test` costs 15 core-minutes, since the dependencies' features differ, and it replaces programs under running tests. So CI gives the firmware's tests the tests' own programs.
- **The second try failed four tests and the firmware's committee, and was stopped.** With their times known, the 16 heaviest committees started together, beside six emulators, the simulator and the proofs. The load average passed 230, and the disk was saturated.
  In each of the four a change of the committee or the roster was not adopted in its time. We take the cause to be overload, since pads are derived at the lowest priority, but did not trace it. No test was changed.
- With nothing beside them and eight at a time, `the_roster_and_the_committee_change_with_two_of_seven_down_at_every_step` still failed: two nodes' restart ended 5 s after the interval that it was to precede. Tasks waited for the disk over a third of that minute.
  Each operator's anchor syncs to that same disk. So we went back to one committee for every eight cores.

## Eight committees on 14 cores

We guessed that with cheaper reports, eight committees would fit 14 cores while builds had the rest. They did not. The longest jobs go first, and for twelve minutes the load was 290 to 700, with some 170 threads waiting for the disk.
Eight jobs failed in that time, with silent anchors and late rounds. Each then passed once, unchanged, with its files in memory. Five others failed because they had not followed a change, and were mended.

One committee of the `outages` test makes about 250 flushes and 1,000 writes a second. Keeping all tests' files in memory would allow more at once, but syncs would then take no time in the fault tests. So the suite stayed on the disk, at four, and CI took 34 minutes.

## Sharing out the cores

The 523 jobs with real processes take 4,900 s in all, and about 4,700 core-seconds. So four at a time used an eighth of the machine. We had guessed that all of them mostly wait, but the longest ones compute:

| job | seconds on 32 cores | core-seconds, on six crowded ones |
|---|--:|--:|
| the example that bills a week | 97 | 570 |
| the demo | 51 | 297 |
| `tests/test_page.py` | 136 | 329 |
| changes under liars and kills | 83 | 158 |
| a stall after a lost disk | 71 | 27 |

| on six cores, with the files in memory | result |
|---|---|
| the longest jobs, five at a time | The cores were full, and jobs took up to five times as long. The `outages` test sent a reading 5 s late and failed. We stopped the run. |
| the 515 jobs other than eight of the heaviest, four at a time, beside builds at a low priority | All passed, in 18.6 minutes and 55 core-minutes. |

So no one count suits both kinds. `tests/longest.json` now has each job's core-seconds, and a job is given one core, plus one and a half times what it uses. That is 2.4 cores on average, where the run that passed had 1.5.
Four of the heaviest have no whole measurement, and are put down as using three cores. We did not count each job's syncs.

| change | what it should save, from the stages' earlier times |
|---|--:|
| committees by their share of the cores, with their files in memory | 1,220 s become 480 |
| the emulators and the proofs beside the tests, on a fifth of the cores and at the lowest priority | 240 s |
| the lints beside the builds, in a target folder of their own | up to 180 s |

In memory a sync takes no time, so the tests of crashes, faults and disks stay on the disk, at most four at once. Where `/dev/shm` is small or runs no programs, all do.
The firmware's committee still runs alone, for 48 s, since it does not reserve its ports.
