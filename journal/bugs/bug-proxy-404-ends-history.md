# A proxy's 404 passed for an operator's denial

**Fixed.** Proxies that had lost their route, or one before the reader, could end a history early, or hide a handover or a calendar. `gridsum history` then exited with 0.

**Found by** a search for siblings of [the same fault in `follow`](bug-python-follow-trusts-proxy-404.md).

**Cause.** The Rust reader took any 404 for a denial, and so did Python for adoptions and handovers.

**Fix.** A denial needs the `detail` that a node gives. The page demanded JSON already. The tests' stand-ins for operators now deny as nodes do.

**Test.** `proxies_that_have_lost_their_route_end_no_history` and `test_proxies_that_have_lost_a_route_deny_no_amendment_and_no_handover`.

**Cost.** A proxy must pass on the body of a node's 404.
