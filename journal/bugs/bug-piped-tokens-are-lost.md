# A gateway lost the tokens that came through a pipe

**Fixed.** With `--tokens` naming a pipe, a gateway had no tokens for the next committee, and so got no receipts after a handover.

**Found by** an independent reading of the fixes to gateways.

**Cause.** The file is read again for each committee, and a pipe is then empty.

**Fix.** What is no regular file is read once.

**Test.** `a_gateway_keeps_the_tokens_that_came_through_a_pipe_across_a_handover`.

**Cost.** None. Such a gateway needs a restart for a newcomer's token.
