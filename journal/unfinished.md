# Bugs without a test, and fixes that are not merged

**Current.** Independent tests of the core, the clients and the latest fixes found these bugs. Each still needs its own entry and an expected failure.

| bug | how it shows | cause, and a fix to try |
|---|---|---|
| blackout-and-lost-disk | A power cut at three or more sites that costs one disk stops all totals, with all seven up, until `gridsum rejoin --accept-risk`. | A node that sits out never answers its rebooted peers. `anchor.patch` has a fix, which is less safe if a node is restored with its anchor beside lost disks and two liars. |
| anchor-restart-after-move | Beside two absent operators, restarting an anchor after its node has moved stops all totals. | Only a cleared machine begins a cell anew. `anchor.patch` has a fix. |
| respelt-export-loses-pool | A shared register that respells every district takes the small districts out of the system's totals, for good, and nothing waits. | A regression of a4742708: renamed meters do not count towards a mass disowning. Those of small districts should. |
| swapped-names-refuse-totals | A renaming that reuses a district's name still has totals refused. | `Renamings::add` spares no name that is sound in another roster. |
| slow-gateway-refuses-all | A gateway that starts with a slow clock refuses every reading, and reports no trouble. | It says `future` by its own clock alone, and should go by the operators' signed times too. None of 180 readings counted. |
| gateway-only-meter-keeps-class | A meter whose only route is a gateway loses readings after its class is changed. | It follows only after it gives up, and by HTTP perhaps never. Six meters each lost all nine readings that were played. |
| next-report-drops-receipt | On a thin link whose cutoff is near the next close, receipts come minutes late. | The next report displaces the poll for the last receipt. All readings counted. |

## Leads

- **Two totals may still be possible,** by reading. [The refill](bugs/bug-refilled-anchor-forgets.md) skips an interval that is sat out for a short log. The finder's case with nothing stuck was not played again.
- [The guard](bugs/bug-depot-shows-new-home.md) against reading a home in a renamed district has no test.
- After a hang, readings from Home Assistant were 26 to 36 Wh off, on about 80. `freshness.rs` backdates new values.
- Signs of life every 7 s, at intervals of 10 s, gave 130 Wh for 100 four times.
- The simulator's seed 8079000086 fails liveness, also at a4557b6c. It was not traced.
- When five operators upgraded and two did not, one total waited for a sixth. "The anchor has lost what this node wrote" showed in two upgrades, and may be a false alarm.
- Two swaps that were planned anew three hours ahead each lost four readings.
- A node that restarts beside a stuck interval is not ready, though it saves and signs.

## Fixes that are not merged

They are patches in `experiments/unmerged/`, for `git am`. None has passed CI or had an independent test, though their documents say "Fixed".

| patch | for |
|---|---|
| `meter.patch` | submit-meets-rotation-unprepared, blocked-udp-holds-handover but for firmware, gaps-fill-profile, a class that a wrong clock has dated, and invoice files with two invoices or a byte order mark. First remove the note of the try before the stay, or a kill there costs the next reading. Measure the M0's flash. |
| `meshes.patch` | split-committee-overfills-mesh, full-mesh-needs-late-cutoff, cut-off-gateway-dies-with-parcels, and M2 after a stall. By reading, it stops `gateway --link-kbit-s` without `--handovers`. |
| `anchor.patch` | The first two bugs above. Its last commit was never compiled. |
| `cover-tests.patch` | Tests of a whole renaming, which were never run. |

## The fuzzers and the mutants

The fuzzers had stopped compiling. Once mended, eleven ran for 200 s each and found nothing. `datagrams` failed on its own outdated demand that no receipt ends a direct exchange. That was replaced, and not run again.

At 0bccd9cb, with `--seeds 20`, 82 of 83 mutants were caught. `torn-totals-count-as-saved` was missed.
