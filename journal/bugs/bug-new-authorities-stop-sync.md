# Running readers never learnt an operator's new authority

**Fixed.** After the runbook for a new authority, `roster sync --follow` never reached that operator again. With two others down, it enrolled nobody.

**Found by** an independent test of the operators' tools.

**Cause.** Only gateways read `--ca` again. The feed, the auditor and the office had the same fault.

**Fix.** Every reader looks in the file again while it lacks the authority that a signed card names. That trusts nothing new, since the card has its hash.

**Test.** `an_authority_that_is_added_to_the_file_later_is_trusted_for_its_own_operator_alone`.

**Cost.** One read of a small file for each request to such an operator.

**Rerun.** The case that first showed it passes.
