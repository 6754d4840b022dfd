# handover-leaves-workers: a rotation was adopted before remote workers had its keys

**Fixed.** The monthly rotation was adopted although two operators had not yet copied the new keys to their workers on other machines. From the handover on, one crash stopped all totals.

**How it showed.** Five operators signed for the handover, and people had the three hours of notice to copy the files.

**Cause.** A handover waits for no member that stays, or one that is down would have a veto.

**Fix.** A rotation needs every member's signature anyway. So `gridsum ceremony rotate` gives its own only once each of the operator's workers serves the file `kept`, which comes with the copy of the new keys.
Sending the secrets over the workers' link was rejected, since a thief of an operator's identity could then call as a worker and be given each new epoch's.
A ceremony with a roll call was not covered: that is [ceremony-leaves-workers](bug-ceremony-leaves-workers.md).

**Test.** `a_rotation_waits_until_a_worker_on_another_machine_has_the_new_keys` fails without the fix. In the first reproduction the rotation now waits, and the old epoch goes on.

**Cost.** A rotation waits for every worker of every operator. An operator with workers elsewhere copies its files twice: the keys before it signs, and the committee file after. A mirror serves one more file of a rotation.

**Attack.** Only read. `kept` names the committee, so one that is left from an earlier try does not pass. No road was found.
