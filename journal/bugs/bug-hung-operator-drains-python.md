# A hung operator drains Python of files

**Open.** Each call of the Python client leaves a thread and a socket for each https operator that hangs, until `timeout_s` has passed. Beside two, call 513 of a loop failed with "Too many open files". Give a short `timeout_s`.

**Found by** an independent test of the clients, in 2 runs of 2.

**Cause.** `Limit` learns of the socket only when the response is read, so it cannot end a handshake.

**A fix to try.** Watch the socket from its creation. Do not demote an operator for a true 404, which now puts the hung ones first.

**Test.** `test_a_handshake_that_hangs_ends_with_its_call`, which is expected to fail.
