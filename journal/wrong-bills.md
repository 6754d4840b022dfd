# Wrong bills: the office believed what meters said of themselves

**Current.**

**Problem.** [The first attack on bills](attacking-bills.md) tried to read a home. The second tried to get a bill wrong, and succeeded in six ways. In each, something that only a meter or the utility's key says
went into the settlement as a fact.

| attack | what came out | what was believed |
|---|---|---|
| A tenth of meters state 0 kWh, and half the period as unmetered. | They paid nothing, and the district closed. | `unmetered`, which was free and also widened the range of gaps that are explained |
| One meter states a month that is years ahead. | The next run invoiced that month, for everybody. | the latest period of any statement |
| One meter states 10^11 kWh of export. | A credit of four billion. | any figure |
| A battery feeds in too rarely for figures of its own. | It was paid the best band's price, on an invoice marked exact. | that a home does not choose its merges |
| The utility's key gives a meter a new key. | That key stated the meter's past. | the newest key |
| A meter is removed. | It went on stating, and was billed. | the same |

Each is now a test in [`hacked.rs`](../crates/bin/gridsum/tests/office/hacked.rs), which failed on the office as it was. [The manual](office.md#how-far-a-statement-is-believed) has the rules.

## Unmetered intervals

| option | why not |
|---|---|
| Allow them only up to the district's missed readings. | Missed readings are anybody's, and a cheat can add its own. The energy would still be free, also after an honest replacement. |
| Bill them at the meter's own rate. | The cheat's rate is 0. |
| **Estimate them as for a silent meter, and let them explain nothing that was counted.** | Chosen. A meter that knows nothing of an interval has no reading for it. The exception is a replaced device, and that the roster shows. |

**Silence was the same hole.** Each silent meter widened the range by twice its estimate. So with a tenth silent, another tenth could state nothing, and the district closed. Errors of honest estimates are independent, so
they should add up as squares. [A trial](../experiments/estimates.py) drew districts from 536 Swiss homes, 400 times for each row. It gives false alarms, and the share of the district's energy that could hide.

| homes | silent | 2 × the sum (before) | 2 × the mean × √n | **2 × the root mean square × √n** |
|--:|--:|--:|--:|--:|
| 60 | 1 | 21; 3.3% | 21; 3.3% | **14; 4.6%** |
| 60 | 6 | 2; 20.0% | 22; 8.2% | **12; 11.3%** |
| 500 | 1 | 8; 0.4% | 8; 0.4% | **7; 0.6%** |
| 500 | 5 | 0; 2.0% | 10; 0.9% | **4; 1.3%** |
| 500 | 50 | 0; 20.0% | 17; 2.8% | **4; 4.0%** |

We had meant to take the middle rule. The last has no more false alarms with many silent meters than the old one had with one. These estimates are the peers' mean; one from a meter's own history is closer.

## Which period is billed

Refusing early statements is not enough: an office whose clock is wrong for a moment would keep one for good, and the first honest statement of a month also turned the run to a month of estimates. Going by the stored totals
fails while the committee is out of reach. So the default goes by a majority of meters, which needs no clock.

## Figures beyond the class

Refusing such a statement would leave no evidence, and its meter would send it for months. Cutting it down to the class would still pay a household 886 EUR a week at 0.04 for each kWh. So it is kept, the meter is estimated as if silent, and it is named.
It must also be left out of the meter's history, or the credit would come back as next period's estimate.

An industrial class allows 2 GWh in an interval, so there the bound helps little. A real bound would be the capacity of the connection, which the roster does not have.

## An honest meter beyond its class

One of 537 Swiss sites takes more in some intervals than a household may report. Those readings are in no total and its statement has them, so its district showed *too little counted*, and nothing said why.

| option | why not |
|---|---|
| Look for it in the inclusion lists. | They say who is missing and not why, and take 310 GB a month. |
| Have it report its class's limit. | The total would no longer be the exact sum of the readings, and would show a constant that anyone can subtract. |
| Have it state how much energy was left out. | With one such interval, that is the reading. It would also let a hacked meter choose how wide the range is. |
| Guess from a large statement. | A site with a few peaks has an ordinary mean. |
| **One bit in the statement.** | Chosen. It is made from this meter's registers alone, so it tells nothing of a neighbour. |

The bit never makes a district close. It only turns a gap of up to that meter's own energy into a verdict with the meter's name, so a hacked meter that sets it asks to be inspected. The price is that the office learns of it only after the period.

It travels in a spare bit, and not in a field of its own. A new field would have raised the wire format's version, which is also in every key file, committee file and meter's storage. For the same reason the new refusals use old codes.

## Keys

Asking only that a key was enrolled at some time in the period lets the utility's key take a meter over in the last interval. Asking that it was enrolled throughout refuses every replaced device. So a key is believed in proportion to its time.

The call had to change too. It is sealed to the newest key, and a new device that could not state a period would have been called for it for ever.

## Merged bands

The same trial priced a week of the Swiss homes at 0.185, 0.302 and 0.412 for night, day and peak. Fourteen had merged bands.

| price of a merged figure | error of the bill, lowest | highest | homes that are off by 5% or more, after rounding |
|---|--:|--:|--:|
| the lowest of its bands (before) | -48% | 0% | 7, all in their favour |
| **the mean, by intervals** | -21% | +50% | 7, either way |
| the highest | +1% | +123% | 11, all against them |

We expected the mean to be much closer. It is not, because a home whose bands are thin is one that takes energy only at certain times. No rule is right, so the mean is used only because it favours neither side, and the invoice says that it is an estimate.
The remedy is a price in the contract. Sixteen bands have too many combinations to name, hence `"*+*"`.

One net figure for each band would be thin far less often. But it cannot be billed where import and export have different prices, so we did not build it.

Energy in a gap has the same fault: it is spread evenly, and a home can make gaps by unplugging its reader from evening to morning. Over a tenth of a stay, that is now marked too. Under a tenth it is not, so that a power cut does not turn a town's bills into estimates.
