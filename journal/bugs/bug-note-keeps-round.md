# One meter that asks for a note can keep each round for ten minutes

**Open.** One hacked meter that asks for a note, and goes on asking, keeps each round in memory for ten minutes in place of 90 s, and an old epoch's secrets with it. With short intervals, leave memory for ten minutes' rounds.

**How it showed.** [A review of the exchange](../attacking-the-exchange.md) found it by reading.

**Cause.** Meters on thin links fetch their receipts over minutes, so a round that has given notes stays while anyone asks. It counts questions, and not who asks them.

**Not fixed.** To count each meter once would only raise the price to 18 meters, or to a stranger who replays their polls. A cure must let a relay fetch receipts without the round.

Two smaller cures were weighed, and not built. A shorter stay sends every honest meter of a thin link to a quorum for its receipt, which that link cannot carry. To stop counting a meter once it has had its receipt stops no attacker, who can ask for those of other meters by replaying their polls, and cuts off a meter whose answer was lost.

**Test.** `one_meter_that_has_asked_for_a_note_cannot_keep_a_round_for_minutes` is expected to fail.
