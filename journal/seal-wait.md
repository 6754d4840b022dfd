# The wait before a seal: the holder says when it is done

**Current.** [The protocol](../docs/protocol.md#the-wait-before-a-seal) has the rule, and `seal_wait.rs` is all of its code but for the round trips.

**Problem.** With no liar, a reading that reached one faultless node must count. So a seal waits for lanes beyond the five that it needs. Four fixes had each taught the *waiter* one more way to guess
that a peer needed time: [a longer grace](bugs/bug-lone-holder-dropped.md), [five times its lag](bugs/bug-slow-lone-holder.md), [an end that is held up](bugs/bug-held-up-lane-sealed-out.md)
and [a silence](bugs/bug-bursty-holder-taken-for-dead.md). Faults set off those guesses too. Beside two liars of `probe`, which only ask for things, real nodes sealed 9.0 s after the cutoff.

| option | why not, or why |
|---|---|
| Shorter waits. | The tests of lone holders need 8.5 s of checking and 2.1 s of silence. Not built. |
| No wait for anyone, once a liar is known. | Nothing is then owed to a lone reading, but it counts today, and one liar could drop it at will. Not built. |
| A heartbeat that does not wait for the disk, to tell death sooner. | It still waits for TCP's next flight, so a far holder would pass for dead. Not built. |
| Say *checking* until three peers' statuses show the certificates. | It needs no grace at all. But heads on a forked lane never match, and it is the same as waiting for every lane. Not built. |
| **Say *checking* until one's own passes are certified.** | Chosen. The holder knows what the waiter had to guess, so the guesses go. |

## What each change gains

In seconds from the cutoff to the totals. The simulator of load has two million meters in miniature, links of a gigabit and 25 ms, and liars that lead the first two views.

| change | case | before | after |
|---|---|--:|--:|
| The holder's word, and 0.25 s for one that is done | a liar that keeps a batch's ids, on the round's bench | 9.12 | under 0.6 |
| | one that never serves a report that it passed | 2.42 | under 0.6 |
| A peer that has closed its connection is not waited for, nor is its view | two nodes killed 0.1 s before the cutoff, on real nodes | 2.45 | 0.14 |
| Those, and a known cheat's view is skipped | `all`, in the simulator of load | 2.34 | 1.62 |
| A malformed status or proposal makes a known cheat | `all` | 1.62 | 0.39 |
| | `probe` | 1.88 | 0.40 |
| | `flood` | 8.64 | 3.56 |

A pass whose meter has another report certified is no longer waited for either. Only a unit test shows that: the trial with two-faced meters took 0.32 s both ways.

On real nodes, `experiments/close_times.py` plays 20,000 meters, of which a twentieth are hostile beside liars. All seven nodes shared three cores, mostly with a build or the simulator at a low priority.
Each figure is one interval. The old programs are release builds and the new one is a debug build. No run met every order of leaders.

| case | before | after |
|---|--:|--:|
| no fault | 0.09, 0.13 | 0.30 |
| a tenth hacked | 1.19, 2.14 | 1.32 |
| `phantom` | 2.46, 2.65 | 0.47 |
| `all` | 0.20, 0.31 | 0.43 |
| `probe`, first interval; before is 8f8c1c2c, and above 1bd5d95f | 9.16, 10.26 | 1.07 |
| `flood`, the same | 10.84 | 0.48 |

The old program's later intervals beside `probe` and `flood` took 0.3 s. Which of its guesses held the first was not traced.

## Using the time that the deadline leaves

**Problem.** Peers [sealed a holder out at 3.7 s](bugs/bug-late-lane-ends-the-wait.md), of the 60 that they have. But every second of the wait is one that a liar can add to its slowest attack.
So we measured that. These are seconds from the cutoff to the totals, in the simulator of load with two million meters, one run each. Two liars say for ever that they are checking, and play the slower of `graft` and `haul`.

| a needed honest operator | the old rule | always 9 s | always 20 s |
|---|--:|--:|--:|
| is near, with syncs of 0.7 s | 33 | 33 | 44 |
| is 0.5 s away | 28 | 28 | 39 |
| 0.5 s, with such syncs | 38 | 44 | 55 |
| the same, and a tenth of the meters send to it alone | 39 | 45 | 56 |
| 0.75 s, with such syncs | 48 | 54 | **65** |
| 1 s, with such syncs | 51 | 58 | **68** |
| 1.5 s | 51 | 57 | **68** |
| 2 s | 56 | **65** | **73** |

So the room is about **20 s less five of the farthest operator's round trips,** syncs included. Under a cutoff of over 100 s, it is what is left to the deadline in place of those 20. The round trip is the least in the interval, from a batch to the status that has it. Load does not raise that, as it did the lateness of a lane, and an absence is not timed.

1. A peer's word gets 9 s, within the room that the authors of the settled lanes leave. The holder's own distance does not count, or a far one would never be waited for.
2. After that the wait goes on until 3 s after the last report that became certified, within the room that all living peers leave. Honest operators see the same certificates, so they stop together.
3. That extension ends by a fifteenth of an interval, and by 80 s after the close. So intervals of a minute get none, and nor do meshes.

| option | why not |
|---|---|
| Always 9 s. | It was the first design, since the attacks had become cheaper. The last row is late. |
| Keep the test of lateness for the extension. | An internal review showed that load sets it off, just when lone holders are common. |
| 4 s after each report. | A holder that hands one over at 6 s and then stalls would hold the totals past 10 s, which a test forbids. |
| 20 s for the word alone. | A liar would add that to every close, for nothing. |
| Extend only for many reports. | Liars that are relays hold thousands of dying meters' reports, so no number tells them from a slow holder. |

A liar can seem far, and so shorten the wait, as it could by being late. Beside a liar a reading is owed a place only if three honest operators have it.
A liar that drips reports can make a close take 20 s, as hacked meters already could by sending late. The target of 10 s for 34,000 districts was beyond a dawdler and one lying leader before, and still is.

## What is left

- **A liar that says that it is checking, and is not caught, still adds 9 s.** It looks just like [a slow holder](bugs/bug-stalled-lone-holder.md). So the gain is against faults and careless liars, and the worst case is as it was.
- A node that is paused, cut off or loses power at the cutoff closes no connection, and still costs 2.5 s.
- A lying leader that is not caught holds its view for 0.75 s. Two of `stall` in a row make the simulated close take 2.11 s, as before. `ambush` takes 2.57 s, for 2.68.
- Hacked meters that all send to one node make it a lone holder. In the simulator, 200,000 of them take 4.6 s, for 4.4, and all count.
- By reading, an honest node now asks for time in two cases where it got 2.25 s: for 5 s if its disk has lost a lone report, and up to the limit if it has one and can send but not hear.

## What went wrong

- I expected the new rule alone to cure the simulator's slow closes. Those of `probe` and `stall` were nearly all views, which is how the last two changes came about.
- Simplex has no call to skip a view, so the engine moves its clock on. That could time out the wrong view, or one whose block is about to be finalized. So it is done only in the first view or after a failed one, while Simplex is asleep.
