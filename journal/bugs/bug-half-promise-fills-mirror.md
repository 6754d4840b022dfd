# half-promise-fills-mirror: half a promise to push held 144 KiB

**Fixed.** A stranger with a few addresses took a mirror or a gateway to gigabytes, with promises to push whose headers never ended.

**How it showed.** The reproduction of [unfinished-headers-fill-mirror](bug-unfinished-headers-fill-mirror.md) was run after its fix, with `PUSH_PROMISE` in place
of `HEADERS`. 6,000 connections sent 13 MiB, and the mirror grew by 847.

**Cause.** No client may push, but the library parses a promise's headers to their end before it says so. The check of frames knew only of `HEADERS`.

**Fix.** Both servers close the connection at the head of such a frame. The library's decoder has no third kind of frame with headers.

**Test.** `half_a_push_promise_never_reaches_the_library`, for each server, fails without the fix. In the first reproduction the mirror now grew by 2 MiB.

**Cost.** None.

**Attack.** Read, and not run. No honest client sends such a frame.

**Attack by running.** A real mirror got 14 kinds of frames on 300 connections each: unfinished headers, continuations, padding, half frames, oversized and unknown ones, resets, pings, priorities, stalled requests and tiny bodies. It came to 145 MiB at most. One reader's request, just after the resets, got no answer in 5 s on busy cores. The other 13 were answered.
