# old-key-wedges-node: a copy of rows with the utility's old key wedged a node

**Fixed.** Whoever had the utility's old key and its new one could leave rows with a node that was about to miss a handover. That node never took part again.

**How it showed.** The node came back, fetched every total, and was restarted twice. With one other node of four down, no total came in 180 s.

**Cause.** An amendment's digest leaves out its signature. The node had a copy under the adopted digest, so it fetched nothing, and the history refused that copy for ever.

**Fix.** When totals adopt a run, copies whose warrant fails under the newest committee are dropped, with their files, and fetched again.

**Test.** `a_copy_of_adopted_rows_with_the_utilitys_old_key_is_fetched_again` fails without the fix. The first reproduction, on four real nodes, now passes.

**Cost.** One more check of a signature for each adopted amendment.

**Attack.** Only read. The danger would be that every signer holds only the old copy, and all drop it. A node that follows the handover drops the old application and its rows before it signs again, so signers hold good copies.
