# Modelling changes, and attacking them

**Current.**

**Problem.** [The rules for changes](../docs/operating.md#the-roster) were new, and earlier designs for them had holes that were built faithfully. So someone who wrote none of their code modelled them, and then read
the code as the utility, a register that it feeds, and two operators would. The aim was to read a home, stop a district or the totals, or keep a change out for good.

## The model

[The model of a round](proof.md) is a state machine with a proof by induction. Changes need a clock, a chain and a sum, and its logic has none of those. So `formal/changes` gives every event a time, and writes each rule as a
condition on the events before it. Z3 then searches all runs of seven operators, three changes and four intervals at once, with no bound on the steps. All 27 checks took 5 s with four jobs, on a machine
whose load was about 120. The price is that this is no proof for longer runs, and that no replay ties it to the code. Waiting is a game with few positions, so plain Python tries them all.

The seven claims held as the design stood. Two things that it implied did not:

- **The notice is full at the vote, and not at publication.** A network that holds up an interval can have a change published after it was to hold. No node takes a report under the wrong roster or committee meanwhile.
- **"Adopted within three intervals" was false for committees.** A node signed for every committee that its operator had ever approved. Two liars can give their signatures in a rotation to three honest operators only, and
  then hold a certificate in reserve, to adopt in place of the committee that was to replace them. Now approving a committee takes back the approval of its rivals. The liars can still spend such a rotation while a ceremony
  is under way, and so cost one ceremony for each rotation that they are given. The bound also needs an honest leader's view not to time out. If one does in every interval it is five, and with two it is seven.

## What the model could not see

Each of the first three has a test that failed before its fix.

**The utility read a home with an innocent approval.** A person approves rows, and is shown what all of them together would do. But the utility chose which to apply for. From an approved move of 500 homes to a new district,
where the review said that an attacker needs 124 meters, the node signed for 50: a victim, and 49 homes that the bills show to be empty. That takes no meter of its own, and no control of the network.
In the same way, of an exchange of 960 meters in a district of 1,000 it could take the removals alone, which stops the district. And two approvals that each showed a district halved could be used together.

| option | why not, or why |
|---|---|
| Show the person the worst subset. | It is 49 for every split and every large exchange, so the warning would always be there, and be ignored. |
| Approve a set, all or nothing. | Operators leave out different rows, and then five never agree. |
| Let the rows pass on the register once their approval falls short. | They match an approval, so they would not count against the 5%, and could be dripped in. |
| **Hold each approved row to the sizes that its review showed, less 5%.** | The sizes are worked out again from the history, so nothing more is stored. Rows that fall short wait again, with their true figures. |

**The utility and two silent liars could hold up the totals.** Once leaders no longer left a change out of some views, every honest voter had to have it. The utility can give a run to three signers alone, just before the close.
The other two fetch it, and each waiting amendment was billed as the longest possible, against the 2 MiB a second that a peer gets during a round. By that rate, 128 amendments of one row each take 96 s, and the cutoff is at 60.
Now each is billed by its length, and the test has all 128 served within 10 s of simulated time. But a run can really be long, and a voter can lack a change for other reasons, such as a failed write. The only limit was the
next interval's opening, 14 minutes on. So a change is now given up 30 s after the cutoff. [Totals take about 3 s beside two liars](earlier-performance.md#liars-narrow-links-and-power-cuts), which leaves adoption ample room.

**A register could end every node that read it.** A download was limited to 1 GiB, but a line of two bytes took 88 of memory, and each comma of an endless row took eight. A node reads its register as it starts, so it would not have come back.
A row is now limited to 1 MiB, and lines without keys to four million.

## Left as it is

A register that the utility feeds can add meters without limit, since a roll-out must. With them the utility reads homes and starves districts of coverage, as the design admits. It can also grow the roster past the nodes' memory,
by 2.7 million rows an interval, and no removal takes those rows out of the history. [A ceiling](certified-changes.md#the-ceiling) in each operator's settings has since closed that last one.

The utility can also replace its application without end, and each node then fetches, checks and writes every new one. Memory and disk stay bounded. What that costs a round under full load was not measured.
