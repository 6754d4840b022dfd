# One meter that asks for a note can keep each round for ten minutes

**Open.** One hacked meter that asks for a note, and goes on asking, keeps each round in memory for ten minutes in place of 90 s, and an old epoch's secrets with it. With short intervals, leave memory for ten minutes' rounds.

**How it showed.** [A review of the exchange](../attacking-the-exchange.md) found it by reading.

**Cause.** Meters on thin links fetch their receipts over minutes, so a round that has given notes stays while anyone asks. It counts questions, and not who asks them.

**Not fixed.** To count each meter once would only raise the price to 18 meters, or to a stranger who replays their polls. A cure must let a relay fetch receipts without the round.

**Test.** `one_meter_that_has_asked_for_a_note_cannot_keep_a_round_for_minutes` is expected to fail.
