# burst-needs-wider-link: a mesh whose meters all send at once needs more than an even window does

**Fixed.** A mesh that was as full as `gridsum mesh` allowed lost readings if its meters all sent at once: a few beside two liars, and many if they sent only halfway to the cutoff, as meters with signs of life do.

**Found by** the model of the exchange. These are its figures, for 2,000 meters on 150 kbit/s.

**Why.** A queue of 2 s drops three quarters of the burst, and each of those meters must probe before it sends again. The worst liars that we know ask for the report, and then drop it. If notes are slow too, each comes after a notice.
The link is then busy nearly all the time to the cutoff. From halfway, it cannot even carry the first copies and their notes. Those meters are told `late`.

**Tried.** [Cheaper probes and other spreads](../waiting-meters.md#half-of-the-time-on-a-thin-link) brought a burst at the close from 16 seeds of 60 that lose up to 28 readings, to 4 that lose up to 9.
A longer cutoff alone did not help those that send from halfway. They kept to an eighth of the window, and beside two liars lost 75 to 155 readings even with 288 s.

**Fix.** Meters with signs of life spread over as much of the window as fits, up to 14 s before the cutoff. `gridsum mesh` and the ceremony ask for a cutoff by which all of it does.
Whoever knows that the meters send sooner says so with `--sending`. A burst at the close then gets 1,100 bytes a meter up to the cutoff. No seed of 60 loses a reading with that.

**Tests.** `with_118_s_even_150_kbit_s_lose_none_of_such_a_burst` and `nor_of_one_that_begins_halfway_to_the_cutoff`, which now play the new timetables, and `it_makes_room_for_meters_that_send_late_or_together_unless_that_is_ruled_out`. Real nodes have not played those timetables.

**Cost.** This mesh needs a cutoff of 118 s for a burst, and of 240 s with signs of life. With 110 s, and so with totals within two minutes, the link has room for 1,875 and 750 such meters. By the default timetable, the last meter with signs of life has 14 s for its report, and not 24. The plan has since [come to ask for room](bug-full-mesh-needs-late-cutoff.md) in place of time.
