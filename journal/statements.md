# Statements: bills that the meter adds up itself

**Current.** [An attack](attacking-bills.md) has since added timed intervals and the anchor, and nodes now sign calendars from [a standing file](standing-calendars.md).

Operators want totals to balance load and to settle bills, and nothing served the second. A utility would have gone on collecting every reading.
[Billing](../docs/billing.md) describes what was built. This entry is about the calendar and the meter's side.

## Who adds up a bill

| option | why not |
|---|---|
| The committee opens each home's sum of price times commitment. | Any weights can be used to read. With 2^16k, one opening holds 15 readings. |
| The committee opens each home's sum for each band. | It can only open exactly, and only what was counted. Exact sums less the totals give a lone uncounted reading, and late energy would be free. |
| The meter states its sums, with a range proof that ties them to the counted commitments. | 449 bytes a band, and checking takes 1.8 TB of stubs a month. It only names a meter that is inconsistent, since a cheat can lie to both sides alike. |
| **The meter states its sums, rounded.** | Chosen. The committee opens nothing new. Reconciliation finds inconsistent meters, but only by district. |

Those figures, and the table of traps, come from the design study that we started from. The rest of this entry is what building it changed.

## A meter cannot add up bands as it goes

The design had a meter accept a calendar, and then keep 32 counters. That fails for the very tariff that bands were meant for: spot prices are known a day ahead, so a month's
calendar exists only when the month is over. It also loses the bill of any meter that is offline on the first of the month. So the meter keeps a load profile, as billing meters
always have, and accepting a calendar and answering for it are one durable step.

It keeps registers and not readings. Every failure is then the same thing, a gap: a power cut, a damaged page, a failed write. No energy is lost, and there is no repair code. As differences in
LEB128, a household's point takes four bytes.

| layout | written in each interval | why not |
|---|--:|---|
| One record. | up to 32 KiB | RAM and wear. |
| 16 pages of 2 KiB, and a small tail that is merged into them. | 256 bytes | A power cut between the two writes needs code of its own. |
| **64 pages of 512 bytes, the newest rewritten.** | 512 bytes at most | Chosen. |

Small pages cost something after all. The reference firmware's littlefs gives each file of over 256 bytes a block of 4 KiB, so 64 pages would have filled its 56 blocks within two months, and then crowded out the outbox.
They now have a volume of their own. On the emulator, answering for 35 days and five stays takes 585 million instructions, so errands keep to the middle of an interval, where they hold up no report.

The first version of the ring overwrote its oldest page and called those intervals unmetered. A home that blocked billing for ten weeks would have had its energy estimated. Each page now carries the
point at which the last statement ended, so what is overwritten is one more gap.

**Wrong clocks.** We first meant to settle these when writing. Ignoring points that go back lets one jump forward stop the profile for good, and believing them lets one jump back erase it. A rule to tell
the two apart was already getting its third case. Now everything is written, and reading takes the nearest point on each side of a stay, and what rises between them. A point that is far off is never the nearest.

## "No move" must be signed too

A meter answers for each day once. Had moves been notices that are pushed to it, a gateway could have dropped one, and two households would share one statement for good. Likewise, a gateway that showed
April's calendar before March's would have made March unanswerable. Moves cannot go in the calendar, which is public. So the meter asks, with a nonce, and the office signs which calendar is next and what the moves are. The
answer is sealed to the meter, since anyone can ask. That costs the office about as much again as the statement does.

## Five rules that the design lacked

- **A period has seven days or more.** It asked that only of a stay, but a period is the stay of everyone who does not move.
- **A gap gives no cover.** Energy that is spread over a gap would count as moving in every interval of it. A band of the target and 49 intervals of a power cut would then show the target.
- **A statement of under 50 metered intervals is blank.** Merging ends at one figure, which for a meter fitted at 23:45 on the last day is one reading.
- **Skipped time gives no cover.** Writing the threat model showed that whoever answers a meter's time requests could make a week pass in minutes. Points after a step of the clock are now marked. A step across a reboot
  looks like a power cut, whose energy must be billed, so that remained until [an attack](attacking-bills.md) replaced this rule.
- **A receipt signs the sealed bytes.** There are few plausible statements, so a signature on the figures would let a gateway try them all. All statements are padded to one length, which would otherwise show the merges.

