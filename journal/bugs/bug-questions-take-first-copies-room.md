# questions-take-first-copies-room: requests for the time and for handovers filled the sockets of first copies

**Fixed.** While a node was paused, honest meters' requests for the time and for handovers took the room that is kept for first copies of reports. No lost reading was played.

**Found by** an internal review of d9c22dcf.

**Cause.** [The kernel's steering](bug-long-pause-overflows-socket.md) knew the kind of a request only in a `FETCH`. Meters send these as confirmable `POST`s of 297 to 1,045 bytes, and repeat them just when no receipt comes. The test had sent them as a `FETCH`, which no meter does.

**Fix.** The program reads the kind in a `POST` too. To have meters mark the requests would have left out those that are already installed.

**Test.** `questions_about_the_time_and_handovers_take_no_first_copys_room` fails without the fix.

**Cost.** Three instructions for such a datagram.
