# Attacking the estimate, the series and the export

**Current,** but the margin is now [withheld where meters may be industrial](industrial-meters.md).

[The figures for a whole district](whole-districts.md) were attacked by someone who had not written them, as the utility, a stranger, colluding meters, and a reader who is given only the series or the export.
One attack gave away a statement. The other findings were wrong figures that came with no warning. Each was shown against a real office or the Python client before it was mended.

## What they tell about a home

**No reading can be had from them, beyond what totals and statements give.** The estimate is a function of signed figures. The office holds totals, statements, the roster and moves, and nothing else. Two weeks in which every
reading differed by 400 Wh, but whose totals and statements were the same, gave the same series and export to the byte.

That helps only a reader who may see every statement. Others can learn a statement:

| reader | learns | outcome |
|---|---|---|
| a customer who silences its own meter | Its figures were its peers' mean. With one other works in the district, they were that rival's kWh in each band, exactly. So were a farm's with one neighbour. | Peers must now number 50. Otherwise those of all districts are used, and then all households. |
| whoever has the series | The bands' energy of a home that is missing from the lists, to within the rounding. From two runs, a statement that came between them. | This follows from adding up to the bills, and was known. The page that sends the series to settlement now says so too. |

The first has a price. Unless 50 industrial meters state, a silent one with no history is estimated as a household. That invoice is marked, and someone must correct it.

## Wrong figures in silence

| case | what came out | now |
|---|---|---|
| A meter's id is mistyped in the contracts. | The true meter got the standard tariff. | The command stops. A slip that gives another enrolled meter's id still passes. |
| A meter is fitted during a period, with a contract from that day. | Its statement covers the whole period, so it got the standard tariff: 444 for 888. | The tariff is that of its first enrolled day. |
| Six of 60 meters report but do not state, and six other readings are missed in one interval. | The error of their estimates landed on that interval: 92,939 Wh for a true 27,000. | A part as large as the estimates is spread evenly, as the rounding is. |
| 49 of 100 meters have not stated, as after a restore. | 50,000 Wh where a complete signed total said 30,400, with exit code 0. | A warning and exit code 1, above a tenth. |
| Half of a district is moved to a new one late in the period. | A meter is billed where it stood last, so the old district lost over a third in intervals whose total was complete. It closed, with exit code 0. | A warning and exit code 1, if the two sides differ by over 1% of the readings. |
| A power cut of two hours, with 5% missing at other times. | 21,775 Wh in an interval in which nobody used any. A usual one has 30,000. | A warning. The office cannot tell a power cut from a network's outage. |
| Six of ten statements are blank. | The gauge said that all ten had stated, so no alert could fire. | The alert goes by the statements that are believed. |
| After a restore, the guide started the office before the moves were given again. | A meter called meanwhile would state two households as one, for good. This was found by reading. | The guide has the other order. |

The three warnings leave the figures as they were. Sharing a meter's bill between two districts would be better, and is not small.

## The estimate of the system, or of an area

It scaled the whole total by the whole count, as if every district had the same mean. The districts' own signed totals show that they do not. Now each district is scaled by itself, and the margin takes in all
that is added for a district whose own estimate is withheld.

The table is for eight districts of 5,000 resampled Swiss homes, over a week. The district of industry is made up: 100 meters of 400 kW on average.

| | error before | the margin held | error now | the margin holds |
|---|--:|--:|--:|--:|
| 5% missing everywhere | 0.18% | 96% | 0.18% | 96% |
| and a district of industry, with none missing | 1.56% | 0% | 0.12% | 99% |
| and that district, with 5% missing | 0.98% | 28% | 0.66% | 99% |
| four districts of homes a quarter the size lack 9%, and the others 1% | 2.62% | 0% | 0.11% | 100% |

**A few industrial meters inside a district of homes are still not handled.** With three of 1 MW among 5,000 homes the margin holds 31% of the time, and one total cannot show them. The caption said "if the missing are typical
homes", which misled: the margin fails even then, since the works raise the mean. It now says that it is for districts of homes alone. The cure is still a signed count of each class.

## Left as it was

- The export does not name meters that exceed their class. `reconcile` does.
- A Green Button feed's `updated` is the period's end, so a corrected export looks no newer than the first. Replace the old one whole.
- `/readyz` does not try a write, so it stays ready on a full disk. The alert for totals fires after two hours.
- Means can still be subtracted. Whoever silences meters in several districts of a small utility can estimate what the rest stated, to the rounding times the number of peers.
- While under 50 households have stated in all, their mean is used, however few they are.
- Where few of 50 peers export, a silent solar home's estimate follows how those few changed.
