# A meter signed one deployment's reading into another's total

**Fixed.** After a new first ceremony, a meter that kept its folder signed the old interval 5 as the new one, and refused true readings until the numbers had caught up.

**How it showed.** An independent test of the operators' tools saw 2,808 Wh verified for 5,668.

**Cause.** The outbox knows intervals only by their numbers.

**Fix.** A meter refuses to open if it keeps a reading that was posted before its interval opened, which one timetable rules out. That covers firmware, and the records that exist already. It misses a meter that keeps no reading, and a deployment whose numbers have overtaken the old one's, where the kept readings are too late to count. So a folder now also stores its timetable.

**Test.** `no_reading_of_one_deployment_is_signed_for_another` and `a_folder_that_has_had_samples_is_refused_for_any_other_timetable` fail without the fix.

**Rerun.** With two ceremonies of seven real nodes, the old program put 777 Wh of the first into a total of the second, which was 1,267 Wh for 495. The new one refuses its folder.

**Cost.** For a new deployment, move `key.json` alone to a new folder, or erase the firmware's records.
