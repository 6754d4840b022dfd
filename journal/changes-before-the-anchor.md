# What changed from version 0.2.0 to 1bd5d95f

**A record.** This stood in the changelog, which now keeps only what a user must do.

## Bugs fixed

[The journal](bugs/README.md) has each one, with its cost. 

Nodes:

- **Set `RUNTIME_DIRECTORY`** if you use neither the unit nor the Compose file. A restored machine no longer helps liars to a second total: after a reboot, a node needs five peers or `gridsum rejoin`, and one `rejoin` covers every open interval.
- A node whose log or votes have lost anything sits that interval out. It refuses another deployment's data folder, and its mirror then serves nothing.
- A mirror answers 503, and not 404, until its node has caught up. It exits on SIGTERM, and a crowd cuts no download that is moving.
- A report that came on time counts, though the node was starting, paused, doubting its clock or stalled. So does an upload that lay in a socket at the cutoff, or came through a gateway with a fast clock.
- A start no longer waits for the whole filesystem. After an outage, meters' reports confirm the nodes' clocks.
- The deadline holds beside two liars with operators 2 s away, in slices of up to 29,000 meters, or with syncs of 0.7 s, and liars cannot stop the fetching of branches. Totals may now come 26.5 s after a needed operator catches up, where it was 10 s.
- An adoption that a disk refuses is written later. Lists and stubs that a stall held up are kept for their full time. A failed write costs no evidence, and the public folder, with its roster, and calendars are repaired. A mirror denies no totals that wait for their repair.
- HTTP/2 can no longer fill a node, a mirror or a gateway. Trailers and push promises close the connection. A node's threads are shared by token.
- New alerts: a Prometheus that stores nothing, a node that cannot publish, and enrolled meters that the register disowns.
- Two restored machines, a snapshot from within an interval, or a return from a spare no longer help liars to a second total. **After a blackout, the open intervals need all seven operators or `rejoin`.** A node that forked its lane accepts `force-seal` after a restart.
- On-time reports count however busy the node is, and under a flood of forgeries while it starts, derives pads or is stalled. A meter with an unusable key lets no stranger delay the totals.
- Gateways mark late uploads by each node's clock, resends included, and their pieces of handovers give way to uploads. A stranger's copies no longer deny a meter its receipt.
- Small nodes and small changes of rows do not wait for their pads on a busy machine. Nodes remember gateways' addresses across restarts, and try an unreadable renewed certificate again.
- A committee whose nodes first start after an interval has opened publishes beside one absent operator. A node on a new machine says why it waits, and one `gridsum rejoin` ends that.
- A spare gives no second total across a handover, or if it starts late with no record, and a restore none after a forced seal. A node whose notes of votes are missing starts as after a reboot, and one that briefly could not write them does not.
- A restored operator can no longer get a saved reading dropped for a meter that signs twice. **After a blackout, receipts come with the decision,** and so does `conflict` while an operator is absent.
- A reading that only a lagging operator holds is checked and served first, and waited for, so it counts. So do hundreds that reach only a far one just before the cutoff. A node that dies then holds the totals up for 2.5 s, where it was 1 s. Reports that wait outlast a newcomer's restart and a change of rows.
- Hacked meters and lying relays no longer make the totals late beside an operator that is half a second away, or has a slow disk.
- A round's log stays until its seat has come, and a child that is starting keeps no UDP port from its parent.
- `/readyz` waits until a restarted node can ack. A dropped worker that lags still retires. A crowd of readers closes no upload.
- The Compose file uses the host's network and name, and needs Compose 2.15.1. The node's unit waits for its data folder's mount, and a rotation is taken up after a reboot.

Rosters and ceremonies:

