# One owner for each piece of a worker's state

**Current.**

**Problem.** `Worker` had 15 fields, and six files added methods to it. Every task held the whole of it, so the only way to learn who changed
something was to search for its lock. The search showed that most state had one natural writer, and a few stray ones.

| state | written by, before | now |
|---|---|---|
| open rounds | the task that opens them; any task could | the round supervisor |
| the oldest live interval | that task, and the start-up code, each with its own formula | the round supervisor |
| the history of committees | the task that follows amendments | reconfiguration |
| the set of peers | that task, the start-up code, and the thread that reads keys | reconfiguration |
| what peers last said | catching up, and whoever changed the set of peers | catching up |
| seats and approvals | whoever had the worker | whoever holds the one `Seating` |
| disk failures | four tasks, through one lock; a missing interval number chose the kind | two alarms, each with `raise` and `clear` |

| option | |
|---|---|
| an actor for each piece, asked by message | The thread that reads datagrams looks up its round and must never wait. Each question would also be a queue to bound. |
| keep the locks, and make the fields private | Any holder of the worker could still call the method that writes. |
| **the owner holds the sender of a `watch` channel, and the others its receivers** | A read is still one read lock, and a second writer does not compile. |

Only the last was built. `Worker` is now what the sockets see, and none of its own tasks holds one. The cost is wiring: `Worker::start`
hands each part its views and its senders by name. The tests of ingress used to overwrite the worker's map of rounds; they now make an
`Ingress` over a map of their own.

**Not quite the same behaviour.** An approval reaches the set of peers when reconfiguration next wakes, which it does at once, and no longer
within the call. A former peer's last words are forgotten up to half a second later.

**Dropped messages** were bare returns, and only a full queue was counted. There are now eleven reasons outside the round, in one metric with
the round's own. Their test matches on the reason, so a new one does not compile without its case.

**Overflow** now panics in release builds, in all our crates but `curve`. Runs one after the other differed by 40% on a busy machine, so three
builds played the same 64,000 readings at the same time on the same cores, four times. The processor had AVX-512 IFMA.

| checks | CPU of seven nodes, mean | range |
|---|--:|--:|
| none | 33.3 s | 32.6 to 34.2 |
| all our crates | 33.6 s | 32.5 to 34.5 |
| **all but `curve`** | 33.2 s | 32.3 to 34.2 |

The differences are within the noise. `curve` is left out all the same: its bounds do not depend on input, and its other engines were not measured.

**Names.** Older entries of this journal use the words on the left. The folders `ledger-K` and `spool-K` keep theirs, as part of the disk's format.

| was | is |
|---|---|
| usher, clerk, archivist | epochs, round supervisor, archive writer |
| registrar, docket, register | reconfiguration, pending changes, amendment store |
| ledger, spool, shelf | write-ahead log, report log, interval store |
| post, tenure, standing | identity, membership, configuration |
| tap, door, roll | fault hook, ingress, slice roster |
