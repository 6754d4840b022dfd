# Losing every reading, with every light green

**Current.**

Someone trying gridsum as a new operator let the certificates expire. To repeat it I ran four nodes with certificates that had just expired,
and 60 meters that sent over HTTPS. The same run is now a test, with Prometheus and Alertmanager on the shipped files.

| with no meter able to connect | before, after nine intervals | now |
|---|---|---|
| `/readyz` | 200, "ready" | 503, "its certificate has expired" |
| warnings and errors in the log | none | the expiry, the failed call to itself, "readings are being lost" |
| metrics that showed it | `refusals_total{reason="handshake"}` at 11, which no rule read | coverage 0, the district silenced, the expiry, TCP unreachable |
| pages | no rule could fire, and nothing would have delivered one | three, at a webhook, each later resolved |
| the cure | new authorities, and a new file for every client | `gridsum certificate --renew`, with the same processes and clients |

Every alert had asked whether the committee worked, and it did: with nothing to verify, the nine closes took 38 ms each. Only `gridsum status`
complained, because it could not connect either. With a closed firewall in front of the gateways it would have said "No total is late".

## Alarm on the result, and explain with the cause

| option | why not, or why |
|---|---|
| Alert on failed handshakes | Any stranger can cause them, and it covers one cause of many. |
| Alert when `answers_total{answer="saved"}` stops | It is one node's view, counts retries, and knows no districts. |
| Read coverage off the newest signed totals | Chosen. It covers causes that nobody has thought of, two liars cannot move it, and the page, `status` and the metrics agree because they share `protocol/src/outage.rs`. |

The price is that it speaks only after an interval has been lost. So the two causes that can be seen coming have alerts of their own: the
certificate, and a node that is not where its card says.

The system's own statement is the wrong figure. It counts only the districts that are in its total, so it would show a district that is merely too
small as lost. Coverage adds up the districts' figures.

Two definitions of "too small" were written at the same time. Mine also called a refused district too small if 90% of it had reported, so that
49 of 50 meters would page nobody. The other asks only whether it would have been published had every meter reported. That one stayed: it needs no threshold, and a
district that loses its total to one meter does need someone to act.

