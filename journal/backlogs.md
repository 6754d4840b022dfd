# Input that has waited

**Current.**

## The problem

A sign of life, or a telegram without a time of its own, is dated by its arrival. If it waited on the way, old registers get a new time, and [a wrong reading is signed](bugs/bug-pause-signs-stale-row.md). Each source had a guard of its own, and the pipe had none.

## The options

| option | what it misses |
|---|---|
| Believe a sign only if the reader had to block for it. | A writer that was blocked on the full pipe, or a paused program further up, delivers its backlog to a reader that blocks. |
| Sample a row that has waited at its own time. | Whether there is a reading would follow the load. |
| Demand a time on every sign. | It breaks every script that follows the guide. |
| Count signs, as telegrams are counted. | Their period is not known, they may rightly stop, and a pipe cannot be opened anew. |
| **Notice hold-ups, and wait until the input has caught up.** | Chosen. |

## Reference

The program is *held up* at its start, when nothing has read its clocks for 3 s, when the queue of samples is full, and when it has slept for a row that is dated ahead. That covers a pause, a suspend and a hung disk.

| source | has caught up |
|---|---|
| a port, a socket or a broker | once it is opened anew. Telegrams that carry their own time are used meanwhile. |
| Home Assistant | at the second poll in a row that is at most 5 s from the last |
| a pipe | once two gaps in a row between signs are half their old length at least, or after as long as the hold-up lasted, and 10 s at least. Signs that are [still a little quick](bugs/bug-slow-backlog-in-mid-run.md) must first make up for it. At a start, [old rows prolong that](bugs/bug-slow-backlog-at-start.md). |

Up to three empty lines that come together are one sign. Signs that [keep coming in bunches](bugs/bug-uneven-signs-silence-meter.md), at most the tolerance or 12 s apart, have their mean gap for a pace. A pipe is also held up at its first sign, and by one that is later than its pace by the tolerance, or by an eighth of the interval if that is less, and by 2 s in any case. After [a shorter hold-up](bugs/bug-short-hold-up-moves-sample.md), a sign or a telegram counts, but stands for no boundary that it may be too old for. A writer that lets old signs through at a steady pace goes unnoticed: the meter's host is trusted.

A telegram that was held up would make a short reading. A meter sends them at a known rate, so counting them since the input was opened bounds each one's age. If that may be over the tolerance (15 s at least), the input is reopened, and at twice that the telegram is skipped. One that is behind its pace stands for no boundary that it may be too old for.
A dongle that skips telegrams is thus reconnected often, which costs no reading.
