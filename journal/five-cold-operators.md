# Five operators that have booted go on

**Current.** It ends the stall after a blackout beside one or two faulty operators. It gives up one history that was safe, and no rule can have both.

## The problem

After a power cut at all sites, nodes and anchors have both rebooted. No anchor vouches, so each node needed all six peers to confirm its disk. One liar or absent operator then left the open interval without totals, against P6 and P9.
On real processes, [113 saved readings had no total after 125 s](bugs/bug-blackout-beside-liar.md). Three smaller stalls had the same root: a peer that [sat out](bugs/bug-blackout-and-restore.md), or [came back empty](bugs/bug-returning-lost-disk-is-silent.md), said nothing at all.

A *site* is a node with its anchor. These must stay safe under any partition:

| | at once |
|---|---|
| a | Two lie or lose their disks, and any number reboot. |
| b | The same, and any number of nodes are restored or cloned, while their anchors are sound. |
| c | Two lie, and one site is restored to any moment, while no other honest machine boots in that interval. |
| d | Two lie, and two honest machines boot or are restored, sites only to before their lanes began. |

## Why something had to go

Operators 1, 2, 3, 6 and 7 publish while 4 and 5 are cut off. Site 1 is restored, 4 and 5 reboot, and 2 and 3 are cut off. Liars 6 and 7 deny everything, and say that they have booted.
To 1, 4 and 5, every disk and every message is as in a blackout after which 2 and 3 stay dark. So a protocol that publishes after that blackout gives two totals here.

That history is outside a to d, but it was safe. We gave it up, as [a limit](bugs/bug-restored-site-passes-for-blackout.md): it takes two liars, a restore that the manual forbids, and two more boots. A blackout beside one faulty operator takes only bad weather.

## The rule

An operator is **cold** in an interval if its record is in doubt there, and it is on no first start. That outlasts its anchor's vouching. One whose record shows a lost log, or that is proved to have forked, counts as cold too.

**Every peer answers.** One that sits out sends the head of the asker's lane from its anchor's cell, and says whether it is cold. One that has lost its log, or has forked, is taken to confirm. Peers repeat proofs of forks to a cold one.
All these may have forgotten, so like a peer that has booted they complete only "all six". A peer that has once claimed more of the node's lane than it has never confirms.

**The count** frees a node, or lifts its restraint, if all these hold:

1. Five cold operators confirm its disk, itself included, and four peers do from running rounds. Three of the five are honest, and c and d allow only two beside a restored site.
2. Four peers have noted its life and knew of no other machine. The count clears no machine that has moved.
3. Its anchor has kept its disk since the interval opened, and has taken the round's first write. Such an anchor refuses a restored node, unless it was restored too.
4. It has seen no batch of its own that its lane lacks, and has no totals of the interval. It asks any peer that claims such a batch.
5. It is 5 s since this process first had such five.

Its passes stay provisional. Calendars and abstentions do not get the count.

## What the first design got wrong

An internal review, by a model, tried to break it on paper and in the search. Each repair has a test.

| the first design | what broke it | repair |
|---|---|---|
| Nodes without anchors got the count too, "or a restored anchor would be worse than none". | An operator who follows the manual, with no anchor or a blank one, got two totals. That is against PD14 and A3. | condition 3 |
| Whoever sat out was cold. | Two late first starts sit out on suspicion, and then serve. They made five with a restored site, and nobody had rebooted. | It says whether it is cold. |
| A later answer replaced an earlier one. | A witness that had shown the node its lane, and then sat out, confirmed it. | Claims stand. |
| The 5 s ran from the process's start, as vouching's do. | A replay used them up, and the count fired before any witness was heard. Witnesses that have published have no batch to show. | conditions 4 and 5 |
| A proved forker was skipped. | A restart forgets the proof. | Peers repeat it. |
| Calendars were to get the count. | A period is open for 35 days, in which two reboots are routine. | They do not. |

Once it was built, an attack found that [a damaged anchor passed for a sound one](bugs/bug-damaged-anchor-allows-count.md).

Of 300 fresh blackouts in the simulator, three stalled. In each the power failed within 50 ms of the close, when the simulated record was still blank, so the boots passed for first starts. A real record has a life from its first start on.
The plan now gives each machine one, and all 300 pass, those three among them.

## The options that lost

[The search](../experiments/restarts/model.py) gives each of seven operators a role, and lets the attacker choose witnesses, who hears whom, and each liar's answer to each node. It leaves out Simplex's views, hacked meters, forced seals, lives, clocks, recoveries and calendars.

| option | outcome |
|---|---|
| **Five** | No promised cast is unsafe. Of 1,016 cases in which five can serve, 251 are stuck, where 420 were. |
| Four | Unsafe with one restored site and one reboot, which is d. |
| Six | The history above would take two restored sites. But a blackout beside two faulty operators stays stuck. |
| A rebooted anchor vouches | Unsafe with one restored site, which is c. |
| An answer from a cell loosens the restraint, as a boot does | It frees the 29 stalls that have no promised twin. But two liars, a restored site and a restored node become unsafe. |
| **Stay cold** until four peers have been met | It is meant for [an uneven return](bugs/bug-uneven-return-waits.md). The boots of 4 and 5 could then be of any age, which narrows c and d. And one liar defeats it, by being the early nodes' fourth peer and then falling silent. |
| Heartbeats that show when power was lost | If 4 and 5 lose power as the snapshot is taken, the beats match a blackout's. Not searched. |
| Witnessed votes, or a new number for the round | They help only beside faulty operators that answer, and a liar can be silent. Not searched. |

## What is left

A power cut at up to four sites beside faulty operators [can still stall](bugs/bug-forgetful-anchor-waits.md). So can a blackout whose sites come back on both sides of an opening. Of the 251 stalls, 222 have a twin in c or d, so no rule ends them.

**A person can end each without risk:** once no site is found to have been restored, reboot the nodes that stayed up, and not their anchors. They are then cold. No safeguard is lifted, as it is by `--accept-risk`. A node that waits names those operators in `gridsum status`.

## Cost

After a blackout beside a faulty operator, totals come about 5 s after the fifth site is back. With all seven honest and back, nothing waits. A status has one more byte, and the peer protocol is 15.
A node that sits out reads its anchor twice a second for each such interval. A node with no anchor, or with one that has lost its disk in that interval, gets no count.
