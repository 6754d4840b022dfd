# A node relabelled a data folder that it then refused

**Fixed.** A folder gets the new format's label only after the node has accepted its settings, its keys and the folder's owner.

**Found by** an independent test of the operator's tools.

**How it showed.** A new node with a wrong `data_dir` refused an older build's folder, whose label had by then gone from 3 to 4. The folder's own program then refused it too.

**Cause.** Locking, checking and relabelling were one step, which came first.

**Fix.** `data_dir::take_over` is a step of its own, just before the store is opened.

**Test.** `another_workers_folder_of_an_earlier_format_keeps_its_label` failed before the fix. The first case now passes on real processes.

**Cost.** None.
