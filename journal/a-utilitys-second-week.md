# A utility's second week

**Current.** A model that wrote none of gridsum played a week with the release programs of 968bdc65. It is one run, and no utility took part.
It went by the manual, `--help`, the units and the examples, and read no source until the week was under way. The ceremony's script came from the first trial.

That first trial found five things that a utility could not do. **A new user could now do all five.** No total, invoice or output of the feed was wrong.
Two figures miss their aims: the system's estimate beside a district that is too small, and the fill of a lone solar district.

## What was played

Seven nodes had anchors and TLS. There were two gateways, the office, the feed, Mosquitto, a Modbus master, and 416 processes of `gridsum-meter run`, each with one measured Swiss home.
The planner made six districts of 66 homes, and one of 20 that can never have a total. Half of one district's homes had made-up solar panels. Another district had no network, and the examples polled it by DLMS every 4 s.

The week was 672 intervals of 2 s, with a cutoff of 8 s. A proxy held 3 to 8% of the other meters' reports back until their cutoff, at random, and one meter's in every other interval.
All this shared three cores of a machine whose load was 15 to 210, and its folders were in memory.

| interval | event |
|--:|---|
| 110, 388, 475 | The feed is killed for 15 intervals, killed again in the dark, and stopped. |
| 140 | A second gateway gets seven tokens, and takes 152 meters. |
| 170, 480 | Each gateway is killed. |
| 200, 450 | A district is switched by hand, and then by the planner to a new feeder. |
| 292, 512 | A rotation takes effect. One backup's follower is dead for the first, and another is killed every 3 s in the second. |
| 330, 600 | An operator's whole folder is deleted, and restored. |
| 345 to 358 | Two other nodes are killed, so the restored one must sign. |
| 378 to 401 | A district is dark for six hours. |
| 550 to 565 | The solar district is dark for four hours at noon. |

All 3,987 totals of districts were the exact sum of the readings whose meters held a receipt.

## The five things

### 1. The control room's estimate: yes

JSON and the historian's topic had each of the 672 intervals once. About 12,000 figures were sampled from each of Prometheus, Modbus and the present topics. All had the JSON's sum, estimate and margin.

| | exact sum, against the truth | estimate's bias | truth within the margin | `good`, of 672 |
|---|--:|--:|--:|--:|
| five lossy districts | -4.5 to -5.2% | 0.03 to 0.20% | 95 to 99% | 588 to 616 |
| two substations | -3.6 and -5.3% | 0.06 and 0.11% | 98 and 99% | 650 and 625 |
| the system | -8.1% | **1.17%** | 99.7% | 627 |