- Nodes hold the whole roster against the register daily, and hold back additions to a district with too many disowned meters.
- Meters that the operators' registers disown give no cover in a district that lists under 90%. **Such a district may be refused as `disowned`,** which readers must know. Silent ones cost it nothing, in slices of any size and after a late start. Their numbers are in `disowned-meters.txt`, and not in the log.
- A later ceremony needs three operators to stay, or `--take-utilitys-word`. Keys enrolled on the utility's word are capped for good. A district that loses over half its meters must lose them in one run.
- At most three changes of rows are adopted in one notice. Rows signed with the utility's old key wedge no node.
- A handover waits for its newcomers, and a rotation for an operator's own workers. Copied or old keys spoil no ceremony, and a worker vouches only for keys that it can use.
- A handover of over 8,192 bytes needs `--allow-long-handover`. One operator's unusable URL no longer stops gateways.
- **Each card names its certificate authority,** so no operator can pose as another. Make the certificate first: an https URL needs `--authority FILE` or `--authority public`. Authorities of gateways and the office go in `--utility-ca`, and meters take no `--ca`.
- Meters and gateways follow a handover only once enough sources serve it. `gateway --handovers FILE` keeps handovers across restarts.
- `ceremony join` and `sign` wait for your own workers' keys (`--keys-copied`). Nodes do not sign for a rotation while a ceremony is open. `roster change` reads a piped key once.

Meters:

- A register that dips, or leaps and is contradicted, is neither signed nor billed. Readings made under a fast or slowed clock do not count, and misdated samples no longer move or erase billed energy.
- A home whose supply was off gives no reading: **firmware must call `gridsum_interrupt`.** Meters that count in steps of over 10 Wh are billed, but not counted.
- Meters follow handovers on slow links, under floods and beside liars, ask the quickest operators first when they catch up, and recover after their address changes.
- A near liar's quick denial no longer hides a handover from a meter whose other sources are slow.
- An unsigned hint is never given as a refusal, so a meter that is not enrolled waits out `--timeout` and exits with 3. A meter of the wrong class is told so.
- A small fall just before a reset no longer silences a meter.
- A damaged record costs no receipts, and one failed read no reading. After a stall, two lying relays keep a meter from its answer for under a minute. A meter that is told `busy` asks again sooner, and a stranger's copy gives liars no second turn.
- **Meters sign only readings whose time three operators confirm,** so upgrade nodes and gateways first. `gridsum_handle_datagram` and `gridsum_post` take the uptime. A fast clock silences no later interval, and bills mark the hours whose clock the operators contradict.
- An impossibly fast leap of a register gives no reading. Rows that are dated ahead are skipped. A meter whose records are gone gives up the open intervals.
- A meter that reads Home Assistant sends at a fixed moment, so that its timing does not show the home's load. Setting a meter's clock back shows nothing of which readings are equal.
- `gridsum-meter` keeps the operators' word on the time across restarts within a boot. A meter that missed a handover in an outage finds it in time.
- Forged times keep no meter from HTTP, a node signs no time that nothing bears out, and the uptime counts suspends. A meter follows handovers though few of its old operators still serve.
- A meter that is enrolled with another signing key is told so, and not `late`.
- One reachable operator is enough to tell a meter the time. A handover voids what retired keys have dated, and neither restarts nor steps of the clock change the wait for a handover's witnesses.
- Coarse steps are found whatever their offset, and so are counters of up to 90 pulses to the kWh. A steady load is not taken for one. A power failure that a meter counts while its reader restarts costs that interval's reading.
- A folder that is restored without a reboot signs nothing twice. Only `submit --interval` fetches a lost receipt again.
- **If samples come whenever a register moves, say so** with `run --paced-by-use`, or with `is_paced_by_use` and `gridsum_tick`, so that the moment of sending does not show the load. Recompile firmware.
- Where the cutoff is longer than an interval, a delayed meter sends every reading that can still count, and a silent first gateway costs none. A report that a newer one has replaced is repeated until its cutoff.

The office:

