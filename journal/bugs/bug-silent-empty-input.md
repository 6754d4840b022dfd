# silent-empty-input: an input that gave nothing said nothing, or too much

**Fixed.** A recording without a reading exited with 0. A live input without telegrams was silent for minutes, and a clock that stood still was logged every second.

**How it showed.** A recording from a meter whose clock stood at the year 2000 logged nothing. HDLC frames by TCP logged nothing in 72 s. Ciphertext after a plain first line was called cut short.

**Cause.** Nothing looked at an input as a whole. The framer spoke only once it held 16 KiB, and a complaint was held back only if its text was the same as the last.

**Fix.** An input that ends without a reading fails with the cause. Data that makes no telegram for 20 s is named as encrypted, binary or JSON. Complaints are grouped by their text without numbers, and each kind is logged once a minute.

**Test.** `a_recording_that_gives_no_reading_fails_and_says_why`, `a_live_input_that_holds_no_telegram_is_named_long_before_it_has_filled_a_buffer`, `what_comes_in_the_place_of_telegrams_is_named` and `each_kind_is_logged_once_a_minute_whatever_its_numbers`.

**Cost.** A script that replays recordings sees exit code 3 for one that is too short. Of a file's bad rows, only 20 of a kind are named.
