# ceremony-leaves-workers: a handover after a roll call could leave a worker without keys

**Fixed.** After a ceremony with a roll call, nodes handed over even if a member that stays had not copied the new keys to a worker on another machine. That member was then one of the two faults.

**How it showed.** It is what was left of [handover-leaves-workers](bug-handover-leaves-workers.md).

**Cause.** A handover waits for no member that stays, and only a person carries keys between an operator's machines.

**Fix.** `ceremony join` and `ceremony sign` now wait as a rotation does: an operator gives its signature only once each of its further workers serves the note that comes with the new keys. A committee file needs every signature anyway, so nobody gains a veto.
Only workers that the operator has now and keeps are asked, since new ones start from a copy of the finished folder. The first worker's folder is taken to be the command's own. An operator that is offline, or whose worker is down, copies the keys and says `--keys-copied`.

**Test.** `no_epoch_begins_while_an_honest_members_worker_lacks_its_keys` was the expected failure. It now copies the keys only if the ceremony waits for that, and then needs the far worker for a total. It fails without the fix.
`an_operator_that_cannot_ask_its_workers_signs_on_its_own_word` tests the flag.

**Cost.** A later ceremony waits for each operator's further workers. Where those have a private authority, `join` and `sign` need `--ca`. No format changes.

**Attack.** [A copy that the worker cannot use](bug-unusable-copy-of-keys.md) passed for a good one, in rotations too. That was run, and is fixed. A crash during the wait, and a rotation's note beside a ceremony's, were only read, and showed nothing.
