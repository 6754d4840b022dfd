# A week in a minute

**Current.** The demo's week now steps by three hours, and [keeps to half of the cores](first-build.md#two-cores).

Each part of billing had its tests, but no test had real totals and real statements of the same week, so nothing showed that the two reconcile.
A meter answers only for seven whole days. With two districts of 50, that is 676 rounds and 70,000 range proofs, and the suite could spare a minute or so.

## Whose clock to change

Only the last option was built. The others' numbers are estimates, from a cost of some 260 core-seconds for the week.

| option | for | against |
|---|---|---|
| Shorter periods for tests | Cheap. | It weakens the guard that the test should be passing through. |
| A time lapse on the wall clock, with intervals of 100 ms | Calendars allow it already, and every program is the production one. | The pace must be chosen beforehand. It needs 4 cores throughout, and with fewer, readings are late. That widens the tolerance, so the cheat may hide. A pace that is safe on two busy cores takes everyone five minutes. |
| Sign the totals directly, without nodes | Seconds. | No cutoff, refusal or handover would be real. |
| **A past week, and nodes whose clock the lab winds on** | Real quarter hours and dates. It waits for every verdict, so the bills do not depend on the machine. | The nodes run as `gridsum-lab lab-node`, and the cutoff is three hours. |

It took no change to any production program. A node already asks a hook for its clock's offset, for the `skew` fault. A meter's core reads no clock, and is told the time with
each sample. To the office, the week is an outage to catch up on. And a cutoff may be longer than an interval, so one step of the clock can open a batch of intervals and end the batch before.

## Too many open rounds

The first version stepped half a day, and passed on its first run. On two cores it all but stopped.

| intervals in a step | 7 cores | core-seconds | 2 cores |
|--:|--:|--:|---|
| 48 | 60 s | 369 | on Wednesday after 230 s, and stopped by hand |
| 12 | 53 s | 257 | 178 s, and 350 core-seconds |

Each is one run, on a machine of 32 cores at a load average of 46 to 95. The second row's run on 7 cores had generated homes.

We had guessed that long steps would be faster, since each step waits for a few round trips. But an open round costs a node time while it waits: it ticks, and tells six peers where it stands ten times a
second. Seven nodes with some 100 rounds each used both cores, and leaders timed out until rounds were in their 15th view. The meters' proofs ran at a low priority, which kept
the rounds open for longer still. Now a step has 12 intervals, and the proofs give way only in the demo. Both changed at once, so we do not know each one's share.

In production the notice allows 12 open rounds. Whoever raises it a lot should expect a slow recovery from a long partition.

## Does the check check?

`examples/check_bills.py` follows the documents in exact fractions, though its author had read the Rust. It agreed on all 105 invoices at its first run, which was
suspicious, so we changed its inputs: two single readings, a price in its fourth place, a late reading made punctual, the day of the move, and a band's edge by 15 minutes. It failed each time.

| kWh in the week | measured homes | generated |
|---|--:|--:|
| hidden by the cheat in Hill | 2,240 | 302 |
| Hill's gap | −2,237 | −300 |
| the lowest gap that is explained there | −72 | −75 |
| Harbour's gap, all honest | 394 | 161 |
| the lowest that is explained there | −993 | −365 |

Harbour lacks 340 readings of 36,504 and one statement, and that would hide a lie of 1,390 kWh, or 6% of its energy. So the cheat was put in a district without mishaps, and is its largest home. The example shows that a lie beyond
the tolerance is seen, and not that every lie is. With measured homes, Hill's peak band closes in spite of the cheat: its gap is −102 kWh, and merged figures explain −223.

A week has room for only one stay, so its move is apportioned by the office. A move that the meter itself splits takes a fortnight, and is left to the tests of the meter and of the office.

## The demo

The demo's town plays an hour in 8 s, so its own week would take 22 minutes, and winding its clock would spoil the control room. So a second committee plays the week in the background, with hourly intervals for a quarter of
the work. On 7 cores the bill came 18 and 22 s after the start in two runs, against 15 or 16 s for the two intervals before it.

## The view

- **It has its own process.** The office's port is open to every meter, and a second listener in the same process would share its settings, so that a gateway's token might open bills.
- **Loopback is not private from a browser.** A web site can point its own name at 127.0.0.1 and read from it. So without a token, the `Host` must be this machine's.
- **Only the overview is kept.** At first bills and downloads shared its copy of the tariff. With two million meters that is kept for a quarter of an hour, in which a corrected price would not have reached a download.
- **The verdict stands beside the district's name.** As the last column it was cut off on a screen of 1,280 pixels, which only a screenshot showed.

The view has not been timed with two million statements.

## The week that is played

| when | what happens |
|---|---|
| all week | One home has solar panels. The largest in Hill reports the truth to the committee, and states half of it for its bill. |
| Tuesday | Two meters take no samples for three hours, across two bands. The utility proposes a handover to new keys. |
| Thursday | A household moves. Two meters' reports are late for six hours. Six others' are for one, so that Harbour's totals are refused. |
| Friday, Saturday | The office is killed, and then aggregators 6 and 7. |
| Sunday | All three come back. Summer time ends, so the week has 676 intervals. A meter dies, and never states. |
| afterwards | The meters state. The office then loses its database, so every bill comes from [its journal](../docs/billing.md#the-journal). |
