# A hung operator drains Python of files

**Fixed.** Each call of the Python client left a thread and a socket for each https operator that hung, until `timeout_s` had passed. Beside two, call 513 of a loop failed with "Too many open files".

**Found by** an independent test of the clients, in 2 runs of 2.

**Cause.** `Limit` learns of the socket only when the response is read, so it cannot end a handshake.

**Fix.** The socket is watched through its handshake. An operator whose packets are dropped did the same before there was any socket to watch, so at most 16 threads now connect to one host at a time. The others end with their calls.

**Test.** `test_a_handshake_that_hangs_ends_with_its_call`, which was an expected failure, and `test_an_operator_that_is_cut_off_holds_few_threads`.

**Cost.** When such an operator comes back, it may stay unused until one of those 16 tries ends.
