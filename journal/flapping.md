# Naming meters that flap

**Current.**

**Problem.** No rule on one interval stops someone who keeps a home out of every other interval and averages the steps in
the total. It can only be noticed, and only across intervals.

**What to count.** Absences would name every dead meter, which leaks one step and no more. Strict alternation is escaped by
any other rhythm. What the attacker needs is steps, so we count *lapses*: returns after an absence of any length. It
comes from the lists alone, so a meter that the utility removes and enrols again lapses too.

We thought of ignoring lapses that many of a district's meters share, since a crowd hides each. But 0.5% of a district
of 10,000 is already 50, and an attacker can bring its own crowd. So nothing is ignored, and the output is grouped by
district, where a bad network cannot bury a lone home elsewhere.

**Memory.** A bit for each meter and interval would be 24 MB a day at two million, and grow with the range. A running
count is 18 bytes a meter for any range, in one sorted vector, and one interval's list is held at a time.

**The threshold** must grow with the range, or chance fills the output. With two million meters that each miss one
interval in 200, and `3 + intervals / 16` lapses:

| intervals | lapses | named by chance |
|--:|--:|--:|
| 8 | 3 | 2 |
| 15 | 3 | 40 |
| 31 | 4 | 15 |
| 47 | 5 | 4 |
| 96 | 9 | 0 |

Those 96 intervals took 168 s, making up the lists included, in the dev profile on a very busy machine. Real failures come in
bursts and favour the same meters, so a real fleet will name more, and `--lapses` is there for that.

**Not done.** It is a flag, not part of every audit, because a day of lists is 7.7 GB. Nodes could count lapses themselves, but
that would be one operator's word. Bundles cannot be searched in this way yet.
