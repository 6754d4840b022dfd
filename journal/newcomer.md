# A newcomer's first hour

**A record** of trials by newcomers, and of what was mended after each. Its times are of earlier versions.

**The question.** Can someone with a fresh clone and only the README run the demo and the tests, send a reading, and
verify a total? Each part had been tested by its author, but nobody had run `scripts/test` or `.ci/run` whole.

## What went wrong

| stumble | fix |
|---|---|
| There was no short way to a first reading. The demo had no meter to spare, and a ceremony is some 30 commands. | The demo leaves one enrolled meter to its visitor, and adds that reading to the true sums. |
| The demo said to run `gridsum totals`, but after `cargo run` no `gridsum` is on the path. | It writes a file to `source`, which also names the committee file and the meter's folder. |
| The process tests did not compile after a signature changed, and clippy refused one test. | Fixed. Both were the kind that checking one's own crate misses. |
| `scripts/test` took curl and Python's venv module for granted. | It installs them. |
| An experiment's lock file was stale, and some Python tests were never linted. | Both are up to date. |
| One fault test failed on two busy cores. | See below. |

A visitor could instead make a key and have it enrolled, which is closer to real life. That was not built: a new roster
takes effect only after 12 intervals' notice, and needs the utility's key.

## The second time

A later visit, again from a fresh clone, came with a close reading of the clients. The README's commands worked as written,
but only in the demo's first minute: they named interval 8.

| what went wrong | fix |
|---|---|
| After that minute the first reading was `late`. The API page's example asked the demo for a district that it lacks. The ceremony's example needed `gridsum` on the path. | All three are mended. |
| `gridsum audit \| head` could panic, and so could `status`. | They, and `history`, use a `println!` that bears a closed pipe. |
| **The page stayed for ever on the last total of a committee that handed over to strangers.** It changed nodes only on seeing a new epoch's total, which those who left never get. | It goes to the committee of the next interval. |
| Python asked the newest committee from the moment of its adoption, when none of it need be running. The year 9999 overflowed. | It asks the committee in charge, as the Rust client does. |
| Two cards whose names differed only in letters outside ASCII had one file. A node with an IPv6 address on its card listened on IPv4. | Both have a test. |

These two clients' tests of a handover had kept every address, so their mistakes could not show.

The meter, the ceremony, the pad cache, `export` and `token` each had their own way to write a file, and three of them did not sync the
folder. They now share `gridsum_os::files`. It has one odd corner: the pad cache's draft has a fixed name and is never simply removed, because
it is a secret, which the node finds by that name and overwrites.

## The third time: from the packages to a bill

This visit used only the packages and the documents, on eight throwaway machines, as the utility, seven operators, the homes and an analyst.
It made the usual mistakes on purpose. Intervals of 500 ms made a week last 336 s. It reached an audited total of 51 meters, and an invoice of
34.62 EUR that the home's meter confirmed. The visitor had looked at how `tests/packages` makes its machines, which shows the order of the first steps.

Most mistakes already met a good error. The ones that mattered met none.

| what went wrong | fix |
|---|---|
| **A slip in `--office-key` made a new key without a word,** and the calendar named it. Once signed it cannot be withdrawn, and the running office cannot open its statements. | Another key than the last calendar's needs `--new-office-key`, and making one is said. |
| **A home that followed the Raspberry Pi guide was never billed,** and had no way to the operators' certificates. | The guide has both. |
| An office started happily with the utility's key, and said nothing until a meter asked. | It logs an error at the start. |
| "Habour" became a district of one home, and "Harbuor" passed a dry run. So did a utility key that did not exist. | Each gets a warning that names the nearest district, and a dry run checks the key. |
| `ceremony join` as root worked, and left keys that the node could not read. `node --check` as root passed although the node could not read its certificate's key. | Both refuse root in another user's folder. |
| `UnknownIssuer`, seven times. No step had told anyone to collect the `ca.pem` files. | The error names `--ca`, and the guides have the step. |
| A spreadsheet's CSV failed in five ways: semicolons, `Signing key`, a last row of commas, UTF-16 and Latin-1. Four readers each had their own rules. | They share `crates/edge/sheet`, which reads the first three and explains the others. |
| `gridsum-meter run --csv` exited with 0 when every row was bad. | It exits with 3. |
| In Python, a slip in `ca=` read as seven unreachable operators. | It raises `FileNotFoundError`. |
| The steps were on six pages, and none had their order. `march.toml` was both a calendar and a tariff. | [One page](../docs/start.md) has the order, and who sends what. |
| `scripts/package` failed in a checkout that had moved, and the package lacked the Python guide. | Both are mended. |

Semicolons could have been refused with a clearer message, which is less code. But where they are the default, a spreadsheet offers no easy way
to save commas. Reading them brings a risk: there, `798.113` kWh may mean 798,113. Such a cell is refused, and not guessed at.

A mistyped district is only a warning, since "Hill 1" and "Hill 2" are a slip apart too. The office only logs a strange key, since its calendar may be still to come.

## The test that raced

`each_offence_leaves_evidence_...` wants every kind of proof against both liars. It failed with "no longer keeps the
reports of interval 0", which was only how its waiting ended. Eight more runs passed. With four copies on each pair of
cores, 2 of 12 were stuck, and their logs showed what was missing: `two_roots`.

The liar sent its false root and then the true one. A node that has already published convicts on the false root at
once, and keeps one proof against an operator for each interval. So a *slow* liar was always caught, but under another
name. The nodes were right and the attack depended on speed. Now one peer hears the true root first, and another still
hears it second. The test is unchanged, and passed 36 of 36 under the same crowding.

## Measured

All on a shared machine with 32 cores, at a load of 30 to 130, so a quiet one should do better.

| what | result |
|---|---|
| The first release build | 25.5 core-minutes |
| The demo on 2 cores: from its start to the first totals | 9 s |
| Ctrl-C | no process and no file left |
| `scripts/test`, already built, on 2 cores, without the optional data (df80abc) | passes in 10 min 12 s |
| `.ci/run`, with dependencies already built, on all cores (e9487b7) | passes in 6 min 19 s |

The set-up was tried in an overlay of Debian 12 from which Chromium, Prometheus, curl, the venv module and apt's lists
had been removed. It fetched them all, and the Python and browser tests passed there. That is not a minimal system, and
it was done as root, so the path through `sudo` is untried. `.ci/run` skips `cargo deny` where that is not installed.
