# unpublished-pages-nobody: a node that could publish nothing said that it was ready

**Fixed.** A node that could not write its public folder called itself ready and raised no alert, while its mirror served no new totals.

**How it showed.** With `public/totals` read-only, a real node logged one error and counted 1,170 in five minutes.

**Cause.** Neither readiness nor any rule looked at those errors.

**Fix.** The node is not ready while its last pass over the folder has failed, and says why. `GridsumNotPublishing` pages after three minutes of errors, which covers stubs too.

**Test.** `a_node_that_cannot_write_its_public_folder_is_not_ready`, and a case of `promtool_accepts_the_alert_rules_and_their_tests`. In the first reproduction the node is now unready, and the alert fires.

**Cost.** None. Such a node still acks and votes.

**Attack.** The change was only read, by someone who did not write it. Nothing was found.

**Attack by running.** A real node's public folder was removed, and its folder of totals alone. Within 5 s it was not ready, and said why. Without the folder of adoptions it stayed ready, so that is left to the alert. Prometheus was not run.