Thin bands are pooled, and not each merged with a neighbour, because that keeps the most bands priced. A pool that is still thin takes a neighbour by its number. Taking the one with the least energy would
misprice less, but tell which that was.

## Calendars are not amendments

An amendment would have had agreement and catching up for nothing. But its proof needs the history, a meter cannot hold that, and the utility could add to every node's chain. A calendar changes no interval, and proves
itself. The price is that a node which misses one does not fetch it, so readers ask five nodes.

Signatures cover the deployment and not the epoch. Otherwise every handover would need five people to sign each open calendar again. A meter takes them only from members of a committee that is not past.

The office has a key of its own, named in the calendar. It is online all the time, which the key that amends the roster should never be.

## Sealing

The ceremony uses HPKE, but that would bring a meter X25519, SHA-256 and HKDF. ECIES over the group and the hash that it has needs only ChaCha20-Poly1305 besides. The one-time key is derived from the
meter's secret and the message, so a statement is the same bytes after a reboot with no random source and nothing more stored.

`cargo run -p gridsum-billing --example statement_costs`, now in [a patch](../experiments/retired-measurements.patch), the better of two runs on a loaded machine:

| the office's work for one meter | µs | two million on 8 cores, by arithmetic |
|---|--:|--:|
| answer an enquiry | 88 | 22 s |
| open | 55 | 14 s |
| verify alone | 48 | 12 s |
| verify 256 at once | 6 | 2 s |
| sign a receipt | 19 | 5 s |

## What a calendar that keeps the rules can still show

Import moves in every interval, so merging never protects it. An attacker can put the target in a band with 49 quiet intervals, and learn what those added from a second band of the quiet intervals between them.
[`bait.py`](../experiments/statements/bait.py) tries that on 427 Swiss homes, for each evening interval of a week. The table gives the root mean square of its error, in Wh.

| the attacker has | all homes (median reading 360 Wh) | the quarter with the steadiest nights (170 Wh) |
|---|--:|--:|
| a flat bill | 572 | 272 |
| bait in a band of 200 | 576 | 252 |
| bait in a band of 50 | 544 | 254 |
| the same in Wh | 545 | 250 |
| a band of one, in kWh, which the rules forbid | 217 | 154 |

We expected rounding to be what hides the reading. It is the other 49 intervals: even exact sums do no better. The attacker is linear, and these homes vary at night. For a home whose nights are perfectly steady only two
roundings are left, or some 400 Wh, and a charging car would show. Hence the picture in `gridsum calendar review`, and `--against`.

## Do the tests bite

Eleven faults were planted in the meter, one at a time: each guard removed or weakened, and each signature unchecked. Ten failed a test at once. An errand that skipped the calendar's signatures
passed, because the tests checked those only by calling the guard directly. It now has a test too.

## Reference

