# Standing calendars

**Current.**

## The problem

Each billing period took 11 commands among five organisations, and a folder passed from hand to hand. Nothing recorded what an operator had signed, so
only its care kept it from signing two calendars for one week. People who approve the same picture every month also stop looking at it.

## The choice

An operator approves a standing file once, and its node signs whatever that file makes. The signed calendar is unchanged, so no meter or office had to change.

| who carries the signatures | verdict |
|---|---|
| the chain of changes | A calendar proves itself. It would compete with rows and committees for an interval, and gain nothing. |
| the utility's command, from each node's answer | The least code. But the utility could hold a signed calendar that nobody else has seen, and a node that lost its disk would stay without. |
| the links between nodes | **Taken.** There is one message, the calendar with the signatures so far, and no request. Each node repeats its calendars in turn. |

Nodes could also make calendars with no proposal at all. But meters check the utility's signature, which says that the office is its own, so its command is needed anyway.

## What attacking the design changed

- **One approval could be spent for ever.** The utility could have had twenty years signed in a minute, and a calendar cannot be withdrawn. A node signs 35 days ahead at most.
- **The file named its prices.** The utility writes the file, so it would have chosen the source. The prices are now a setting of the node.
- **A picture of the first period hides a band with a date in 2029.** `review` and `approve` draw every period in which a band names a date.
- **The record of what was signed is in the key folder,** like the participation record, since a data folder may be lost. A damaged record stops all signing.

## What is left

Signing once has a price. If three or four nodes sign a calendar that the others refuse, that period is stuck until people agree on the prices or remove their records.
Letting a record lapse would end that, and the rule with it: two liars can complete a calendar that three honest nodes signed, at any later time.

## Reference

These details hold for version 0.3. [The manual](../docs/billing.md#write-a-calendar) has what a user needs of them.

A standing file may have 16 KiB, and a mistake in it is reported with its line. An interval's spot price is the mean over its time. A day on which the clocks change has 92 or 100 quarter hours.

### Intervals under a quarter hour

Intervals of 1, 3 or 5 minutes are billed by the quarter hour, in any period. So `hours` must begin and end on quarter hours, and a spot price is a quarter hour's mean. Statements still count gaps by the interval.

A length that does not divide a quarter hour needs a band for each interval, in 4 KiB. Any period of 10 minutes fits, and 8 days of 2. `review` and `approve` refuse one that is too long.

### When a node signs

`review` draws the first period, and each later one in which a band names a date, with a character for each interval or quarter hour. **Operators should refuse a file that no
tariff explains,** such as one with a lone evening interval among the nights. They should also have the utility confirm the office's key.

Run `propose` daily, from cron or a timer. It proposes each period that has begun and has no calendar, in order; with spot prices, each that is over.
`--ahead DAYS` proposes sooner. It exits with 1 if too few operators sign, and gives each one's reason. It first asks who would sign, and proposes nothing without five signed *consents*. During a handover's notice, only those who stay count.
It keeps a proposal beside the standing file until it is published, and finishes that one before any other, even if the file has been corrected since. So it must be able to write to that folder.

A node consents to a calendar, or signs it, only if all of these hold. A proposal with five consents need not meet the first or the third, so liars gain nothing by going back on theirs.

| rule | why |
|---|---|
| It is exactly what the operator's own standing file makes, with the operator's own prices. | Whoever chooses the prices chooses the bands. So take them from the market, and never from the utility. |
| The utility has signed it. | The office must be the utility's own. |
| Its period starts within 35 days. | A calendar cannot be withdrawn, so one approval must not fix the bands for years. |
| The node has signed no other calendar for any of its intervals. | Two calendars can [give a reading away](statements.md#the-meter-is-the-guard). |

The node notes each calendar in `keys/calendars/` before it signs, so the last rule outlasts a restart and a lost data folder. It signs only once four peers have noted it too. Nodes pass their notes and signatures to each
other, and each serves a calendar at `/v1/calendars` once it has five. One that was away, or has lost its disk, hears of one calendar from each peer every ten seconds.

**To change the bands,** write a file whose `first_day` follows the last published period, and have the operators approve it. Do that after the last calendar of the old file is published, or [all later bills wait](../docs/billing.md#days-without-a-calendar) until it is.

**If three or four operators sign a calendar that the rest refuse,** which takes a proposal that was handed in without five consents, no other can get five signatures for that period. Give the rest the
same file or prices. If the signers were the ones in error, each removes that period's file from `keys/calendars/` and restarts its node. Do that only when all agree: two
liars and three signers make five, and only [the meter's own rule](statements.md#the-meter-is-the-guard) then keeps it from answering twice.

Signatures outlast a handover, if five of the signers are still members and the utility's key is the same. If not, `list` says so, and
the next `propose` has the calendar signed again, also if an earlier standing file made it. A node signs again what it holds as published. During a handover's notice, nodes tell each other of one published calendar a second, and newcomers take those that the outgoing committee has signed. After it, that committee's signatures count for nothing.

### After a reboot

A node cannot see whether its key folder has gone back in time. So it notes each calendar at [its anchor](../docs/operating.md#the-anchor), which refuses a rival.

After a reboot it also waits until each of its six peers has shown that it knows of no rival. An anchor that has stayed up does as well, unless the node may have used another meanwhile.
[Otherwise](bugs/bug-reboot-holds-calendars.md) it signs no new calendar while an operator is absent. No totals wait for that, and meters keep some 68 days.
If calendars wait, `GridsumCalendarWaits` fires. If your key folder has not been restored since the last calendar was proposed, create the empty file `keys/calendars/not-restored`. The node then signs within a minute. It removes the file at its next start.
