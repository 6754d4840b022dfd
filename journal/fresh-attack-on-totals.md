# A fresh attack on the totals

**Current.** Someone who wrote none of the code tried to get two totals for one interval, to lose a saved reading, and to have one that came on time told `late`.
The means were two liars, the network, strangers, and accidents to honest nodes.

## What broke

[spare-across-handover](bugs/bug-spare-across-handover.md), [blank-spare](bugs/bug-blank-spare.md), [early-spare](bugs/bug-early-spare.md), [forced-seal-forgotten](bugs/bug-forced-seal-forgotten.md),
[waiting-reports-lost-at-restart](bugs/bug-waiting-reports-lost-at-restart.md), [old-device-takes-place](bugs/bug-old-device-takes-place.md), and a remnant of [begun-worker-passes-for-new](bugs/bug-begun-worker-passes-for-new.md).

## What found nothing

| tried | how | why it holds |
|---|---|---|
| A spare with the record that starts late, unheard by two peers | run | It waits for five notes, and the first machine serves alone. |
| A crash or a failed write between the record and its copy, or in a move | read | Nothing is cleared before the write, and a copy that shows nothing means doubt. |
| A claim that overtakes a later one | read | A peer keeps only the last that it heard, and a link keeps its order. |
| A clock that loses its trust while rounds are open, so that a move doubts none | read | A process never loses its trusted time. |
| A vote that only completes a certificate, used again by liars | read | The certificate already has three other honest votes. |
| A change of the number of workers | read | Each worker has its own record and its own peers, and a new one is a first start. |
| A report that passes from a socket to the waiting queue as its round opens | read | The watermark is read first, and a report leaves one place only once it is in the next. |
| A stranger's replay or marked upload that takes a meter's first place | read | A late copy ranks below one that is on time, and a marked one stores nothing. |
| Forgeries that outlast the courier's patience | read | It counts periods, and those suffice for a full queue. |

A paused process that wakes after a spare has served is two nodes with one key, which counts as a liar. A peer that is restored loses its note of a spare, which is a second machine that forgets.
