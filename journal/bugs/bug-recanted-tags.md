# recanted-tags: two liars made a mesh's meters all send at once

**Fixed.** A lying relay brought each of its meters a note with three honest tags and the liars' two. Later it told them all together that it lacked their reports. They no longer had a quorum of holders, and their turns were long over, so two sevenths of the link's meters sent at once.

**How it showed.** Of 2,000 simulated meters on 130 kbit/s, 55 lost their readings.

**Fix.** A tag is an ack, and no notice takes it back.

**Test.** `liars_that_take_back_their_tags_all_at_once_set_off_no_burst`.
