# Three programs

**Current.** `scripts/test` now [asks each test program](first-build.md#tests-that-were-left-out-or-proved-nothing) which tests it ignores.

One program held everything. An operator's node, with real keys, also held the liars, the simulator and the code that
makes keys from a public seed: 29% of the source, by a review's count. A household installed all of that, and a node and
a gateway too. And nothing stopped a node from serving a committee whose keys anyone could derive.

## The split

| program | for | crates linked | stripped development build |
|---|---|--:|--:|
| `gridsum` | operators, the utility, readers | 385 | 31 MB |
| `gridsum-meter` | a home | 224 | 12 MB |
| `gridsum-lab` | experiments; it holds what the one program held | 395 | 41 MB |

The counts are of the day of the split, and include what only the build needs. They are three packages, and not three
targets of one or a Cargo feature: `cargo tree` can then show what each links, whatever is built beside it.
`scripts/check-programs` asks it.

`gridsum-lab` also has the commands of the other two, from the same libraries. The lab starts nodes and gateways, and
`cargo run` builds one program, so otherwise the demo would take two commands and a test could run a stale node.
The price is that Rust's tests of running committees reach those commands through `gridsum-lab`. The Python tests run
the real `gridsum` and `gridsum-meter`.

## Knowing a lab committee

The seed is any 64-bit number, so a program cannot recognise the operators' keys. Instead every committee file of the lab
names one fixed, public key as the utility's. That key is among the signed terms, so the mark cannot be edited out, and no
format changed. It guards against a mistake, not an attacker: whoever signs a committee file chooses what is in it.

## Tests that passed without running

Six tests returned early if a data file, a program or a feature of the machine was missing, and were counted as passed.
Rust's harness cannot skip a test that has begun.

| option | why not |
|---|---|
| ship the data | the households' readings have a share-alike licence; it would not help the other five |
| fail | the suite must pass on a plain checkout |
| probe in a build script | its answer goes stale, or else everything after it is rebuilt each time |
| **mark them `#[ignore = "needs X"]`, and let `scripts/test` run them where X is** | chosen; they run after the others, which takes 27 s |

One of the six needed only what other tests of the lab already took for granted, and now simply runs.
