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

`cargo run -p gridsum-billing --example statement_costs`, the better of two runs on a loaded machine:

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