- After a restore, meters send again the statements that the office lacks. No receipt is given until a synchronous standby has the statement. A silent database no longer stops the office.
- Bills go on after a change of the office's key. The office will not start without a key that it had before (`--former-key`), unless given `--lost-key NAME`. `gridsum gateway` has `--office-token-file`.
- Any gap or unmetered time marks an invoice. Keys are believed, and days charged, only while they were enrolled. Apportioned invoices pass the home's check.
- The series never changes a complete total, and has `residual_wh`, `basis` and `caveats`. `reconcile` and `losses` have `carried_wh`, and `losses` has `spread_wh`. Honest gaps are not called fraud.
- `calendar propose` asks the operators first, and has old calendars signed again. No estimate has a margin where the roster has an industrial meter.
- A statement has figures only if six days of it were timed. A blank stay's energy goes into the household's next statement, and each stay is billed a marked share.
- Meters wait at a hole between calendars until its calendar comes, or until `gridsum office give-up DAY`. Newcomers sign earlier calendars. An enquiry tells a stranger nothing of what statements say.
- A silent meter with no past and under 50 peers has the basis `unknown`, and no figure. Estimates cap their largest peer. Undone leaps mark an invoice, and losses count cut-down statements as estimated.
- A leap that comes in parts, or falls back just before a swap, gives no wrong exact invoice. A new household's estimate shows nothing of the former one's. A meter that holds a missing key's statement is not called.
- An invoice is marked if a register fell between its period and its statement, or leapt faster than its class allows. It is marked from a boot or a step of the clock until the operators confirm the clock. A reset of a young register loses no energy. A thaw at a restart or after a missed boundary, and a dip's return after a lost outbox, are marked too.
- Liars cannot strand a calendar, and a restored node signs no rival one. `calendar propose` needs five consents, and writes beside the standing file.
- Estimates take in statements 50 at a time, and are stored. Time on a test bench takes no share of a bill. Each stored row that bills rest on is checked, and a damaged one stops the run. It cannot make an amendment delete a sound statement. An index or a table that hides or repeats a move or an enrolment gives no wrong invoice. The database's schema is version 5.
- The office takes a period's statements only once a quorum has confirmed the roster through that period, so a replaced key is not billed.
- Two restored key folders give no second calendar. **After a boot a node needs the word of all six peers,** or its operator's, before it signs a new one. `GridsumCalendarWaits` says so.
- A frozen register that thaws in a gap, at a second restart or beyond the class marks the invoice. A meter that loses its records without a reboot still knows of a fall.
- A small leap at a restart is marked. **A boot or a gap between a stay's end and its statement marks that invoice,** whatever the home has used. A restored or lost outbox hides no deeper dip.
- The home's check of an invoice says that it cannot tell, and exits with 3, where the office has cut a statement down to its key's enrolment.
- The office's log names no meter. The table `meter_notices` says which one a warning is about.
- Green Button feeds carry the time of the export, and exports name meters beyond their class. `/readyz` fails after a failed write.

Readers:

- An export never lacks its handover. Readers follow only a handover that three operators serve.
- One liar can no longer blind `--wait`, pace the history, fill a reader's memory, or silence, freeze or mislead the page. Slow operators are not called wrong.
- `audit --evidence` judges each proof by its own interval's keys. Python audits a roster with an empty district.
- A besieged mirror keeps to its memory. Audits try cut downloads again, and limit slow operators. `last` with `to` gives 404 from a worker that is behind, and `--follow --homes-only` outlasts a failed fetch.
- A reader shows no token at a URL that its operator has given up, be it a common token or a leaver's. Python needs `requests` 2.32.3 or later.
- The lab has the liars `drip`, `bait`, `graft`, `haul` and `grind`, and its fleet no longer overstates the wait for receipts.

## Other changes

- Host names in all URLs must be ASCII, as those on a card already were. Write others in their `xn--` form.
- `gridsum epoch wait` keeps waiting if fewer than a quorum of operators answer when it starts.
- `scripts/demo` builds with under half of the CPU. On two cores the demo loses no interval to its week of billing, and it plays on after a reading that it did not send.
- A node works in larger batches until a second before the cutoff. At low rates it takes a quarter less CPU, and a receipt takes about 0.2 s longer.
- Bad reports cost a node about a quarter of what they did, so hacked meters that strike at the cutoff hold the totals for much less time.
- Operators repeat fewer of each other's range proofs when links are slow, and share the proofs of absent operators evenly. Small jobs are
  200 ms apart until the cutoff, which adds about 0.2 s more to a receipt at low rates.
