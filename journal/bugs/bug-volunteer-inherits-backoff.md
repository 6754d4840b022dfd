# volunteer-inherits-backoff: a liar took 16 s by answering a probe late

**Fixed.** The first relay is silent. The second answers its probe just after the meter has probed a third, honest operator. It was made the relay, the honest answer was ignored, and the turn counted as a fourth silence: 16 s.

**How it showed.** Random liars cost a meter 17 s of its 24.

**Fix.** Only the operator whose turn it is can volunteer.

**The other way** was to forget the silences when anyone volunteers. On an overloaded link whose meters are not told of it, that lost 5% more readings, and it left no flash to spare.

**Test.** `a_liar_that_volunteers_out_of_turn_gets_no_longer_turn_for_it`.
