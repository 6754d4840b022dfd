# Auditing two million reports, served by operators who may lie

**Current.** Its sizes and times are from before [stubs](stubs.md) and [the faster verifier](verifier.md).

**Problem.** An audit of 2 million meters should take 15 s on 8 cores. The reports are 524 MB even without their range
proofs, and they come from an operator who may be one of the liars.

## Whose fault is a bad report?

A report that does not match the list could mean a false total, or just a lying server. If the audit failed on it, any
one operator could make honest totals look false. If it started again elsewhere, each liar would cost a whole pass.

A report's id covers all its bytes, and the signed list names the id. So the audit looks each report up first. One
that is not listed is the server's fault, and is passed over. One that is listed is the committee's, and anything
wrong with it is a finding. A flag for each entry makes a repeat harmless, so the next operator's stream only fills the
gaps, and the same code reads a bundle. Reports need no order, which spares the node a sort of its spool.

A report that nobody shows is a finding only once `f + 1` operators have served theirs without it. Before that it is
"could not audit", since two liars and five operators out of reach look just the same.

**A mistake.** At first the only defence against a slow server was a floor of 128 KB/s, set low for the sake of slow
links. At that rate a liar holds a full audit for 68 minutes. This came from doing the sum, not from a test. Raising
the floor would lock out slow links, so each operator now gets a trial, 3 s for each 32,768 reports, and the slow ones
get their time only if nobody is fast. A liar that stays just inside the trial can still stretch an audit to three
minutes, and an auditor whose own link fails the trial is back at the floor. [That was mended later](bugs/bug-slow-audit.md).

## Cost

100,000 meters from a bundle in memory (`crates/edge/audit/tests/audit/cost.rs`). Dev profile, three runs each, on a shared
32-core machine at a load of 11 to 21. The one-thread times were printed in whole seconds.

| signatures in a batch | 1 thread | 8 threads |
|--:|--:|--:|
| 1 | 6 to 7 s | 0.97 to 1 s |
| 64 | 3 s | 0.48 to 0.52 s |
| **512** | 3 s | 0.47 to 0.51 s |
| 2,048 | 2 to 3 s | 0.56 to 0.64 s |

Batching halves the cost, and nearly all of that is had by 64. At 2,048 it is slower on 8 threads, probably because a
run is then only 16 batches. Only `C_0` of the three commitments is decoded, since only it enters a total.

Against seven real nodes with 100,000 meters in 400 districts, `gridsum audit` took 3.0 to 3.2 CPU-seconds, and 1.1 to
1.2 s on 8 threads at a load of 80. A node served its 26 MB of reports in 0.32 to 0.39 s; the download overlaps the
checking.

Twenty times these figures is 62 CPU-seconds, and about 10 s on 8 free cores. **That is an extrapolation:** no audit of
2 million meters was run for this entry. All of it predates the [faster verifier](../docs/verifier.md).

**Left out: range proofs.** They would take the download from 262 to 680 bytes a meter, and cost several times all
the rest. They would catch only a quorum that vouched for a reading outside its class. The docs say so.
