# copied-note-says-wait: a copy of a note passed for an honest operator's word

**Fixed.** A note names no relay and no request. A stranger who had one good tag could send it under each operator's token, and the meter took it for that operator's `pending`, on any link and at any time.

**How it showed.** Collecting five verdicts took 6.4 s in place of 1.1 s.

**Fix.** A note has a say in the turns only while the meter wants one: on a thin link, before the cutoff. There the operator's true answer still counts, and the last resort still comes.

**Test.** `copies_of_a_note_in_honest_operators_names_do_not_put_a_receipt_off`.
