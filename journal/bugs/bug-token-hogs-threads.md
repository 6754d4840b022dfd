# token-hogs-threads: one token took a turn for each of its connections

**Fixed.** On a node with one core, one gateway's token could keep another's uploads unread until they were told `late`.

**How it showed.** 2,800 connections each sent 126 kB of empty frames, and all 60 readings of an honest gateway were late.

**Cause.** Every connection was an equal task, and read without limit in one turn.

**Fix.** At most eight of a token's connections wait for a thread, and the rest wait for those. A turn reads 16 frames. Connections on probation share
eight such places, in the classes in which they are screened.

**Test.** `a_token_with_many_busy_connections_gets_only_a_few_turns_ahead_of_another` counts turns, and fails without the fix. The first reproduction
was run again with four cores, and with empty pings, since its changes of settings now end a connection. All 60 readings counted in each of three
intervals.

**Cost.** Each turn of a connection yields once more to the runtime, which was not timed.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.
