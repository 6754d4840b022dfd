# A mesh is planned with room for a partition

**Current,** but meters that take no notes [now spare their link too](copies-on-a-mesh.md), which mended the two bugs of slow meshes and late cutoffs below.

**Problem.** With 900 bytes a meter in the window, [a partition beside two liars](bugs/bug-split-committee-overfills-mesh.md) cost readings, even after meters had [stopped sending in vain](second-copies.md). How much room is enough?

The model played four kinds of faulty operators, four splits and four seeds on 150 kbit/s, with a window of 96 s. These are the readings that the worst of the sixteen cases lost, over the four seeds.

| bytes a meter | notes | even, 20 ms each way | even, 0.7 s | even, 1.5 s | a burst of 8 s, 0.7 s |
|--:|---|--:|--:|--:|--:|
| 1,400 | yes | 0 | 525 | 480 | 969 |
| 1,790 | yes | 0 | 17 | 2 | 379 |
| 1,850 | no | 23 | 16 | 10 | 524 |
| 2,600 | no | 0 | 1 | 15 | 44 |
| 2,000 | yes | 0 | 0 | 0 | 161 |
| 5,000 | no | 0 | 0 | 0 | 1 |
| 2,600, 3,250, 5,000 and 7,990 | yes | 0 | 0 | 0 | 0 |
| 8,100 and 12,000 | no | 0 | 0 | 0 | 0 |

The last four rows have the third change below.

**Our wrong guess** was that 1,400 bytes, or three copies, would do. That holds only for quick round trips and even sends. Nor was more room always better: above 1,800 bytes meters took no notes, and lost more.

**Choice.**

1. `gridsum mesh` and the ceremony plan 2,600 bytes, which is enough for a burst too.
2. Meters that use relays take notes below 8,000 bytes, where their link already counted as tight, if the time after the cutoff has room for 20,000.
3. Where its link has room, a meter sends a copy in place of a probe once less than two round trips are left.

**Our second wrong guess** was that notes could do no harm. That model ends at the cutoff. The model of whole devices, which has a handover, then played 200 meters for 13 intervals on four seeds, two of them beside two dead operators:

| kbit/s | cutoff | notice | bytes a meter after the cutoff | most lost with notes | without |
|--:|--:|--:|--:|--:|--:|
| 12 | 361 s | 12 | 4,000 | 163 | 8 |
| 14 | 330 s | 12 | 4,900 | 45 | 0 |
| 20 | 222 s | 12 | 8,400 | 0, but receipts took 15 minutes | 0 |
| 27 | 169 s | 4 | 12,200 | 74 | 0 |
| 30 | 153 s | 3 | 13,800 | 57 | 0 |
| 41 | 110 s | 2 | 20,000 | 29 | not played |
| 41 | 110 s | 3 | 20,000 | 0 | not played |
| 44 | 110 s | 2 | 21,500 | 0 | 0 |

So notes need room after the cutoff, which the plan has for intervals of 15 minutes and totals within two. [Other timetables](bugs/bug-mesh-with-little-quiet-time.md) do without them. A meter does not weigh the notice, and the ceremony [now asks for three intervals](bugs/bug-notice-ignores-quiet-time.md) on the planned link.

**Cost.** A link may have a third of the meters. With no partition, 2,000 on 150 kbit/s still lose nothing beside two liars, but only through a gateway does the ceremony plan that. Where meters now take notes, a receipt comes after the cutoff, and not within seconds.

**What is left.** [A mesh that is not widened](bugs/bug-mesh-of-older-plan.md) gains nothing by the plan. With a twentieth of the datagrams lost, 2,000 bytes lost up to 38, and 2,600 none but [at 1.5 s each way](bugs/bug-slow-lossy-mesh-in-split.md).
