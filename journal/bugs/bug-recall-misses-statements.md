# recall-misses-statements: a meter dropped statements that a restored office lacked

**Fixed.** After a restore, a statement with a receipt could still be lost for good, although its meter held it when the office came back.

**How it showed.** With later weeks due, a meter was never called for the first that it held. And a meter with six statements dropped the oldest at its next new one, without sending it again.

**Cause.** The fix of [restore-loses-statements](bug-restore-loses-statements.md) looked at the office's last six periods, and not at the meter's. It also left to chance whether an old period was called before a new one pushed it out.

**Fix.** The office looks at the last six periods that the meter is past. A meter sends a statement once more before it makes room, and makes none unless the office signs for it or refuses it. A gateway that lies can play back the old receipt, so this guards only against accidents.

**Test.** `a_meter_is_called_again_for_its_own_last_periods_however_many_are_due` and `a_statement_is_sent_once_more_before_it_makes_room_for_another`. Each fails without the fix.

**Cost.** From its seventh statement on, a meter sends each twice: 520 bytes and two writes more. The office verifies twice as many, and stores no more.

**Attack.** Read, and not run. The office answers each old statement with a receipt or a refusal unless its database fails, so the repeat holds up no new bill. A call that leads to no statement, such as a forged one, cost a full meter its repeats and their writes in that session, [until that was fixed](bug-forged-call-repeats-statements.md).
A batch of enquiries takes one query for each period that they name, which a stranger can choose. `a_statement_without_a_receipt_is_never_forgotten` was changed, and is as strict: it still demands an exact count for each week, and none is 0.
