# The office

**Partly replaced.** The database and the allowance for missed readings stand. The office now [believes less of what meters state](wrong-bills.md), and allows less for silent ones.

Meters could make statements, and nothing took them. The utility needed a server that loses none, a database that its analysts can query, and a way to tell whether bills and totals agree.
[The manual](../docs/billing.md#the-office) describes the result. Options without numbers below were reasoned about, and not built.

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

The figures are in [the manual](#size). They come from the first version, which met the aim of 5 minutes and 2 GiB, so nothing has been tuned. By [arithmetic](statements.md), the cryptography of two million
statements is about 23 s on 7 idle cores. Invoicing reads every statement twice when there is an estimate to make, and prices on one thread. That is where to look first.

## Reference

These details hold for version 0.3. [The manual](../docs/billing.md#the-office) has what a user needs of them.

### PostgreSQL

Give the office an empty database that it owns, and the password in `PGPASSWORD` or `~/.pgpass`. Name it as for `psql`: `postgres://office@db/gridsum?sslmode=verify-full&sslrootcert=ca.pem`, or `host=db dbname=gridsum`.
JDBC's and SQLAlchemy's URLs do too. Several offices with the same key may share it, if they share the journal's file.

| parameter, or its `PG` variable | the office |
|---|---|
| `sslmode=verify-ca`, or `require` with a root certificate | also checks the server's name. If that differs from its address, give `host=NAME hostaddr=ADDRESS` |
| `sslrootcert` | trusts only that file. It needs a temporary folder for this |
| a PgBouncer | works through it in session mode. It needs a temporary folder for this too |
| a list of hosts | refuses it. Give one name that follows the primary |
| `channel_binding=require`, `sslcrl`, `require_auth`, `service`, or any other that it cannot honour | refuses it |
| `connect_timeout`, `keepalives` and the like | uses its own limits |

### Silent meters and moves

The view `silent_meters` has the same: `meter`, `district`, `reason`, `since_interval`, `since_utc`, `last_counted_interval`, `silent_seconds` and `unread_intervals`.
The last counts lists in which the meter may have been counted unseen, as when the office is down for over two days. The lists are a download of 40 bytes for each meter and interval.

The day is the new household's first. A file may be given again, and only `--undo` forgets its rows. The meter makes a statement for each household if
both stays have seven days, and the move was recorded before the call. Otherwise the office apportions.

A day may be written as a time. `2027-03-14 23:00:00+00` is taken for 15 March if that is midnight in the calendar's zone. A time whose local day is in doubt is a bad row.

### How invoices are made

`--period` is any day of the period. The default is the latest period for which most meters have stated, or if there is none, the one with the most statements. Prices are read as the decimal digits that are written, with up to eight places, and
may be negative. Every amount is exact, and only the total is rounded. A mistake in the tariff is reported with its line, before anything is written.

**Merged bands need a price of their own.** Where a meter has [merged bands](../docs/billing.md#what-is-in-a-statement), nobody knows how the energy lay among them. The figure gets the first of these that applies:

| the figure's price | the invoice is |
|---|---|
| that of a key which names its bands, like `"night+day"` | exact |
| that of its bands, if they all have the same | exact |
| that of the key `"*+*"` | exact |
| the mean of its bands' prices, weighted by their intervals | an estimate |

The mean can be far off either way: by -21% to +50% of the bill [on real homes](wrong-bills.md#merged-bands). A home with a battery can also choose to have its export merged, and so be paid the mean for energy that it
fed in at the cheapest time. So put a price for merged bands in the contract. If that for export is no higher than the lowest for import, a battery gains nothing by it.

The command ends by printing how many invoices are estimates, the revenue that is *at stake*, and the meters that [exceed their class](../docs/billing.md#reconcile). A merged figure with an estimated price puts at stake its kWh times the
difference between its bands' highest and lowest prices. For `spread`, below, it is the same for all of the energy and the bands with gaps, times the share of the intervals that lay in gaps.

JSON has one line for each invoice, in [the form that a home checks](../docs/billing.md#check-an-invoice), with `district`, `basis`, `unmetered_intervals`, `at_stake` and `over_class` besides. CSV has a row for each line and charge, and then one for the total:

```csv
meter,district,first_day,last_day,estimated,basis,kind,item,kwh,price,amount,currency
1,Harbour,2027-03-22,2027-03-28,false,statement,import,night,62,0.185,11.470,EUR
1,Harbour,2027-03-22,2027-03-28,false,statement,import,day,105,0.302,31.710,EUR
1,Harbour,2027-03-22,2027-03-28,false,statement,charge,standing charge,,,1.40,EUR
1,Harbour,2027-03-22,2027-03-28,false,statement,total,,,,44.58,EUR
```

Each day on which a meter was enrolled is on exactly one invoice, and only those days pay the daily charges. A meter is *silent* on those days for which it has sent no statement, a blank one that no later one [carries](../docs/billing.md#blank-stays), or one that is [not believed](#how-far-a-statement-is-believed). Its *peers* are the
meters of its class in its district, if 50 of them have stated, since its invoice would give a few statements away. Otherwise they are those of all such districts together, and if even those are too few, those of the other districts.
The same floor holds for each thing that is taken from peers: 50 must have fed in for export to follow theirs, and in a band for it to get any, and 50 must have stated in both periods for use to be scaled.
A hacked meter can state anything. So one that averages over an eighth of its class's limit (16 kW for a household) is nobody's peer, the largest term of each sum counts only as much as the next, and use is scaled by a factor of four at most.
One hacked meter can still pass for the largest of its peers, and two or more can shift their neighbours' estimates within the other bounds.

| `basis` | `estimated` | the energy is |
|---|---|---|
| `statement` | false | the meter's own figures |
| `merged` | true | the same, but the price of a merged figure is estimated |
| `spread` | true | the same, but some intervals lay in gaps, as after a power cut, so some of it may be in the wrong bands, or be that of another stay |
| `partial` | true | the same, and an estimate for the intervals in which the meter was enrolled but that it left unmetered. That is made like `history` or `peers`, or else from the statement itself, and has the `kind` `unmetered import` or `unmetered export` |
| `apportioned` | true | a share, by the intervals in which its key was enrolled or by [the display](displays.md#reference), of a statement that covers several households, or [several periods](../docs/billing.md#blank-stays). The shares add up to the statement. Or it is the share for the time in which the meter's key was enrolled |
| `display` | true | a share of what [the display](../docs/billing.md#settle-by-the-display) moved beyond the statements, in one figure for all bands |
| `history` | true | a silent meter's last statement from the three periods before, if it is this household's alone, scaled by how its peers' use has changed since, and spread over the bands as theirs is. Without peers it is not scaled, and is spread evenly |
| `peers` | true | its peers' mean import, and no export |
| `unknown` | true | not billed, since a silent meter has neither a past nor peers, as a lone industrial one may. Estimate it by hand. The export has one row, without `kwh` |

An invoice is only as right as what its meter could notice. It can be wrong and not be marked after [a wrong sample](bugs/bug-uncontradicted-sample.md).
A meter's bills are marked from each boot until the operators confirm its clock. The office fetches their signed times for meters that reach nobody else, so let it send UDP to the operators.

Invoices are computed afresh each time, and are not stored. So a statement that comes late replaces its estimate in the next run. The peers' means are stored, and take in new statements only 50 or more at a time, so that two estimates do not show one that came between.
Numbering, tax and corrections are for the system that sends the invoices.

### Energy that is carried

A [blank stay](../docs/billing.md#blank-stays) is estimated until the statement that carries its energy comes. From then on each of the stays has its share of that statement, by metered intervals, as `apportioned`. The shares add up to the statement.
The blank stay's share has one figure for all bands. **So run a period again once the next is in,** if it had blank statements, and correct its estimates as for any statement that comes late. The command says when that is needed, and in JSON such an invoice has `carried_intervals`. The later invoice never holds the earlier stay's share.

A blank stay gets its share only if the same key states both periods, and the statements agree on how many intervals are carried. Record moves before the call: a move that comes later is apportioned, with whatever was carried past it.

### A tariff for each meter

Put `contracts = "contracts.csv"` at the top of the tariff file. The meters that it lists are on other tariff files, each from a day on, and the rest are on this one. Names are relative to the first tariff file.

```csv
meter,day,tariff
E0043007052870318,2027-01-01,green.toml
E0043007052870318,2027-03-15,tariff.toml
```

An invoice has the tariff that holds on its first day, or on the day that its meter was enrolled if that is later, and in JSON names it as `tariff`. So give a new household a row for the day of its move, or it keeps the old one's tariff. All tariffs share the calendar's bands and one
currency. A bad row here stops the command before it writes anything. So does a contract in force for a meter that was never enrolled. A slip that gives another meter's id cannot be seen, so take the ids from your records.

### How far a statement is believed

A hacked meter can sign anything, and the utility's key can give any meter a new key. These rules bound what either can do to a bill.

| rule | what it stops |
|---|---|
| A statement is refused until the office calls for its period. | A bill for a period that is not over. |
| It must be signed with the last key that its meter had during the period, unless [that swap was put off](bugs/bug-put-off-swap-loses-statement.md). | A new key that states the past, and a removed meter that states any period after that of its removal. |
| It is believed only for intervals in which its key was enrolled. Its figures are cut down in proportion, the time of other keys is estimated, and the invoice is marked. Time between two enrolments of its key takes no share, as far as the statement has gaps. | A key that is enrolled in a period's last days, and states all of it. A device that replaces another loses nothing by this, since it has not metered the time before. |
| If fewer than 50 intervals or 12.5 hours are left, it is not believed at all. | A few intervals that are scaled up to later estimates. |
| Nor is it if any figure is more than the meter's class allows in that figure's intervals. The meter is named. | A credit without bound. |

A statement that is not believed still gets a receipt, and is kept as evidence. If the office learns only later that a key had been replaced, it judges the statement again, and moves it to the table `superseded_statements`. Within its class a meter can still lie, and a household's class allows some 22,000 kWh a week. Only the reconciliation shows that, so reconcile before you pay a credit.

### The export

```csv
meter,district,first_day,last_day,estimated,basis,kind,bands,kwh
1,Harbour,2027-03-22,2027-03-28,false,statement,import,night,62
1,Harbour,2027-03-22,2027-03-28,false,statement,import,day,105
1,Harbour,2027-03-22,2027-03-28,false,statement,export,night+day,30
```

`basis` and `kind` are [an invoice's](../docs/billing.md#write-invoices). Merged bands stay one row, which is exact, so the billing system needs a price for `night+day`. Like the invoices, the export is worked out afresh each time.

With `--green-button` it is an Atom feed of ESPI resources:

| resource | one for each | has |
|---|---|---|
| `UsagePoint` | household's stay | the meter's id as its title |
| `ReadingType` | flow and set of bands | a title like `import night`. `flowDirection` is 1 for import and 19 for export. `tou` is the band's place in the calendar, from 1, and merged bands have none |
| `IntervalReading` | figure | whole kWh for the whole stay. Its `quality` is 0, or 8 if the row is `estimated` |

Either file has every home's figures, and estimates that are made from neighbours' statements. It is for the utility, and not for a customer.
A later export replaces an earlier one whole, so the feed's `updated` is the time at which it was made. Like `invoices`, the command ends by naming the meters that exceed their class.

### What explains a gap

```console
$ gridsum office reconcile
district   band  stated kWh  estimated  counted     gap  missed         explained
Calm      (all)     12844.0        0.0  12836.8     7.2     0.0     -63.0 to 90.0  closes
Rough     (all)     12727.0      224.0  12404.1   546.9   524.3  -701.8 to 2078.0  closes
Shaves    (all)     12656.0        0.0  12819.2  -163.2     0.0     -63.0 to 90.0  TOO LITTLE STATED
```

These are three districts of 60 homes over a week, without their rows for single bands. In the last, one meter states half of what it reports. `--csv` and `--json` give Wh, and the counts
behind each row. The exit code is 1 unless every row is `closes` or `too_small`.

The **gap** is stated plus estimated, less counted, all net of export. Among honest meters it is the energy that missed its cutoff, blurred by rounding. **Missed** is what the
readings that are in no total would come to if each was average. The gap is **explained** within the sum of these:

| cause | allows |
|---|---|
| rounding | 500 Wh either way for each figure. This is a bound, so it raises no false alarm |
| a merged figure, in the row of one band | that all of it, or none, belongs to this band. *Stated* shares it by intervals, which puts some solar export in the night |
| a reading that was late, lost, or in a refused total | from 0 to three times a typical one, for import and for export |
| an interval that is enrolled here but not billed here, or the reverse | the same |
| a statement with over a tenth of its intervals in gaps, in the row of one band | that all of its energy, or none, belongs to this band |
| a meter that changed district | from 0 to three times the share of its energy that falls to its time in the other district, or all of it for an industrial meter. `carried_wh` is that share, net |
| silent meters, and the time before a device was replaced | from 0 to their estimates and a margin. For one meter the margin is twice its estimate, or twice a typical meter's energy if that is more. For several it is the root of the sum of the squares |
| intervals that a meter calls unmetered | from 0 to their estimate. An honest meter has no reading for them, so they explain no energy that was counted |

*Typical* is the root mean square, over the district's meters, of their mean in that band, which counts as an eighth of the class's limit at most. `--allowance` sets the factor of three. In trials with real homes, 0.5% of readings missing
left room for a lie of 2% of the district's energy. One home that was out all week but did state raised a false alarm 1 to 2 times in 100 ([the journal](office.md#how-large-a-gap-is-honest)).

### Meters that exceed their class

A household's meter cannot report more than 32,767 Wh in an interval. A site that takes more, as one of 537 measured ones did, has its largest readings in no total, though its bill has all its energy.
Its statement says that this happened, but not when or how often. The office logs a warning when the statement comes. It names the meter in the district's row for all bands, after the invoices, and at the top of the settlement view.
The district does not close. Inspect the meter, and if the load is real, [enrol it as industrial](../docs/operating.md#the-roster).

### The settlement view's routes

It shows what homes owe, so it has its own process and port, and is never on the one that meters reach. Unlike [the control room](../docs/reading.md#the-control-room-page) it checks no signature: the office has.

| it listens on | with `--config` | who sees bills |
|---|---|---|
| loopback | none | Whoever has the link that it prints. Its token is random, and the page moves it from the address to the tab's own storage |
| loopback | tokens | Their holders. Use this behind a proxy |
| any other address | tokens and TLS | Their holders. Without both, it refuses to start |

```sh
gridsum certificate --host office.example --out "$PWD/view-tls" > view.toml
gridsum token alice --out alice.token >> view.toml
gridsum office view --tariff tariff.toml --listen 0.0.0.0:7410 --config view.toml
```

The page asks for such a token, and forgets it when it is closed or reloaded. Every token sees every home, and nothing records who looked.

Sums and the reconciliation take a pass over all statements: with two million, as long as `reconcile` and `invoices` [together](#size). So they are kept for ten times as long as they took,
unless the tariff file or the database changes, and the page says how old they are. Each request connects to the database anew. A home's bill always has the newest statement and tariff, and a download is worked out afresh. The browser holds a whole download before
it saves it, so use the command for millions of invoices. One tariff file, with its contracts, prices every period that the page shows. A mistake in it is shown with its line, and costs only the invoices.

| the page reads | which is |
|---|---|
| `/v1/periods` | what `status --json` prints, as a list |
| `/v1/periods/DAY` | the balances, the sums of the invoices, and the first 200 of each kind, or 2,000 of those that displays bear on or that may be too high |
| `/v1/periods/DAY/invoices?district=NAME` | those sums and lists for one district |
| `/v1/periods/DAY/meters/ID` | one meter's invoices |
| `/v1/periods/DAY/files/NAME` | `invoices.csv`, `invoices.jsonl` or `reconciliation.csv` |

Its files are in `crates/service/api/page/settlement`, and `tests/test_settlement.py` drives it in Chromium.

### The views' columns

All three have a row for each district, and one for the system, whose `district` is null. The system's total leaves out districts that were withheld, so look at its coverage.

| view | one row for each | time columns |
|---|---|---|
| `totals_by_interval` | interval | `interval_number`, `start_utc`, `start_local`, `local_day` |
| `totals_by_hour` | local hour. When the clocks go back, `02:00+02:00` and `02:00+01:00` are two | `local_hour`, `local_day`, `start_utc` |
| `totals_by_day` | local day, of 92, 96 or 100 quarter hours | `local_day`, `start_utc` |

| column | in | meaning |
|---|---|---|
| `net_wh` | all | Net energy. **Null if any of its totals was refused, or is still to come.** It is never 0 for that reason. |
| `coverage` | all | The share of the enrolled meters' readings that are in a published total, from 0 to 1. |
| `refusal` | interval | `too_few_meters`, `low_coverage`, `disowned`, or null. |
| `counted_meters`, `enrolled_meters` | interval | As the committee signed them. |
| `published_wh` | hour, day | The sum of the totals that there are. Null if there are none. |
| `intervals`, `published_intervals`, `refused_intervals` | hour, day | How many it has, and how many of those have a total, or were refused. |

Times are ISO 8601 text in both databases, and PostgreSQL casts them with `::timestamptz`. SQL's `SUM` skips nulls, so your own sums of `net_wh` would take a refused total for 0: compare
`COUNT(net_wh)` with `COUNT(*)`.

The views are meant to stay as they are. [The tables](../crates/service/office/src/store/schema.sql) under them may change. They keep each publication and statement with its signatures. There, a meter
whose id has letters has a negative number.

### The office's metrics

`/readyz` answers 200 once the office has the roster, can read its database, and that is level with the journal. Otherwise it answers 503, with the reason. So it does after a write has failed, as on a full disk, until one of that kind adds something, or for ten minutes. `/healthz` is on the meters' port.

| `gridsum_office_` | is |
|---|---|
| `ready` | 1 or 0. The others are left out while it is 0 |
| `totals_age_seconds` | the time since the end of the last stored total |
| `enrolled_meters`, `counted_meters`, `thin_districts` | of the newest totals. A thin district has 50 meters or more, and counts under 90% or has no total |
| `silent_meters`, `lists_age_seconds` | how many have not been counted for three days, and the age of the last list that was read |
| `without_calendar_seconds` | the time since the end of the last period whose calendar names this office's key, or since the start of earlier [days that meters wait for](../docs/billing.md#days-without-a-calendar) |
| `called_seconds`, `called_meters`, `stating_meters`, `believed_meters` | for the latest period that is called for: how long ago that was, how many meters it has, how many have stated, and how many of those statements are neither blank nor [disbelieved](#how-far-a-statement-is-believed) |

### Which meter a warning is about

The log names no meter. The database does:

| warning | where |
|---|---|
| A statement was refused, or a stored statement or enrolment is damaged. | `meter_notices` |
| A statement of a replaced key was set aside. | `superseded_statements` |
| Meters exceed their class. | `statements` where `over_class` is 1, and `gridsum office reconcile` |

```sql
SELECT meter, first_day, notice, last_seen_utc FROM meter_notices ORDER BY last_seen_utc DESC;
```

`first_day` is the period's, if that is known. A meter's number of 2^63 or more shows as negative. Anyone can have a statement refused in any meter's name, so the table keeps only the newest 10,000 rows of each kind of notice.
It takes up to 1,000 of each kind a second, and no answer waits for it. So a flood or a crash can lose a notice, until that meter is refused again.

### Size

`cargo bench -p gridsum --bench office` runs a real office against 2,000,000 meters in 404 districts, and 20,000 more that stay silent. The period is a week of three bands. Meters come in random order, in
batches of 1,024 by HTTP. They are played on the same 7 cores, of a shared machine with 32.

| step | SQLite, s | MiB | PostgreSQL, s | MiB |
|---|--:|--:|--:|--:|
| fetch the roster and the totals | 6 | 428 | 19 | 427 |
| answer an enquiry of each meter | 65 | 809 | 44 | 427 |
| **verify and store the statements** | **89** | 918 | **59** | 495 |
| **invoice as CSV** | **55** | 645 | **14** | 102 |
| invoice as JSON | 44 | 675 | 10 | 119 |
| reconcile | 32 | 570 | 9 | 95 |
| all | 290 | | 155 | |

Each is one run from before 98886d6b, and so without the statements' checksums or the journal, at a load average of 35 to 77, so an idle machine will be faster. Memory is the peak resident size of the process that does the step, without PostgreSQL's own. SQLite's files were on disk, and
came to 0.8 GB. PostgreSQL 15 had its default settings and the same cores, but its files were in memory, so its commits waited for no disk.

### The losses

`gridsum office losses feeders.csv` gives, for each district, what its feeders delivered less what is stated and estimated there. It goes by the bills, since the totals lack the late energy.
Rows may be of any length, are net of any flow back, and are passed over if they lie outside the period. A district gets no figure unless each of its feeders has rows for the whole period,
and no row that was left out may be its own. The output says what is lacking. Nor does it while most of its meters have not stated, or one cannot be estimated, and then the exit code is 1.
Three columns show how much of the billed energy is not exact: `estimated`, with any statement that was [cut down](#how-far-a-statement-is-believed), or may be of other intervals than its meter was enrolled for; `carried`, which is the share by intervals of meters that changed district; and `in gaps`, or `spread_wh`, which meters spread over gaps between samples, and which may belong to another period.

### A home's check

`gridsum-meter statement --invoice`: it prints the meter's own figures. It exits with 1 if the days, a figure or a sum is wrong, or an estimate is needless. It exits with 3 if that depends on what the meter does not know, such as when its key was enrolled, what was read from the display, or an estimate of over three times the home's own mean. Of several invoices in the file, one that is wrong gives 1. The home must judge the prices itself.

A blank stay's energy goes into the next statement. There is no next statement if the household moves or the meter is replaced first. Nor is energy carried past days that the meter did not answer for, or from a stay that began over a day before the meter was enrolled. Such a stay is [settled by the display](../docs/billing.md#settle-by-the-display).
