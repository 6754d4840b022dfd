# handover-leaves-newcomer: a handover did not wait for its newcomer

**Fixed.** A newcomer that first started after its epoch had begun sat out the open intervals. Beside two crashes, totals stopped until a person ran `gridsum rejoin`.

**How it showed.** Five honest nodes were connected, and no total came in 60 s. The simulator had met this with seed 1,000,000,004, and had been taught to give the command.

**Cause.** Nodes signed for a handover with up to two newcomers unready. A late one cannot be told from a machine that was rebuilt from a backup.

**Fix.** A handover waits for every newcomer, and for no member that stays. The simulator gives no `rejoin` to a newcomer any more, times a handover from the newcomer's start, and asks for none once the newcomer is gone for good.
In the case `late-newcomer` of the check, the old committee goes on until the newcomer starts. That is stopped after the adoption, and returns three intervals into its epoch, just before two others fall silent.

**Test.** `a_handover_waits_for_every_newcomer_and_for_no_member_that_stays` fails without the fix. The first reproduction and the seed now pass.

**Cost.** A newcomer that never starts keeps its handover waiting, as it could have blocked the ceremony. The remedy is the same: a ceremony without it.

**Attack.** Only read. A newcomer that lies can hold its handover, and no rotation starts while that is approved. A ceremony without it ends both. That breaks two promises, and is open as [newcomer-holds-handover](bug-newcomer-holds-handover.md).
The simulator excuses only the handover, only once its newcomer is dead for good, and times rows as before.
