# Upgrading from cc2582cd

**A record.** Does a running committee of cc2582cd upgrade by [the changelog](../CHANGELOG.md#upgrading-from-cc2582cd-or-bee6d361) with no loss? Does all that it stored open, and do its meters and readers go on working? A check that wrote none of the code played this on real processes, with 85757a8f as the new version. The upgrade lost no reading, and changed no total and no invoice.

## The set-up

cc2582cd held a real ceremony for seven operators, with TLS, registers, mirrors and anchors. It ran a gateway, an office, a feed with MQTT and an auditor. Everything shared two cores and the loopback, and kept its files in memory.

There were 123 meters in two districts, with random readings from -600 to 3,000 Wh. Of each kind, a third stayed old, a third were upgraded, and a third were new from the start, and so first met the old nodes, gateway and office.

| meters | how they sent |
|--:|---|
| 54 | `run`, through relays, and billed straight to the office |
| 48 | `run`, by CoAP through the gateway alone, with billing |
| 12 | the same by HTTP |
| 3 | `submit` |
| 3 | `request` and `response`, with cc2582cd's example of a head-end |
| 3 | the same, straight to each of the seven operators, with libcoap |

A second feed, a second auditor, `totals --follow` and Python's `follow` stayed old throughout. An interval stood for three hours of a bill.

| intervals | what happened |
|---|---|
| 3 to 58 | The first billed week, with a rotation, a change of the roster, a bundle and two backups, all by cc2582cd. |
| 69 or 70 | All nodes, mirrors and anchors got SIGTERM, and started as the new version. |
| 72 to 84 | `backup --follow`, the new `gridsum roster`, the gateway, the office, the feed and the auditor, and then the meters. |
| 86 | Operator 3 lost its folder, and was restored from its old backup. |
| 90 to about 115 | A rotation by the new version. The second billed week, from 59 to 114, spans all of this. |
| 120 to 123 | Two other nodes were stopped, so that the restored one was needed. |

    git archive cc2582cd python examples | tar -x -C SOURCE
    .tools/venv/bin/python experiments/upgrade/play.py OUT --old OLD --new target/release --source SOURCE    # 21 minutes
    .tools/venv/bin/python experiments/upgrade/judge.py OUT

`OLD` has cc2582cd's release programs. The script uses fixed ports, so give it a network namespace of its own. It needs Mosquitto and `coap-client-notls`.

## Results

Two runs were played to their end. The second follows the changelog. The first is harder, and had an earlier first rotation and a `node --check`.

| | first | second |
|---|--:|--:|
| interval, cutoff and seed | 4 s, 9 s, 1 | 9 s, 5 s, 2 |
| the nodes' restart | in a burst, with three intervals open | after a total |
| from SIGTERM until all were started | 3.7 s | 3.1 s |
| readings with a receipt that says `saved`, of 15,744 | all | all but 12 |
| the same from the upgrade on | all | all |
| totals that equal the saved readings' sum, by the old and the new `totals`, and at each operator | 384 of 384 | 384 of 384 |
| wrong or missing figures in both feeds, MQTT, and the old followers | 0 | 0 |
| old totals, invoices and reconciliation, before and after | the same bytes | the same bytes |
| invoices' figures that equal the plain readings, in each week | 228 of 228 | 228 of 228 |

**The 12 were late, long before the upgrade.** They are the three polled meters' readings 7, 8, 9 and 13, whose receipts say so. Both runs shared the two cores then, and the head-end starts Python for each reading, so it probably missed the cutoff of 5 s. None was late once the first run had ended. A third run, with intervals of 8 s, was stopped early, since it showed the same on full cores.

Just after the second run's upgrade, the new `audit` was run by hand on intervals 65 to 69, which old nodes had stored. All passed.

The new version also audited an old bundle, and found old receipts on their list. The old `audit`, `export` and `history`, and the old Python's `audit`, passed after the second rotation. The old `audit` passed a new bundle. An upgraded meter confirmed its invoices of both weeks. Neither auditor's record had a failure, or a gap after its start.

The judge names three commands that exit with 1, and rightly. Both monthly reports lack the intervals before the auditors began. Python's audit of interval 45 comes after its reports were pruned, since such short intervals keep only eight.

In the first run, each restarted meter logged once that an interval gets no reading, though none lacked one. The script gives it the last row a second time, which is the likely cause.

## What the changelog lacked

- Readers had no place in its order. It did not say to import `load.json` again, or to reinstall `feed-alerts.yml`, though both have changed.
- The new `gridsum node --check`, run beside an old node, exits with 1 because of the anchor's version. Its message says so, and all else passes.
- An operator who has a key for backups must leave out the runbook's `--new-key`. Old backups should be destroyed only once a new one exists.
- Its table of formats lacked what was added within wire format 4: four kinds of request, two shorter forms for billing, and two objections.

Every commit in that table is on main. Each format's constant that differs from cc2582cd's has its row, with the commit that changed it: the peer protocol, the anchor's messages, the upload and the backup. So does each new file that a search of the source found.

## Not tried

- Packages, systemd and containers, real disks, separate machines, intervals of real length, and any load.
- Liars, an absent operator or a power cut during the upgrade, a node that is left behind, several workers, and an upgrade in the middle of a handover.
- That the anchors' old contents were read whole. They started on their old stores with no warning, but no node needed those contents.
- PostgreSQL, Modbus, areas, the page, the settlement view, moves, displays, `--ratio`, several bands, and `roster sync`.
- Firmware, meters on a shared link, and a gateway with parcels waiting on its disk.
- A new gateway or reader with old nodes, and new meters with old nodes under a long cutoff or on a path for short datagrams only. The changelog promises none of these.
