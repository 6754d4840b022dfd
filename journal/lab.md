# Running scenarios without distorting them

**Current.** [The fleet](fleet.md) has since added meters that each send their own datagrams.

The lab plays up to two million meters and seven aggregators on one machine, without root. Whatever it adds to a
measurement is blamed on the committee, and whatever it hides is a promise that was never tested.

## Keeping to the timetable

Two million meters in a 5 s burst is 400,000 sends a second. To see whether the fleet could do that, 100,000 meters
sent in the last 250 ms before the cutoff. The machine had 32 cores and other work, and the build was the dev profile.

| dispatcher | load average | worst lag | sent on time and saved |
|---|--:|--:|--:|
| parse and hash each report at its send; one task spawned for each | 113 | 1,291 ms | 18,294 |
| ids computed before time zero; one spawn for each wave of up to 512 | 62 to 86 | 349 ms | 53,581 |
| the same, run again | 87 to 90 | 368 ms | 34,964 |

The loads differ, so the rows are no fair race. After the second I guessed that the courier's lock was the rest.
It was not: in the third run the kernel's figures for the dispatching thread were 117 ms running (1.2 µs a send, so
about 850,000 a second) and 499 ms waiting for a core. So there is one such thread, where the first version had up to
eight. A full 400,000 a second on a quiet machine has not been measured yet.

The tempting fix is to write the planned time in `sent_ms`. Every record would look perfect, and would be false.
`sent_ms` is the real time, the summary has `send_lag_ms_max`, and the run warns beyond 250 ms.

## Other choices

These were reasoned, not measured against each other.

- **Time zero** is signed into the committee file, so it must be chosen before the nodes start. A fixed, generous
  lead would add its length to every test. The lead is a guess (2.5 s, plus 5 µs a meter), and nodes that miss it are
  started again for a later zero. That happened at once under load: with 100,000 meters they needed 5.0 s, not 3.0.
- **Proxies** sit only on links that a fault touches, so a run with no network fault has no extra copy. A cut link
  holds its bytes rather than resetting, because silence is the harder case: nobody is told.
- **Bytes** come from the kernel's socket counters, not from the node. `/proc/PID/io` leaves out `send` and `recv`, and
  a paused node cannot be asked. As a check, 2,008 reports sent to seven nodes were 9.8 MB at the fleet; each node's
  2.57 MB in, less its 1.21 MB out (nearly all to peers, who send it as much), is 1.35 MB, against a seventh of 1.40.
- **A snapshot** for `rollback` must not pause a node for as long as gigabytes take to copy, which would be a second
  fault. The node is stopped only while the last megabyte of each file is copied, and the rest follows through open
  handles. This relies on the node's files being logs, or replaced whole.
- **Ports** come from outside the kernel's ephemeral range, because a killed node's port must still be free when it
  restarts. Holding the UDP port of the same number keeps other runs off it.
