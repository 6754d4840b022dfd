# starved-uploads: an upload that was still unread 3 s after the cutoff was late

**Fixed.** If a node ran but was too busy to read a gateway's connection within 3 s of the cutoff, the uploads that still lay in it were late there, though they had come on time.

**How it showed.** It was what was left of [paused-uploads](bug-paused-uploads.md). With the server's thread held up while marks went on being set, all but the first few of 80 uploads were dated after the mark that they had come before.

**Cause.** A gateway can fill its sockets with what is slow to parse, and no sender may move the deadline. So the wait has a limit, and that was time by the clock, which the machine can use up as well as a sender.

**Fix.** `crates/service/http/src/quota/effort.rs`. A connection now keeps its mark until 3 s of *effort* have been spent too. That is the processor time of all the server's threads, and the time for which that connection has slept.
Those are the two things that a sender can use. Waiting for a thread, or for the machine, counts for nothing. Tokens share the effort by their turns.

A limit for each connection or token was rejected, since each further one would add to the wait. Some limit must stay, or a sender could move the deadline.

**Test.** `a_body_keeps_its_mark_however_long_the_server_is_starved`, which is the first reproduction and failed before, and `time_in_which_the_thread_does_not_run_is_not_held_against_a_connection`.
`bytes_that_are_slow_to_parse_keep_a_mark_for_three_seconds_of_the_processor` and `a_sender_that_never_quite_looks_idle_keeps_a_mark_no_longer` fail without the limit.

**Cost.** One system call for each turn of a connection. On a machine with time to spare, admission ends no later than before. On one whose `http` threads get a tenth of a core, a hostile gateway can hold it for 30 s, where that was 3 s.

**Attack.** Only read, and its tests run under load. No way was found to hold a connection that is neither processor time nor sleep. Tokens and connections add nothing to the limit.
A connection that is 64 marks behind, which is 16 s, can miss the cutoff's mark. It then counts as one that [stood still](bug-unmarked-late-upload.md).
