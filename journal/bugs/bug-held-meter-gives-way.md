# On a full link, two liars can keep a meter from asking anyone else

**Open.** On a mesh that is fuller than `gridsum mesh` now allows, two lying relays that show three operators' word that they hold a report keep its meter from asking an honest one before the cutoff. That breaks the promise that they cost it half of its time at most. An honest operator has the report, and the meter gets its answer after the cutoff.

**Found by** the promise check, in `mesh-censor` with the seed 41109, for 2 of 2,666 meters. Both sent in the last two seconds of the window, and had both liars first.

**Cause.** With three holders and no acks, a report counts as held in a stall. Its meter then asks further operators only if its link has room, and 2,000 meters on 150 kbit/s have none.

**Tried.** A held meter asks a third operator whether or not its link has room, with a short probe. The narrower forms pass the test below, but each turns this delay into lost readings. These are the means of 2,000 on 150 kbit/s, on four seeds:

| who asks a third | a stall, two feign | three cut off, two dead | three cut off, two swallow |
|---|--:|--:|--:|
| none, as now | 0 | 0 | 0 |
| every held meter | 69 | 76 | 333 |
| one that has asked two | 0 | 16 | 87 |
| one that has heard two | 0 | 14 | 87 |

[The planned link](../room-on-a-mesh.md) has room for it.

**Tests.** `and_two_that_show_three_holders` passes on the planned link. `also_on_a_link_of_the_older_plan` is expected to fail.
