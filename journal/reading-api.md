# The reading API: what is signed, and what is merely convenient

**Partly replaced.** What is signed, and what is not, stands. The rule for "latest" now [fails closed](staleness.md), and [other bounds](strangers.md) have replaced the limit on downloads. It is now served by [another process](mirror.md).

**Problem.** Analysts want a flat table. But a table is one operator's word, and that operator may lie.

**Choice.** Both, and never mixed up: `/v1/totals` has rows and no proof; `/v1/signed-totals` and the event stream put
a proof beside each row. Proofs are offered for one district at a time. For all 400, each row would repeat the five
signatures and a path, while the interval's publication proves them all in 109 KB, against 73 KB for the bare rows.

**Meters' numbers are strings.** They have 64 bits, and `JSON.parse` rounds above 2^53 without a word. A browser would
then hash another page than the one it was sent, and call an honest operator a liar. Strings only for large numbers
would work until the first utility with long serial numbers, so they are always strings.

**Unknown parameters are errors.** Otherwise `?distict=North` returns the system's total, and it looks plausible.

**"Latest" cannot be verified.** Last week's total carries five good signatures too. The reader asks all operators and
takes the newest of the first five answers. It is the one read that does not stop at the first answer that verifies.
It also took the newest of *fewer* than five, which was [a hole](staleness.md).

**A crate of its own, behind a trait.** Its tests run on an archive in memory in under a second, where a test with
real nodes takes 6 s or more. The trait's first form was a wrong guess: it assumed lists in flat files, and searched
them by seeking. The node keeps recent lists in memory, so that went, and the code got shorter. With that search, too,
went the guess that a download holds only a file: it pins a list of up to 80 MB, so the limit fell from 128 downloads
to 16, and one that stalls is cut off. The trait's methods block, on at most four threads, so that rendering 40,000
rows never holds up a thread that takes reports.

**Measured** on a real node with 100,000 meters in 400 districts (dev profile, busy machine, one request each): a
publication in 4 ms, all rows in 6 ms, one meter's proof (26 KB) in 1.5 ms.

**Not done.** A page's Merkle path is computed afresh from its district's whole list. That is nothing for 5,000
meters, but paging through one district of a million is quadratic; `/entries` is the way to fetch such a list.

## Reference

