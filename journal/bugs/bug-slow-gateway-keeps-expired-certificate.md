# A slow gateway kept a certificate that had expired

**Fixed.** A gateway whose clock was slow accepted an operator's expired certificate, and went on sending it tokens and reports after the operators had corrected that clock.

**Found by** an internal review, once. The test then showed it.

**Cause.** Certificates are checked only in a full handshake. Connections lasted, and new ones resumed their sessions.

**Fix.** Setting [the time for certificates](../time-for-certificates.md) ends the use of every connection for uploads, and a gateway resumes no session with an operator. It still shows its token in the second or two before that, and its connections for reading handovers last.

**Test.** The end of `three_operators_set_it_either_way_and_neither_replays_nor_two_liars_do`.

**Cost.** A full handshake for each new connection.
