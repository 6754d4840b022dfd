# unusable-copy-of-keys: a worker vouched for keys that it could not use

**Fixed.** If the new keys reached a worker on another machine with the wrong owner or mode, or only in part, the rotation or ceremony went on, and the epoch could begin with that worker unable to serve it.

**How it showed.** On real nodes, a copy with mode 644, which a node refuses, had its operator sign.

**Cause.** A worker served the public note that comes with the keys, and never looked at the keys.

**Fix.** It serves the coming epoch's note only while it can read the secrets that the note names (`KeyFolder::has_kept`). The note has a digest of their public keys, which the copy must match. The worker's own key file must be usable too, and be the same operator's.

**Test.** `a_worker_that_cannot_use_its_copy_of_the_keys_is_still_waited_for` fails without the fix. `a_note_of_kept_keys_is_true_only_beside_the_very_secrets_that_it_was_made_for` fails without the digest, and `a_note_of_kept_keys_is_true_only_while_the_worker_could_take_its_seat` without the look at the key file.

**Cost.** The note `kept`, which only the operator's own command reads, has one more field.

**Attack.** At first `has_kept` asked only whether the file could be read as secrets. Another operator's, another epoch's and one that lacked a coalition all passed. The digest mends that.
A second attack replaced the worker's own key file, as a copy of the whole folder does. With one that others can open, the worker vouched for keys with which it could take no seat. That is mended.
With real nodes and a far worker, a `rotate` that was killed after its note and run again made the same note, and finished.
A third attack flipped each bit of the key file, the secrets and the note, cut each at every length, gave each every mode, and replaced each by nothing, a folder and a link.
In all 7,587 cases the worker vouched with the true note just when it could read its secrets for the committee. No node was run.
