# Meters that only wait give way to first copies

**Current.**

**Problem.** While receipts were slow, meters whose reports had arrived took the room of those whose reports had not: [on operators' links](bugs/bug-overload-loses-readings.md), [on a mesh](bugs/bug-partition-fills-mesh.md), and [after the cutoff](bugs/bug-mesh-stays-full.md).
The timers had been tuned against a model whose committee always acked.

## The model first

It gained a stall, sides that cannot reach each other, a cap on datagrams to each operator, retired rounds, and intervals in a row. With the old meter it then agreed with real nodes:

| | real nodes | the model |
|---|--:|--:|
| the mesh, three cut off: lost; datagrams dropped | 191; 13,076 | 200 to 212; 14,155 |
| two dead and one cut off: lost | 345 | 339 to 366 |
| a cap, two dead and a stall: datagrams a meter; lost | 19; 0.95% | 19.0; 0.3% |

`cargo test -p gridsum-meter --test exchange stall_figures -- --ignored --nocapture` prints such figures.

## The rule

A report is *held* once three operators have shown that they have it, so that one is honest. It also is if one has it, and the other two say that their forwards have reached no quorum for 16 s.
Until then the meter is as eager as before. From then on:

- It takes no last resort and repeats nothing. It *sweeps*: one request to each other operator, until five hold the report.
- A meter that knows no link sweeps between the window's end and the last resort, which are both left to first copies. One that knows its link sweeps at once, if its share of the link has room.
- Once a turn has ended in silence, it asks for no receipt before the cutoff. Silence is the only sign of a full link.
- After the cutoff, a meter that knows its link rests after each request until the link could have carried as much for all.

## The mesh needed the relay's help

These are readings lost of 2,000 on 150 kbit/s, on four seeds. Each row adds to the one before.

| | a stall | with two dead | three cut off | two dead, one cut off | acks take 10 s, two dead |
|---|--:|--:|--:|--:|--:|
| before | 140 to 158 | 295 to 335 | 200 to 212 | 339 to 366 | 20 to 34 |
| the rule above | 0 to 10 | 255 to 294 | 1 to 21 | 274 to 306 | 24 to 41 |
| the relay says who holds the report | 0 | 0 | 0 | 57 to 73 | 0 |
| shorter probes, and sweeps within five eighths of the window, not seven | 0 | 0 | 0 | 0 | 0 |

We had hoped that the meter alone would do. But three witnesses cost 804 bytes, and 1,049 beside two dead operators, where the link has 1,031. No timer mends that.
Peers' tags through the relay cost 90 bytes. They are sent only when a note is 1.5 s overdue, so a healthy link carries none. The price is a new message between peers.

Asking `gridsum mesh` for more room was the other option. It would have put 2,000 meters on 150 kbit/s past the deadline. [Some splits still need it.](bugs/bug-split-committee-overfills-mesh.md)

## Half of the time, on a thin link

[M2](bugs/bug-thin-link-turns.md) has a third operator asked by half of the time. In a burst behind a deep queue, that probe is often needless. These are 2,000 meters within 8 s:

| lost | queue of 60 s, two swallow | queue of 2 s, two lure |
|---|--:|--:|
| the cap alone | 133 to 173 | 0 to 16 |
| probes, and no blind copies, after three silences; a late answer makes its sender the relay | 54 to 77 | 30 to 58 |
| probes that ask for no note: 162 bytes with the answer, and not 223 | 0 | 106 to 149 |
| a holder is then asked for the note; a late answer only lengthens the present turn | 0 to 13 | 38 to 68 |
| a copy that was asked for and met silence is followed by a copy; five last copies; wider spread | 0 | 0 |

The third row lost because a meter whose note was dropped went on to look for three holders, and met a liar on the way. Letting late answers volunteer gave liars the turn of the honest operator behind them, and lost 66 to 91 behind a queue of 30 s.
The last row was chosen by a search over a dozen constants, and the link is then over 95% busy. Expect no slack there.

## What failed

- **Up to twelve last copies on a thin link with room.** With a quarter lost, it lost 36 to 49 beside two dead operators, where three copies lost 8 to 21.
- **Sweeping whenever a round trip was under 800 ms.** That kept the link full to the end, and lost readings that nothing else threatened. Such room is now [only for reports with under three holders](second-copies.md).
- **Giving way once three operators had acked.** A liar that brought four verdicts then put the receipt off. A committee that acks is not stalled, so the meter goes on.
