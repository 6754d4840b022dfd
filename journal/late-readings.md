# Totals for late readings

**Current.** They are not built. Late readings get [an estimate](estimates-in-the-feed.md), and a dark district [a figure from the others](dark-districts.md).

In a trial week 5.7% of the readings came after their cutoff, and one district's backhaul was down for eight intervals. Settlement elsewhere catches up over days, so a second total was the trial's first wish.

## What cannot work

A revised total gives the late homes away by subtraction. A supplement of stragglers has no cover, since 3 to 8% of a district are seldom 50 meters and never a quarter.

## The best design

A *make-up total* is for a district that was in no opened sum at all, so that each reading still enters one sum.

- The meter deals its reading again under another interval number, `k + 2^62`. With the same bytes, one liar had 90 rejected reports counted in the prototype. So the meter's consent must be inside what it signs.
- Reports wait on disk. A day later one ordinary round runs for the eligible districts, and adds the live round's kept tallies.
- It needs 50 meters and half of the rest. Under the usual cover, a day's hindsight cut an attacker's error by up to 19%.

`experiments/make-up-totals.patch` changes 63 lines of the state machine, and its eight tests pass. The whole was reckoned at 3,100 lines, 2,500 of tests, and new firmware. An internal review found no second opening and no double count.

## The attack that breaks it

At cc2582cd a meter could prove only that a reading was not taken too early. The cutoff bounded the other side, and this design removes it.

The utility holds the neighbours' clocks back at 19:00. They fall silent, so the district is refused, and becomes eligible. At 03:00 it lets the clocks run, and their night is signed as the victim's evening. The total is wrong, and hides the victim badly. No operator has to lie.
In `experiments/make-up-attacks.patch`, a home that used 900 Wh had 4,500 Wh dated for that interval after its clock was held for four hours. Checking the clock against signed times is no cure, since those can be replayed after a restart.

[Fresh times](fresh-times.md) have since bounded a reading on both sides. But they need an exchange with the operators, which is just what a dark meter lacks.

The review had two more objections. Make-up reports come only through the utility's gateways, so it alone chooses the list. And their downloads can delay live totals, by 4.4 GB from one operator after one dark interval.
The gain would be better figures a day after a backhaul's outage. A power cut leaves no readings, stragglers stay out, and bills are exact already.
