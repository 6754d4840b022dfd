# Five signatures before any proposal

**Current.**

The utility is both the roster's keeper and the party that most wants the readings. [Until now](amendments.md) it changed rows alone, and each of its powers had a guard of its own. Attackers still
enrolled a new meter among 50 of the utility's and read it. A leader also took its peers' word that they would vote for a change, so liars could delay a handover with no bound shown:
in the simulator's seed 1,000,001,602, by twelve intervals. And nothing looked at the clock, so an outage could leave a change with a negative notice.

The rule now is that [nothing changes without five operators](../docs/epochs.md). The first design for it was attacked on paper before it was built. These are the places where it was changed.

## Getting a certificate to the voters

| option | why not, or why |
|---|---|
| In the leader's proposal | The round's log is pruned, and the history must keep the certificate for auditors. A node that takes the totals from a peer never sees the proposal. |
| In the summary | Every meter parses summaries, and none needs it. |
| **Beside the amendments** | Chosen. A node writes a certificate down before it votes, and serves it as it serves amendments. The proposal and the summary keep their formats. |

A leader tells its peers before it tells its round, and that message is urgent, so the certificate is there when the proposal comes. With the canvass went the alternating views and the turns among committees.

**Liars choose when a certificate appears,** since they may hold its last two signatures. If voters began to fetch 200 MB only then, views would fail at the cutoff. So a node fetches at three signatures, which
every certificate must have from honest operators, and signs only for rows that it had by the close.

**A signer must keep what it signs for.** A utility that replaced its rows without end would then fill the disk. So a node signs for one run in each interval. It does so as the interval opens, and not when the rows come.
Otherwise a node that confirms all the rows would spend its one signature before the utility had cut them down to what five confirm.

## "One proposal waits for each proposer" needs an order

Amendments are signed for a place, and the utility may have signed several for one. Any stranger who had an old one could hand it in again, and displace the utility's wish for ever. A node also could not tell
when a run was complete. So the utility signs an *application*, which lists the run and has a date. The later one wins, and one dated over five minutes ahead is refused, so that a wrong clock locks nobody out.

We first planned two slots, one for asking and one for proposing. One does: the utility applies for everything, then for what five confirm, then for the rest. That rest waits, is what operators review, and is adopted
by itself once five have approved it. Opinions are unsigned, so liars can promise and not sign. The command therefore tries each quorum's rows in turn, the most first, and one of those is the honest five's.

## A committee's name leaves out its signatures

Each node makes the handover from its own copy of the committee file. A member can sign one file in many ways, and with a lying host could give each operator another copy. No five would then sign for the same digest.
So the digest covers the terms alone. The model of changes showed a second gap: an operator that has approved two committees goes on signing for the first, which liars can complete. Approving one now ends the other.

## The deadline

"Not once the next interval has opened" cannot be taken literally where intervals are shorter than the cutoff and five seconds, as in every test: nothing would ever be adopted. The limit is the later of that and the time when the totals are due.
In production the two rules are the same. The round checks it itself, since after a pause it may act before anything tells it the time. The lab's week, which closes twelve intervals at once, then adopted nothing, and now closes one on time.

## The 5%

Nothing is counted on disk. A node plays the history again with its operator's approvals, so a lost data folder gives no allowance back. Simpler rules than those [in the guide](../docs/epochs.md#what-a-node-never-signs-by-itself) each had a hole:

| simpler rule | what the utility does | so |
|---|---|---|
| A move is a row for an enrolled meter in another district. | It removes the meter, and enrols it elsewhere. | A removed meter keeps its district. |
| 5% of the district as it is | With a register that it feeds, it adds meters, and then removes more real ones. | The size is that at the last approval. |
| 5% of the size at the last approval | A person approves 900 removals of 1,000. It first takes 50 of the other 100. | Approved departures count at once. |
| Any approval renews every district. | It offers one harmless row. | Each district has its own count, and the review shows it. |
| An approved row joins the register for good. | It brings back a stolen key, or goes back and forth between two rows. | An approval ends with the next adopted row for its meter. |
| 5% of any district | It removes one meter of 50, and the totals stop. | The allowance ends at the minimum. |
| Real additions are harmless. | A district of 49 gets its fiftieth, leaves the pool, and the other small ones are in no total. | Rows for a small district wait. |

