# The office

**Partly replaced.** The database and the allowance for missed readings stand. The office now [believes less of what meters state](wrong-bills.md), and allows less for silent ones.

Meters could make statements, and nothing took them. The utility needed a server that loses none, a database that its analysts can query, and a way to tell whether bills and totals agree.
[The manual](../docs/office.md) describes the result. Options without numbers below were reasoned about, and not built.

## One SQL for two databases

| option | for | against |
|---|---|---|
| Each engine's own driver, behind a trait. | The fastest: `COPY`, and no thread between us and SQLite. | Every query twice, and one of the two tested less. |
| **`sqlx`'s `Any` driver.** | One text for each query. The engines differ in five small methods. | Only integers, floats, text and bytes, so times are text. Each row is copied once more. |

Inserts have 512 rows each, and look-ups go by `IN` lists, so the driver's cost for each statement is paid rarely. Time zones are applied in Rust, into a table of intervals, because SQLite has none. An hour or a day
then also knows how many intervals it ought to have. Without that, a view cannot tell a day that is half in from a day that is complete.

A row for each figure would let analysts sum bands in SQL, but is up to 64 million rows a period. So a statement is one row, with its signed bytes and its two sums.

## Nothing to recover

There is no cursor, no journal and no state in memory that matters. Every write takes one lock that all processes share, looks at what is there, and adds the rest. A start after a crash is then like any other,
and two offices on one database needed no further code. A primary key alone would not have done: two statements of one meter can overlap without starting on the same day.

Keys are looked up in the database for each batch, and are not kept in memory. That way an office that restarts while the committee is down still takes statements.

PostgreSQL can be set to confirm commits before they are on disk. The office turns that off for its own sessions. The tests' server is set the unsafe way, and is crashed with statements under way.

Invoices are not stored. They follow from the statements, the moves and the tariff, and a stored copy could only come to disagree with those.

## How large a gap is honest

Statements hold all energy, and totals only what was on time. So an honest gap is the energy of the missed readings, which is exactly what nobody may know. The hard bound, 32 kWh for each, would explain anything.
The inclusion lists say whose readings were missed, but take 52 bytes a reading, or 310 GB a month, and are gone after two days.

So a missed reading is allowed some multiple of a typical one. [A trial](../experiments/allowance.py) drew districts from a week of 536 Swiss homes, 400 times for each row, took readings out, and counted false alarms. *Room* is the median distance from the
gap to the upper limit under the last rule, as a share of the district's energy.

| homes | missed | 1 × mean | 3 × mean | 1 × root mean square | **3 × root mean square** | room |
|--:|---|--:|--:|--:|--:|--:|
| 60 | 0.5%, at random | 0 | 0 | 0 | **0** | 1.8% |
| 60 | 1 home in 30, for a day | 46 | 5 | 28 | **0** | 1.8% |
| 60 | all, for three hours | 73 | 0 | 13 | **0** | 5.8% |
| 60 | one home, all week | 99 | 14 | 63 | **6** | 5.8% |
| 500 | 0.5%, at random | 0 | 0 | 0 | **0** | 1.9% |
| 500 | 1 home in 30, for a day | 9 | 0 | 0 | **0** | 1.8% |
| 500 | all, for three hours | 85 | 0 | 0 | **0** | 6.2% |
| 500 | one home, all week | 33 | 8 | 27 | **4** | 1.0% |

The rule was chosen before this trial, and the trial left it standing. It has a price: scattered losses average out, and would need no factor at all, but the office cannot see that they are scattered. At 5,000 homes
and 0.5% missed, a lie has to be the whole use of some hundred homes before it shows. Rounding gets its worst case, and not a few standard deviations, because small figures all round the same way.

**A wrong guess.** The first test had one home of 60 move all its day's energy into the night, and expected the day's row to show it. It did not. Six solar homes each state one figure of export for both bands, and that blurs
each band by some 300 kWh, against 90 for the whole period. Hence a row for all bands, and limits that are not symmetric. The test now has four such homes.

## Estimates

The total less everyone else's statements would be the closest estimate of a silent meter. It would also charge one home with the whole district's rounding, late energy and lies, so estimates use statements alone.

A meter's last statement is scaled by the change among peers that stated in *both* periods. Comparing the two periods' means would go wrong just when the silent meter is a large one, since it is in one mean and not in the other.

## Speed

The figures are in [the manual](../docs/office.md#size). They come from the first version, which met the aim of 5 minutes and 2 GiB, so nothing has been tuned. By [arithmetic](statements.md), the cryptography of two million
statements is about 23 s on 7 idle cores. Invoicing reads every statement twice when there is an estimate to make, and prices on one thread. That is where to look first.
