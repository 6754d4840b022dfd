# One harness for real processes

**Current.**

**Problem.** A new report format was due, and five pieces of Python would have had to learn it or be checked for it. The scripts of tests/reproductions had three launchers, and two scripts
cut reports out of files by their length of 680 bytes. The campaign had scenarios that the check of the promises lacked, and a fourth judge.

| lines | before | after |
|---|--:|--:|
| the launchers | 809, in three files | 302 in launcher.py, with 74 for reports and 70 for P1 ports |
| the preloaded shims | 125, and 18 inside a launcher | 53 |
| all of tests/reproductions | 1,556 | 1,113 |
| the campaign | 513 | 541, of which 91 make the new cases |
| the rest of tests/promises | | 76 more, of which 56 are in wire.py |

So 339 lines went, where a review had hoped for about 1,000. It had counted on deleting the campaign whole, but its scenarios and towns are most of it. The gain is elsewhere:
only wire.py knows the bytes of a report, a parcel or an upload. The flood in rotations_under_siege.py still spells out a request for a handover, in C.

## The launcher

`launcher.py` makes a committee by the ceremony, or with the lab's keys where a town is too large for folders. All five scripts use it, and the three folders became one.
Parts that no script used are gone: a switch, snapshots, reboots, further workers, and a shim that failed any call to the disk.
The siege of readers no longer needs root. The scripts that use wire.py need the Python of `.tools/venv`. Operators have no anchor, since a ceremony from a script gives none.

It is not built on stage.py. That needs root and TUN devices for its switch, and these scripts must run with neither.

## The campaign

| option | what it loses |
|---|---|
| Move it into the check, and delete the script. | The judge reads no answer to an upload, so the path `batched` would go. Nothing would hold the lab's own faults and `gridsum-lab check` to 49 scenarios. At 50,000 meters, three intervals on the direct path are about two million datagrams, which the judge would hold in Python's memory. That is an estimate, and was not tried. |
| Leave it alone. | Its scenarios never meet the judge that sees arrivals and verifies signatures. |
| **Define the scenarios once, and play them both ways.** | A script of 146 lines stays. |

crosscheck.py is gone. Seven of its nine checks are plain rules of `gridsum-lab check`, and an eighth, on wrong totals, is five of them together. The ninth was stricter: it demanded every interval's totals, whatever the faults.
Both ways now demand that. What is lost is a second opinion on a record of the path `batched`; the other three paths have a far stronger one.

Every scenario keeps its name in `scripts/campaign`. In the check it is `campaign-NAME-PATH-WORKERS`, for `relayed`, `direct` and `gateways` and for 1 and 3: 285 cases, with 10,000 meters.
All 49 moved, even where a case is much like one, since their town and timetable differ.

| old scenarios | new cases | the nearest case that the check had |
|---|---|---|
| `calm`, `kill`, `wipe`, `rollback`, `pause`, `isolate`, `skew`, `kill-all`, `pause-all` | `campaign-calm-*` and so on | `calm`, `kill-two`, `wipe-two`, `old-disks`, `pause-two`, `cut-off-two`, `wrong-clocks`, `kill-all`, `pause-all` |
| `partition`, `shifting-partitions`, `eight-undecided` | `campaign-*partition*`, `campaign-eight-*` | `partitions`, `long-partition` |
| `lie-` with `equivocate`, `ack-and-drop`, `censor`, `all`, `burn` | `campaign-lie-*` | `liars*`, `ack-drop-kill` |
| `lie-` with `bad-sums`, `phantom`, `stall`, `shun`, `ambush`, `smuggle` | `campaign-lie-*` | a storm, if its seed draws one |
| `lie-probe`, `lie-flood`, `lie-in-bouts` | `campaign-lie-*` | none |
| `split-equivocate`, `split-all` | `campaign-split-*` | none |
| `ack-and-drop-kill-three`, `rollback-beside-liar` | `campaign-ack-*`, `campaign-rollback-beside-*` | `ack-drop-kill`, `liar-and-old-disk` |
| `kill-five-wipe-two`, `equivocate-kill-five`, `wiped-then-needed`, `burn-pause` | `campaign-*five*`, `campaign-wiped-*`, `campaign-burn-*` | none |
| `slow`, `censor-on-slow-links`, `far-restart`, `far-healed`, `far-all-restart` | `campaign-slow-*`, `campaign-censor-*`, `campaign-far-*` | none with delays that add up, so stage.py gained the fault `slow` |
| `a-worker-each`, `wipe-one-worker`, `kill-one-slice` | the same names, with three workers | `depots-*` |
| `rush-phantom-slow`, `rush-censor-pause` | `campaign-rush-*` | none |
| `patchy-probe`, `patchy-holders-killed`, `patchy-wiped-needed`, `patchy-equivocate-cut` | `campaign-patchy-*` | none |
| `sparse-all` | `campaign-sparse-*` | none |

Times by which totals are due are part of rule B15. A case is spoilt if a bout of lies was not heard, or if the town is too small to keep the pool one short.
The lab makes a wiped node rejoin when more than two are struck, and the check does not, so it is the harder of the two.

## What was run

All with debug programs on three cores.

| what | result |
|---|---|
| the old script's scenario files against the new one's, for all 49 on four paths, and the towns at 5,000 meters | the same, byte for byte |
| the eight tests of tests/reproductions | pass |
| the launcher as an ordinary user | seven nodes become ready |
| rotations_under_siege.py | 24 of 24 totals count every meter |
| besieged.py | Memory keeps its bounds, but **one audit of two fails, with the old launcher too.** The mirror cuts its download, and it gives up after 41 or 52 s. [Ten of ten](bugs/bug-mirror-memory.md) once finished. The cause was not looked for. |
| 14 of the 285 cases, with 1,000 meters, on all three paths, two of them with three workers | They keep every rule. Eleven first broke R4, as below. |
| `small` | The judge catches all 57 tamperings. |
| `scripts/campaign` on `batched`: `wiped-then-needed` with 1,000 meters, and `sparse-all` with 4,000 and three workers | pass |

Nothing was played with 10,000 or 50,000 meters, and 35 scenarios have not yet been played as cases.

## What went wrong

- **R4 accused the nodes wrongly.** The campaign's meters have numbers of all 64 bits, and evidence names one of them as `CUDY67854407422`. It had signed twice, but the rule compared that id with numbers.
  wire.py now turns an id into its number, and agrees with the 15 vectors. The eleven records were judged again, not played again.
- **`sparse-all` misses its aim in a small town,** where other districts fill the pool. At 1,000 meters the script said so, and the new case passed without a word. It is now spoilt, as it was at 4,000.
- **besieged.py passed with nothing to audit,** when its fleet had refused an option. It now demands readings, and the proofs are made before the time is set.
