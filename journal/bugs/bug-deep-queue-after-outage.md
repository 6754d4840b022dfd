# deep-queue-after-outage: a full mesh with a deep queue lost readings if all its meters sent at once

**Fixed.** 2,000 meters on 150 kbit/s sent within 8 s, the link queued for 30 s, and two operators were faulty.

**How it showed.** Real nodes lost 90 to 108 on each of five links. The model lost 11 and 1 on two seeds of twelve, but about 130 on every seed if the burst lasted 22 s.

**Causes.**

- Later turns lasted a sixth of the time left: 5 s, when a round trip took 25. Meters took slow answers for silence, and sent up to 1,000 needless copies. So the queue never drained, and the last resort's copies were still in it at the cutoff.
- Real notes took 1.2 s, and the model's 0.4. After 0.9 s a relay says `pending`. That notice came through the queue, and set a turn that was long over. So the meter probed, with its note half a second away. With notes as slow, the model loses 99 too.

**Fix.** On a tight link, later turns are stretched at random. On a thin one, a relay's `pending` leaves its turn as it was. Neither uses a round trip, so a liar gains nothing by timing its answer. [The journal](../thin-links.md#when-all-send-at-once) has each attempt.

**Tests.** `a_deep_queue_loses_none_of_two_thousand_that_send_within_eight_seconds_on_any_seed`, `nor_do_they_keep_a_deep_queue_full_with_turns_that_are_shorter_than_it`, `a_relay_that_says_to_wait_through_a_deep_queue_is_given_time_for_its_note`.
