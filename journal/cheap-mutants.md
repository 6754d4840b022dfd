# Cheap mutants

**Current.** [The simulator's page](../docs/testing.md#does-it-catch-anything) has the commands.

**Problem.** The mutants were seldom planted, since `scripts/mutants` built the whole lab and every dependency a second time, and then played one seed at a time.
A test checked that each patch had its place, but not that it compiled. Two no longer did.

| change | cost now, on three cores |
|---|--:|
| `--check` only compiles them. | 8 s |
| The copy has another version and the same target folder, so it shares the dependencies. It builds an example of the simulator, and not the lab. | 3.5 minutes |
| Known seeds are played side by side. A switch is read once, and not at each use. | 50 s for 76, with the replay on the real code |
| A search stops at its first catch, and two seeds in three stage the same situation as the one that is known. | 1 to 42 s for each of eight |

The old script was not timed. The formal replay had the second trick already, and now shares the code.

**Result.** Of 76 known seeds, 61 still caught their mutants, and a search of 90 found eight more. Four of the rest [had long been caught only by tests](replaced-tests.md#what-was-left-weaker-or-never-read), which the list now names.
The test for `fetched-report-is-not-due` had stopped catching it, so it has a new one.

**What went wrong.** Seeds with a handover are slow. A search among them for `any-certificate-will-do` was stopped after five minutes.
So none was made for `a-round-opens-beyond-the-notice`, `a-restart-abandons-an-epochs-last-round` and `totals-travel-in-one-message`, whose seeds no longer catch them.

Those three, `no-request-is-ever-lost` and `pruning-takes-a-live-ledger` now name a test each, since a seed's catch is lost whenever the timing shifts. One of the tests is new.
All 83 are caught, 16 of them by tests. We did not search again, so whether the simulator can still catch those five is not known.
