# From a P1 port to readings, without inventing one

**Partly replaced.** The rules for boundaries and checksums stand. The outbox of files has given way to [the meter's core](meter-core.md), and the detection of a clock's steps to [the uptime](attacking-bills.md).

A real meter sends cumulative registers every 1 to 10 s, on its own clock, over a line that drops and damages bytes. A signed
reading cannot be taken back, and a wrong one spoils a total that claims to be exact. A missing one is honest: totals say how many meters
they count. So every choice below prefers silence. None of this was tried on a physical meter.

## Boundaries

Telegrams do not fall on the boundary. Interpolating between the two around it would be closer, by at most 10 s of energy, but it makes up a
value, and across a long gap it would make up whole intervals. Instead one real sample within 30 s stands for the boundary, and is used for
both the interval that ends and the one that starts. Errors then cancel: any run of readings adds up to exactly what the registers moved.

## Whose clock

- *The host's alone* fails on a small computer that boots with yesterday's time, and cannot replay a recording.
- *The meter's alone* fails on a wrong time zone, which would sign each reading into another hour's interval, and block the right one.
- **The meter's, while the host agrees within 30 s.** Either clock going wrong stops the readings and says why. Meters that send no time fall
  back on the host's clock, and a step in it is caught by comparing it with the monotonic clock.

The `S` or `W` in a telegram's time settles the repeated hour in autumn, so no time zone database is needed.

## No checksum

DSMR 2.2 sends none, so one flipped digit at a boundary would be signed. A limit on plausible power catches only the large errors. But registers
only rise, so a sample that lies between its two neighbours is wrong by no more than the energy between them. That costs one telegram's delay, 10 s of
the 60 s before the cutoff, and is applied only to such meters.

The opposite trap is a newer meter's telegram that has lost its checksum and so looks like an old one's. A telegram with a version line must therefore
have one. A test flips every bit of a telegram, and cuts it at every length, and never gets other numbers.

## The outbox

A database would do, but the one rule that matters (never two readings for an interval) is exactly what creating a file that must not exist gives, even
between two processes. The file is never moved or rewritten; a receipt beside it marks it done. It keeps the report's bytes, though dealing is deterministic,
because a later version of the program might prove differently, and the meter would then conflict with itself.

## Reference

These details hold for version 0.3. [The manual](../docs/meters.md) has what a user needs of them.

| what happens | what it costs |
|---|---|
| a gap, or a restart of the program, inside an interval | nothing, unless both registers had stood still for an interval, and one has risen by the first sample after the restart by more than the class allows in 30 s |
| a register goes down, and comes back | each interval in which it was down. Its return is no energy, nor is a later jump by half the depth of its fall. |
| a register goes down, and stays so | each interval until it has risen in two. If it does not, 96 intervals, or two after a fall of up to 100 Wh. So does one that was too high, unless for a single sample between two others. |
| a register rises between two samples faster than the class allows, with 30 s to spare | that interval. If the first of them was the first ever, it is not billed either. |
| a register stands for 75 s while the source's power shows over 20 Wh, as when it is frozen or is updated every hour | each interval that starts or ends then, and the later ones until a register moves in time, or after three such times until it moves twice in 75 s or in a row. The log says so, and the statement is marked. A power of up to 20 W is ignored. |
| the registers have not shown that they count in steps of 10 Wh or less, since the first start, a swap or a fall, and the home does not [seem idle](../docs/meters.md#homes-that-use-nothing) | every interval, since such readings would not hide the last digits of a neighbour's. The log says so. The home is still billed. |
| since then, 16 movements have each differed from the one before, and all have been multiples of one step of over 10 Wh; or 64, since the movements last showed a finer step | every interval until one is not, for the same reason |
| since the program started, import has kept to whole pulses, at up to 90 to the kWh, through 64 intervals that each differed from the one before by over 1 Wh | every interval until it does not, for the same reason |

A telegram that was held up on its way would make a reading that covers less than its interval. But a delay makes no telegrams. Nothing waits in a port or a connection
that has just been opened, and from then on a meter sends one telegram in each *period*: 10 s in DSMR 2.2 to 4, and at least 1 s otherwise. Counting them bounds the age of each.