- A worker holds only its own slice of the roster, and restarts from a signed copy of it. `gridsum audit` takes one slice at a time, and keeps the roster in a temporary file.
- A node takes less memory: it drops the meters' exchange keys once it has their pads, and keeps less of what it has freed.
- `gridsum-lab lab prepare --roster-digest` makes only one worker's keys.
- `gridsum-meter run --home-assistant URL` reads a meter's sensors from [Home Assistant](../docs/home-assistant.md), and stays silent while they are stale, frozen or coarse.
- `gridsum-meter committee` without `--out` just prints the fingerprint, for a home to compare with an operator's.
- A page that is not pinned keeps its history through a rotation of the keys. When a browser refuses the operators' certificates, the page leads to each.
- Each total has a marked estimate for all enrolled meters beside it: two more columns in the API and `gridsum totals`, `estimates=True` in Python, and a line on the page. `--areas` rolls districts up.
- An estimate has a margin only if its reader says that no meter is industrial, with `homes_only`, `--homes-only` or a box on the page.
- `gridsum office series` gives a final series that, with its residual, adds up to the bills, and `gridsum office export` each meter's kWh by band, as CSV or Green Button. A tariff file's `contracts` puts meters on other tariffs.
- The office serves `/metrics` and `/readyz` on port 7590, and has alerts. In the service's folder, its commands use the database that `office.env` names. The reconciliation fits a phone.
- Readers are served by `gridsum mirror`, a second process that holds no key and runs as another user. The package starts it with the node. A node takes uploads on a new port, 8200, which its card gives as `upload_url`.
- A node takes uploads only with a token, and gives each token a fixed share of its memory. Gateways need one from each operator, and the utility's commands make their own. A node's `anonymous_uploads` is gone.
- A meter no longer turns to HTTP towards operators, and `gridsum-meter` has no `--tokens`. One that cannot use UDP needs a gateway.
- Reports are deleted seconds after their totals. Only their stubs are kept for auditors, which takes a fifth of the room.
- A poll's ticket names its interval, so an old datagram can no longer be turned into a poll that makes a meter's own look like replays.
- A meter sends one datagram, to an operator that relays it to the rest. Sending to all seven is the last resort, and backs off further. A sharp burst no longer chokes the links.
- `gridsum-meter request --relay` writes a request to a relay, for another CoAP client to send.
- Slow verdicts and receipts come as CoAP notifications or separate responses, which stock libraries deliver. A meter that is refused for good stops after the cutoff.
- A meter signs no reading for an interval in which its machine booted, and uses no telegram that may have been held up. Either could shrink a reading and reveal a neighbour.
- `gridsum-meter` sends by the same code as firmware does: one report at a time, and handovers in datagrams where those get through.
- A meter's clock that is wrong for a moment does no harm. Firmware gets its time from the new `gridsum_clock_read`.
- The threat model gives the errors of an attacker that chooses which quarter of a district is listed. A district of 500 then hides one reading no better than one of 50.
- Nothing changes without five operators. A node signs for rows that its operator's `register` confirms, within limits, and the rest wait for `gridsum roster review` and `approve`.
  Alerts: `GridsumRegisterFailing`, `GridsumRowsWaiting`. Before, the utility alone could enrol a home among its own meters, and read it.
- A node signs for rows or a committee only once it has derived their pads. Before, a change with a short notice could lose readings.
- `roster_rows_max` limits the rows that may ever be enrolled, so that a register cannot grow a node without bound. By default it is three million, or 1.5 times the first roster.
- An approval that empties a district holds only for a run that empties it. A ceremony refuses a padded card that would make the handover too long for meters.
- In a rehearsal, `interval_hours` lets a billing week pass in 56 intervals.
- A handover needs no signature of the utility's, and follows its ceremony by itself. `gridsum epoch propose` is now `gridsum epoch wait`.
- Liars can no longer delay a handover without bound, and a change that an outage overtakes keeps its full notice.
- A ceremony approves only the committee that it makes, and must follow the one that the operator's node saw adopted last. Before, the utility alone could take over the committee.
- `gridsum ceremony rotate` renews the keys with one command from each operator, and no roll call. The package has a monthly timer for it, and the alert `GridsumEpochOld`.
- Any operator can host a ceremony, from its own folder. A first ceremony needs `--register` or `--take-utilitys-word`. `gridsum key` makes the utility's key, or the office's.
- Operators approve a standing file once, with `gridsum calendar approve`, and their nodes then sign each period's calendar. `calendar consent` and its folder are gone. The file names the office, and no longer the spot prices.
- Names in plans and reviews are escaped and cut short, and a plan's changes and warnings are shown last.
- A jump of a node's wall clock is ignored until it is confirmed, with the alert `GridsumClockUnconfirmed`. A step no longer cuts off a node or a gateway.
- On a busy machine, fewer readings miss the cutoff on their way through a gateway. Its unit now has `LimitNICE=-10`.
- Totals travel between workers in pieces. Before, thousands of districts and four workers made them too long to send, which stopped all totals.
- An operator that has lost the only copy of a report says so, and the interval closes. For other stalls there is `gridsum force-seal`.
- A node with an empty or old data folder sits out the intervals that it took part in, and `gridsum rejoin` overrides that. It keeps a record of them in its key folder. A failed read is no longer taken for a lost file.
- A node exits, to be restarted, once a disk on which a sync has failed works again. In a stall it keeps room for the oldest interval. Give a worker with two million meters 70 GB, not 35.
- A node that can open no more intervals is not ready. There are two new alerts, `GridsumIntakeWillStop` and `GridsumSittingOut`.
- Liars can no longer lengthen the timeouts of the vote, which now go by measured round trips and by the time waited. The lab has their strategy, `burn`.
- Liars that pretend to go away and come back can no longer keep those timeouts too short for an operator a second away. The lab has `hold` and `flicker`.
- Replies to a peer are paced by their bytes, so that liars get at most half of a node's link.
- Bills: a silent meter is estimated from the peers in its district only if 50 have stated, since its invoice gave a lone peer's statement away.
- Bills: unmetered intervals are estimated, and no longer free. Merged bands whose prices differ need a price, such as `"*+*"`, or the invoice is a marked estimate. `gridsum office invoices` prints the revenue at stake.
- The office believes a statement only within its meter's class and for its key's time, and names meters that exceed their class. The default period is the latest for which most meters have stated.
  Its database has a new format. An office of 0.2.0 refuses the statement of a meter that says that it exceeded its class.
