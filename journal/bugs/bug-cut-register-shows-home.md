# A register that was cut at a line's end gave a depot cover again

**Fixed.** A meter that the register has disowned stays so until a whole line speaks of it, or the roster drops it.

**Found by** an independent test of d9c22dcf.

**How it showed.** 49 meters were `removed` in every register, and their district was refused. Then the shared export stopped at a line's end. The nodes took it, the alerts ended, and the total of those 49 and one home was published: that home's 777 Wh.

**Cause.** Any file that parsed replaced the snapshot. Only meters that were newly disowned were guarded, and a missing line acquitted its meter.

**Fix.** Before a reading becomes the snapshot, each meter that the last snapshot disowned, or that the node had accepted as disowned, is entered as removed unless the reading has a whole line for it. The accepted ones have a copy beside the keys, so this outlasts a lost data folder. Rows are still confirmed by the reading alone. A mass that waits for a person is not carried on: it was at first, and a tester showed that a bad export then outlasted its remedy.

Refusing a register that lacks 1% of the roster, as `roster sync` does, would miss a depot at the file's end, and some registers rightly cover only a part.

**Tests.** `a_register_that_is_cut_at_a_lines_end_acquits_no_meter_and_a_whole_line_does` and `a_bad_export_leaves_no_meter_disowned_that_the_last_good_one_lacks`.

**Cost.** A second copy of the register in memory, 24 bytes a meter, while it lacks such lines. Deleting a wrong line no longer clears its meter: correct it.
