# clock-ahead: readings that were signed under a fast clock were counted when their time came

**Fixed.** After clocks had been ahead for a while, a signed total was 2,295 Wh where the homes had used 57,665, and every meter said `saved`.

**How it showed.** With seven real nodes, 49 meters' clocks were five intervals ahead, and were then put right. The same happened if they were never put right: a retry arrived when the interval truly closed.

**Cause.** A reading without a receipt was sent again for a day, whatever the clock had done since.

**Fix.** The readings that could still count are withdrawn when one waits for an interval that has not opened, or when a sample shows by the uptime that the clock has been put back. Their intervals stay spent.
A withdrawn reading is sent again only half an interval after its cutoff, when it can no longer count, to fetch its receipt.
While the clock stays ahead, three operators say after the meter's own cutoff that the interval has not closed. Where they cannot be heard, a gateway's word is enough if no server says anything else. The meter then sends nothing that is past its cutoff,
until the clock is put back or a receipt comes in time. That word is not signed, so it withdraws nothing. [A clock that nothing contradicts](bug-clock-wrong-from-boot.md) is left.

**Test.** `readings_that_were_signed_under_a_clock_that_was_ahead_are_not_sent_when_their_time_comes`, `nor_are_they_while_the_clock_stays_ahead` and
`a_reading_is_withdrawn_if_the_uptime_shows_that_the_clock_has_been_put_back` all failed without the fix. With the real nodes, none of the 49 readings is now saved.

**Attack.** Two other roads had the wrong reading sent when its time came, and are now closed. A gateway's word counted only if all routes were gateways and all gave it, so a firewall or one dead gateway defeated it:
`nor_are_they_if_only_one_gateway_can_say_that_the_clock_is_ahead`. Over HTTP the word never reached the device: `a_gateways_word_by_http_that_the_interval_has_not_closed_ends_the_sending_at_the_cutoff`. Both failed before their fixes.
Two operators and a gateway that lie hold nothing back while others answer: `liars_do_not_hold_a_reading_back_while_others_answer`. By reading, no server's word acts before the meter's own cutoff, and no operator can give one in another's name.
These changes were then read, and not run. One lying gateway can now delay a receipt after the cutoff, if no operator is heard. The set-up of the older tests in `uplink.rs` was split in two and does the same, so they are as strict.

**Cost.** A clock that is wrongly put back, as by a boot before it is set, costs the readings that waited and had reached nobody, and delays their receipts. A forged word can delay a receipt that had not come by the cutoff, until a later one comes in time.
