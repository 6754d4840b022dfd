# pieces-crowd-out-uploads: a stranger could fill a gateway's link with pieces of a handover

**Fixed.** A gateway answered every request for a piece of a handover at once, so a stranger could take as much of its way out as it cared to send, while readings waited to be uploaded.

**How it showed.** By reading, after [starved-handover](bug-starved-handover.md). The test then drew 64 pieces for 64 requests from a gateway whose uploads were stuck. No link was filled.

**Cause.** Datagrams do not slow down on a full link, and uploads do. A gateway sends seven times what it takes in, so its way out fills first.

**Fix.** While an upload has waited a second for the link, and for 10 s afterwards, one request for a piece in 16 is answered. That is a share, and no allowance that a stranger could use up. A meter asks again, and has the notice in which to do it.

**Test.** `pieces_give_way_to_uploads_that_wait_for_the_link` fails without the fix.

**Cost.** A meter that fetches a handover by datagrams needs more tries at a gateway whose uploads are stuck.

**Attack.** The count could be gamed, and left no meter a whole handover: [share-starves-handover](bug-share-starves-handover.md), which replaces it with lots.
