# Two anchors

**Current.** An anchor knows that it has run without a break. It cannot know that its node has used no other. So [an earlier anchor could vouch falsely](bugs/bug-second-anchor-gives-two-totals.md). There are three ways there, and each has its rule.

## A spare that the record does not know

Five peers noted the spare, so one honest peer of any four knows. One is too few to be believed, since liars could then keep every node out. But it is enough not to be counted.
The difficulty is to remember which peer that was, once the claim has overwritten its note.

| where to remember it | why not, or why |
|---|---|
| In the process. | A restart forgets it. |
| In the node's record. | That goes back with a restore, and needs a new format. |
| The peer keeps the life before. | A new format and a new message, and the second reboot pushes the spare out. |
| Break the anchor's cell before any such claim. | One liar can then take the anchor away from any node that reboots. |
| **Claim the life's complement at that peer.** | Chosen. The peer stores it like any life, so no format changes, and it lasts through any number of boots. |

Such a note counts towards five, and not towards four and the anchor. Once five have noted the node, and the intervals that were open at its start are over, it begins the anchor's cell anew and claims its plain life everywhere.
Our first design broke the cell as soon as five had answered. Two liars and one slow honest peer could then have cost the node the very interval in which it needed its anchor.

## A spare that the record does know

A copy of the spare's files has both lives, so no peer names a stranger, and the first anchor names a life that the record has had. So no boot since that life's may have used another anchor.

| rule | why not, or why |
|---|---|
| The anchor names the life of this boot or of the last. | A node that [boots twice](bugs/bug-second-reboot-stalls.md) without writing to its anchor in between is not vouched for. |
| It names any life since the last move or change of address. | A clone takes itself for a reboot, and one address can lead to two anchors. With any own life accepted, such a clone contradicted itself in 4 plans of 4. |
| **A boot begins its life only once it has read its anchor. If that is as it was left, the life takes the upper half of the last one.** | Chosen. The anchor must name a life whose half all later boots share. No format changes. |

## One machine, two anchors

A restart with another anchor kept its life, so a snapshot from before looked up to date to peers and to the first anchor alike. A new life alone would not do: four peers would note it, and four others, of whom only the liars are the same, would clear the snapshot.
So the change counts as a move, which five must note. To decline an anchor, or to get a first one, is such a change too.

The anchor is known by its address. Its store's name would make every wiped anchor a move, and that restart must go on beside two absent operators. The record keeps half a hash of the address in place of half the machine's hash, so its format stays. A record of an earlier program takes on its present anchor silently.
