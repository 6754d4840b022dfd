# Totals into a control room

**Current.** [The manual](../docs/reading.md#feed-scada-or-grafana) has the formats.

A trial as a utility found that nothing fed a control room. No metric held a total, and one district of 12 meters made its substation `refused` for ever. The aim: three outputs, a figure out within 1 s of its signatures for 34,000 districts, no gap after a restart, and no late total that passes for a fresh one.

## Fresh and complete are two streams

One ordered stream would be simplest. But after a day's outage the present would wait behind 96 old intervals, each of which would pass through the present figure's place.
So a follower leaps to the newest, and each output that needs history has a backlog of its own on disk. A dead broker then holds up neither `--json` nor Modbus.

A backlog cannot simply wait at an interval that the operators lack, since after a partition they publish out of order, or never. It notes the number, goes on, and asks again with each new interval.
It saves after delivery, so a crash repeats an interval. Saving before would lose one.

## Who says that a figure is stale

| option | fails when |
|---|---|
| a timer in the follower sets a flag | the follower is stuck |
| **each read compares the clock with the figure's own deadline** | the clock is wrong; the figure then lies in the future or the past, and is stale |

The first follower slept until an interval opened, to spare the operators. With a clock set back an hour it would have fetched each total an hour late, and called it fresh. That was found by reading it, and it now always asks.

A retained MQTT message outlives its publisher, with `"good"` in it. A last will covers one topic, not 38,792. MQTT 5's message expiry makes the broker drop each at its deadline, so the feed needs that version.

A partial sum has another metric's name, since `gridsum_load_kilowatts` without a look at the quality is the query that people will write. In Modbus, quality 0 is stale, since a master's unread registers are 0.

## The libraries

| SCADA | why, or why not |
|---|---|
| IEC 60870-5-104, `iec104` | It has quality and time built in, and would be the better protocol. But the crate says that it is still changing, and its server uses native-tls, which this project bans. |
| the same, `iec60870-5` | Not free for production. |
| the same, `iec60870`, `lib60870` | Only their front pages were read. The second wraps a C library. |
| **Modbus TCP, `tokio-modbus`** | At 0.17, and adds one crate. Quality and time are registers of our own. |

Modbus has no names. Addresses by the roster's order would shift with each new district, and a map in the state folder would silently be drawn anew if that were lost. Either shows a master another feeder's load. So the map is a file that a person makes with one command, and the service only reads it.

The first MQTT output used rumqttc's client. Its source showed that it takes a broker's `NotAuthorized` for an acknowledgement, and flushes after each message. Its TLS feature also built `ring` and a second, older webpki.
The feed now uses only its packets and codec, over the TLS that the program has. The client was never timed.

## Measured

`scripts/benchmark control-room feed`, in a debug build, with the server, the feed, Mosquitto and the clients on four cores of a busy machine. Time runs from the cutoff, so it includes making and signing the totals. The tree has 14% as many areas as there are districts.

| districts | Modbus | a whole scrape | the last MQTT topic |
|--:|--:|--:|--:|
| 3,400 | 0.03 s | 0.05 s | 0.06 s |
| 34,000 | 0.30 s | 0.36 s | 0.60 s |
| 82,000 | 0.69 s | 0.84 s | 1.29 s |

Each is the worst of three to five intervals. The totals came from `gridsum-lab past` over loopback. Real nodes were read only with the demo's 600 meters. A real link adds the download, and each operator that hangs just then adds its head start.
conda-forge had no Grafana, so the dashboard has only had its queries run.

## The page

With only its limit on answers raised, the earlier page had not opened and found one of 34,000 districts in 60 s. It made a tile for each.

| step | open, and find one |
|---|--:|
| at most 1,000 tiles or 100 rows; hashes over one reused buffer, and bytes in place of hex in the tree | 1.79 s |
| no array for each name; one look-up for each district of an area; the list drawn only when typing pauses | 1.48 s |

The steps within a row were not timed apart. Of the last 0.31 s, typing gained 0.2 s. With 3,400 districts it takes 0.96 s, and with 82,000 it takes 2.8 s.
Those are medians of three. Four later runs with 34,000 had a median of 1.8 s, and the worst, 2.4 s, missed the aim of two seconds.

A wrong guess: that 68,000 BLAKE3 hashes would need WebAssembly. In Node they took 37 ms in plain JavaScript, and 33 ms with it. Verifying took 296 ms, of which 223 were the encoding.
The binary route would save that and half of the download. It would be a second decoder to keep strict, so it waits until a slow link needs it.

Raising the limit on an answer to fit 131,072 districts would have let a liar send any town's page 150 MB. So the page first fetches the signed summary, and makes room for the number of statements that a quorum signed.

*Usual* is the median of three same weekdays. Yesterday alone makes every Monday unusual, and a mean is spoilt by one outage. It goes by the load for each counted meter, or a silent gateway would look like a fall in load.
For all districts that takes three more whole intervals, so they are fetched only for the views that show it. An area has no chart, since a day of it would take every district's proofs. Grafana has that from the feed.

## Reference

These details hold for version 0.3. [The manual](../docs/reading.md#feed-scada-or-grafana) has what a user needs of them.

| metric, by `level`, `name` and `parent` | is there |
|---|---|
| `gridsum_load_kilowatts` | if the quality is 1 or 2 |
| `gridsum_partial_load_kilowatts` | if it is 3 |
| `gridsum_estimated_load_kilowatts`, `gridsum_estimated_partial_load_kilowatts` | likewise, if there is [an estimate](estimates-in-the-feed.md) |
| `gridsum_estimate_margin_kilowatts`, `gridsum_if_powered_load_kilowatts` | if the figure has one |
| `gridsum_dark_districts` | for areas and the system, unless the quality is 0 |
| `gridsum_load_coverage_ratio` | unless it is 0 |
| `gridsum_load_quality` | always |

| topic | holds |
|---|---|
| `gridsum/LEVEL/NAME`, as in `gridsum/system/all` | The present figure, retained. The broker drops it when the next is overdue, even if the feed is dead. In a name, `/ + # %` are percent-encoded. |
| `gridsum/intervals` | Every interval's `figures`, 250 to a message, with `part` and `parts`. It is at QoS 1, for a historian with a lasting session. |
| `gridsum/status` | `live`, `stale` or `offline`, retained |

```json
{"interval":17,"start_utc":"2027-01-01T04:00:00Z","end_utc":"2027-01-01T04:15:00Z","valid_until_utc":"2027-01-01T04:32:00Z",
 "level":"substation","name":"Harbour","parent":"Coast","kw":241.368,"wh":60342,"quality":"partial","coverage":0.8346,
 "missing_districts":1,"missing":["Stanton"],"dark_districts":1,
 "estimate_kw":253.9,"estimate_wh":63475,"estimate_margin_kw":17.1,"estimate_margin_wh":4275,"if_powered_kw":null}
```

After a restart or a break, `gridsum/intervals` goes on without a gap, and so does `--json`, which prints a line for each interval. One may come twice, or out of order if it was published so: store it by `interval`.
These are history, so they are never `stale`. For thousands of districts, raise the broker's limit on a subscriber's queue, which in Mosquitto is `max_queued_messages`.

Bridges need MQTT 5 too, or a killed feed's figures never expire beyond them. A feed that is stopped makes its figures stale, unless it hears another's `live` on `status`.
While intervals wait for a subscriber, the feed is not ready. Mosquitto says when a topic has none, but MQTT lets a broker be silent.
