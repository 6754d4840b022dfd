# misread-lanes: meters with two reports kept a far operator from following the lanes

**Fixed.** With two million meters, a tenth of which signed another reading for one operator half a second away, there were no totals two minutes after the cutoff beside two silent operators.

**How it showed.** In the simulator of load, once its tags were cut to mislead as often as real ones. With two million meters a compact pass has a tag of 11 bits, so about 100 of 200,000 second reports fit by chance, in each lane.
A city of thousands has longer tags and fewer such meters, and had never misread a batch. Beside `shun` no totals came, and beside `stall` they took 73 s of the 60 allowed.

**Cause.** From the second misreading on, each dropped all the batches that waited. The lane was then pulled whole for one round trip, 1 MiB at most, and compact again for the next, until the next misreading.

**Fix.** A lane that has been misread twice is pulled whole for the rest of the interval. Such a pull uses the peer's [stretch](bug-far-fetch.md), up to 4 MiB, and is answered in several runs.
Mending a batch from its parities was not built, since a hacked meter that has seen the batch can make a report to fit its tag.

**Test.** `a_far_operator_that_a_tenth_of_the_meters_tell_another_reading_follows_the_lanes_in_time`. That trial took 107 s before this fix and that of far-fetch, and takes 5 s. It also takes 5 s with tags of one bit.
Also `a_lane_that_was_misread_twice_is_pulled_whole_from_then_on_and_from_far_away_in_growing_steps` and `a_pull_for_more_than_a_run_is_answered_in_several_which_are_all_followed`.

**Cost.** Under this attack the far operator takes some 125 bytes of whole lanes for each reading, where it took 147. A pull for over 1 MiB now gets several runs, and its sender's budget pays for them. No format changes.

**Attack.** Each of the three tests fails with its part of the fix switched off; the trial then takes 50 s. The same meters beside a near operator on 300 Mbit/s cost no more time than before. A route that changes brought the bug back: see [route-grows-long](bug-route-grows-long.md).
By reading, a long pull is charged like a request for a branch, and its runs count towards its sender's share of the link.
