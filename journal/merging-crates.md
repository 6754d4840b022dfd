# Merging the smallest crates, and one launcher of processes

**Current.**

There were 39 crates, ten of them under 700 lines, and a newcomer had to read the whole table to find anything. An internal review proposed five merges, to leave about 30. There are now 32.

A crate's boundary is kept where it enforces something. `scripts/check-programs` has those rules: the node links no server for readers and no meter, the mirror knows nothing of keys, and a home gets nothing of a server.

## What was merged

| now | before | why it is safe |
|---|---|---|
| `gridsum_api`, with `mirror` and `page` | `api`, `mirror`, `page` | The rule that held for the mirror now holds for the whole crate. The office gains the mirror's code, and is in the same program anyway. |
| `gridsum_os::{clock, files, udp}` | three crates | None needs another of ours. `udp` is a feature, so a meter does not gain `nix`. |
| `backup` and `relay`, in the program `gridsum` | two crates | Nothing else used them. |
| `daemon`, in the program `gridsum-meter` | `meter-daemon` | Only that program and one fuzzer used it. |

No crate that the manual or an example told users to depend on has changed, nor has a program, a unit or the default log filter. A filter that names a merged crate, such as `gridsum_mirror=debug`, must now name its module.

Two things would have changed silently with the daemon. Its program was built without optimisation for tests, so that exception is gone. And `scripts/run-suites` takes each test of a program for a committee that waits, so the daemon's 112 tests, which compute, would have run beside committees. They are still one suite.

The merges save manifests and hardly any Rust, as was to be expected. Build times were not compared.

## What was not

| proposal | why not |
|---|---|
| `public` into `api` | The node writes that folder, and would link the readers' server. |
| `relay` into `ceremony` | The node needs `ceremony`, and the relay needs `client`, which needs `meter`. So it went into its one user. |
| `connect` into `client` | The node and the anchor need `connect`, and would gain the meter in the same way. |
| `cli`, of 256 lines | All three programs share it, and it must bring a home nothing of the other two. |
| `sheet`, `areas` and `billing` together | They have different users, and only CSV in common. The meter would gain areas. |
| `feed` or `gateway` into `gridsum` | Each has one user, so that would reach 30. But each is a server of 2,000 lines or more with tests of its own, and an edit to any command would rebuild them. |

## One launcher

Ten types owned a child process: four in the lab and six in tests. Most had their own way to send output to a log, to read "listening on" or to kill and wait, and several tests left their child running if an assertion failed.

`gridsum_fixtures::process` now has `Guarded`, `Logged`, `expect` and `poll`. `gridsum_fixtures::played` signs totals and adoptions for a committee that a test plays, in place of seven copies, and `Memory` replaces three. Seven small test programs became two, which saves five links.
No test was dropped. Each wait keeps its limit and its pause, which is why `poll` takes both.

Three things keep a child in their own way. The testbed's worker must be sampled between the kill and the wait, PostgreSQL is ended by SIGQUIT, and the demo by Ctrl-C to its group.

**The aim was 2,000 lines, and this saves about 200.** The wrong guess came from counting names: 48 test structs are called `World`, `Site`, `Stage`, `Town` or the like, and were taken for copies. Those that start real committees differ in what a test may do to them:

| fixture | keys from | what it is for |
|---|---|---|
| `Running` | a seed | a scenario's fleet and faults, on the lab's testbed |
| `operating`'s `Site` | a seed | four nodes whose disks, certificates and limits a test handles one by one |
| `epochs`' `Deployment` | a real ceremony | rosters and committees that change, by the public commands |
| `ceremony`'s `Site` | a real ceremony | parties with a screen and a keyboard, and no node |

One type with options for all four would be no shorter, and would change the timing of fault tests. A search of the tests outside `node` and `meter` for runs of 2 to 11 equal lines found about 30 more lines that a function would save. So the tests are long because they assert many things.

## The fuzzers

`fuzz/` is outside the workspace, and no check builds it. It still compiles, but its lock file lacked a crate from an earlier change. `cargo check --all-targets` there takes seven core-minutes, since it shares no build with the workspace. No fuzzer was run.
