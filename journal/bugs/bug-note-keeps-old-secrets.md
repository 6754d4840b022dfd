# note-keeps-old-secrets: an old epoch's secrets outlasted their ten seconds

**Fixed.** If one meter on a thin link reported in an epoch's last interval, its relay kept that epoch's secrets for 155 s to 10 minutes after the last total. So did a burst of questions, for up to 90 s.

**Found by** two independent tests of d9c22dcf, which measured 48 to 60 s under short cutoffs.

**Cause.** Secrets are erased once their last round has gone, and [a round stays](bug-note-keeps-round.md) while meters may come for their receipts.

**Fix.** A round of an epoch that is over stays only for the ten seconds that slower peers need. Later questions are answered from the stored list.

**Not chosen.** To erase only the files would have left the same secrets in the round's memory, for as long as before.

**Test.** `a_meter_that_has_taken_a_note_does_not_keep_an_epochs_secrets_beyond_ten_seconds` fails without the fix.

**Cost.** Once for each rotation, a meter that lacks its receipt ten seconds after the epoch's last total must ask a quorum for it, and not one relay. On a full mesh that takes longer. No reading depends on it.

**Attack.** An independent test found that such meters got no receipt at all. A meter on a thin link probes first, and asks for the verdict only after a notice that its ticket key authenticates. Nodes with public lists kept no such keys, which the round's long stay had hidden.
Every node now keeps the ticket keys of past rosters and epochs for as long as their lists, as those with private lists did. They open no reading, and take 24 bytes for each meter, on disk and in memory. `a_removed_operator_and_its_epochs_reports_are_refused` now checks that they are kept.

**Replayed.** Both first tests had all seven erase after 10 or 11 s. The attack's real meter, which had had no receipt, had one 70 s after its link was mended. Its whole meshes were not played again.