These details hold for version 0.3. [The manual](../docs/billing.md#what-is-in-a-statement) has what a user needs of them.

### A billing session

In firmware, [set `bills`](../docs/porting.md). A meter that bills keeps the registers of every quarter hour, its *load profile*. Once an hour, or in four intervals if those are longer, well clear of any close, it starts a *billing session*, through each of its gateways and
straight to the office in turn:

1. It sends each statement that has no receipt, as the same bytes each time.
2. It asks whether another is due. If a period is over, the office answers with a signed *call*, which names the calendar, the days on which the home changed hands, and since when its household has lived there.
3. It fetches the calendar, and verifies the utility's signature, five operators', and the call.
4. It makes a statement for each stay, stores them, empties the profile up to the period's end, and sends them.

It keeps its last six statements, in two records. If the office has lost some, it calls for their period again, and the meter sends the same bytes. It also sends a statement once more before that makes room for another. No statement without a receipt makes room for another, unless it is for a former office key.

Each request is one datagram, or goes by HTTP where those get no answer. A gateway can read neither the figures nor the moves, and cannot forge a receipt, hide a move or
make a meter skip a period. It relays at most 2,560 requests a second, and none while readings are short of room. A flood can therefore hold up
bills at a gateway, so give meters the office's address too.

| | a month of quarter hours |
|---|--:|
| an enquiry, with its padding | 163 bytes |
| a signed calendar | 2.3 kB, in three pieces |
| a statement | 524 bytes |
| the profile, which lasts a household some 68 days | 32 KiB at most |

### A statement's rules

For each band, import and export are rounded to the nearest kWh. No remainder is carried forward, so a bill is off by at most half a kWh for each figure, either way.

- **It covers all that the registers moved,** whether or not a reading was counted. That is how late energy gets paid for.
- **A gap between samples is spread evenly** over its intervals. So is whatever the profile has overwritten, if the office has stayed away for months.
  The statement says how many of each band's intervals were in a gap, or otherwise not timed.
- **A sample that others contradict is left out,** and becomes a gap. Where the clock went back, the longer of the two runs that claim the same time is believed, and all of the other is counted as lying in gaps. So is the time since the last gap in which the clock can have been put forward by as much.
  Where a register fell, the values that were too high or too low are left out. If it was reset, the time until it is believed again is unmetered.
  A fall to under half is a reset, unless one step before it, or on its way back, is an eighth of its depth.
  Any earlier value may have been too high, so the last interval of each earlier stay that is still to be stated is counted as lying in a gap, whatever follows. So is each earlier interval beyond the class, and each rise that may be the register's return.
  So is an interval in which a register rises faster than the class allows, unless it does so all through. The last interval of each earlier stay is then counted too. Where samples are an interval or more apart, it counts only if the register stood still before. If they are closer, a leap from a standstill speaks against the earlier intervals as a fall does.
  After a restart or a gap, if both registers stood still for the last whole interval, a first rise is such a leap if the class could not give it in 30 seconds: 1.1 kWh for a household.
  On Linux a new process judges its first sample by the last one of the process before. A start without that, as after a boot, may hide a leap, and so may a gap of over an interval. Each is counted as a leap is, whatever the registers have done, so that the mark shows nothing of the load. That costs no reading.
  If its device is replaced before it is believed again, the fall is taken off the interval that leapt past its new value, if there is one.
- **Intervals in which the meter's clock is in doubt** are counted as lying in gaps too. The doubt begins when [the operators](../docs/meters.md#the-operators-word-on-the-time) put the clock over 3 minutes off, or when it has been set by that much against the uptime. Every boot begins a doubt too, the first included. A recording's times are believed.
  It ends when they confirm the clock, or if only steps caused it, when those are undone. If they had not confirmed the time before, the last interval of each earlier stay is counted too. The office passes on their word, as a gateway does.
- **A statement waits for up to two days,** or 192 longer intervals, while a register is down or below the newest boundary's, or if the newest sample is a leap beyond the class.
- **Intervals of which the meter knows nothing are *unmetered*:** those before it was fitted, and between an old device's last sample and a new one's first. The utility estimates those in which it was enrolled.
- **A reading beyond the meter's class is in no total, but is billed.** One bit says that the stay had such a reading, so that the office can [name the meter](../docs/billing.md#reconcile).
- **A stay with less than six days of timed intervals, or fewer than 50, is [blank](../docs/billing.md#blank-stays).** One that is wholly overwritten is stated, if the meter had timed that much of what it overwrote.
- **Thin bands are merged.** For each register, all bands in which it was seen to move in fewer than 50 timed intervals, or 50 quarter hours, share one figure. Only *whole* days count for this, of which three quarters were timed, and a stay with fewer than five of those has one figure. If the shared figure is
  still thin, it takes in the first band that is next to one of them. So a solar home's export is usually one figure for day and night, and a tariff needs [a price for that](../docs/billing.md#write-invoices).
- **A move splits a period at midnight,** if both stays have seven days. One in a period's first or last six days cannot, and the utility must apportion the figures.

### Blank stays

A figure stands for a week: the shortest stay, of which one day may lie in gaps. Whoever sets the clock could otherwise make each stay pass in a day. So a stay with less than six timed days has a *blank* statement, with no figures, and is estimated at first.

The meter *carries* its energy into the next stay, and spreads it evenly over that one's intervals. The timed intervals come along, so a meter that times two days of each week gives figures in every third.
The statement says how many intervals it carries, and never how much of its energy is theirs. The office gives each of those stays [its share](../docs/billing.md#blank-stays), by intervals.

Nothing is carried past a move, or past days that the meter did not answer for. The signed call tells it of moves that cut no stay. A stay that began over a day before the meter was enrolled is not carried, since the meter may have been on a shelf or a test bench. Such a stay is [settled by the display](../docs/billing.md#settle-by-the-display).

### An invoice that a home checks

Without `--invoice` it prints the last period's statements, or with `--all` every one. It needs no network. It exits with 1 if the days, a figure, a product or the sum is wrong, if a credit is
missing, or if the invoice is an estimate though the statement leaves nothing open. A household's share of a statement is checked by the office's rule, as is the share that a stay has of a statement which carries energy. Whether the prices are those of the contract is for the home to judge.

A home's folder does not say when its key was enrolled. So the check exits with 3, and says that it cannot tell, if an estimate is right but for that: its figures are the statement's,
cut down by the invoice's `unmetered_intervals`, or its `basis` says that no statement was used and its sums are right.

```json
{
  "meter": "1", "calendar": "5c1f…", "stay": { "from_day": 0, "until_day": 7 },
  "first_day": "2027-03-22", "last_day": "2027-03-28", "estimated": false, "currency": "EUR",
  "lines": [
    { "flow": "import", "bands": ["night"], "kwh": 62, "price": "0.185", "amount": "11.470" },
    { "flow": "import", "bands": ["day"], "kwh": 105, "price": "0.302", "amount": "31.710" }
  ],
  "charges": [{ "name": "standing charge", "amount": "1.40" }],
  "total": "44.58"
}
```

A line may have `"estimated": "price"`, if its bands were merged, or `"estimated": "energy"`, if it is for unmetered intervals. The invoice must then be marked as an estimate too.

Amounts are exact, and those of export are negative. Only the total is rounded, with halves away from zero.

### The meter is the guard

Each of these tempting variants gives away a reading, or nearly. The meter refuses them even when the utility and all seven operators have signed. The tests are in
[`traps.rs`](../crates/edge/meter/tests/core/traps.rs) and [`clocks.rs`](../crates/edge/meter/tests/core/clocks.rs), and those of a running committee in [`billing.rs`](../crates/bin/gridsum-lab/tests/epochs/billing.rs).

| tempting | what would leak | what stops it |
|---|---|---|
| Open the sum of price times commitment. | Weights of 2^16k give 15 readings, and one price that is 0.0003% higher gives one. | Prices never reach a meter or the committee, and a band has 50 intervals. |
| A band of 50 intervals of one or five minutes. | One hour or evening. | A band has 12.5 hours, and its register must move in 50 quarter hours. |
| Two calendars whose bands or periods differ by one interval. | That reading. | A meter answers for an interval once, and never for one before it. Two records say so before a statement leaves, and it survives the loss of either. |
| A move one interval into a period. | That reading. | Days have 23 to 25 hours, and a stay has seven. |
| A move, or a new meter, that leaves one interval of a band. | That reading, to 500 Wh. | Merging goes by the stay, and a statement of under six days is blank. |
| An export band of 49 night intervals and one at noon. | That reading, to 500 Wh. | Thin bands are merged. |
| A band of one interval and 49 of a power cut. | That reading, to 500 Wh. | What is spread over a gap does not count as moving. |
| A clock that is put forward, so that a week or a band passes in minutes. | Those minutes, to 500 Wh. | Only timed intervals count towards the 50, or the six days. |
| A clock that is put forward after each day, to the next invented move. | A figure for each day. | Figures need six days of timed intervals. |
| A clock that skips a band's hours on all days but one. | That day, as the band's figure. | Bands are told apart only by days that were mostly timed, and need five. A band of whole days, such as a weekend, can still be cut down to one. |
| A blank stay's energy as a figure of its own, or added to a share of a gap. | What the blank hid. | It is mixed into six days of timed intervals. |
| A clock that is put back, so that two weeks share all their energy but one interval's. | That reading, to 1 kWh. | Each statement starts from the registers at which the last one ended. |
| A gap of a fortnight that ends one interval before a period does. | That reading, since the first week gives the gap's rate. | Both weeks are blank. |
| Statements in Wh. | Less the district's totals, a lone uncounted reading. | Whole kWh leave 2 kWh of doubt at 50 homes. |
| A statement of counted intervals only, or a register in Wh by another route. | The missed intervals, and a gateway can make that just one. | A statement does not depend on delivery, and no message holds a register. |
| The committee opens a dead meter's bill. | A gateway can fake death, and operators can only open exactly. | There is no such request. The utility estimates. |
| A revised total with the latecomers. | The difference. | An interval has one total. |
| Export totals beside net ones. | At night one battery is the whole total. | A report holds only the net. |
| Supplier totals beside district totals. | The overlap, which can be one home. | A meter is in one district, and there are no other groups. |
