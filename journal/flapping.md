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

## On a lossy mesh

In a week's trial 3 to 8% of the readings were late in each interval, and the audit named 40 of 390 ordinary meters. The threshold assumed that a meter misses one interval in 200.

| option | why not, or why |
|---|---|
| A higher threshold for all. | On a good network it would miss the home that is kept out of one interval in eight. |
| A tail of the binomial, at the district's rate. | It takes all meters to be alike, and a mesh's far end is not. |
| **Add twice the lapses of the district's median meter.** | Chosen. A good district's median is 0, so nothing changes there. |

Whoever runs a mesh can make all its meters lapse, and so raise the threshold. It therefore stops at a third of the intervals, where chance gives a quarter at most, and the audit says which districts have a raised one.
That first version missed the home in 1 run of 100 with losses of 10 to 20%, and in 15 with 20 to 30%, since its own losses leave it fewer returns. So a meter that comes back in three quarters of the intervals in which it is counted keeps the old threshold.

`false_alarms_on_lossy_meshes` has 390 meters in five districts, each with its own rate of loss from a range. One is also kept out of every other interval. These are the ordinary meters named in a run, as the mean of 100:

| losses | 96 intervals, before | now | 24 intervals, before | now |
|---|--:|--:|--:|--:|
| 1 to 3% | 0.1 | 0 | 0.3 | 0.3 |
| 3 to 8% | 28 | 0 | 8 | 0.1 |
| 0 to 16% | 136 | 0.1 | 36 | 1.7 |
| 20 to 30% | 388 | 0 | 253 | 2.3 |

The home was named in every run, over 24, 48, 96 and 672 intervals.

**The price:** with losses of 3 to 8% the threshold is about 19 in 96 intervals, so a home that is kept out of one interval in eight is no longer named there. `--lapses` still sets one threshold for all. The losses are made up, and independent from one interval to the next.
