# liars-choose-round-trip: liars lengthened their own turns by answering late

**Fixed.** A meter's timeouts grow with the shortest round trip that it has seen. If only liars had answered, they chose it, up to 30 s.

**How it showed.** Two liars that answer at random times cost a meter 11.3 s of its 18.2. After an outage in which only they were heard, 15 s late, it had no answer a minute after the totals.

**Fix.** Until `f + 1` operators have answered, the round trip counts for a sixteenth of the meter's time beyond 10 s, and 3 s at most.

**Not on a thin link before the cutoff.** There the same rule lost 35 of 2,000 readings behind a queue of 30 s. So liars can cost such a meter most of its time, as its spread second try already did. The promise now says so.

**Tests.** `liars_that_choose_when_to_answer_cost_a_meter_half_of_its_time_at_most`, `nor_do_they_keep_it_from_its_answer_for_a_minute_after_an_outage`.
