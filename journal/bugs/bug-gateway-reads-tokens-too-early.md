# A gateway kept the tokens and authorities that its files had at a committee's announcement

**Fixed.** It now takes any change of them until that committee is in charge, and afterwards while requests fail.

**How it showed.** An independent test of the clients found it. Three newcomers' tokens were added between the announcement and the handover. None of 884 readings of the new epoch got a receipt, and beside two dead operators too few were counted for a total.

**Cause.** A meter's request for the time made the uploader to the announced committee, and that was kept for good.

**Fix.** The files are read whenever the gateway asks for handovers, which is at least once a minute. The uploader that is in use is replaced only if some requests fail and the other operators keep their tokens and authorities, since a file may be half written. One that is replaced gives up its parcels, so that their meters send them again. The first version of the fix kept them for two minutes, which the test caught.

**Test.** `a_gateway_takes_the_tokens_that_it_is_given_after_the_announcement`.

**Cost.** None.
