# A fresh attack on the deadline

**Current.**

The aim was to make the totals late with default settings, two liars, a gateway's token, strangers and a tenth of the meters.

## What broke

Earlier trials of load gave every report to every operator, so hardly any was fetched. Three new ways of sending, in `Path`, showed three bugs:
[far-fetch](bugs/bug-far-fetch.md), [fetch-waits-for-disk](bugs/bug-fetch-waits-for-disk.md) and [misread-lanes](bugs/bug-misread-lanes.md). All are fixed.

## What was run, and held

After the fixes, with two million meters in miniature and one operator half a second away:

| trial | the worst close, s |
|---|--:|
| hoarded or two-faced meters beside `shun`, `stall`, `hold`, `phantom`, `haul` and `graft` | 44 |
| two-faced meters and bypassing relays, with all sending from 35 to 57 s after the close | 18 |
| all three beside `shun`, with that operator behind 300 Mbit/s | 17 |
| hoarding meters beside ten strategies, with that operator's syncs also taking 0.7 s | 56 |
| two-faced meters with tags of one bit, as if they had made their reports to fit | 12 |

At a second each way, hoarding adds enough to `haul` and `graft` to be late. That is noted under [farther-haul](bugs/bug-farther-haul.md).
The simulator does not scale a busy node's pace of serving, the peers' budgets for requests, the shares of the link for replies, or TCP's window. By arithmetic the tightest of the first three allows 12,000 reports a second from each peer.

## What was only read

| idea | why it found nothing |
|---|---|
| Keep an honest pass from settling, with reports that fit some shares or that liars fail | Each case ends in three fails or a conflict. Fetched and admitted reports are screened by one function. |
| Have liars pass and fail four more bad proofs for each hacked meter | At most five are checked for each. By [the measured costs](junk-at-the-cutoff.md) that is 8 s on eight cores, or 31 s without IFMA. |
| Withhold or fake the witnessing of a lane or a seal | Four honest peers are enough, and what was witnessed never goes back. |
| Say `booted`, or name strange lives | That binds only a node that has itself booted, which is [reboot-waits](bugs/bug-reboot-waits.md). A move takes three peers' word. |
| Hold admission open through reports that wait | Nothing joins them after the cutoff, and with pads at hand a bad ticket never waits. |
| Name huge heads in seals, to spend honest peers' budgets on requests | A short branch is asked for once, which costs under 2 s of budget in a liar's view. |
| Stop racing, by making more than two lanes look slow | A branch counts only once a part has come, which needs its author's signature. |
| Lie about the time in heartbeats | A node signs only what its own clock has shown. |
| Overflow a count with the largest numbers in statuses, orders and echoes | The arithmetic that was read saturates, or is checked first. |

Ceremonies, the relay's own queues and the HTTP server were not attacked.
