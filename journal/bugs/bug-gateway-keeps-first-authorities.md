# gateway-keeps-first-authorities: a gateway looked for handovers with the authorities of its start

**Fixed.** Once the honest operators had all changed their authorities since a gateway started, it heard of no further handover, and would have sent reports to a retired committee.

**How it showed.** A running gateway's file was given the authority that the cards name. It never asked an operator for the next epoch.

**Cause.** The file was read again for each epoch's uploads, but only once for the questions about handovers.

**Fix.** It is read for each such question. If it cannot be, that of the start is used.

**Test.** `a_gateway_asks_for_handovers_under_an_authority_that_was_added_after_it_started` is the reproduction, and fails without the fix.

**Cost.** A small file is read three times in each interval.

**Attack.** Only read, as `follower.rs` now stands. Each refresh reads the file, asks the newest committee under the authorities of its cards, and shows no token. Nothing was found.
