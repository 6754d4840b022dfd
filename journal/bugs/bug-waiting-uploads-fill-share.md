# In a stall, uploads that only waited for answers filled a gateway's share, and nodes refused its new ones

**Fixed.** Responses that wait may now take only half of a token's share.

**How it showed.** An independent test under load found it. Nodes had 92 tokens, and so 8 MiB for each. While the operators were cut apart over one cutoff, they answered a gateway with 503, and 69,562 of its 360,000 readings were told `late`.

**Cause.** An upload stays charged 4 KiB and a sixteenth of its body until its response ends, which in a stall takes 60 s. Nothing set those charges apart from the room that a new body needs.

**Fix.** Beyond half of the share, the oldest responses end with `pending` (`quota/holds.rs`). The gateway then asks again, so while any cutoff is to come it has only 2 MiB of such repeats on the way to an operator. [The design](../first-copies-first.md) has the options.

**Test.** `uploads_that_wait_in_a_stall_leave_their_token_room_for_new_ones`, on real nodes.

**Cost.** A gateway with over about 180,000 waiting reports for each 8 MiB of its share sends the oldest again sooner than after 60 s.
