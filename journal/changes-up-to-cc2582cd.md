# What changed from 1bd5d95f to cc2582cd

**A record.** This was the changelog until it was cut down to what a user must do. [The changelog](../CHANGELOG.md) keeps those steps.
Builds in between had peer protocols 9 (c554f086) and 10 (95b42e6e).

## From 3acd3b40

These steps hold for earlier builds too. Read them all first. Then stop changes of the roster, mend the registers and the anchors' keys, and upgrade in this order: nodes with their mirrors and anchors, gateways, the office, readers, meters, and `gridsum roster`.

- **Restart all seven nodes, with their mirrors and anchors, between one total and the next close.** The peer protocol has changed, so there are no totals while fewer than five run one version. Open intervals are kept.
- **Upgrade the office before the meters.** A meter whose register has fallen says so in two bits of its statement's `carried`, which an older office misreads. Other statements are unchanged.
- **Have a head-end pass on handovers,** and give `request` [`--handovers`](../docs/meshes.md#a-head-end-that-polls). `request` and `response` now remove readings and receipts after `--keep-days` (7).
- **After exit code 3, `submit` takes the next command without `--interval` for a retry,** and refuses another value. Scripts that do not retry must give `--interval`. A reading that the meter no longer keeps gives 3, and not 1. Without `--interval`, an error before the try is noted gives 2, and not 3.
- **After a new first ceremony, move a meter's `key.json` alone to a new folder,** or erase the firmware's records. Records of another timetable are refused, in firmware with `GRIDSUM_STATUS_COMMITTEE`.
- **Upgrade the nodes and gateways before the meters of a thin link.** An older node does not answer their [short probes](../docs/wire-format.md#requests-and-responses), and each deferral of an older gateway draws a probe. Older meters work as before. A link now counts as thin below 1,800 bytes a meter, and not 1,500. Through relays, receipts [may come after the cutoff](../docs/meters.md#shared-links) below 8,000.
- **Ask `gridsum mesh` again, and tell it and the ceremony [when a mesh's meters send](../docs/meshes.md#when-meters-send).** They plan room for a partition, so a link may have a third of the meters through relays, and as many as before through a gateway. The ceremony makes no cutoff longer than 110 s unless `--cutoff` gives it. **A mesh that uses relays and was planned by the older figures still loses readings in a partition or a burst,** until you widen it, split it or give it a gateway. 2,000 meters that send evenly need 434 kbit/s through relays, and not 150.
- **Give a gateway that has `--link-kbit-s` `--handovers FILE` too,** as the package's unit does. It keeps parcels in `FILE.parcels`, so **give each its own file**: a second does not start. Without that it runs as before, and a restart while it is cut off can lose readings.
- **With `--link-kbit-s`, let `submit` run until the next close.** On a tight link it may [stay to fetch a handover](../docs/meters.md#shared-links) after it has printed its outcome. Start each meter's on its own, by the clock.
- A ceremony with `--link-kbit-s` refuses a notice in which that link could not carry a handover between the cutoffs and the closes. With a late cutoff, that can be the default.
- In a meter's CSV, a cell cannot span lines, and `TIME,,` is no sign of life.
- A meter's `book`, `answers` and `epochs` may have one more field. Older records open unchanged, but an older program takes such a record for a damaged one, so do not downgrade a meter.
- **Upgrade each anchor with its nodes, and run `chmod 600` on each `anchor.key`.** One that its group can open is now refused. An older anchor that has lost its disk may let a resumed node in. Upgrade all seven operators together: a node that is down for 5 s while its anchor restarts [waits as after a reboot](bugs/bug-forgetful-anchor-waits.md).
- **On each further worker's machine, delete any copy of another worker's data folder.** It holds pads and reports. `node --check` finds the copies that are made from now on.
- An operator's first `ceremony join` or `ceremony finish` needs `--anchor HOST` or `--no-anchor`. Add one to your scripts. Start the anchor [before `join` or `card`](../docs/operating.md#the-anchor), so that a late first start needs no fifth peer. The old order still works, without that.
- A node that restarts no longer takes on a wall clock that has jumped. It keeps its time in `RUNTIME_DIRECTORY`. [The runbook](../docs/runbooks.md#a-clock-is-off) says how to end that.
- To name, change or decline an anchor now counts as a move, which five peers must note. Do so only while at most one other operator is away.
- **After a `restore`, approve again** the standing file, rows that wait and a coming committee. `backup` refuses damaged keys. A new `backup.recipient` is of version 2 (4636a364), with a checksum, and version 1 is read unchanged.
- A node has one more thread for each core, for intervals that are overdue.
- **Upgrade the utility's `gridsum roster` last,** after every node, office, auditor and other reader of the history. It signs new keys and classes with [a new tag](../docs/wire-format.md#the-roster-of-an-interval), so that no other change cuts their overlap short, and older readers stop there. Meters, gateways and the page do not read it. Among other swaps, a former key may count for up to two notices. For a notice after the old program's last swap, the new one hands in only stolen keys.
- **Hand in no row from before the first node is upgraded until `gridsum roster` is.** So first stop `gridsum-roster`, and run `roster change --drop-waiting`. Nodes now carry a row that an overlap's end or a rotation overtakes, with [another new tag](../docs/wire-format.md#amendments). Older offices, auditors and `gridsum roster` stop there until they are upgraded.
- **Try your file with `roster sync --dry-run`.** It refuses a swap that is dated before the first interval or at a bare midnight. Without a column `from`, it refuses a swap or a removal beside a date to come. It exits with 1 if a row will not hold from its date, and may enrol a new meter up to a notice early.
- `roster sync` also refuses a dated removal that has another device's key, a removal that ends before the column `from`, and an id that a spreadsheet has rounded. It, `roster change` and a ceremony refuse `NULL` and the like as a new district.
- With `anonymous_reads = false`, a node needs 24 more bytes of memory and of disk for each meter, for two days after a handover.
- `roster sync` and `audit --month` refuse a `TZ` that names no zone.
- **Name every token that may upload in the first worker's settings.** Further workers take just those, and may use 32 MiB more.
- Responses that wait take at most half of a token's share, so in a stall a large gateway repeats its uploads sooner.
- **Upgrade no node while `GridsumDistrictExposed` fires for a bad register.** A mass disowning no longer spares any district. A new one [delays totals until the operators answer](../docs/runbooks.md#a-mass-disowning): reinstall `alerts.yml`, and confirm none until all nodes and readers are upgraded.
- **See that each node's register can be read,** with the new `gridsum node --check`. Unless its register disowned meters, a node has no stored check, and takes no part after the upgrade until it has read it.
- **Give a register that has other columns a column `status`,** which may be empty. Otherwise it is void.
- `gridsum districts` reads `status` as registers do, and needs it beside any other column. It and trees of areas refuse `NULL`, `NA` and the like as names.
- In MQTT topics, a dot in a name is now `%2E`, since RabbitMQ parts levels there. Change subscriptions that spell out such a name: `St. Anne` becomes `St%2E Anne`.
- Every reader refuses totals that break the rule on cover. A node that has lost its peers answers 503 in place of 404. Readers believe a 404 only with the node's own body, so let proxies pass that on. `/v1/events` may send a bare `id`, and an id with leading zeros: read it as a decimal number, and send it back as it is.
- Python takes dates and times as text only in the ISO forms that the command takes, so write `2027-01-01` for `2027-01`. It needs `tzdata` 2026.6. Reinstall `feed-alerts.yml`.
- **Give every district an area.** Beside one that the tree lacks, all areas are partial, and `office series --areas` fails.
- Totals from before a committee file's epoch are read if three operators serve them, and otherwise exit with 3. `history --newest-committee` prints the committee that is in charge.
- In the feed, the system is `partial` while its total lacks a district. Once `intervals` has had a subscriber, the feed waits for one, and is not ready meanwhile. The status is repeated every 3 s. A stop makes the figures stale: let each of two feeds read `status`, so that they spare each other's. Import `load.json` again.
- An auditor's record may have several lines for one interval, and its lines and output may be out of order. Read it with the new `audit --month`.
- **Move the office's [journal](../docs/billing.md#the-journal) off the database's disk, and on PostgreSQL give `--journal`.** Otherwise the office does not start, unless `GRIDSUM_ACCEPT_ONE_DISK=true`. A new office whose calendars are published already needs `--begin-journal` once.
- **Add `--every-household` where `office invoices --meter` must print all of a meter's invoices.** It now prints one household's.
- **Take feeders of districts without meters out of the file for `office losses`.** Beside such a row, no district gets a figure.
- **Write again the invoices of periods with a display, a vacancy, or a move beside a swap.** Their shares change, and an earlier `gridsum-meter statement --invoice` calls the new ones wrong. The JSON has `shared_by`, `gap_kwh`, `forgotten_fall`, and `above_statements` as a `display`.
- The office calls for statements after a day, and no longer after 96 intervals. It names holes of under a week between calendars, and alerts, until `office give-up` is run.
- `sslrootcert` must hold the database's own authority, since public ones are no longer trusted beside it. It needs a temporary folder.
- A table's number like `1.234` is [refused more often](bugs/bug-spot-thousands-between-tabs.md), above all between tabs. Try spot prices with `calendar review`.

## What the fixes since 3acd3b40 cost

These add to the steps above. Each bug's entry has its own cost, and [the journal](where-things-stood-at-cc2582cd.md#what-the-fixes-cost-at-two-million-meters) has the runs with two million meters.

| what | cost |
|---|---|
| a node | 3 to 4% more memory. It reads [its roster](bugs/bug-roster-never-repaired.md) and its evidence to check them, and [has more threads](bugs/bug-busy-neighbour-delays-totals.md). It [compares its evidence with its peers'](bugs/bug-restores-lose-evidence.md) at each start and daily, which raised the peer protocol to 11. |
| totals | [A mass disowning](bugs/bug-district-taken-away.md) holds them up until operators answer. So do three nodes that [have never read their registers](bugs/bug-unread-register-gives-cover.md), until they can. After a restart of an anchor, an interval [may wait 10 s](bugs/bug-anchor-restart-after-move.md). Beside two absent operators, [more restarts wait](bugs/bug-second-anchor-gives-two-totals.md) for a fifth. A first start that four peers never heard [counts as on time](bugs/bug-unset-clock-passes-for-first-start.md) only in the last two minutes before the first interval. |
| receipts | In a sharp burst beside two liars, the slowest comes 6 to 12 s later. On links with up to 8,000 bytes a meter they may come after the cutoff. |
| a mesh | Through relays, 150 kbit/s [may have 692 meters](bugs/bug-split-committee-overfills-mesh.md), and not 2,000. A [deferral](bugs/bug-deferral-is-not-authenticated.md) has 25 more bytes, and [a stall](bugs/bug-stall-gives-liar-tags.md) costs each meter 324. |
| a gateway | It [asks for the time](bugs/bug-slow-gateway-refuses-all.md) three times an interval. While it is cut off, it [writes its parcels](bugs/bug-cut-off-gateway-dies-with-parcels.md) twice a second. While TLS fails, it [asks for the time by datagram](bugs/bug-gateway-clock-fails-tls.md) every second. Two [cannot share a file of parcels](bugs/bug-parcel-file-has-no-owner.md). |
| a meter's readings | [A source that hangs](bugs/bug-hang-moves-boundary.md) at a close, or [is held up and then dies](bugs/bug-short-hold-up-moves-sample.md), costs the reading on each side, and [a step back of the clock](bugs/bug-step-back-drops-energy.md) costs one. So does [a new class](bugs/bug-new-class-silences-meter.md) with `--no-direct`. |
| a meter's folder | Without the operators' word, [old readings stay longer](bugs/bug-wrong-clock-empties-outbox.md) if intervals were left out. |
| firmware | To its first receipt an M4 takes [199 million instructions for 157](bugs/bug-pads-derived-once.md), and an M0 1,528 for 1,155. The M0 must be given [a committee that has taken over](bugs/bug-newest-committee-too-early.md). |
| the roster | A former key [may count for two notices](bugs/bug-rotation-cuts-swap-short.md). A true renaming [has its totals refused](bugs/bug-depot-shows-new-home.md) until roster and registers agree. |
| readers | Reading the history takes [seven more requests](bugs/bug-history-goes-back.md). Totals from before the committee's file are [fetched three times](bugs/bug-new-authorities-hide-old-totals.md). |
| the feed | [A stop](bugs/bug-bridge-keeps-good-figure.md) takes 4 s. [A subscriber that does not stay](bugs/bug-backlog-goes-to-nobody.md) makes it wait. |
| the office | [A first start](bugs/bug-empty-database-passes-for-new.md) waits for a quorum. A display that is [read in a gap](bugs/bug-gap-at-move-voids-display.md) changes the next household's invoice too, also if it is mistyped, and neither home can then check its own. |

## From 1bd5d95f: what behaves differently

Operators and the utility:

- Liars' long lanes [delay a far operator](bugs/bug-farther-haul.md) less.
- A district keeps its totals if its workers hear nothing from their leads. Lanes have a new kind of batch for that. Most of a small town's meters are now a mass disowning too.
- A node with a register and no check of it in its data folder, as after a restore, [begins no interval until it has read that](bugs/bug-unread-register-gives-cover.md). It is one of the two faults meanwhile, so three such nodes delay totals and receipts.
- `gridsum force-seal` fails if the worker may not seal yet. A running node ignores a jump of the clocks in the 12 hours before the first interval like any other, and also one back to the wrong time of a boot.
- Builds from a4742708 to c554f086 spared a district that registers had under another name, which [could show a home](bugs/bug-depot-shows-removed-home.md). Its meters are disowned again, so finish any renaming before you upgrade from those.
- In a backlog, receipts come in the order of their reports, and a relay keeps a meter's request for a minute. `forged_verdict` now counts only verdicts that a receipt needed.
- A link between operators forms within a second or two if either end can reach the other. A peer that sends [much junk](../docs/scaling.md#peers) is cut off for some seconds.
- Totals [no longer wait](../docs/protocol.md#the-wait-before-a-seal) for a node whose process has died, or that is caught cheating. One that does not say that it is checking gets 0.25 s.
- A roster may have [131,072 districts](../docs/scaling.md#many-districts). Totals are stored once, so back up with a tool that keeps hard links. [Dead workers](../docs/scaling.md#when-workers-fail) in different slices no longer stop the totals.
- Reports have [a new range proof](../docs/cryptography.md), with no outside review, and hiding has a statistical bound. A node needs 32 more bytes of memory for each meter. In its metrics, `proof_checked` is now `signature_checked`.
- A node whose process was down for 5 s or more, and whose anchor has restarted, forgotten, served another machine or been declined meanwhile, counts its start as a reboot. Beside two absent operators it then waits for a fifth peer.
- A first ceremony keeps `--register` and the certificate in `ceremony.toml`, which `node.toml` inherits. Behind a proxy that ends TLS, delete its `[tls]`.
- A handover is announced a notice before it is adopted, so it takes twice as long. Raise a `--wait` of your own. The announcement is for good, and replaces the utility's key.
- New: [`backup` and `restore`](../docs/runbooks.md#back-up-and-restore). `GridsumBackupOutdated` fires until a node has its first backup.
- New: [`office silent`](../docs/runbooks.md#find-silent-meters). The office now downloads each list, at 40 bytes a meter. Reinstall `office-alerts.yml`.
- New: [`audit --follow` and `--month`](../docs/reading.md#every-interval). `audit --receipt` now goes by the list once reports are pruned, and says `"sums_checked": false`.
- New: [`roster sync`](../docs/runbooks.md#change-the-roster), with swaps dated ahead, `roster approve` as one command, and the alert `GridsumCeilingNear`. Put `planned` lines in a register only once its node is upgraded.
- A meter's former keys and class count for a notice. For a stolen key, use `roster change --at-once`.
- `roster change` carries on the rows that wait, unless given `--drop-waiting`. It refuses to remove a meter that was never enrolled.
- A row with a value beyond its header is refused, in rosters, changes and registers. Check yours before you upgrade.
- A spot price is the mean over its interval. Where prices are finer than that, all operators and the utility must upgrade before the next calendar.
- [Intervals of one and five minutes](../docs/billing.md#write-a-calendar) are billed by the quarter hour, and for a month. A band needs 12.5 hours. With such intervals, put the standing file's `hours` on quarter hours, and upgrade the operators, the utility, the office and the meters before the next calendar. Those meters cannot go back.
- With intervals of 1 to 14 minutes, the notice and the retention have [defaults in time](../docs/scaling.md#short-intervals). Enlarge the disk, or set `reports = 8` and `lists = 192` under `[retention]`. A node warns at its start if its disk is too small.
- A ceremony refuses a cutoff that is not shorter than the notice, and than 64 intervals.
- `node --check` fails if the anchor does not answer, an epoch's secrets are missing, or a worker's tokens differ from the first's.
- In CSV that gridsum writes, text that starts with `=`, `+`, `-` or `@` has an apostrophe before it. JSON has it exactly.

Readers:

- With several workers, the system's statement has the lists' roots, and a district's `list` is empty. Totals and `/meters/{meter}` verify as before. A program of your own that reads `/entries` or `/list` there must [use `/counts` and that root](../docs/wire-format.md#inclusion-lists). Other workers than worker 0 redirect requests for totals older than their lists.
- `gridsum totals --district` and Python read one district from `/v1/excerpts`. For that, the Python client needs upgraded mirrors.
- [`gridsum feed`](../docs/reading.md#feed-scada-or-grafana) gives verified totals to Prometheus, MQTT and Modbus TCP. [`gridsum districts`](../docs/reading.md#districts-from-the-network) makes districts from a network's export. Python has `follow` and `areas=`.
- `--areas` reads the columns `feeder`, `substation` and `region` as further levels. If your file has those beside `area`, rename them or choose rows by `level`. Areas have new columns at the end, with partial sums.
- The page shows areas, each load against its usual, and yesterday and last week. Write a hosted one again with `gridsum page`.

The office:

- `office displays` settles estimates by opening and closing figures. Invoices and the export have a new basis for that, `display`.
- In the table `statements`, `checksum` is now `row_checksum`. An older office that still runs tells meters to wait.
- A district that never had 50 meters is `too_small` in `reconcile` and `series`, which then exit with 0.
- A day that is given as a time is the local day, or is refused.
- `--database` refuses lists of hosts, and parameters that it cannot honour. `sslmode=verify-ca` also checks the server's name: give `host=NAME hostaddr=ADDRESS` if that differs.

Meters:

- For [meshes](../docs/meshes.md), `gridsum mesh` and the ceremony's `--link-kbit-s` fit the timetable, and a gateway with `--link-kbit-s` paces its receipts. Earlier meters take its deferral for a wait of 30 s, so upgrade them first.
- The envelope replaces the `relay` request, and a saved reading gets a [short receipt](../docs/wire-format.md#the-short-receipt). Upgrade whatever checks receipts before the meters. Stored receipts verify unchanged.
- A meter asks before it resends, and uses relays under any cutoff. On a mesh, [tell it of its link](../docs/meters.md#shared-links), once the nodes are upgraded. Rebuild firmware against the new header: `GridsumConfig` has two more fields.
- `--paced-by-use` is for CSV only, and needs an empty line about every 10 s as a sign of life. Have a dongle send at a steady pace. A live source that speaks at each step of its register stops the program.
- Home Assistant: enable the meter's timestamp or voltage sensor, and give `--alive-sensor` if it is [not found](../docs/home-assistant.md#a-sign-of-life). Without one, the program stops when the sensors first stand still, and is refused until it has one.
- Bills are marked from each boot until the operators confirm the clock. Give old rows as `--csv < FILE`, and not through a pipe.
- A recording that gives no reading exits with 3. `--baud` needs `--serial`.
- Give `--ratio` for a meter behind current transformers.
- A household's meter follows a row that makes it industrial, and notes that in `class.json`.
- A socket or port with 12 s or more between telegrams is opened anew after each.
- A meter whose first id is zeros or an error code seems swapped once, and that interval has no reading.
- Firmware: `gridsum_tick` and `is_paced_by_use` are gone, so call `gridsum_sample` at a steady pace.

The lab:

- It plays and judges [`links.csv`](../docs/scenarios.md#shared-links). The file of that name which `scripts/load burst` wrote is now `node-links.csv`.
- Meters send through relays by default, and `--batched` selects shared uploads. `fleet --linger-ms` needs it. Each operator has an anchor.
- `tests/promises/run 'campaign-*'` plays the scenarios of `scripts/campaign`, and judges them from the wire.
