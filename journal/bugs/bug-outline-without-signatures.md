# outline-without-signatures: one liar kept a wiped node from ever catching up

**Fixed.** A node that [skipped a history](../skipping-history.md) with a new epoch in it stopped at the announcement or the handover, and had no round for the present. The liar could do the same after each restart. Beside two faulty operators, no totals would come.

**Cause.** The digest of an announcement or a handover leaves out the members' signatures. A liar's outline had the true proof and certificate, and a committee file without those signatures.
The node took it by its digest, and the history refused it. Before an adoption, only copies with a wrong signature of the utility's were dropped. So this one stayed, and nothing seemed to be missing.

**Fix.** Before an adoption, each copy gets the check that a fetched one gets. One that fails is dropped, and fetched from `f + 1` peers.

**Test.** `a_change_that_a_liar_sends_without_its_signatures_is_fetched_again`. Without the fix, the node stood at interval 1,150 of 1,200 after 30 s beside two honest peers.
