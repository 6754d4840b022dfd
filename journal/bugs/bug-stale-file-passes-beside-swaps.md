# A file with a stolen key passed `roster sync` while swaps were planned

**Fixed.** A file with a former key is refused whenever that row's turn would be, and no node signs by itself for a key that was ended at once.

**Found by** an independent test of d9c22dcf.

**How it showed.** Four swaps were planned a third of a notice apart, and an export still had one meter's former key. `--follow` first refused it, then took it in place of the sound file, and handed in none of the swaps. Without `--follow` the row was left with the operators. The next `roster change`, for another home, carried it on, and registers that still had the stolen key confirmed it.

**Cause.** The check for former keys looked at the rows that were due or dated, and not at those that were held back. And that check, at the utility, was the only one.

**Fix.** The check comes before turns are given out, so it sees every row.

A file that was sound once can grow stale under the service, when a key is replaced by hand. That line is now left out and named, and the other lines keep their turns. Before, every plan failed.

Nodes have a new objection, for a key that a row with no overlap has ended. Any old file, given to either command, could otherwise bring such a key back beside a stale register. Having `roster change` drop former keys from the rows that it carries would have covered only this path, and would have dropped the old row that a person hands in for a visit that is put off. Asking for approval of every former key would have stopped that same remedy, which is unattended.

**Tests.** `a_file_with_a_former_key_is_refused_though_swaps_leave_that_row_no_turn`, `a_key_that_was_ended_at_once_comes_back_only_by_an_approval_whatever_the_register_says` and `no_node_signs_by_itself_for_a_stolen_key_that_an_old_file_brings_back`.

**Cost.** An earlier `gridsum roster` cannot read the new objection. A key whose meter was moved after its swap also needs approval to come back, since a move has no overlap.