The last was not foreseen. The property test found it in its third seed.

## Costs

From a development build, once each, on a machine with a load of about 160:

| step | time |
|---|--:|
| parsing a register of 2.1 million meters (305 MB) | 2.3 s |
| judging 100,000 additions to 2 million meters | 0.16 s |
| judging 2 million additions, in 93 amendments | 5.2 s |

What real nodes did with 100,000 rows is [below](#under-load).

## What the tests showed

Each of these was undone in turn, to see its test fail.

| undone | result |
|---|---|
| the deadline in the round | A change was adopted by the interval that the outage struck, after the interval from which it held had begun. |
| the register and the limits | The property test read a home in its first seed, and real nodes enrolled the new meter among the utility's. |
| committees before rows | A thief's rows kept the handover waiting for over twenty intervals. |
| waiting for each worker's secrets | The handover was adopted with the new workers not running. |
| checking a certificate; needing one | Seed 1,000,001,602 fails. With both in place it passes. |

The simulator passed while no real reader could fetch the history: the API writes an adoption in pieces, and left the certificate out. The first run with real processes found that.
Its bound on adoption was also nearly empty at first. Faults last for most of a run, so of 600 adoptions in 200 seeds it timed 32, and no liar ever put one off. The filibuster now sometimes gets an interval decided
without the change, and one test plays its seeds with no other fault.

Seed 1,000,000,004 then failed, for a reason that is older than this design. Its newcomer first starts just after its committee's first totals, cannot tell that from [a rebuilt machine](forgetful-disks.md), and sits out the next interval.
Beside two liars that is a third fault. Nothing on its disk could safely say that it is new, since a backup would say the same. So the simulated operator now has it rejoin, as the runbook says, and the guide states the limit.

## Under load

The target was that two million meters under load lose no reading to 100,000 rows and a rotation, and that no total is over 2 s later. `scripts/benchmark-changes` plays that on one machine, and
[performance](../docs/performance.md#changes-under-load) has its table. Two million did not fit: reports for the new keys can only be made after the ceremony, and the same 32 cores must derive seven nodes' pads meanwhile.
So there were three smaller runs, once each, on an idle machine, with a notice of two intervals.

| enrolled | reporting | rows | interval | the rows | the rotation |
|--:|--:|--:|--:|---|---|
| 20,000 | all | 1,000 | 6 s | None lost. Totals at most 13 ms later. | None lost. The new keys' first totals took 132 ms, against 66 and 76. |
| 300,000 | all | 100,000 | 45 s | None lost. Totals at most 18 ms later. | **35,964 of 300,000 told `late` in the new keys' first interval. Its totals took 2,190 ms, against 162.** |
| 2,000,000 | 5% | 100,000 | 35 s | Adopted in the first interval that could. A node took 5.0 s to seat the new roster. | Adopted in the next, and seated in 1.8 s. **No verdict.** |

The last run met its time limit about 25 s after the last cutoff, while the new keys' meters were still at work and the pads were not ready. It left no record to check, and had no run without changes beside it.

Our wrong guess was that 300,000 would fit with room to spare. Making the reports took 99 s, at the same low priority as the pads, and so starved them. At the node whose log we read, the 100,000 new meters' pads took 82 s, and the new epoch's took 97 s
where it had 50. A node without a meter's pads derives them as the report arrives. We take that to be why acks took 38 s (p99), but the run cannot separate it from the fleet's own lateness of 5.7 s, and it was not repeated with a longer notice.

Production gives the pads three hours, and meters make their own reports, so we expect the target to be met. That is not a measurement. What the failure did show is that nothing held a handover back for its pads: nodes signed once they had the secrets.

## Waiting for the pads

Rows had the same hole, and no notice would have closed it: their pads were begun only one interval before they held, and one run can enrol 2.7 million meters.

| option | why not, or why |
|---|---|
| Ask for a longer notice. | The time depends on the roster, the machines and their load, and the notice is fixed at the first ceremony. |
| Let an adopted change hold only once the nodes are ready. | Meters must know in advance which keys an interval has. It would also take a second agreement. |
| Vote for a change only with its pads. | A voter that refuses a proposal holds up the totals. |
| **Sign for a change only with its pads on disk.** | Chosen. Nothing waits but the change, and the history, its formats and the model's rules stay as they were. |

[The guide](../docs/epochs.md#a-change-waits-for-its-pads) has the rules. Each answers one way in which the simple form fails:

| with only "sign once you have the pads" | so |
|---|---|
| Five signers may be three honest operators and two liars, and then the two slowest are needed for every ack. Waiting for all seven would give each a veto. | A node waits for the others as long again as its own pads took. That scales with the roster, and needs no setting. |
| Newcomers give no signature, and those who leave have no pads to wait for. A wholly new committee could be adopted with no node running. | More than `f` unready newcomers are waited for without limit. Only a committee that could not work has so many. |
| Only an operator's first worker signs. | It waits for its other workers, which it tells when to begin. |
| An operator whose register lags would begin only at the adoption. | It begins when `f + 1` others say that the rows are confirmed. |
| The utility could keep nodes deriving for rows that nobody confirms, or fill their disks. | Only a confirmed application is derived for, one at a time, and the last one's cache is erased. |
| It could replace its application after the nodes had signed, and have them throw the pads away. | A run that is signed for keeps its pads until its interval is settled. |
| Rows that are adopted meanwhile add to a handover's pads, so a thief could stay ahead for ever. | Readiness names the end of the history, pads already derived are carried over, and rows wait while a handover's are derived. |

Pads for rows are kept for the enrolled meters alone, so 100,000 rows cost a twentieth of a second roster. The simulator's seats come with their pads: it plays the gossip, but not the waiting for slow members.
Two tests with real nodes fail on the earlier code, where the change was adopted at once. No test covers the bounded wait, or the last three rows of the table.

Two older tests handed over to a committee that had never run, which can no longer happen. Their newcomers now run until the adoption, and are then killed and put back as they were before their first start.

**The failed run, again.** It had the same command, readings and notice. The driver now follows the adoption, and the intervals that this puts in carry no load. It ran once, with its files in memory, on a machine
that others were using: the load average was 130 to 210 on 32 cores. [Performance](../docs/performance.md#changes-under-load) has the table.

No reading was lost. The nodes took 16 s for the rows' pads, and 42 to 151 s for the new epoch's. The handover came three intervals later than before, and the new keys' first totals took 208 ms, against 251 without changes.

**The record still fails its check,** for another reason. In the new roster's first interval all 300,000 readings were saved, but the totals came 106 s after the cutoff. That roster's pads had been on disk for 49 s.
For about a minute the nodes hardly ran: even one that had finished all its pads could not answer its own health check in 5 s. An unrelated rehearsal with 2,000 meters had its totals 2 to 4 s late in the same minute, where they
otherwise took 0.1 s. So we think that the machine was overloaded from outside. But some nodes were still deriving the next epoch's pads then, and the driver was making reports, and this run cannot clear either.
It was not repeated on that machine.

**Two million on separate machines** then [lost nothing](../docs/performance.md#changes-under-load), and no total was more than 51 ms later than without changes. There, too, nodes derived pads during a burst.

## The ceiling

A register that the utility feeds could add 2.7 million rows in every interval, until the nodes ran out of memory, and a restart would read the same history again.

| option | why not, or why |
|---|---|
| Limit the meters that are enrolled. | A removed meter's rows stay in the history. |
| Put the limit in the committee's terms. | Raising it would take a ceremony, and it is each operator's own machine that it protects. |
| Work it out from the machine's memory. | Only the first worker judges rows, and operators would then disagree for reasons that none of them can see. |
| Let an approval lift it. | The review shows what rows do to privacy, and says nothing of memory. |
| **A setting, for the rows ever enrolled** | Chosen. Removals are exempt: there is at most one for each enrolment, and a stolen key must always be removable. |

The default lets a pilot grow to the two million meters that a node is sized for, and then replace half of them. A pilot on small machines should set less.

## Three billing periods in the example

A rehearsal's interval stood for a quarter of an hour, so three weeks were 2,016 intervals. [The lab's week](a-week-in-a-minute.md) winds the nodes' clocks on, but the example is there to run the real programs on the real clock.
A rehearsal's interval may now stand for some hours. A band needs 50 intervals, so the shortest week is 56 of three hours, with one band. With intervals of a second, three weeks end in under four minutes.
The test plays two, which end while the rotations and the replacement are played.
