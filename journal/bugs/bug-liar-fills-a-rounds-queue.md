# A liar's messages could take gigabytes while a round was held up

**Fixed.** What waits for a round is bounded in bytes, and a request for the ids of too many batches is junk.

**Found by** an independent review of the code.

**How it showed.** On one worker whose round took no messages, as during a replay. It did not show on real processes: a liar sent such requests to a node whose disk hung, in two runs, and no node reached a gigabyte. The second run was short of CPU, and we do not know that the round was held up in either.

**Cause.** A round's queue held 256 messages of any size, and the inbox freed a message's room once it was there. A `WantIds` of half a million empty lists takes 2 MB on the link and 12 MB in memory, and was not known to be overlong.
Any other long message could take 512 MB that way.

**Fix.** A message enters only while 16 MiB would hold the queue, were all in it as long. So all of them take about 100 MB at most, beside one more from each peer. An overlong one counts eightfold, and its sender loses its link for a while.

**Test.** `a_peer_can_queue_only_megabytes_for_a_round_that_is_held_up` fails without the fix.

**Cost.** Long replies wait in their sender's own queue while eight are with the round.
