# unfinished-headers-fill-mirror: half a block of headers held 143 KiB

**Fixed.** A stranger with a few addresses took a mirror to gigabytes, with requests whose headers never ended.

**How it showed.** 12,000 connections each sent 470 fields and no end of the block. The mirror grew by 1,687 MiB.

**Cause.** The library parses what has come and waits for the rest. No request exists yet, so nobody was charged.

**Fix.** A request's headers must come in one frame, which the 16 KiB that are allowed always fit. Buffers that a long frame has grown are charged to
a pool. A mirror takes 16,384 connections at most. Gateways, the office and nodes have the same check.

**Test.** `headers_in_several_frames_end_a_connection` fails without the fix. In the first reproduction the mirror now grew by 5 MiB.

**Cost.** A mirror ignores a higher `limits.connections`. Its readers had only 4,096 places before too.

**Attack.** The same bytes in another kind of frame did the same harm: [half-promise-fills-mirror](bug-half-promise-fills-mirror.md), now fixed.
