# ceremony-leaves-workers: a handover after a roll call can leave a worker without keys

**Open.** After a ceremony with a roll call, nodes hand over even if a member that stays has not copied the new keys to a worker on another machine. That member is then one of the two faults. Copy the keys as soon as the ceremony ends: `GridsumSecretsMissing` pages during the notice.

**How it showed.** It is what is left of [handover-leaves-workers](bug-handover-leaves-workers.md).

**Cause.** A handover waits for no member that stays, and only a person carries keys between an operator's machines.

**Tried.** Waiting for every member cured it, and let one that is down stop a handover. The wait that mends a rotation does not fit, since a ceremony may be held by files, offline, and for workers that do not run yet.

**Test.** `no_epoch_begins_while_an_honest_members_worker_lacks_its_keys` is expected to fail.

**Cost.** None yet.