These details hold for version 0.3. [The manual](../docs/reading.md#the-http-api) has what a user needs of them.

For a longer history, `gridsum-lab past --out committee.toml` serves a made-up year of 400 districts.

### Every route

| `GET` | gives | proof |
|---|---|---|
| `/v1/totals`, `/v1/totals.csv` | [rows](../docs/reading.md#totals) by district and time | none |
| `/v1/energy`, `/v1/energy.csv` | [sums by the local hour, day or month](../docs/reading.md#totals) | none |
| `/v1/totals.xml` | rows as [Green Button](../docs/reading.md#the-http-api) | none |
| `/v1/signed-totals` | one district's rows, or the system's | each row's `proof` |
| `/v1/events` | such a row [as each interval is published](#live-totals) | each row's `proof` |
| `/v1/intervals/{k}` | all of an interval's totals | a quorum's signatures |
| `/v1/publications?first=J&last=K` | the same for [many intervals, in binary](#many-intervals-at-once) | each one's signatures |
| `/v1/excerpts?district=NAME&first=J&last=K` | [one district](#many-intervals-at-once) over many intervals, in binary | signatures and a Merkle path for each |
| `/v1/intervals/{k}/coverage` | [whether readings are going missing](../docs/reading.md#totals) | none |
| `/v1/intervals/{k}/total?district=NAME` | one of them; without `district`, the system's | those, and a Merkle path |
| `/v1/intervals/{k}/list?district=NAME&page=N` | one page of an [inclusion list](#inclusion-lists) | a Merkle path to the total |
| `/v1/intervals/{k}/meters/{meter}` | that one meter was counted | its page and its total |
| `/v1/intervals/{k}/entries`, `/counts`, `/stubs` | this worker's whole list, its length in each district, and the reports on it | see [auditing](../docs/reading.md#auditing) |
| `/v1/rosters/{digest}` | the first roster's file. Later rosters [follow from it](../docs/wire-format.md#the-roster-of-an-interval) | its digest |
| `/v1/evidence?interval=K` | accusations; without `interval`, from the latest 96 intervals on | each one's `proof` |
| `/v1/committee[?epoch=e]` | an epoch's committee file; by default the current one | compare its fingerprint |
| `/v1/adoptions/{n}` | the amendments that one interval adopted, from 0 | [`gridsum history`](../docs/operating.md#the-roster) |
| `/v1/opinion` | which rows of the utility's [application](../docs/wire-format.md#applying-for-rows) this operator would sign for | nothing: it binds nobody |
| `/v1/epochs/{e}` | the handover to epoch `e`, from 1 | [against the epoch before](../docs/wire-format.md#following-epochs) |
| `/v1/epochs/{e}/announcement` | its announcement, until the handover | [likewise](../docs/wire-format.md#announcements) |
| `/v1/epochs/{e}/rotation/{file}` | this operator's `card`, `contribution` or `signature` in [a rotation](../docs/operating.md#rotation), or `kept`, by which its workers tell it that they have the new keys | its signature; `kept` has none |
| `/v1/calendars?from=K` | the first [billing calendar](../docs/billing.md) with an interval from `K` on, in binary | [its signatures](../docs/wire-format.md#calendar) |
| `/v1/status` | where the open intervals stand, which peers are up, and what the kernel dropped | none |
| `/healthz`, `/readyz` | whether the worker is up, and ready | |

`{k}` is an interval's number, or `latest`. While a mirror's node is down, or has started and not yet caught up with four peers, the mirror still serves what it has, but answers 503 in place of every 404.

Uploads go to the node itself, at the worker's `upload_url`, and each needs a token. Gateways send reports to `POST /v1/reports` and ask about tickets at `POST /v1/manifests`. They fetch the [signed time](../docs/wire-format.md#signed-times) for their meters at `POST /v1/time`.
The utility uses `POST /v1/amendments`, `POST /v1/application` and `POST /v1/calendars`, with [a token that it makes itself](../docs/wire-format.md#the-utilitys-token).

### Ranges and pages

All these forms take the same parameters:

| parameter | selects | default |
|---|---|---|
| `district=NAME` | one district, or if repeated several; `/v1/signed-totals` takes one | all, and the system |
| `scope=system`, `scope=districts` | only the system, or all but it | |
| `from`, `to` | intervals that start at or after `from`, and before `to` | |
| `tz=Europe/Amsterdam` | the zone of a plain date, of a time without an offset, and of periods | none: they need one |
| `last=N` | the last N intervals of that range. With `to`, an overdue one counts even if the worker lacks it. | 1 without `from`, else all |
| `allow_gaps=true` | what there is, where a missing interval would be an error | |
| `homes_only=true` | [a margin](../docs/reading.md#estimates) for each estimate, in the rows that have never had an industrial meter | none is given |

Times are RFC 3339; write the `+` of an offset as `%2B`. A date stands for its first moment, so January is
`from=2027-01-01&to=2027-02-01`. Ranges that meet never share an interval.

**A CSV is whole, or an error**, and so is `/v1/energy`. If the worker lacks an interval of the range, or the range runs into time
whose totals are overdue, the answer is a 404 that says which. If its disk fails on the way, the connection is broken, which HTTP clients report.

The other forms leave out an interval that this worker lacks, so look at `interval` if gaps matter. They come in pages of whole
intervals, oldest first: up to 3,000 intervals or about 40,000 rows. Follow `next`, or the `Link: <...>; rel="next"` header, until
there is none. A page can be empty and still have a next.

`/v1/signed-totals` adds `proof` to each row, and without `district` gives the system's. Only `proof` is signed, so
after verifying it take the figures from `proof.statement`, and the interval from `proof.signed.summary`. Work out
its times from the committee file's schedule. Nothing proves that no row was left out, so work out which intervals the
range holds as well, and ask another operator for any that are missing. An unknown district is a 404 that names the nearest.

A period's `coverage` is the mean of `counted_meters / enrolled_meters` over its intervals, with 0 for one that has no total. Each step rounds down to millionths. An interval belongs to the period in which it starts.

### Many intervals at once

`/v1/publications?first=J&last=K` gives the version byte, then each interval's [signed summary and list of statements](../docs/wire-format.md#totals),
back to back and oldest first. It leaves out those that the worker lacks, and ends once it has 4 MiB or has spanned 3,000 intervals, so ask again
for the rest. A month of 400 districts is about 150 MB.

`/v1/excerpts` gives one district's [excerpts](../docs/wire-format.md#excerpts) in the same way. Thirty days of one among 34,000 take 2.9 MB, and about 8 MB from `/v1/signed-totals`.
`gridsum totals --district` and the Python client use it.

### Live totals

`/v1/events[?district=NAME]` is a stream of server-sent events, which starts with the latest interval. It takes [`homes_only`](../docs/reading.md#estimates) too.

    event: total
    id: 2
    data: {"interval":2,"start_utc":"2027-01-01T00:30:00Z", ... ,"proof":{...}}

A client that connects again with `Last-Event-ID` gets the intervals after that one, at most 96 back. After a
partition, intervals may be published out of order; the stream sends each as it comes, with [an id](bugs/bug-events-skip-before-bare-id.md)
that resumes at the gap if it is sent back as it is. To follow all districts, fetch `/v1/intervals/{id}` on
each event, or just ask for `/v1/intervals/{k}?wait_ms=30000`, which answers as soon as `k` is published.

### Inclusion lists

With one worker for each operator, the default, a district's statement has the root of its list, which is served in `ceil(count / 256)` pages counted from 0.
With several, each worker serves its own slice, and the system's statement has [one root for each slice](../docs/wire-format.md#inclusion-lists). `total` below is then the system's.

`/v1/intervals/{k}/meters/{meter}` gives `{meter, report, page, slice, total}`. To believe it, check that `total`
verifies and is for interval `k`, that `page` leads to `total.statement.list[slice].root`, and that the meter is on
the page. A 404 proves nothing; the list is sorted, so the pages around the meter's place show that it is absent.

`{meter}` is [its id or its number](../docs/wire-format.md#meter-ids). **A meter's number is a string** in these answers. It has 64 bits, and JavaScript rounds numbers above 2^53. A total
stays far below that: it would take four million industrial meters all at their limit.

By default a node keeps lists for two days and reports for two hours, then answers 410. Totals are kept for good, by each operator's worker 0.

### Green Button

`/v1/totals.xml` is an Atom feed of ESPI resources. Each district is a virtual `UsagePoint`, titled with its name, and
the system is one titled `System`. Readings are net flow (`flowDirection` 4) in Wh (`uom` 72), negative for export,
and times are whole seconds in UTC. A refused total has no reading. One that lacks meters has the
`ReadingQuality` 14 (raw), or under 90% of them 10 (questionable). Every operator gives a resource the same id. Ask
for one district, or for `scope=districts`, if your importer adds up usage points.

### Errors and limits

Every error is `application/problem+json`:

    {"title": "Not Found", "status": 404, "detail": "interval 7 is not published here yet"}

| status | means |
|---|---|
| 400 | a malformed request. An unknown parameter is one too: a typing error never widens a query |
| 401 | this operator demands `Authorization: Bearer TOKEN`, or does not know the token |
| 404 | no such thing, or not on this worker yet |
| 307 | totals older than the lists, at another worker than worker 0; follow `Location`, with your token |
| 410 | too old to be kept |
| 500 | this worker cannot read its disk; ask another operator |
| 503 | busy; wait for `Retry-After`, or ask another operator |

Readers must not slow the counting, so they have a process of their own, whose [threads and memory](../docs/scaling.md#mirrors-and-gateways) they share fairly. When
that memory is full, the connections that have stalled longest are closed. A token gets its holder a separate pool, and a larger share of the threads.

### Stale totals

A client keeps these rules beside [that for the latest interval](../docs/reading.md#stale-totals).

- **A [handover](../docs/wire-format.md#following-epochs)** to a new committee counts only if three of the outgoing operators serve it, also in the history, since retired keys could sign a rival. With fewer, totals from its first interval on are stale.
- **The newest known committee** may have a successor from a notice after its own start, or after interval 0 if it is that of your file. Later totals are stale unless three of its operators answer 404 for the next epoch.
- **The history** of changes is complete only if five of the present operators answer 404 for the next adoption, and five serve its last.
- **The committee before that of your file** counts only while three of your file's operators say that it is still in charge. Any older total counts only if three of today's operators serve it, so such totals are slower to read. Older bundles need an older file.
- **That a total is missing or wrong** takes three operators' answers.

### Pages, events and errors

A CSV is whole, or an error. Other forms leave out what the operator lacks, and come in pages: follow `next` until there is none, even past an empty page. Write the `+` of a time's offset as `%2B`.
After a partition, events may come out of order, and twice to a client that reconnects. On a 500 or 503 ask another operator, and on a 307 ask this one's worker 0, at its URL in the committee file. Send your token nowhere else.
