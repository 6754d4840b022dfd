# A `submit` that outlived the next close turned a meter's class back

**Fixed.** A meter that followed its gateway's word on a new class lost three readings in place of one, if an older `submit` heeded the refusal after the next had signed.

**Found by** an independent test of the fix of [gateway-only-meter-keeps-class](bug-gateway-only-meter-keeps-class.md). It showed for 3 of 6 meters at one-minute intervals, and for 8 of 8 whose older `submit` was paused.

**Cause.** The change was dated by the readings in that process's memory. The later reading was then recorded as industrial, though it was signed as a household's, so its refusal turned the meter back.

**Fix.** The readings are read again first, under the folder's lock.

**Test.** `a_reading_that_another_process_has_signed_keeps_its_class`.

**Cost.** One more read at a change of class.
