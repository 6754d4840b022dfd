# The moment of sending

**Current.**

## The problem

Three bugs shared the moment at which a reading first leaves. It [went by the first committee's cutoff](bugs/bug-meter-keeps-first-cutoff.md), it [came after a head-end's visit](bugs/bug-mailbox-hides-reading.md), and on a shared link or under a short cutoff it [showed the pace of a script's rows](bugs/bug-untold-pace-shows-load.md).

## The options

| option | why not, or why |
|---|---|
| Give the recorder the new timetable at each handover. | A handover is known a notice ahead, so intervals of both committees are open. And it may come to light while a reading is held. |
| Send at the meter's usual moment, with whatever samples there are. | It hides the pace at no cost in time. But with a sample every 10 s, half of the readings would leave before a second sample has confirmed them. |
| Give every script the moment halfway to the cutoff. | On a mesh of 96 and 110 s that leaves a window of 36 s, and under 10 and 20 s one of 1.25 s. |
| On a shared link, use the last three quarters of the window. | Under the default window, a third of such readings would be unconfirmed. |
| **Work each moment out when it is needed, from the table below.** | Chosen. |

## Reference

The timetable is that of the interval's committee, or of an announced one if that may be in charge and has a shorter cutoff. A reading is withdrawn for as long as either could count it.

| the meter | leaves | under 30 and 60 s | under 96 and 110 s |
|---|---|--:|--:|
| is polled, and reads CSV or Home Assistant | at 15/16 of the window, since its clock may be behind the head-end's | 28 s | 90 s |
| reads those on a link that it is told of, or under a cutoff of less than 60 s | in a window that begins 21 s late, or 35% of the cutoff if that is less | 21 to 46 s | 21 to 96 s |
| reads those otherwise | from 13/24 of the cutoff | 32.5 to 46 s | 60 to 96 s |
| reads telegrams, or is firmware | in the window, once the reading is confirmed; if polled, by 15/16 of it | 0 to 30 s | 0 to 96 s |

In the first three rows, and in any visit, the interval ends with the last sample if no later one has come by that moment.

## Cost

Under a cutoff of less than 60 s, a script's reading has 40 to 65% of the cutoff left for retries, where it had 50% or more. It is sure to be confirmed only if rows come six times within the cutoff. On the fullest mesh, scripts have 75 s of the window's 96. Sources with signs of life gain there: they had 36 s.
The Cortex-M0's image grew by 780 bytes.
