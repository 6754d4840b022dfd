# Countersigning

**Current.** An operator that lacks one of its workers signs the totals that `f + 1` others have signed.

## The problem

With four workers each, three operators lost one worker each, in three different slices. Every slice decided and every reading was saved, but no totals came until a worker returned.
A lead opens nothing without every tally, so only four operators could sign. If each machine is down 0.5% of the time, eight workers would stall 0.19% of intervals, 440 times as often as one.
The checker passed the run, since it counted three faulty operators.

## Options

| option | cost | verdict |
|---|---|---|
| A lead borrows the missing slice's sums from peers. | A slice's part of a district may be one home. | No: it breaks privacy. |
| It opens the totals from three peers' sums, and checks them against commitments that `f + 1` of that slice's workers vouch for. | Links between slices, and 148 bytes a district from each. It still takes `f + 1` peers' word for the list. | No gain in trust. |
| Readers accept `f + 1` signatures. | Every reader, meter and stored proof changes, and three stolen keys forge any total. | No. |
| A spare worker takes the slice over. | It must fetch the slice's reports, and needs its pads. | Too slow for an interval. |
| Every operator signs what `f + 1` have signed. | Nothing, but three keys then make all honest operators sign anything, in every deployment. | Too wide. |
| **Only a lead whose own slice has decided, and whose tally is overdue, does.** | Half a second when it is needed. One more synced record for a lead of several workers. | Chosen. |

## What rested on five signers each having the whole list

| what | before | now |
|---|---|---|
| A total is the sum of its list. | Three honest signers had opened it. | One has. Its shares fit the commitments, and each slice has one decision. |
| No two totals for an interval. | Two quorums share an honest signer, whose log allowed one root. | The same, since the root is now in the log. Before, a lead that restarted took its workers' tallies afresh. |
| Lists and stubs can be had. | The signers had them. | That never needed the signatures: three honest workers of each slice voted with its batches on disk, and each draws up the list. The simulator still demands `f + 1` that serve each slice's reports. |
| The statements can be had. | Three honest signers had them. | The three whole operators have. If liars sign beside only one, the other whole ones still open the sums: countersigning ends no opening. |
| The anchor. | It knows the log, and so the decision that a signature followed from. | The record of the signature is an entry like any other, so the anchor notes it before the signature leaves. A log that is recovered from peers lacks it. That lead can sign again, but only a root with an honest origin. |
| A restarted lead says nothing until it has caught up. | It signed only after the decision. | The same. One that sits an interval out has no round, and signs nothing. |
| No totals before the cutoff. | A decision needs the cutoff. | The same. |
| An adoption, and so a handover, is proved by the summary. | Three honest leads had decided it. | The same: a lead compares the amendment and the roster with its own decision. So `f + 1` keys cannot get a handover countersigned. |
| Calendars and certificates of changes. | They have signatures of their own. | Unchanged. A lead still speaks for all its workers' pads, so changes wait for five whole operators. |

The one loss is beyond the promises: three liars can now have a false total signed while two other operators each lack a worker. An audit shows it.

## The checker

It now reads the size of the committee and the number of workers from the record. Totals are owed if no slice has more than `f` faulty workers, and `f + 1` operators have none.

## What was run

Sixteen seeds of the simulator leave only `f + 1` honest operators whole, some beside a liar, and cut the power of leads as they sign. Real processes play four operators with two dead workers.
The case `three-dead-workers` of the check of the promises has 28 real workers. It kept every promise that it tests, with totals 0.8 s after the cutoff.

Those seeds catch a lead that never countersigns, and one that does not record its signature. They did not catch one that countersigns on a single signature, so that mutant names a unit test, which shows two signatures to be too few.
