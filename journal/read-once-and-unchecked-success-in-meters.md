# Values that are read once, and success that is not checked, in meters

**A record** of a search for two mistakes in the meter's core, `gridsum-meter`, the C library and the auditor. It was made by reading, by a model. Each find then got a test.

## A value is read once, and later changes

| value | where | found |
|---|---|---|
| the cutoff | the hold for a second sample, and the wait for a first | [fixed](bugs/bug-meter-keeps-first-cutoff.md) |
| | whether rows get a fixed moment | fixed |
| | withdrawing a reading, sending it afterwards, and blaming the clock | fixed: they went by the newest committee's, before its time |
| | an interval that the clock shows twice; the log's warning of a missing receipt; a gateway's word on the class | fixed likewise, with no tests of their own |
| | an announced committee that has taken over in a stall | fixed: the shorter cutoff holds |
| | `audit --month` | fixed |
| | dating, fresh times, a report's timers, the turn to HTTP, stays, `audit --follow` | sound: each asks for the interval's committee |
| | the budget's quiet time, whether a link is tight, and `submit`'s wait for a gateway's handover | left: during one notice they go by the next committee's timetable. That moves requests, and decides no reading. |
| the interval and the first close | the recorder, the feed's watches, billing, the auditor's record | sound: no handover can change them, and another deployment's file is refused |
| the committee in charge | `for-meters.toml` | [fixed](bugs/bug-for-meters-names-announced-committee.md) |
| the reading in the outbox | `submit`, its retry and `run`, while they wait | [fixed](bugs/bug-replaced-reading-called-saved.md) |
| the class, the outbox, the spent intervals | every process of a folder | sound: read again under the folder's lock |
| the stored committees and the floor | a second process of a folder | sound: a running one learns the same from the servers |
| a count of power failures | `power-failures.json` | [fixed](bugs/bug-outage-sensor-unread.md): a sensor that was away erased its stored count |
| servers' addresses | the uplink | sound: names are resolved for each interval |
| the key, the committee file, `--utility-ca` and the options | `run` | read at the start. A meter follows handovers by itself. |

## Success is reported without looking

| who | found |
|---|---|
| `submit` | [fixed](bugs/bug-replaced-reading-called-saved.md) |
| `run`, for a reading that is replaced, refused or withdrawn | fixed: a recording ended with 0 |
| `run`, with a committee file that no operator has adopted | [fixed](bugs/bug-announced-file-loses-readings.md): it started, and lost each reading |
| the log's "learning of outages from" | [fixed](bugs/bug-outage-sensor-unread.md) |
| a mailbox that says "nothing more to send" | [fixed](bugs/bug-mailbox-hides-reading.md) |
| `run --billing`, whose session fails | sound: it warns, keeps the statement, and `statement` says that the utility has not signed |
| `request`, `response` | sound: a named reading is spent at once, and a verdict is verified against its own report |
| `init`, `committee`, `inspect`, `statement`, `erase-statements` | sound: each reads back or checks what it prints |
| `gridsum_sample`, `gridsum_post` | sound: a refusal or a failed write is the status. An interval that a timeout ends has no status, but a reading has its event. |
| `gridsum_receipt` | left: it has only the last receipt, as its guide says, and one mailbox can bring two. A receipt names its interval. |
| the auditor | sound: a line is synced before it is printed, and an interval that could not be audited is never `passed` |
