# A figure for the whole district

**Current,** but [an attack](attacking-the-series.md) has since changed the system's estimate, and added warnings to the series. The margin is now [given only for homes](industrial-meters.md).

A signed total is exact, and is short by whoever is missing. With 5% of meters silent it is 5% too low, so a grid operator could not use it, and settlement could not make it agree with the bills.
Opening the late readings, or a revised total, gives a home away by subtraction. So both new figures had to be arithmetic on what is known already.

Errors below are the root mean square over a week's intervals, as a share of the mean load. Districts are 5,000 homes drawn from 537 measured Swiss ones and shifted by whole days, with 5% of readings missing.
Solar homes have a made-up 6 kW curve. The options were tried in NumPy, and the last table is from the real office.

## The live estimate

Scaling by enrolled over counted was never in doubt. The question was its margin, since the homes' variance is just what gridsum hides. For the Swiss homes, the standard deviation of one interval's readings is 1.25 to 1.83
times their mean in 9 intervals of 10. That suggests a margin in proportion to the mean.

| how often the margin holds, if for one missing meter it is | plain | two in five have solar | homes a fifth the size | three meters of 1 MW |
|---|--:|--:|--:|--:|
| 3 times the mean | 95% | 68% | 95% | 30% |
| 3.5 times | 98% | 71% | 98% | 43% |
| **3 times, and at least 1,500 Wh** | 96% | 93% | 100% | 30% |
| 3 times, and at least 2,000 Wh | 97% | 96% | 100% | 33% |

At noon a solar district's mean is near zero, while its homes differ most, so a floor is needed. Its price is that small homes get a margin of 4.5% for an error of 0.5%. One total cannot tell those two districts apart.
A margin learned from earlier totals might, but then every reader would need a history, and they would disagree.

**Industrial meters are only partly handled.** The estimate is withheld where the mean shows that the district is not of homes. Three large meters among 5,000 homes do not show, and the margin is then wrong.
The roster and the lists would show them, but a browser or a command would have to fetch two million rows to print one number. The sound way is for each signed statement to count its industrial meters, enrolled and listed. Both are
public already. That changes a signed format and all its verifiers, and was not done. The API's page says not to rely on the margin there.

The first rule looked at one statement alone. But a power cut in twenty districts leaves the system at 95%, and would be estimated as load with a tiny margin. Withholding the system's estimate whenever any district is out
would withhold it too often among 400. So such districts widen its margin by all that is added for them. That is why Python's estimates are asked for: the system's needs every district's total.

## The final series

The first design made each band add up to the reconciliation's figure for it. That figure shares a merged statement among its bands by their intervals, and a solar home's export is nearly always merged.

| each band is made to add up to | no solar | two in five | all |
|---|--:|--:|--:|
| its true energy, which the office does not have | 0.48% | 0.77% | 0.48% |
| the reconciliation's figure | 0.48% | **60%** | **64%** |

That moves the sun into the night. Now the statements give each band a range, which is a single point where nothing is merged, and the period's gap is shared within those ranges.

Two smaller choices. Weights have no sign, because a band's export and import could cancel and leave a divisor near zero. I expected to see that, and did not: signed weights did as well at six shares of solar homes. It stays as a guard.
And a part of the gap is spread evenly, or else a band with one missed reading would get the rounding of 5,000 statements in that interval.

| from the real office | signed total | estimate | its margin holds | final series |
|---|--:|--:|--:|--:|
| missing at random | 5.16% | 0.47% | 96.7% | 0.47% |
| the same, and two in five have solar | 6.07% | 0.69% | 94.1% | 0.69% |
| large homes missing more often | 9.92% | 5.03% | 0% | 0.95% |

In each, the final series adds up to the statements to the watt-hour. The margin's constants were chosen on these same homes, so other countries' homes may differ.

## What they tell

The estimate tells nobody anything: it is a function of signed figures. The series and the export tell the office nothing, but they leave it, so their readers matter.

- A district too small for a total would have had its few statements' sum printed. It gets no series, nor does its area, and there is no row for the system from which the others could be subtracted.
- The series less the public totals is the reconciliation's gap. So it is as confidential as the bills, and the guide says so.
- An area is a sum of opened totals, and is refused with any of its districts.

## Beside a billing system

- The export and the invoices start from one function, so they cannot differ in energy.
- A meter's tariff is in a file that the tariff names, and not in the database. Invoices are worked out afresh, so there is no second state to back up or to undo, and the view needed no new option.
- A backup has no command of its own, since both databases have a safe one. It cannot be complete: a meter with a receipt never sends again. Asking meters to would be a new power for the office, and a change to firmware.
- The calendar's alert waits 37 days, since a calendar of spot bands cannot come before its period ends.

## Reference

