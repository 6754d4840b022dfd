# record-from-a-spare: the copy in memory overwrites a newer record

**Fixed.** A node that had served from a spare machine, and returned with its key folder to one that had stayed up, forgot what it had done there, and could vote again.

**How it showed.** In an attack on [forgetful-node](bug-forgetful-node.md). The spare began from an old backup of the keys, so its record had the lower serial number. The first machine took it for an old one, and replaced it by its copy.

**Cause.** Serial numbers order the versions of one machine's record, and say nothing of another's.

**Fix.** If the file demands anything that the copy does not, the node keeps the demands of both, and is in doubt as after a boot.

**Test.** `a_record_that_comes_back_from_a_spare_machine_is_not_taken_for_an_old_one`, which fails without the fix.

**Cost.** A record that goes back to before a `rejoin` needs another.

**Attack.** The fix held only while the spare's serial number was the lower. With a higher one the copy's demands were dropped, and with exactly one more the node was not even in doubt, so it could vote again.
Now the file counts as a later version only if it has all that the copy has. `nor_is_it_taken_for_a_later_one_however_many_writes_it_has_had` fails without that.
`a_copy_that_is_behind_by_a_rejoin_or_a_finished_interval_undoes_neither` guards a crash between the two writes.

**Second attack.** A spare that began from a backup of the data too, and whose log stayed no longer than the first machine's, demanded nothing new. Its record passed for an old one or for the next, and the node was not in doubt.
Now the record names the [life](bug-ran-elsewhere.md) that last wrote it, and one that the copy does not know means doubt. `a_record_from_a_spare_machine_shows_even_if_it_demands_nothing_new` fails without that.

**Third attack.** By reading only. Each order of the two serial numbers ends in doubt if the file names a life that the copy does not know. Nothing was found.
