# A page that believes no node

**Current.**

A dashboard that draws what its server says would undo the point of seven operators: one of them could show a control
room any load it liked. So the browser verifies, and most decisions here follow from that.

Timings are medians of 15 in headless Chromium, on a shared machine with a load average near 80 on 32 cores.

## Verifying in the browser

| option | verdict |
|---|---|
| WebCrypto | Browsers withhold it on plain http, which is how a LAN serves the page, and it has no BLAKE3. Not built. |
| Our Rust, as WebAssembly | One implementation, but a second toolchain in the build or a binary that nobody can read in the repository. Not built. |
| JavaScript on noble | 49 KB of library and about 400 lines of ours, held to `docs/vectors`. Chosen. |

The fear was that BigInt curve arithmetic would be too slow for a history, which needs five signatures for every point.

| work | bytes fetched | time |
|---|---|---|
| an interval of 400 districts | 108 KB | 28 ms |
| one total with its proof | 1.5 KB | 5 ms |
| one total whose signatures were seen before | 1.5 KB | 0.2 ms |

So a day of quarter hours comes to half a second, and a week to three or four, drawn newest first. Further districts
repeat the same signatures and cost almost nothing. That is why histories come from `/v1/signed-totals`: whole
intervals would be 10 MB a day. There is no "unverified" style on the page, because nothing unverified is drawn.

Two traps. noble's `verify` multiplies by the cofactor and so accepts signatures that nodes refuse; the page writes out the
strict equation. And JSON can say things that the signed bytes do not: a `wh` beside a signed refusal, or a number that
wraps at 2^64, would hash correctly under a lax encoder and still be shown. The encoder refuses both.

## Polling all, not streaming from one

The API has an event stream, and the page was meant to use it. But a node that stops sending looks the same as a quiet
quarter of an hour. The health panel needs every node's status anyway (870 bytes each), and a status says which totals a node
has. So the page polls, every 5 s between rounds and every 0.7 s during one, and fetches from whoever has news.

## Evidence is checked too

Anyone can accuse. Counting how many nodes repeat an accusation would have been simpler, but would hide a true proof
that only one honest node holds. Checking `bad_sums` takes ristretto255, which is why the page carries
`@noble/curves` and not the smaller `@noble/ed25519`. The demo's liars showed only forks while we watched, so the other
three kinds got vectors, each beside the nearest thing that an honest operator signs.

## Pinning

The first plan put a fingerprint in `config.json` and fetched the matching file from a node. That breaks at the first handover:
nodes then serve the new file, and the page needs the old one to verify it. So `config.json` holds the whole file.
A page pinned to epoch 0 then followed `examples/seven-operators.sh` through its roster change, rolling restart and handover,
showing every interval and raising no alarm.

## 400 districts at a glance

There is no geography to draw, so the districts are a treemap. Area is meters enrolled, not load: load goes negative at
noon, and tiles that move every interval cannot be learnt. Area first followed meters to the power 0.7, to keep hamlets
visible, and 400 districts became a wall of equal squares. It is now linear, with a floor. The colour scale first topped out above the
95th percentile; with 20 districts one factory doubled it, and the evening peak looked paler than the morning. It uses the 80th.

## The demo

The lab's districts follow plain Zipf, under which most of 400 are refused unless there are about 130,000 meters. The demo
gives each 54 first. Its rounds used to run one after another; on 8-second intervals, a round that liars have slowed
(2.3 s past the cutoff was seen) would leave little time before the next one's meters were late, so they may now overlap.

## Reference

These details hold for version 0.3. [The manual](../docs/reading.md#the-control-room-page) has what a user needs of them.

Every node serves a page at the URL that the committee file gives for it. It loads nothing from elsewhere, works over plain http and by keyboard, and
keeps what you choose in its address. `gridsum-lab demo` prints the address of one to play with.

| panel | shows | on whose word |
|---|---|---|
| System load, and the chosen district | mean power, the exact Wh, and coverage: meters counted of those enrolled. Negative load is export. Behind the chart are the day and the week before. | verified |
| Estimate, not signed | [the load of all enrolled meters](../docs/reading.md#estimates). It has a margin once you tick that none is industrial, and three operators agree. | worked out from verified figures |
| Districts, and Refused | up to 1,000 tiles sized by meters, or a table to sort; and the districts with no total | verified |
| Against usual | the load beside its median at that time on the last three same weekdays, for each counted meter. In the first week it takes the last three days. | worked out from verified figures |
| [Areas](../docs/reading.md#areas), on a page that you host | each level's sums, and what a partial one lacks. Click one to open it. | the same, by your file |
| Energy by day | up to 9,000 intervals, and two CSV files with the columns of [`/v1/energy.csv`](../docs/reading.md#totals) and `/v1/totals.csv`, less the estimate | verified |
| Caught lying | each proof against an operator, to save for [`gridsum audit --evidence`](../docs/reading.md#auditing) | verified |
| Open interval, and Aggregators | the round's progress, and each node's health | what the nodes say |

Click a chart or a day, or move the slider, to see another interval in every panel. Times are in the browser's zone.
The address takes `#district=NAME`, `interval=K`, and `first` and `last` as dates.

### What the page says of a total

*Verified* means that the browser has [checked](../docs/wire-format.md#totals) five operators' signatures and [the rule on cover](../docs/protocol.md#cover). It does not repeat [the audit](../docs/reading.md#auditing).
An answer that fails is thrown away, with an alarm that names the node, though the fault may be the network's.

| in place of a figure | means | in the CSV |
|---|---|---|
| Refused | The operators signed that too few meters were counted. | the reason, under `refusal` |
| No total was published | Three operators that are past that interval lack it. It is asked for again with each new total. | `unpublished` |
| Could not fetch | Too few answered to tell. It is tried again until they do. | no file is offered |
| Before the pinned committee | It cannot be verified from that committee file. | no file is offered |

No signature shows that nothing newer exists, so the top bar follows [the rule for all readers](../docs/reading.md#stale-totals), by the browser's clock.

| the top bar | means |
|---|---|
| Live | The newest totals fit the clock. Three operators have each proved a recent total, and know of no later committee. |
| Not the latest | As Live, but you have chosen another interval. |
| Readings missing | The newest totals show [an outage](../docs/reading.md#totals). An alarm names the districts. |
| Checking | Too few have been heard from yet. |
| Stale | Anything less. An alarm says why. **Do not take the totals on show for the present load.** |

**The checking is only as honest as the host that served the page.** From a node, you trust that node for the code, and for the committee too unless the link has `?fingerprint=HEX`. A page that you host follows handovers from its own committee file, and no link can point it at another. A token goes only to its own operator, and is forgotten when the tab closes.

### In the demo

The demo's page has buttons that kill aggregators 6 and 7, or make them collude, for three intervals. Beside each signed total stands the true sum of its readings, unless someone else sent one of them.
Each interval plays one hour, and the page keeps that time. [The manual's picture](../docs/images/control-room.png) is of `gridsum-lab demo --meters 36000 --districts 400 --interval-s 24`.