The system misses the aim of 1%. Its small district has 4.8% of the meters, whose homes use 23% less than the others, and [the estimate gives it the others' mean](../docs/reading.md#estimates).
That district never made the system `partial`, and both outages did, in all their 40 intervals. A region that holds it is `partial` for ever, and has no final series.
A district of 66 falls under 90% by chance in one interval of ten. It then has no estimate, and the series calls that an `outage`.

### 2. A dark district: yes, but the solar one's figure is of little use

| kWh in the gap | true | the feed's `if_powered_kw` | `filled_wh` | `final_wh` |
|---|--:|--:|--:|--:|
| six hours | 781 | 827 | 813 | 778 |
| four hours, the only solar district | 98 | 20 | 6 | 19 |

The first gap's energy is within the aim of 7%. Its single intervals were off by 8.4, 8.3 and 7.2% on average, and a straight line's by 19.7%.
The second is off by 12 to 14% of its homes' use, which is about 650 kWh, and so as [measured before](dark-districts.md). But that is most of its net energy, and the manual had not said of what its percentages were. Each filled row was marked, and no other.

### 3. A switched feeder: yes

Both switches held from their very interval, with no restart and no operator. An earlier interval's totals were the same to the byte, and each area was the sum of its districts throughout.
The 19 Modbus points kept their addresses, and the new feeder got the next. The emptied feeder kept its topic. The series by areas was right too.

### 4. A head-end: yes

All 66 polled meters, and the 350 others, had invoices that were exact in each band and to the cent, with no mark, across both rotations. This head-end did not lie: `tests/test_polled.py` has one that does, and 200 meters.

**The polled district lost 1.2% of its readings,** and five totals with them. A visit took 3.5 s at the median, and one that takes over 8 s misses a cutoff.
That happened when the gateway was killed, at the first rotation, once in a stall of the machine, and while two nodes were down. A round then took 1.4 s and not 0.6, so some meter always had a new reading, and the visit went on without those that had finished. At quarter hours a visit would end, but that was not played.
The other meters lost nine readings, all while the proxy had a fault.

### 5. An operator's routine: yes

The new gateway carried readings 3 s after its tokens were added, with no restart and none lost. Each follower ended with one backup of the newest epoch, also after 31 kills. Both restored nodes signed totals again, and the first took part in the next rotation.
`audit --flapping` ran four times. Each time it named the meter that was kept out, and none of the other 415.

## How long the commands took

| command | s |
|---|--:|
| `districts`; 416 times `gridsum-meter init` | 0.05; 1.3 |
| the ceremony; a rotation, for all seven | 4.1; 1.4 and 2.0 |
| `token`, `backup`, `restore`, `feed --write-points` | 0.3 at most |
| a restored node, until it is ready | 4.7 and 11.6 |
| `audit --flapping`, over 96 and 192 intervals | 1.5 to 2.0, and 3.1 |
| `totals --per day`, over 800 intervals | 2.5 |
| `office reconcile`, `invoices`, `series` | 0.4, 0.6, 0.3 |

## Files as people save them

The areas were written in 64 other ways, a file of tokens in 27, which `gridsum totals` read, and a running server's settings in 24. None was misread. Each was taken, or refused with its cause, or changed on purpose.
Areas in Windows-1252 or UTF-16 are refused, and so is a time that a spreadsheet has stripped of its offset. Settings with no final newline look cut short, so a running server keeps its tokens, and only its log says how to go on.

## What was wrong

| fault | now |
|---|---|
| [The feed said `ready` while its areas had a fault.](bugs/bug-faulty-areas-pass-for-ready.md) | Fixed. |
| The example of a DLMS head-end could not send a token. | It has `--token-file`, and stops if it is refused. Ten real meters were polled so over TLS. The other example uses CoAP, which has no tokens. |
| The manual gave the errors of estimates and of the series as 0.5 to 1%, which is for 5,000 homes. At the planner's size they were 3.2 to 3.8% and 3.5 to 4.1%, as root mean squares, or 4.6 and 5.0% with panels. | It gives both. |
| It did not say that `--write-points` needs a first total, nor that the planner goes on only from its own copy of the areas. | It does. |
| In a rehearsal the office reads `from` by the calendar's made-up days, and the feed by the clock. With one file for both, a substation's series had the wrong districts in 250 intervals. | The manual says so. In a real deployment the two are the same. |
| Each restored node logged the error `cannot serve epoch 0`, about a key that was rightly erased, and then caught up. | The runbook says so. The message is not mended. |
| Healthy nodes logged the error `mailbox closed` or `receiver closed` seven times in about 5,600 rounds, just after a decision. The texts are those of `commonware-resolver`. | Not mended: a filter would hide its other errors too. |

Two earlier leads were followed.

- **Unfinished posts of mailboxes** are [bounded as the manual says](../docs/scaling.md#mirrors-and-gateways), but take half as much again as is counted, probably since each buffer grows by copying. 200 of 9 MB from one address took a gateway from 44 to 349 MB. From 40 addresses it stayed at 1.2 GB, whether 160 or 400 came. Whole posts were answered at once throughout. The gateway's sizing had left this out, and now has it.
- **The exit code of `office series` for 34,000 districts** was very likely right. The benchmark left 1% of the meters silent at random, and in one run of nine some district of 64 then has seven, which is `many_estimates`. The reconciliation had closed, and no other caveat that gives 1 fits that town. The benchmark now spreads them evenly, and `--help` names this cause. That size was not run again.

`tests/test_polled.py` failed on these three busy cores, once with these changes and once with 968bdc65. In the first, the head-end fell over a cutoff behind. With its folder in memory it passed, in one run, so the shared disk may be the cause. The test is unchanged.

A wrong guess: at first most meters had no receipts for 20 s at a time, which looked like a fault of the gateway's. The trial's proxy had mixed up meters that reused a port.

## What was not played

Real quarter hours, more than 416 meters, real disks and power cuts, liars, the packages and their units, PostgreSQL, Grafana and the pages.
