# other-deployment: a node takes another deployment's data folder for its own

**Fixed.** Nodes that kept their data folders after a new first ceremony served the old totals as new ones, and rejected good readings.

**How it showed.** Eight seconds before an interval closed, the CSV gave it a pilot's 26,349 Wh. Sixty good readings got signed rejections.

**Cause.** Nothing in the data folder said whose it was, and intervals have the same numbers in every deployment.

**Fix.** The first start leaves an empty file whose name has the worker's number and the first committee's fingerprint. A node, and `gridsum node --check`, refuse a folder with another's.

**Test.** `a_node_refuses_the_data_folder_of_another_deployment`, which fails without the fix. In the first reproduction the nodes now refuse to start.

**Cost.** One more file. A node that was first started with a wrong committee file needs an empty folder, as the runbook already said.

**Attack.** Run: the node refused, but its mirror went on serving the old totals. That, and folders with no label, are [refused-folder-served](bug-refused-folder-served.md).
