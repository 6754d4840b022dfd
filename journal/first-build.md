# The first build, and a demo on two cores

**Current.**

## The problem

Someone on a bare Debian waited 60 core-minutes for `scripts/demo` and 134 for `scripts/test`, on a busy machine, where the README said 25. On two cores the demo then
counted no meters for three minutes, under a red alarm. It also exited when a reading came that it had not sent. The aim was half of version 0.2's CPU for the demo's
build, with the released programs no slower, and no interval lost on two cores.

Unless a figure says otherwise, it is from an otherwise idle virtual machine with 32 cores (AMD EPYC, without AVX-512 IFMA) and Rust 1.95.

## What pulls in what

`gridsum` needed 434 crates, with our own and those that only the build uses. We had taken that number for the cause.

| through | crates that only it brings | can it go? |
|---|--:|---|
| Commonware's consensus, links and storage | 83 | No. |
| of those, the benchmarking library Criterion | 18 | `commonware-runtime` depends on it with no feature to turn it off. It took 35 of the release build's 2,760 core-seconds, and the program has none of its symbols. |
| of those, OpenTelemetry | 9 | The same holds of its dependency. |
| `sqlx`, for the office | 25 | No. |
| Unicode tables for host names, through `url` | 20 | **Yes.** An operator's card already allows only ASCII. Any other URL must now be written that way too, with `xn--`. |
| `rcgen` and `x509-parser`, for certificates | 20 | No. |

We could have patched in an empty stand-in for Criterion, or forked the runtime. Either is code to keep in step with each release of Commonware, for under 2% of the build.

**The count was the wrong suspect.** Five of our own crates took a third of the build: the node 346 core-seconds, the simulator 198, `gridsum` 177, and the lab's library and program 176. Generic and
`async` code is compiled in the crate that uses it, so these pay for Commonware, Tokio and `sqlx`. With no optimisation the same five took 89 s. So the time is the optimiser's, and the
demo needs little of that.

## A profile for the demo

Each row is one cold build of `gridsum-lab`. Those of one column ran at the same time, which slows all of them. In every variant our curve arithmetic and proofs are fully optimised, and there is no debugging information.

| core-seconds | first trial | second trial | CPU of the town's seven nodes, in 260 s of the demo |
|---|--:|--:|--:|
| release | 2,759 | 2,506 | 130 s |
| level 1 | 1,934 | | |
| and no link-time optimisation within a crate | 1,624 | | |
| and one unit of code generation for each crate | 1,503 | | |
| level 1, but 0 for 31 crates that the demo hardly runs | | 1,147 | 178 s |
| level 0, but 1 for 19 crates that it does run | | 955 | 193 s |
| level 0, but 2 for those (the node 1), and four units for each crate | | 938 | 190 s |
| level 0, but 3 for hashes and signatures | 811 | | |

We expected level 1 to be enough, and it missed the aim by far. With a list of what to optimise, totals on two cores came up to 8 s after the cutoff, which is when the page calls them stale. With
a list of what *not* to optimise they came within 4.7 s, and a crate that is added later is fast enough by default. So we took that, cut to 24 crates, and with four units for each crate. One unit is cheaper, but leaves most cores idle.

| cold builds, taking turns | core-seconds | on 32 cores | disk |
|---|--:|--:|--:|
| version 0.2 | 2,323, 2,248, 2,204 | 143 to 156 s | 3.2 GB |
| the `demo` profile | 849, 825, 960 | 99 to 119 s | 1.5 GB |

That is **38%**, by the medians. The release profile is unchanged. The price is that the demo's build serves neither the tests nor a release, and that its nodes take over a third more CPU.

## Two cores

The town keeps to the wall clock, and its 2,000 proofs in each interval of 8 s take most of two slow cores. The week of billing takes all that it can get. Only the week's proofs gave way to the town, and its seven nodes did not.

| option | verdict |
|---|---|
| A smaller town | Needed, and taken: 250 meters for each core. By itself it leaves the town's verifying threads, which have a low priority, behind the week's nodes. |
| A low priority for the whole week | Not built. On a busy machine the week would never end, and its test must pass there. |
| Play the week first | Not built. The control room is what a visitor came for, and would open minutes later. |
| **Keep the week to half of the cores** | Taken. The town always has a core that the week cannot touch, and the week always has its share of the others. |

An hourly week also stepped by twelve hours, and [open rounds cost time while they wait](a-week-in-a-minute.md#too-many-open-rounds). It now steps by three, as the quarter-hourly one always did. On two cores, a release
build then billed after 227 s, and with steps of 6 or 12 hours had not by 260 s.

| up to 270 s of the demo; one run for each figure | intervals with under 90% of the meters | slowest totals, after the cutoff | the bill came after |
|---|--:|--:|--:|
| version 0.2, two cores | 30 of 31, 30 of 32 | 2.9, 5.3 s | 244, 261 s |
| now, two cores | 0 of 33, three times | 3.4 to 4.0 s | not within the run |
| now, four cores | 0 of 19 | 1.4 s | 144 s |
| now, eight cores | 0 of 10 | 1.2 s | 74 s |
| now, two cores of a busy machine with IFMA | 0 of 31 | 1.4 s | 244 s |

These were read from a node's API, by the page's thresholds, and not in a browser. **The bill is still minutes away on two cores,** and later than it was. The town and the control room play meanwhile.

## A reading that the demo did not send

The demo shows each total beside the true sum of its list, and ended with an error if it could not work one out. A copy of the visitor's meter was enough for that. Such a sum is now shown as
unknown. The audit still checks that the meter signed the report, and that the total is the sum of the commitments.

## Tests that were left out, or proved nothing

`scripts/test` found ignored tests by searching the source for six reasons. One test had a seventh, so it was neither run nor mentioned, and neither were nine benchmarks. The script now asks each test program,
names all that did not run, and fails on a reason that it does not know.

We also read most tests of attacks, and asked of each whether it would pass if the attack did nothing. About twenty would have. The siege never looked at what it had sent, a lossy path was not known to have lost anything,
and the test of erasing a read-only key passed for root whatever the code did. Each now checks that its attack struck. None of those checks failed, so no attack had been idle.
The test of a lossy path to a gateway loses no datagram in about one run of fifty, and we left its workload as it is.
