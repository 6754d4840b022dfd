# Readers of 3acd3b40 stopped in an upgrade that kept to the changelog

**Fixed.** The changelog let the old `roster sync` run beside new nodes. If it handed in a row just as an overlap ended, the nodes carried that row with tag 6, and the old sync, auditor and office stopped there until they were upgraded.

**Found by** an independent test of the upgrade, on real processes.

**Cause.** The step named only rows that wait for approval. But [any row is carried](../carried-rows.md) that another change overtakes.

**Fix.** The step is now to hand in no row until all readers are upgraded. No code changed: the break is that of carried rows, and a switch to hold them back would exist only so that old programs run.

**Test.** None of the project's own, since it takes the older programs. The finder's control, in which no row is overtaken, passes.

**Cost.** The roster stands still during that upgrade.
