# The layout of the node

**The problem.** An internal review of cc2582cd could not tell where a rule of `node` would be. The crate was cut by what the simulator can run: `worker/` had that, and all else lay beside it. By 968bdc65 there were 36 loose files, and 23 more in `worker/`. The rules for a restart lay in eight places, calendars in four, and three files were called `force_seal.rs`.

## Options

| layout | for | against |
|---|---|---|
| Keep it, and add a map | no file moves under anyone's work | a map of 59 loose files is no shorter than the folder |
| A crate for each subject | the compiler would keep the layers | the subjects refer to each other: a round needs ingress's queue, and ingress needs the open rounds. It would take traits or one more crate of shared types, while the workspace is to have fewer |
| Subjects twice, under `worker/` and under `io/` | the simulator's boundary is one folder | each subject is still in two places |
| **A folder for each subject, with its own `io/`** | one place to look | privacy is coarser; see below |

Only the last was built. [The architecture](../docs/architecture.md#inside-a-node) has the folders.

It differs from the review's proposal in three ways:

- **`worker/` stays,** with the assembly, the runtime, the thread pools and the metrics. The review put the last three in `server/`. But the simulator uses them, and it is simpler to say that it runs nothing in `server/`.
- **`io/` is a folder, and not a file.** Membership's alone has eleven files.
- **Each `*_link` is with its subject,** and not in `peers/`. So are the HTTP handlers. `server/http/` has only the listeners, the routes and the operator's pages.

## Where things went

Older entries may name the old paths.

| was | is |
|---|---|
| `net/`, `worker/{router,heartbeats}` | `peers/`, with the links in `peers/io/` |
| `worker/ingress/`, `udp`, `http/ingress` | `ingress/`, `ingress/io/` |
| `worker/{round/,supervisor,scheduler/,retirement}`, `gate` | `round/` |
| `engine/`, `store/votes` | `consensus/` |
| `worker/{membership,reconfiguration/,discounts}` | `membership/` |
| `epochs`, `pads`, `preparer`, `registrar`, `disowner` and their files | `membership/io/` |
| `worker/{anchoring/,clock/,lives,sitting_out,stance}`, `participation`, `tail` | `recovery/` |
| `anchor`, `rejoin` | `recovery/io/` |
| `store/`, `retention`, `room`, `data_dir` | `storage/`, `storage/io/` |
| `worker/{catch_up,backfill}`, `publisher/` | `publish/`, `publish/io/` |
| `force_seal`, `http/force_seal` | `server/seal_command.rs` |

A script moved the files and rewrote the imports. It resolved each `use` to its full old path, mapped that, and wrote it again from the file's new place. No old path is exported.

## What was split

| was | is |
|---|---|
| `Worker::start`, 171 lines | `Services::open`, `Router::new`, `anchoring::spawn` and `Tasks::run`. What is left only opens the parts in order. `Views` replaces three of the tuples called `views`. |
| `RoundSupervisor::open_due`, 113 lines | `begin_pass`, `due`, `sits_out` and `open_round`, and the report for readiness in `supervisor/withheld.rs` |
| `http/calendars.rs` | the handler, and `calendars/exchange.rs` |
| twelve writers of small files, each with its own mode and write | `StateFile`, whose four methods say how much a crash may cost |

`recovery` now means restarts alone, so the calendars' `Recovery` is a `Fetcher`. Six more types had a name that another type also had, for something else, and were renamed.

## How we know that nothing changed

The order in which tasks start decides the simulator's schedule, so it was kept. The example `histories` printed the same bytes before and after the splits for 108 seeds, twelve from each of nine families. It cannot play handovers, and the simulator has no real files. Those rest on the node's and the simulator's tests, which pass unchanged.

The 19 mutants in `node` that a seed catches are still caught: 18 by their recorded seeds, and `timeouts-leap` by the search, seven seeds on. Trying them showed that the planted copy had not compiled since ce99c714, which removed a function that `share-in-a-reply` called. That is mended. CI does not run `scripts/mutants --check`, so nothing had said so.

Logs do not print their module, and the documented filters name only crates. A private filter such as `--log gridsum_node::net=debug` needs the new path.

## What it cost, and what was left

- **The crate grew by about 300 lines,** where the aim was none. They are `mod` lines, imports, the folders' comments and the new functions' signatures. A search for unused public items found none, and one for runs of four repeated lines found them only in tests' set-ups.
- **Privacy is coarser.** What was private to `worker/` is now `pub(crate)`. Each piece of state still has one writer, since only that holds its channel's sender.
- **The boundary is a convention.** `recovery/participation/` writes real files outside an `io/`, since the simulator uses the same type without them. `worker/runtime.rs` has the real runtime beside the trait. Ingress and the status take one type and three messages from `membership/io/`.
- **`StateFile` writes, and does not encode.** The files have several kinds of checksum, and one encoding would be a new stored format. The labels in `data_dir.rs` keep their own writes, which must work on a full disk, and long files are streamed through a `Draft`.
- **Old formats have no single `migrate.rs`.** Most are a branch in the decoder of their file, and are clearest there.
- **Tests of a whole worker stay in `worker/tests/`,** since they share one rig.
- **Some words keep two meanings.** *Notice*, *register*, *relay* and *backfill* are in settings, metrics or the manual. A few types, such as `Waiting` and `Signer`, still share a name across folders.
