# stale-sockets: a meter with a new address never reported again

**Fixed.** After an outage from which its machine came back with another address, `gridsum-meter run` sent nothing more until it was restarted.

**How it showed.** After an outage of three intervals, a restarted meter had 8 of 8 readings saved, and the one beside it none.

**Cause.** Sockets were closed only when the device was idle, and one with a backlog never is. They kept their old source address, and the old answer from DNS.

**Fix.** A server's sockets are made anew after 30 s without an answer, and after a send that fails. The former ones are still listened to, so a slow link loses nothing. If the name cannot be resolved, the old addresses stay.

**Test.** `a_long_silence_has_the_name_resolved_anew_and_loses_no_late_answer` fails without the fix. In the first reproduction both meters now have their readings saved.

**Cost.** A look-up in DNS every 30 s for each silent server, and up to twice as many sockets.

**Attack.** Only read. A slow look-up holds up only the server that was silent.
