# signers-restored-together: three restored key folders vouch for each other's calendars

**Open.** If three honest operators' key folders go back in time, a machine is restored with its memory, or one passes for a first start, two liars and the utility can get a second calendar published for a period. That also takes three honest operators whose standing file or prices make the second. After a restore, change neither for a period that has been proposed.

**How it showed.** It is what is left of [restored-signer](bug-restored-signer.md) and [two-signers-restored](bug-two-signers-restored.md).

**Cause.** A calendar needs three honest signers, and all of them may have forgotten it. A process that resumes with its memory does not ask its peers again. Nor does a key folder from before the first start, if the four peers that answer first know no earlier life of it, or lie.

**Tried.** A node that has booted now hears all six peers, which cures two restores. **No fix is left to try** while a blackout and two faulty operators need no person:

- *Three restores.* No honest party knows of the first calendar. Every disk and every answer is as after a power cut, after which the seven must go on.
- *A restore with its memory.* The process sees what it would see had it never stopped. It would have to hear its peers before each approval, and two silent operators would then stop all calendars.
- *One that passes for a first start.* It sees what a true first start sees beside two absent operators, which [must sign](bug-silent-peers-stop-calendars.md).

A second copy of the notes in the data folder was not built. A restore of the machine takes both back, and a calendar that is published is kept there already.
A meter still answers only one calendar for an interval.

**Test.** `three_nodes_whose_key_folders_have_gone_back_do_not_vouch_for_each_other` is expected to fail.

**Cost.** None.
