# burst-needs-wider-link: a mesh whose meters all send at once needs more than an even window does

**Open.** A mesh that is as full as `gridsum mesh` allows loses readings if its meters all send at once: a few beside two liars, and many if they send only halfway to the cutoff, as meters with signs of life do. Give such a link 1,100 bytes for each meter between the burst and the cutoff.

**Found by** the model of the exchange. These are its figures, for 2,000 meters on 150 kbit/s.

**Why.** A queue of 2 s drops three quarters of the burst, and each of those meters must probe before it sends again. The worst liars that we know ask for the report, and then drop it. If notes are slow too, each comes after a notice.
The link is then busy nearly all the time to the cutoff. From halfway, it cannot even carry the first copies and their notes. Those meters are told `late`.

**Tried.** [Cheaper probes and other spreads](../waiting-meters.md#half-of-the-time-on-a-thin-link) brought a burst at the close from 16 seeds of 60 that lose up to 28 readings, to 4 that lose up to 9.
Planning 1,100 bytes would put this mesh past the deadline. Not yet tried: spreading meters with signs of life over all the time that they have, which would help only on emptier links.

**Tests.** `the_planned_link_loses_none_of_such_a_burst_on_any_seed` and `nor_of_one_that_begins_halfway_to_the_cutoff` are expected to fail.
