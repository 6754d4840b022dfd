# stale-time-shows-load: an old time showed when a reading's last sample came

**Fixed.** With Home Assistant's sensors of a pulse counter, whoever could keep a meter's receipts from it and delay the operators' times could tell when the first pulse after a close came, and so how little the home used.

**How it showed.** On the meter's core, in an attack on [send-time-shows-load](bug-send-time-shows-load.md). With times that were 100 s old, a meter with a sample every second sent no report, and one with a sample every 23 s sent it at its usual moment. With fresh times both sent at that moment.
The attacker chooses the threshold, and needs no key and no hold on the clock.

**Cause.** A reading is dated at the uptime of its last sample, and that moment follows the load. By reading, it can also show without an attacker: if that sample is over some 22 s before the close, the last receipt does not date it, and the meter asks for the time first.

**Fix.** A meter whose samples are paced by use dates each reading at one moment, the tolerance before the close, and asks for the time ahead by that moment too.
It goes back by half of the slack at most, which is 45 s, or no fresh time could date a reading. With a longer tolerance, or intervals under ten minutes, a last sample from before that is still dated at its own moment. Under the default tolerance a home that is so quiet sends nothing, which shows as much.

**Test.** `an_old_time_does_not_show_when_the_last_sample_of_a_reading_came` was the expected failure.

**Cost.** Such a meter asks for the time in nearly every interval, and gives no readings if its clock is over 60 s ahead, where it was 90.

**Attack.** [A long tolerance](bug-long-tolerance-shows-load.md) is left, and now has a test. The rest was only read, with its tests run.
