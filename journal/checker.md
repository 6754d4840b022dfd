# A checker that cannot agree with the system by accident

**Current.**

**Problem.** A fault test is only as good as its judge. One that reuses the system's parsers or its rule for the
inclusion list repeats the system's mistakes. One that demands too much under faults teaches people to ignore it.

**Choice.** `crates/testing/check` was written from the promises and the file formats, without reading the rest of the code,
and depends on no other crate of ours. The price is a second parser for scenarios.

The promises speak of when a reading *arrives*, and a record shows only when it was *sent*. So the checker has three
classes, surely on time, surely late and neither, and in the last it asks only that the answer match the list. The
allowances (250 ms in transit, 5 s to recover, 10 s to retry, and 500 ms of delay or 1 s of skew as an ordinary
network) are judgements, fixed before any real run existed. They were not measured.

**Considered, not built.**
- Counting faulty nodes instant by instant. That would owe the deadline to a committee whose nodes take turns at
  being down and never catch up. The checker counts every node struck between the close and the deadline.
- Excusing wrong answers when more than two nodes lie or lose their disks. Nothing is promised there, but a record
  with a wrong total should never print PASS. It fails, with a note.
- Treating every `slow` node as faulty. A wide-area run, with all seven delayed, would then be owed nothing.

## When "on time" came to mean arrival

The promise moved from the send to the arrival, with a guard: on adequate links, whatever is sent 3 s before the cutoff
counts. Widening the checker's 250 ms to 3 s was the obvious change, and alone it would have opened three ways to pass
a bad run. Each got a rule.

| a bad run that would pass | what catches it |
|---|---|
| A reading sent in the last 3 s arrives, is acked by some, and is dropped | three honest acks prove arrival, so it must be listed |
| A fleet falls behind, and sends inside the margin what was due before it | `sent-on-schedule`, if that reading is then lost |
| Senders hold the close for 100 s. Scenarios use a cutoff of 10 or 20 s, so this is still within 120 s of the close | `deadline-unmoved`: 60 s after the cutoff, which is what production has |

Adding the allowances for delay and skew to the 3 s was rejected. The margin exists to absorb them, so the larger of the two applies.

Slow links are a flag of the checker and not a line of the scenario, because one scenario is played at several rates. The
flag has a weakness that no rule can remove: a committee that calls everything late passes, since a record does not show
arrivals. So the readings lost are always printed, and a `late` that comes before the cutoff is a false reason.

## Cost

Rows are held as small fixed records (ids as 64-bit digests), sorted by meter and walked side by side.
A synthetic record of 20 million readings (2 million meters, 10 intervals) took 28 s, 33 CPU-seconds and 1.9 GB at
the peak: one run, dev profile, on a busy machine.
