# Five signatures before any proposal

**Current.**

The utility is both the roster's keeper and the party that most wants the readings. [Until now](amendments.md) it changed rows alone, and each of its powers had a guard of its own. Attackers still
enrolled a new meter among 50 of the utility's and read it. A leader also took its peers' word that they would vote for a change, so liars could delay a handover with no bound shown:
in the simulator's seed 1,000,001,602, by twelve intervals. And nothing looked at the clock, so an outage could leave a change with a negative notice.

The rule now is that [nothing changes without five operators](../docs/operating.md#the-roster). The first design for it was attacked on paper before it was built. These are the places where it was changed.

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

Nothing is counted on disk. A node plays the history again with its operator's approvals, so a lost data folder gives no allowance back. Simpler rules than those [in the guide](../docs/operating.md#what-a-node-never-signs-by-itself) each had a hole:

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

The target was that two million meters under load lose no reading to 100,000 rows and a rotation, and that no total is over 2 s later. `scripts/benchmark changes` plays that on one machine, and
[performance](earlier-performance.md#changes-under-load) has its table. Two million did not fit: reports for the new keys can only be made after the ceremony, and the same 32 cores must derive seven nodes' pads meanwhile.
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

[The guide](#a-change-waits-for-its-pads) has the rules. Each answers one way in which the simple form fails:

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
that others were using: the load average was 130 to 210 on 32 cores. [Performance](earlier-performance.md#changes-under-load) has the table.

No reading was lost. The nodes took 16 s for the rows' pads, and 42 to 151 s for the new epoch's. The handover came three intervals later than before, and the new keys' first totals took 208 ms, against 251 without changes.

**The record still fails its check,** for another reason. In the new roster's first interval all 300,000 readings were saved, but the totals came 106 s after the cutoff. That roster's pads had been on disk for 49 s.
For about a minute the nodes hardly ran: even one that had finished all its pads could not answer its own health check in 5 s. An unrelated rehearsal with 2,000 meters had its totals 2 to 4 s late in the same minute, where they
otherwise took 0.1 s. So we think that the machine was overloaded from outside. But some nodes were still deriving the next epoch's pads then, and the driver was making reports, and this run cannot clear either.
It was not repeated on that machine.

**Two million on separate machines** then [lost nothing](earlier-performance.md#changes-under-load), and no total was more than 51 ms later than without changes. There, too, nodes derived pads during a burst.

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

## Reference

These details hold for version 0.3. [The manual](../docs/operating.md#the-roster) has what a user needs of them.

A *change* is a run of roster rows that the utility has signed, or the next committee. Each operator's node signs for it if it has *grounds*, and five signatures
make a *certificate*. A certified change is adopted with the totals of some interval `k`, normally the next, and holds from interval `k + notice`: three hours
later by default. Adopted changes are kept as *amendments*, which are public. Anyone can verify all of them from the first committee file.

### What a register confirms

| the register | confirms |
|---|---|
| gives a meter's district, class and both keys | exactly that row |
| says `removed` | the meter's removal |
| has a second line for an installed meter, in its district, that says `planned` | that row too, which is disowned until it is installed, but pages nobody |
| lacks a field, or the whole meter | nothing. A file that was cut short lacks meters too. |
| has one bad line, names a meter twice, or cannot be fetched whole | nothing at all. The node logs why, and `GridsumRegisterFailing` fires. |

The node reads it at its start, and then daily, or at most once an interval while rows wait. `gridsum node --check` tries it out. Replace a file by renaming a new one over it.
It may have four million lines that are removed or incomplete. A URL must answer 200 with at most 1 GiB, under a certificate that the system trusts.

### What a node never signs by itself

These hold whatever a register says, so that a register that is wrong or stolen does bounded harm.

| row | why it waits for a person |
|---|---|
| a move, also of a meter that was removed earlier | It could put a home among the attacker's meters. |
| any row for a new district, or for one with fewer meters than a total needs | Homes hide worst there. And one that outgrows [the pool](../docs/protocol.md#cover) can leave the other small districts in no total. |
| removals, new keys and new classes, beyond 5% of a district since the operator last approved a row of it | Each takes cover from the neighbours. On the utility's word, additions count too. |
| on the utility's word, any row once the keys that a district has ever had on that word are half of what its coverage asks for | No approval of other rows makes those keys real, and they add up. A key that is moved counts in its new district too, from the approval of its move. |
| removals, new keys and new classes that would leave fewer untouched meters than a total needs | They could stop the district's totals. |

The 5% is of the district as the operator's last approval left it, or else as in the first roster. Rows that five others signed for count as well. Nobody can approve a row that changes nothing,
a meter that is named twice, or rows past the roster's limits.

### Meters that the register disowns

A register *disowns* an enrolled meter if it says `removed`, or gives other keys or another district. Such a meter lies in a depot, is fitted elsewhere, or has a stolen key. It hides no home from whoever holds it.

- Your first worker holds the whole roster against the register at its start, daily, and after each change. It [pages you](../docs/runbooks.md#the-roster-and-the-register-differ) for disowned meters, and opens a ticket for those that the register lacks.
- It signs for no addition, move or planned device that leaves over 5% of a district disowned, even if you approve it. So new meters come in only as those that they replace go out. Removals and installed keys never wait for this.
  Where the coverage is under 10%, the limit is lower: half of what an attacker needs.
- A district that is over that limit is *exposed*. Exposed or not, a district [needs its cover beside those of its disowned meters that report](../docs/protocol.md#cover). Otherwise its total is refused as `disowned`.
  That takes no command. It holds once five operators' registers agree, and beside two liars those must be all the honest ones. It ends when the meters' removal takes effect, or the registers are put right.
- With several workers, the first tells the others which meters are disowned as each interval opens. [One that is not told before it seals](bugs/bug-unnamed-disowned-refuse-district.md) takes any listed meter of its slice to be disowned, up to the district's count.
- You can approve a move that your register has yet to hear of. That meter is then disowned until the register has it right.

### The ceiling

Additions that a register confirms have no 5%, since a roll-out adds meters by the million. But a node keeps every adopted row for good. So each operator has a ceiling on the rows that were
*ever enrolled*: those of the first roster, and each later addition, move, new key or new class. Removals always pass, and give no room back.

    roster_rows_max = 3000000

By default it is three million, or one and a half times the first roster if that is more. It also bounds the memory that an application takes, so give a small machine a low one.
`GridsumCeilingNear` fires at 90%, or half a year ahead at the last day's pace. Raise it once your machines are sized for that many meters, and restart the first worker.
Rows past a ceiling that three honest operators keep wait, whoever approves them, and `gridsum roster review` says what number would admit them.

### What an approval covers

`gridsum roster review` only shows them, with a fingerprint that `approve --fingerprint` takes in place of the code:

    Waiting for you: 2 row(s)
      meter 17 moved from "Harbour" to "Hill", household, key 42748fd826ddd3a5: a move needs approval
      meter 502 added to "Harbour", household, key e6a03ee9fd8dd89d: NOT IN THE REGISTER

      added  changed  removed  moved in  moved out  unattended         size         attacker needs  district
          1        0        0         0          1          12      400 -> 400         99 -> 99     "Harbour"
          0        0        0         1          0           0       60 -> 61          49 -> 49     "Hill"

    To single out a home in the weakest districts, an attacker needs this many enrolled meters:
          49 in "Hill", of size 61
          99 in "Harbour", of size 400
    WARNING: no register confirms 1 of these meters. An invented meter looks like any other, ...
    WARNING: 1 home(s) would move to where an attacker needs half as many meters, or fewer.
    To approve them all, run `gridsum roster approve --fingerprint fb806844...`.

*Unattended* rows are those that have counted towards the 5%. Approving any row of a district starts that count again, so look at it first.
`--leave-out FILE`, given to both commands, keeps the meters in that file waiting. Each must have a row that waits. If the rows or their districts have changed since the review, `approve` refuses.

An approval is a file in `keys/approved-rows`, and needs no word to the other operators. It covers its rows exactly. Each holds until a row for that meter is adopted, and no other change voids it. A planned device's holds only while your register confirms it.
But the utility chooses which of them it applies for, and could pick one home and 49 empty ones out of a move of thousands. So a node signs for an approved row only if the run leaves that row's districts
within 5% of the sizes that the review showed, and takes every meter that was shown to leave out of one that is to lose over half its meters. Otherwise the rows wait again, with their true figures.
Remove the file to take it back, but otherwise keep the folder and back it up: the 5% is worked out from it.

### How a change is adopted

1. The utility hands its application to the operators, and nodes pass it on. A committee needs no handing in, since each node that approves it has its file.
2. In each interval, a node signs for the committee that its operator approved last, and for one run of rows that it had on disk by the close. A signature names the committee in charge, the change, the end of
   the history, the interval and the ground. It lapses with the interval, so a node whose grounds are gone just stops signing.
3. A leader proposes only a certified change, and a committee before rows. A voter needs the certificate and the change on its disk, and the totals of every earlier interval. It needs no grounds of its own.
4. Nobody signs, proposes or votes for a change from 30 s after the cutoff. So a voter that lacks it cannot make the totals overdue, and its notice is not cut short. The change is then signed again for a later interval.
   Where intervals are short the limit comes sooner, once the next has opened and this one's totals are due.
5. The interval's signed summary names the change. **Only that proves an adoption.** A certificate does not, as its interval may have decided otherwise.
6. Each node writes the adoption. If its disk refuses, it keeps the files of the change, and tries again every 5 s.

A liar that leads can leave a change out, but each interval has another first leader. So once the honest operators are connected and all sign, a change is adopted within `f + 1` intervals: three, with seven operators.
It takes [up to two more](../formal/README.md#changes) for each view that an honest leader loses to slow links.

### A change waits for its pads

A *pad* is what a worker derives from a meter's key and the epoch's secrets, so that it can take its share of a report. One that lacks a meter's pads derives them as the report arrives, which costs
ten times as much as judging it. In a burst that loses readings. So pads are derived first, at the lowest priority, and the change waits for them, however short its notice.

| change | which pads | a worker begins when |
|---|---|---|
| rows | those of the meters that the rows enrol | its operator has grounds for the rows, or three others say that they have, or the rows are adopted |
| a committee | those of every meter, after all adopted changes | its operator has approved the committee, and it has the secrets |

A node signs when all of these hold:

1. Each worker that its operator has in the coming committee has the pads on disk. One that cannot write them logs an error, and tries again when there is room. A restart reads them back.
2. The other members of that committee say the same, or it has waited for them as long again as its own pads took. So honest operators that are slower get time, and no liar gets a veto.
3. For a committee, every newcomer is ready. One that first started after its epoch had would use up one of the two faults, and each could have blocked the ceremony anyway. For rows, at most two are unready.
4. For rows, it is not deriving a handover's pads. A thief of the utility's key could otherwise keep adding to those.
5. For rows, fewer than three adopted changes have yet to hold. In a stall a node needs a roster with its pads for each. So there are at most three changes of rows in each period of notice, and [a fourth for a stolen key](bugs/bug-stolen-key-waits-for-a-turn.md) while no committee is announced.

A worker derives for one application and one committee at a time, and erases the pads of those that are withdrawn. Rows that nobody confirms cost it no deriving.

### Limits of changes

- Two of the five signatures may be liars', so a change rests on the grounds of three honest operators.
- A register that takes its facts from the utility protects nothing, and one that all operators share is as trusted as five of them. It can add invented meters up to [the ceiling](../docs/operating.md#the-ceiling).
  The [threat model](../docs/threat-model.md#how-well-a-total-hides-a-home) has the bound.
- Where three operators take the utility's word, it can put a home's new meter in any district that has room under the 5%. The home's audit then warns of it.
- The utility can leave an approved move out, where the home's district keeps half its meters or more.
- Only the utility can apply for a removal. If it takes meters away and enrols none in their place, or has enrolled the new ones first, the old ones are [discounted](../docs/operating.md#meters-that-the-register-disowns). The exception is [a mass disowning](../docs/protocol.md#cover).
  A register that drops a meter's line, in place of saying `removed`, holds no addition back, discounts nothing, and opens only a ticket.
- Firmware follows only handovers of up to [the length that it was built for](../docs/meters.md), which is 8,192 bytes or more. Operators that allow a longer one with `--allow-long-handover` must know the fleet's limit themselves.
- The utility can leave rows unapplied for, and whoever steals its key can keep replacing its application until a handover replaces the key.
- A newcomer that never starts keeps its handover waiting. Hold the ceremony again without it.
- Two honest operators need not be among the signers. If one needs longer for its pads than twice the signers' time and the notice together, it counts as a fault until it has them.
- A signature cannot be taken back within its interval.
- A stall that hides a change for longer than its notice loses the readings of [meters that follow no announcements, and of rows that were changed `--at-once`](bugs/bug-short-notice.md). Meters that the change enrols count only once they are started.
- In such a stall, three members of the announced committee could open readings from before their epoch.
- With rows that three honest operators confirm, the utility and two liars can keep the other two fetching them at the cutoff. Peers then serve 2 MiB a second, so that takes a very large run. It delays that interval's totals by up to 30 s.
- A meter that is kept from hearing of a handover goes on sealing its readings to the old keys. They are not counted,
  but three operators who kept those keys could open them.
- Whoever has the identities of five operators of an old epoch can forge a chain from there, for anyone who has not yet seen
  the real one and [hears no honest operator of that epoch](bugs/bug-rival-handover-on-the-only-route.md), or three false ones. Destroy `operator.key` on leaving.
- Erasing overwrites a file and removes it. Backups, snapshots, swap and a flash disk's spare blocks are up to you.
- An amendment is adopted only in an interval whose predecessors are all published. A committee that is catching up
  adopts nothing until it has, and neither does one that always takes over 30 s from the cutoff to decide.
- A node that is over 32 intervals behind takes the adopted changes from its peers, and three operators' word that there are no more. It backs no change until it has checked that against every total.
- A node keeps every adopted amendment in memory and on disk, at 73 bytes a row, and holds two rosters with their pads for
  about two intervals around a change, and from a committee's approval until it takes over. In a stall it holds one more for each adopted change that has yet to hold.
- Daily, and in every interval while rows wait, an operator's first worker reads the first roster and its register, and plays the history again.
- A scenario of the lab has one roster and one epoch. Only [a benchmark](../docs/testing.md) plays changes under load, and it strikes no faults.
