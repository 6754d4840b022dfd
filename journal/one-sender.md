# One sender, and one budget

**Current.** [The manual](../docs/meters.md#when-a-meter-sends) has the waits in one table.

**Problem.** A meter's requests for the time, for handovers, for old receipts and for statements each had timers of their own, and nobody was in charge of the sum. With cc2582cd, half a fleet that returned with its older readings lost 1.7% of that interval's. On a cell of 37.5 kbit/s, the time and questions took three quarters of the link, and each interval lost more than the last.

**Choice.** Every datagram leaves through `device/sender.rs`. The live reading never waits, nor does the time or the handover that it needs. All else leaves in the quiet time, one request at a time, and pays from `device/budget.rs`. [The review of the first design](../experiments/bounded-exchange/review.md) drew this up.

## The budget

A request pays for itself and for an answer of its own length, since no answer is longer. The account is kept on a clock that runs only in the quiet time. These parts depart from the review, and an internal review of the code upheld them.

| the review said | built | why |
|---|---|---|
| The last receipt waits behind handovers. | The newest interval's exchange is never held. The budget leaves room for it. | A piece is three intervals' budget on a cell, and receipts are promised sooner. |
| 70% of the link | That, or what a gateway's receipts leave of 90%. Through relays, the quiet time begins after the receipts. | At a flat 70%, receipts came after their meters had moved on. Each then cost 900 bytes more as an old reading. |
| Silence halves the share. | A meter that knows of no link gets 1.5 times the price back for an answer within a second. | The fullest link buys one old receipt in 43 s, and the promise is all in 60. A queue or a loss of a third ends the refunds. |
| One order for all. | The first tries for the next reading's time may borrow. Later ones wait behind a search for a handover. | Without credit, meters asked in the window. With strict priority, a time that could never verify starved the handover that would have mended it. |
| A returning meter takes only a note. | It draws a new moment, and asks for its receipt. | The note was not needed on 5,000 bytes a meter, and it delays the receipt. |
| | The search after a boot does not wait, unless the link is known to be tight. | A meter that is twelve rotations behind has no time to lose. It asks three operators, and not seven. |

## Traffic that went

| | before | now |
|---|---|---|
| the time, through relays | 3 to 7 requests | One. An operator adds its peers' times whenever they fit. |
| the time, in a backlog | asked for | The third latest second in the tags of custody raises the floor. |
| the time, with `gridsum_declare_drift` | every third interval | every hundredth |
| the time, after a handover | asked for again | It is kept, as far as the old keys would still be believed. |
| the routine question | every 45 minutes | not while five tags have no news |
| a handover, through relays | 23 kB | about 9 |

**Set bits start nothing.** The design had three of them start a search. But then a whole fleet learns of a handover in one interval, and tags come only in a backlog. So news only lets the routine question go ahead, at the meter's own phase.

**A declared drift only dates readings.** It is carried from one word of the operators, for a day at most. The floor that releases withdrawn readings keeps its 32nd, so a false declaration's error cannot grow. Linux declares none, since whoever sets its clock can slew its uptime too.

## The search for a handover

Ten files had patched one search that gave each source a turn in a fixed order. It now asks its short questions side by side, and an answer counts however late it comes. That removed the estimate of the round trip, the roll call, the spells of refusals, the rests and the rule for padding.

- **One fetch.** Honest sources have the same bytes up to the adoption, which comes last and signs the rest. So each further witness serves the last 604 bytes, and the meter verifies the splice. Digests would have saved another 2 kB, but needed a new request, which the nodes of cc2582cd lack.
- **Turns** go to the source that has cost the least, with waits counted by their square. A slow liar gets about one.
- **A gateway stands alone** once silent operators have been asked four times in 30 s, each that said yes has had a turn with the longest timeouts, and it has made its offer again.
- **Haste ends** when three turns have run out on a tight link, or nine on any other. Without that, meters that all needed a hidden handover filled each window with pieces, and 19 of 80 still lost readings 14 intervals later.

## What went wrong

| | found by |
|---|---|
| A meter adopted a handover 7 s before a close, dropped its floor, and lost that reading. Hence the floor is now kept. | `nor_does_one_that_has_that_room_by_a_late_cutoff` |
| A round of requests for the time that only waited for the budget passed for one that had failed. It began one search after another, and those starved it for ten intervals. | `a_thin_link_loses_no_reading_to_a_handover…` |
| The first three requests for the time in each window were padded, in case of a flood. When a backhaul returned, 46 to 84% of the readings were lost. Now every fourth is. | `bad_day.rs` |
| On a narrow link, operators that had said yes ran out of their short turns, and a gateway's rival was followed. | an internal review; now `nor_does_it_on_a_narrow_link` |
| A moment's "unreachable" excused the operators from contradicting a gateway. | an internal review |
| With a declared drift, one word that was 17 minutes ahead would have voided readings for a day. | an internal review |
| Refunds would have sped meters up in the window, where a timetable has no quiet time. | an internal review |

One test changed, and an internal review checked it. It had pinned that a gateway with retired keys and two near liars win at a round trip of 7 s. They no longer do, so it asserts that. Two other pins of [that limit](bugs/bug-rival-handover-on-the-only-route.md) stand.

## Figures

[A cell's quiet time](a-cells-quiet-time.md) has later ones, and the return with the power [now loses none](bugs/bug-power-and-backhaul-return-together.md).

These are whole devices in one process (`the_same_at_full_size` in `bad_day.rs`), one seed each: 1,000 meters, intervals of five minutes, two dead operators, 2% loss and a queue of 2 s. The servers and the gateway's pacer are models. [The bad day](the-bad-day.md) has real processes, and cc2582cd.

| a backhaul of 5,000 bytes a meter returns | lost | datagrams a reading |
|---|--:|--:|
| at the close, after five intervals | 0 | 3.7 |
| 25 s after it | 0 | 3.7 |
| the same after two intervals | 0 | 4.2 |
| the same after five, with the power | 15 | 4.3 |
| 45 s after it, which leaves 1,250 bytes for the time and the reading | 615 | 4.7 |

| a cell, for twelve intervals with a handover | lost in the first three | the worst later | the time and questions |
|---|--:|--:|--:|
| 50 kbit/s | 0 | 0 | 21% |
| 37.5 kbit/s | 223, 70, 103 | 22 | 22% |
| 37.5 kbit/s, with a crystal | 9, 6, 33 | 2 | 1% |

**On 37.5 kbit/s the must of 0.5% is missed.** The window has 3% to spare, so each meter that has to ask for the time there pushes out a reading. The first intervals follow a boot of the whole cell. Four tries on credit in place of two were tried and left out: the worst later interval lost 41, and a smaller cell of 50 kbit/s lost 8.
A notice of 36 intervals is enough for all on 50 kbit/s, and on 37.5 with a crystal. Without one, 72 of 1,000 had not followed by then, and the worst later interval lost 125. To help with that, a search that has lasted twelve intervals takes the receipts' room. What that gains by itself was not measured.

`sender.rs` in the tests plays random servers against one device, and checks the quiet time, the open request and the share. Seeds 0 to 235 pass. Seed 236 keeps to all three, but its budget buys one old receipt in two intervals, so six still wait when it ends.

**Cost.** The Cortex-M0's flash grew by about 2 KB, where it should have shrunk. At first that was 4.7 KB, and a division by the declared drift made its instructions depend on the secret. A timetable with no quiet time counts as quiet throughout, and no thin link has been played through a handover on one.

**Not built.** A meter that has the announcement could fetch only the handover's place and adoption, which would save 5 kB.