- No answer of a lying operator fills a Python reader's memory. The client no longer uses an `HTTPAdapter` that is mounted on its `session`.
- The wire format specifies the prover and its secret randomness, which a vendor's meter must now follow exactly. There are vectors of its steps, and of reports that are refused.
- `scripts/prove` checks [a proof](../formal/README.md) of the rules by which readings count, and holds the code to it. The documents now state P9, P10 and the bound on privacy more narrowly, as they always held.
- Every enrolled meter gives cover: a total needs 50 listed meters and a quarter of those enrolled. Statements lose `vouched` and `size`, and `gridsum roster consent` is gone.
- A node no longer keeps or serves a roster for each change. `/v1/rosters` has the first, and `gridsum roster show` derives any other.
- `gridsum audit` shows on what ground each operator signed for each change. With `--receipt` it names the meter's district, and warns if that is not the one given to `gridsum-meter init`.
- The wire format and bundles are at version 3. Files, nodes and meters of 0.2.0 do not work with these.
- The simulator has seeds with accidents, from 2,000,000,000: clocks that jump, reads and syncs that fail, and the largest roster, many of them over the node's own links.
  The lab has three more strategies for liars: `end-early`, `attest-twice` and `impersonate`.
- One 8-core worker serves five million meters. A reading costs less CPU, most of all at low rates, and its receipt takes about half a second longer.
- A meter that was held up across the cutoff no longer keeps its processor busy until it has a receipt.

## In version 0.2.0

The first release. Since the 0.1.0 builds:

### Added

- Debian packages, static archives, a container image and a Python wheel, all reproducible; manual pages and shell completions.
- Billing by time of use from meters' statements, and `gridsum office`, with a settlement view in the browser. The demo ends with a week's bills.
- `gridsum ceremony host` and `join`: one command for each party, and a roll call.
- Alerts for a fall in coverage and for certificates near expiry, `gridsum node --check`, and `gridsum certificate --renew`.
- The meter as a C library for microcontrollers, and `gridsum-meter run --mqtt`.
- Hourly and daily totals by local time, with coverage.
- Utilities' own meter ids, such as `E0043007052870318`.
- CSV files may be as a spreadsheet saves them, with semicolons too. A district that looks mistyped gets a warning.
- A peer of another version is named in the log, in `gridsum status`, and by `/readyz` if too few others are left.

### Changed

- Nodes fetch what they lack through one scheduler. This changed the messages between them.
- A gateway that is behind sends its uploads one after another, so more of them arrive in time.
- `gridsum status` exits with 1 when readings are being lost.
- The units expect the programs in `/usr/bin`, and the gateway runs as the user `gridsum-gateway`.

### Removed

- The Dockerfile. `scripts/package` makes the image.
