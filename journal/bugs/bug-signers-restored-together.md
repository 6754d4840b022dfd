# signers-restored-together: three restored key folders vouch for each other's calendars

**Fixed.** If three honest operators' key folders went back in time, a machine was restored with its memory, or one passed for a first start, two liars and the utility could get a second calendar published for a period.

**How it showed.** It is what was left of [restored-signer](bug-restored-signer.md) and [two-signers-restored](bug-two-signers-restored.md). Real processes showed it in the check's case `calendar-restored-three`.

**Cause.** A calendar needs three honest signers, and all of them may have forgotten it. No rule in the node can help while a blackout and two faulty operators need no person:

- *Three restores.* No honest party knows of the first calendar. Every disk and every answer is as after a power cut, after which the seven must go on.
- *A restore with its memory.* The process sees what it would see had it never stopped.
- *One that passes for a first start.* It sees what a true first start sees beside two absent operators, which [must sign](bug-silent-peers-stop-calendars.md).

**Fix.** The node notes each calendar's period and digest at [its anchor](../anchor-service.md) before its note or its approval leaves, and refuses a calendar of which the anchor knows a rival. It asks the anchor before it consents too,
or the utility's question would lead operators that have heard nothing to note the rival for good. The anchor comes before the key folder, so that a refusal leaves no note. Every 10 s the node gives the anchor any note that it lacks.
All the earlier rules stay, so a node whose anchor has gone back with it is no worse off than before.

**Test.** `three_nodes_whose_key_folders_have_gone_back_do_not_vouch_for_each_other` now has anchors, and passes. Its twin without them, `three_nodes_without_anchors_whose_key_folders_have_gone_back_do_vouch_for_each_other`, still gets the second calendar.
`a_node_that_is_resumed_with_its_memory_neither_consents_to_a_rival_nor_notes_one` and `an_anchor_that_is_new_or_has_lost_its_notes_is_filled_from_the_node` cover the rest.

**Cost.** A read for each consent and approval, a write for each calendar, and 48 bytes at the anchor. It keeps the newest 1,024, and refuses a new calendar for any earlier period. A node whose anchor is away backs no calendar.
An operator that declines an anchor keeps the old risk.