These details hold for version 0.3. [The manual](../docs/billing.md#the-final-series) has what a user needs of them.

### How the series is made

```console
$ gridsum office series --period 2027-03-01
interval,start_utc,district,band,net_wh,counted_meters,enrolled_meters,final_wh,residual_wh,basis,caveats,filled_wh
5664,2027-02-28T23:00:00Z,Harbour,night,2612480,4752,5000,2755310,12,scaled,,
```

`net_wh` is the signed total. `final_wh` is the same if that counted every meter, and otherwise an estimate that nobody has signed. `residual_wh` is what the bills have beyond it: their rounding, the error of their
estimates, or a lie. Over the period the two add up to exactly what is stated and estimated in the district, before any [display](../docs/billing.md#settle-by-the-display) settles an estimate. A meter that changed district is shared by its intervals in each. `--areas FILE` [rolls districts up](../docs/reading.md#areas). With several levels, each name begins with its level.

| `basis` | `final_wh` is |
|---|---|
| `signed` | a total that counted every meter |
| `scaled` | an estimate from a total that lacks some |
| `refused` | an estimate from other totals, since its own was refused |
| `outage` | an estimate, where under 90% were counted. A period with both a power cut and a network's outage gets the mean of the two |

1. Each total is scaled to all enrolled meters. One that was refused is [filled in](dark-districts.md), as `filled_wh` shows, or is the band's mean if its district never has one. An area's `filled_wh` is that of its refused districts alone.
2. Homes in a power cut use nothing, so what the bills lack is first taken from what step 1 added to outages. If the estimates' error can explain the rest, the outages are taken [wholly for power cuts, or wholly for none](bugs/bug-estimate-lights-power-cut.md).
3. What is left of the gap is shared in proportion to the energy that step 1 added, whatever its sign. A part as large as the bills' rounding and estimates is spread evenly. The estimates' part, and all that falls to a complete total, is the residual.
4. Each band then adds up to its bills. Where meters have merged bands, the bills only bound a band's energy, and the totals decide within those bounds. So solar export is not moved into the night.

| 5,000 resampled Swiss homes, with 5% missing | error of the total | of the live estimate | of the final series |
|---|--:|--:|--:|
| at random | 5.2% | 0.5% | 0.5% |
| and two in five have solar panels | 6.1% | 0.7% | 0.7% |
| large homes more often | 9.9% | 5.0% | 1.0% |
| at random, with three industrial meters of 1 MW | 5.4% | 2.5% | 2.5%, with a warning |

| a district that | gets | in each row's `caveats` | exit code |
|---|---|---|---|
| never had 50 meters in the period | no final figures, and nor does its area | `too_small` | 0 |
| has statements from fewer than 50 meters, or from no more than half | no final figures, and nor does its area. The sum of a few statements would hide none of them | `too_few_statements`, `statements_to_come` | 1 |
| [does not close](../docs/billing.md#reconcile) | figures and a warning, since a false statement would be in every interval that lacks a meter | `does_not_close` | 1 |
| has over a tenth of its meters silent | figures and a warning, since the bills then say little of the readings that were missed | `many_estimates` | 1 |
| is billed for other meters than it counted, in over 1% of its readings | figures and a warning. A statement does not say how much was used in which district | `other_meters` | 1 |
| counted under 90% of its meters in some intervals | figures and a warning | `outage` | 0 |
| has estimates whose error could make its outages power cuts or none | figures for the likelier, and a warning | `power_in_doubt` | 0 |
| has industrial meters | figures and a warning. Energy that one of them missed is in the right band, but is spread over it | `industrial` | 0 |

**Do not publish the series.** It tells the office nothing new. But with the public totals it gives its reader each band's gap, as the reconciliation does, and that is the energy of the homes that the public lists show as missing,
blurred only by rounding. Two runs also differ by the statements that came between them. So hand it only to those who may see bills.

### The live estimate

**It takes the missing meters for homes like the others.** If they are, and the district has only homes, the truth is within the margin at least 9 times in 10. The margin's floor of 1,500 Wh is for solar districts, whose homes
differ most when their mean is near zero. It makes the margin wider than it need be where homes are small. Both numbers are chosen for quarter hours.
A few empty homes [give no readings](../docs/meters.md#homes-that-use-nothing), and each makes the estimate too high by one mean.

**A margin is given only if you say that no meter is industrial.** One such meter can use as much as a thousand homes, and a total does not show whether its district has any. Otherwise the margin is null, which is printed
as `± unknown`, unless nobody is missing and it is 0. The roster is public, and this lists its industrial meters, each with its district:

    gridsum roster show | grep ,industrial,

| reader | says it with |
|---|---|
| the API | `homes_only=true` |
| `gridsum totals` | `--homes-only` |
| Python | `homes_only=True` |
| the control room | a box under the estimate |

It goes for every row that you ask for, so name the districts, and say it of the system or an area only if it is true of all their districts. `gridsum totals` holds it against the roster, also when that changes, and refuses if a row has ever had an industrial meter. With `--follow` it warns, and gives no margins, while a new roster cannot be had. Python and the API leave out the margin of such a row. The page gives one only if three operators do.

| there is no estimate if | because |
|---|---|
| the total is refused | There is nothing to scale. |
| under 90% of its meters were counted, in the total or in a refused district | That is [an outage](../docs/reading.md#totals). Homes in a power cut use nothing, and scaling would invent their load. |
| any are missing, and the mean is beyond 4,096 Wh either way | That is no district of homes. A few industrial meters decide its total, which does not say whether they are the missing ones. |

Districts differ, so the system's estimate, or an area's, adds `mean * missing` for each district that has a total, by that district's own figures and to the nearest Wh. The other missing meters are taken at the system's mean.
Its margin is that of the formula, and grows for each district that is under 90% or beyond 4,096 Wh: by that district's `|mean| * missing`, rounded up. A refused district has the system's mean for this.

| 5,000 resampled Swiss homes, with 5% missing | error of the total | of the estimate | the margin for homes holds |
|---|--:|--:|--:|
| at random | 5.2% | 0.5% | 97% of the time |
| and two in five have 6 kW of solar panels | 6.1% | 0.7% | 94% |
| at random, with three industrial meters of 1 MW | 5.4% | 2.5% | **33%, and so is not given** |
| large homes more often | 9.9% | 5.0% | **never** |

Errors are the root mean square over the intervals. Nothing that is public shows the last case. Where industrial meters take most of a district's load, the estimate is too high whenever they are all counted, and can be further off than the total.
If there are enough of them for a total, give them a district of their own.