The thresholds (90% overall, a fall of two points from the day's median, 21 and 3 days) are judgement. We have no real fleet's losses to fit them to.

## An authority that is kept

[The first design](the-door.md) threw the authority's key away, so that no thief could sign for another operator's host. That made every
renewal a new file for every client, which nobody would do in time.

| option | clients' files | a stolen server key is good for | why not, or why |
|---|---|---|---|
| A certificate that never expires | once | ever | Nothing revokes one. |
| Pin the keys in the committee file | none | the epoch | Browsers, curl and proxies cannot use it, and a new key takes a ceremony. |
| The node renews by itself | once | ever, as the thief gets the authority's key too | Expiry would then protect nothing. |
| Keep the key, and constrain the authority to its hosts | once | a year at most | Chosen. The key can stay with root, or off the machine. |

Name constraints have a trap: a kind of name that they do not mention is not constrained, so an authority for a DNS name could sign for any IP address.
Each authority therefore mentions both kinds. A test signs for foreign names and addresses with the real key, and another has curl
read the result, since OpenSSL also applies constraints to the common name. As before, a dishonest operator can hand out an authority with no constraints.

## What makes a node unready

An expired certificate does, and so do ports or a scheme that contradict the card. Refusing to start would be louder, but such a node still votes,
and may still take datagrams, so stopping it would spend one of the two faults for nothing.

A failed call to its own address does not. A load balancer that routes by `/readyz` would never let the call through, and some NATs do not
loop back. It pages instead. The call also proves less than it seems to, as it may never leave the machine, so `gridsum status` now tries UDP
from wherever it is run. `/healthz` names the worker in a header, or the call would be content with any node at that address.

## What went wrong

Debian's Alertmanager would not start once unpacked, as Prometheus does: it reads its templates from a fixed path under `/usr/share`.
`scripts/alertmanager` gives it a mount namespace.

## Reference

These details hold for version 0.3. [The manual](../docs/operating.md#watching-it) has what a user needs of them.

### The metrics

A node's metrics all begin with `gridsum_`.

| question | metrics |
|---|---|
| Are readings arriving? | `coverage_ratio`, `district_coverage_ratio{district}`, `district_trouble{district,trouble}`, `troubled_districts{trouble}`. They describe the newest totals, and only worker 0 has them. |
| Can it be reached? | `reachable{path}`, where `tcp` is the mirror, `certificate_expiry_timestamp_seconds` |
| Do rows wait for me? | `rows_waiting`, `register_failing`, `roster_rows`, `roster_rows_max` |
| Is the roster as my register says? | `meters_disowned`, `districts_exposed`, `meters_unregistered` |
| Are totals on time? | `overdue_seconds`, `next_interval`, `undecided_intervals`, `intervals_left`, `interval_seconds`, `sat_out_intervals`, `close_seconds` |
| Where did the close spend its time? | `last_close_step_seconds{step}`, `disk_sync_seconds` |
| What do meters send? | `datagrams_total{fate}`. `relayed` counts requests to relay, of which a node gets about one for every seven readings. Many more mean that receipts are slow or another relay fails. `poll` comes from meters whose receipts are slow, and `first` from those that have no time left for a relay. The `…_shed` fates got no answer. `waiting` reports are kept for a round that is not open. |
| What are meters told? | `answers_total{answer}`, `refusals_total{reason}`, `round_events_total{event}` |
| Is it keeping up? | `kernel_drops_total{kind}`, `backlog_reports`, `connections`, and the usual `process_*` |
| How are the others? | `peer_up`, `peer_lag_reports`, `peer_lag_intervals`, `peer_clock_offset_seconds`, `accusations_total{accused}` |
| Are the keys renewed? | `epoch`, `epoch_age_seconds`, `epochs_without_secrets` |
| Does a billing calendar wait for me? | `calendar_awaited_peers` |
| Is my anchor well? | `anchor_up`, `anchor_seconds`, `anchor_errors_total`, `anchor_refusals_total`, `anchor_fills_total`, `anchor_damaged`, `anchor_missing` |
| Is its own clock believed? | `clock_unconfirmed` |
| What do the links carry? | `peer_sent_bytes_total`, and `peer_received_bytes_total` by `kind`: `lanes`, `runs` (batches that were asked for), `ids`, `reports`, `requests`, `archive`, `relayed` (reports and questions that relays pass on, and the verdicts that come back), `other` |
| Is a peer misbehaving? | `peer_messages_dropped_total{reason}`. Lost and late messages cause `unneeded`, `unanswerable`, `no_round` and `overflow`, and a handover a few `misdirected` and `refused_amendment`; `other_protocol` is [another version](../docs/operating.md#upgrades-and-formats); any other reason, such as a relay's `malformed_relay` or `forged_verdict`, shows a faulty peer. |
| Is the disk well? | `disk_available_bytes`, `disk_size_bytes`, `stall_bytes`, `disk_errors_total`, `publishing_errors_total` |

### What `gridsum status` says

```console
$ gridsum status --committee committee.toml
...
OUTAGE: readings are being lost. Interval 212 counted 1594210 of 2000000 meters, which is under 90%.
No total, for want of readings: Docks, Eastfield, Ferry, Harbour, Kiln and 75 more.
Too small for a total, which is no outage: Lighthouse.
No total is late. Interval 213 is next; its cutoff is in 640 s.
```

It exits with 1 in an **outage**: when coverage is under 90%, or a district is `silenced` or `thin` (see below). The figures
are from the signed totals, so every operator, and the control room, sees the same. A meter needs five operators, so the cause is seldom yours
alone. Run it from outside your own network if you can, with `--gateway URL` for each gateway.

A total is refused unless it covers 50 meters and a quarter of its district, or whatever the committee file asks. The signed figures show why:

| `trouble` | means | what to do |
|---|---|---|
| `silenced` | It is refused, and would not be if its meters had reported. | It is [an outage](../docs/runbooks.md#readings-have-stopped). |
| `thin` | It has a total, but over less than half of its meters. | The same. |
| `too_small` | It would be refused even if every meter reported. | Nothing is broken. Have the utility [merge it with another](../docs/runbooks.md#change-the-roster). If it is to stay so, silence its alert. |

A district with barely 50 meters is `silenced` whenever one or two are missing. Merge it too. One that is refused as [`disowned`](../docs/runbooks.md#the-roster-and-the-register-differ) shows as `silenced` too.

```console
$ gridsum status --committee committee.toml
operator  worker  name        step        saved  trouble
1         0       Operator 1  settling      99%  linked to 3 of the 4 peers that are needed
2         0       Operator 2  settling      99%  linked to 3 of the 4 peers that are needed
3         0       Operator 3  ?               -  no answer: Connection refused (os error 111); not heard by 1, 2, 4, 5
4         0       Operator 4  settling      99%  linked to 3 of the 4 peers that are needed
5         0       Operator 5  settling      99%  linked to 3 of the 4 peers that are needed
6         0       Operator 6  ?               -  no answer: Connection refused (os error 111); not heard by 1, 2, 4, 5
7         0       Operator 7  ?               -  no answer within 5 s; not heard by 1, 2, 4, 5

Interval 0 is LATE: its cutoff was 12 s ago.
Waiting for operators 3, 6, 7. A total needs 5 operators.
```

It asks every worker for `/v1/status`, and exits with 1 if a total is late. An operator is named only if it does not answer,
or if three others do not hear it or are waiting for it, so two liars cannot frame anyone. If nobody is named, look at the step:

| step | it waits for | look at |
|---|---|---|
| recovering | four peers after a restart, and [five or six after a reboot](../docs/runbooks.md#a-lost-disk) | the links |
| collecting | the cutoff by its own clock, and then for what had arrived by then to be stored; no sender can prolong it | its clock, the processor |
| judging | its own backlog | `backlog_reports`, the processor |
| settling, sealed | five operators to finish judging, and [until 9 to 20 s after the cutoff](../docs/protocol.md#closing) for one that says that it still is | `peer_lag_reports` |
| deciding | the vote; each absent leader costs half a second or more | `disk_sync_seconds`, the links |
| counting | reports that it must fetch | the links |
| opening, signing | the others' sums and signatures | the others' steps |
