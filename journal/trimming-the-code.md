# Trimming the code

**Current.**

Rust and Python outside `experiments/` were 264,992 lines at 968bdc65, and may be 256,595. **A search for what could go, with no loss to users or to the tests, found 246 of those 8,397 lines.** Of these, 171 only moved to a patch.

We had guessed that the redesigns (custody, the single sender, the scheduler, the lean verifier and the cheap lab) had left their predecessors behind. They had not. Since cc2582cd no file has grown by more than 450 lines, and the growth is features and their tests.

## What went

| | lines |
|---|--:|
| The UDP socket's `Waker`, with a test that only called it; one method each of the meter, the ceremony, the fixtures and the lab; a constant of billing; and a check of midnights, now in the tests that alone used it | 61 |
| Three measurements that only the journal cites: a request's cost to the HTTP server, a statement's to the office, and an audit's. [A patch](../experiments/retired-measurements.patch) brings them back. | 171 |
| The Python tests' and benchmarks' own ways to start programs | 14 |

## How we looked

| search | what it found |
|---|---|
| Public names that occur once | Nothing, since names such as `report` and `active` have many owners. |
| The compiler's uses: in a copy, each of 7,324 public functions, constants and fields got a `#[deprecated]` with a number, and `cargo check --all-targets` listed each use | 14 with no use. Eight of those serve macros, C or the firmware, and one is a flag that names the default. About 60 serve only tests or the firmware. It takes a few minutes, and is the search to repeat. |
| Variants of enums, and Python names, that occur once | Only those that `#[from]`, a decorator or a library reaches. |
| Options of the lab and the scripts that nothing else names | 19. Each is a setting in a `--help`, such as the demo's `--crash` and `--lie`. |
| Runs of eight equal lines, or lines of one shape | 123 pairs. The largest are in `experiments/`, and most others are derives, lists of fields or a trait's signatures. |
| Functions that share most of their runs of five tokens, among 9,147 | 156 pairs, with about 1,200 lines in common. Most are two tests that differ in the step that they are about. We read five of the closest, and neither test of a pair subsumed the other. |

## One launcher in Python

`tests/programs.py` runs a program, keeps one for a block, waits for a condition, starts the demo and holds a ceremony. The fixtures, `tests/town.py`, the reproductions, the tests of the feed, CoAP, settlement and stored files, and the benchmarks' `Processes` use it. No limit, workload or seed changed, but that a few commands and stops which could have hung for ever now fail.
It is tidier and hardly shorter, since each copy had about six lines. Running it all again found [a race in the demo](bugs/bug-week-asks-too-soon.md).

These keep their own:

- **`tests/promises`** shares no code with what it judges. Its processes have hosts, disks and a diary, and restart as under systemd.
- **The reproductions' `start`** keeps a process until the script ends, also when its set-up fails.
- **The packages' machines and the trial with Home Assistant** run the guides' shell lines.
- **Tests of the feed's pipes,** and benchmarks that watch one process, need to say how it ends.

## What was weighed and kept

| | lines | why it stays |
|---|--:|---|
| The simulator's model of load, and the lab's stand-ins | about 1,900 | Tests and `scripts/benchmark-cores` [stand on them](three-scripts.md#what-was-not-deleted). |
| The lab's bare exchanges, beside its whole meters | about 600 | They play the millions, and the meters that misbehave. |
| Benchmarks of the cryptography, the hashes, the uploader, the gateway and the office | about 540 | They time the main job's path, whose musts are still missed, or the office's. |
| Reading one page of a list, in the client | under 100 | No program calls it, but it is the library's check of a public route, and tests hold it to liars. |
| Short forms such as `Rule::apply_discounting`, which only tests call | about 5 each | The tests would grow by as much. |
| Readers of earlier formats | | Stored data must open. |
| Helpers in pairs of tests that look alike | up to 1,200 | Each test now reads from the top, and a helper for two would save a few lines. |

**Meeting the cap takes giving up a feature.** An internal review put the roster's dated changes and discounts at 5,500 lines, the Python verifier at 4,500, the second HTTP server at 3,000 and several workers at 3,000. All four are to be kept.

## The patches

Each of the 27 patches in `experiments/` now begins with the commit that it applies to, and `git apply --check` took each there. Sixteen had given no hash of such a commit. `relay-once.patch` applied to no commit of main that we tried, so the context of two hunks was renewed. The check does not show that a patch builds.
