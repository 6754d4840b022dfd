# A notice too short for a mesh let a handover take the room of readings

**Fixed.** With a notice of 1, fetches of a handover filled a gateway's link. 30 of 266 readings were lost, and no meter had it after two intervals.

**Found by** [the trials of meshes on real nodes](../meshes.md#on-real-nodes).

**Cause.** A handover takes each meter as many bytes as 45 readings, and the notice is the time over which a mesh spreads them. The ceremony fitted the window and the cutoff to the link, and never looked at the notice.

**Fix.** It refuses a notice in which the link cannot carry twelve times what `gridsum mesh` plans for an interval. That is 6 intervals for the manual's mesh. No default is below 12, so only a `--notice` can be refused.

**Test.** `a_plan_makes_room_for_the_fullest_mesh_or_is_refused`. The shortest notice that is allowed was not played on real nodes.

**Cost.** A committee that already has such a notice cannot name that link in a later ceremony. It must split the mesh.
