# Abstentions: going on past an interval that is stuck

**Current.** [The protocol](../docs/protocol.md#a-stuck-interval) has the rules.

**Problem.** An interval in which three operators fail cannot be decided. It may adopt a change, so nobody knew the terms of the intervals a notice later, and [all totals stopped](bugs/bug-stuck-interval-delays-totals.md) though five operators were well by then.

| option | why not, or why |
|---|---|
| Go on unless a certificate for a change is known. | Liars can hide one, and a decision too. That gives two totals. |
| Give the interval up. | It may have totals elsewhere, and saved readings. |
| Recover every lost log. | [Recovery](anchor.md) needs an anchor that has stayed up, no vote, and every head. A liar can withhold a head. |
| Five state that they *signed* for no change. | Nodes sign as an interval opens. So this fails in every interval in which a change waits, which for a busy roster is one in four. |
| **Five state that they *voted* for no change.** | Chosen. It fails only if the third operator fails after five seals, in such an interval. |

A statement for a range of intervals would take fewer writes. But a boot cuts an operator's range in two, and a liar can sign any number of ranges. So each names one interval.
They are signed, so that further workers and newcomers can be shown them, and so that a quorum outlasts its signers' reboots.

## Why it is safe

1. **A change needs five first votes.** Simplex decides only on a chain whose first block five operators have proposed or approved. Later blocks repeat it. An honest engine casts such a vote only when its round's writer passes it on.
2. **Five voters and five abstainers share three operators,** of which one is honest. So it is enough that no honest operator does both.
3. **Each stance is noted before it is taken,** in the participation record and in one cell at the anchor, and under one lock. Either note forbids the other stance. The anchor takes a write only from the version that was read, so two copies of a worker cannot pass each other.
4. **One of the notes is known to be whole.** Either the machine has been up since before the interval opened and peers have cleared it, or the anchor vouches for the interval. These are the grounds on which a round relies on them, so no new kind of loss goes unseen. Peers' confirmation of a log does not count, and `rejoin --accept-risk` allows only the vote.
5. So an interval with five abstentions adopts nothing, and a round beyond it opens under the terms that its totals would have shown. Nothing else of a round changes, so the arguments for one root stand.

No clock comes into steps 1 to 3. A node abstains only after the deadline for changes, but that only keeps abstentions from costing adoptions.

**Across an upgrade.** Peer protocol 9 talks to no earlier one, so no program that notes nothing takes part beside one that abstains. A record of format 1 is read as having voted for a change in every interval that it knows of.
A new cell speaks only for intervals that open after it was begun. An earlier program cannot read a record of format 2.

**What is stored.** Totals, histories and receipts are as they were, and no reader sees an abstention. The interval is still settled only by its totals, so no change is adopted meanwhile, and one summary still proves an adoption.

## How it was tried

- **The model of changes** has abstentions, and boots that lose the notes. `known_before_it_holds` still holds. It breaks with four abstentions, with either stance after the other, and if notes in doubt are trusted.
- **The simulator** fails any run in which an interval adopts a change beside three honest abstainers. In `stuck_beside_absent` a node loses its data or its machine in the vote. In `stuck_on_a_hidden_change` one that has helped to adopt a change forgets that, and joins the liars' twins and the other two.
- Seeds 0 to 87 of each pass. So do 400 fresh ordinary seeds, 80 with anchors, 40 with restores and 36 handovers with anchors. That is short of the thousands that a change to the protocol should have. With no notes, one of the first four seeds of the second plan counts a removed meter. None of its first eight notices if notes in doubt are trusted, so only the model guards that rule.
- A reading then found [five gaps](bugs/bug-gaps-in-abstentions.md).

## Cost

- An interval that adopts a change takes one more sync and two round trips to the anchor, at the leader and then at the voters. No other interval does.
- A node that has booted since an interval opened votes for no change in it, unless its anchor vouches. If it is needed, the change waits for the next interval, and the totals wait for a view that it leads or for the deadline of 30 s.
- A lead worker asks its anchor for one more cell every 10 s.
- A stuck interval keeps its round, and so one of a worker's 12 to 64 places.

## What it leaves

- [An interval that is stuck in the vote on a change](bugs/bug-stuck-vote-on-a-change.md) must be finished, which takes [an anchor that vouches](anchor-tails.md).
- A machine that has booted with no anchor to vouch for it cannot abstain in the intervals that were open. Beside two absent operators it is not yet the fifth well one.
- The participation record and the anchor keep a line for each later interval until the stuck one ends.
