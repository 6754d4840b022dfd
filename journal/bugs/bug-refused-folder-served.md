# refused-folder-served: the mirror serves a data folder that its node has refused

**Fixed.** A node refused another deployment's data folder, but its mirror went on serving that deployment's totals. A folder from an earlier program was not refused at all.

**How it showed.** In an attack on [other-deployment](bug-other-deployment.md). The node exited, and the old totals still got a 200.

**Cause.** A mirror serves what it has while its node is down, and does not read the committee file. Earlier programs left no label.

**Fix.** A node that refuses a folder leaves the file `public/refused`, and the mirror answers all of `/v1/` with 503 until a start accepts the folder. With no label, the node goes by the first committee in the public folder.
Until the node has once been started with the new committee file, the mirror cannot know.

**Test.** `the_mirror_of_a_node_that_refuses_another_deployments_data_serves_none_of_it`, which fails without the fix.

**Cost.** A start with a wrong committee file silences the mirror until the next start with the right one.

**Attack.** Only read. An honest folder has its own first committee, so it is not refused. A start that merely cannot list the folder also leaves `public/refused`, until the next start that can.
