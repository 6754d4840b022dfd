# One meter that asks for a note can keep each round for ten minutes

**Fixed.** One hacked meter that asked for a note, and went on asking, kept each round in memory for ten minutes in place of 90 s, and an old epoch's secrets with it.

**How it showed.** [A review of the exchange](../attacking-the-exchange.md) found it by reading.

**Cause.** Meters on thin links fetch their receipts over minutes, so a round that has given notes stayed while anyone asked. It counted questions, and not who asks them.

**Fix.** The longest stay follows how many different meters asked this relay for a note, which takes each one's ticket. Each adds 25 s to twice the cutoff and 35 s.
Questions still decide whether the round stays that long, but neither they nor replays can raise the bound.

**Tried.** To count each meter's *questions* once would only raise the price to 18 meters, or to a stranger who replays their polls. A shorter stay for all sends every honest meter of a thin link to a quorum for its receipt, which that link cannot carry.
At first a meter added 3.5 s, which an internal review showed to be too little: a full link needs some 400 s however few share it.
A fixed multiple of the cutoff would give one hacked meter six minutes on the usual timetable. To relay from the stored lists would need no round, but costs every operator two reads of its disk for each receipt, and was not built.

**Test.** `one_meter_that_has_asked_for_a_note_cannot_keep_a_round_for_minutes` was an expected failure. It used to pass the timer a flag, and now asks for a note 199 times.

**Cost.** One hacked meter still keeps a round for 180 s under a cutoff of 60 s. With 18 of them it is ten minutes, as it is with a real mesh, so leave memory for that.
