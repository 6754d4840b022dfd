# A mesh without room for three copies loses readings to two liars in a full split

**A limit.** It is one of wire format 4 through relays. If two liars take reports and pose as cut off, the five honest operators are all apart until the cutoff, and a link has under 1,278 bytes for each meter by then, readings are lost. With 2,000 meters on 150 kbit/s that is 15 to 18%. The meters are told `late`. Put a gateway at the collector, or [plan the mesh](../../docs/meshes.md#fit-a-mesh).

**Why.** Those liars look exactly like two honest operators, so only three copies of 426 bytes are sure of an honest one. That link has 1,031 bytes, so at best 58% of its meters send two copies, and one in 21 of those picks both liars. **Only that 2.8% is forced.** The rest is the price of answers, and of asking three operators by half of the time.

**Upheld** by an independent review, for that edge alone. A gateway escapes it, and so would a new wire format with a code of five pieces from seven. [Dead operators and other splits](bug-mesh-of-older-plan.md) are not covered.

**Outside the promises** is a second case on that link: all meters send within 12 s from halfway to the cutoff, as older ones with signs of life do. The ceremony refuses that plan. Each then has 472 bytes, and an envelope with the shortest answer takes 480. That forces under 2%, and 38% are lost, with no fault at all.

**Tests.** `beside_two_liars_that_pose_as_cut_off_that_split_costs_under_a_fifth` and `but_150_kbit_s_lose_up_to_two_fifths_of_those_twelve_seconds` pin both. The second was an expected failure. `nor_does_any_split_with_room_for_three_copies` loses none with 1,587 bytes.
