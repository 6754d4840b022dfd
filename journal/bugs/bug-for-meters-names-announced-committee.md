# for-meters-names-announced-committee: the file for new meters could itself be too early

**Fixed.** `for-meters.toml` now has the committee before the last, where a meter can follow from that.

**Found by** an independent test of d9c22dcf, on real processes.

**How it showed.** A ceremony was held while a rotation was announced. A new meter with its `for-meters.toml` lost 3 of 3 readings, and its error advised that very file.

**Cause.** The last earlier committee was taken to be in charge. But a node notes a committee when it is announced.

**Fix.** Nothing in a ceremony's folder shows which is in charge, and only one committee is announced at a time. So the file has the one before, unless fewer than five of its seven addresses remain to serve the handover. A meter that is given too early a file all the same [is refused](bug-announced-file-loses-readings.md). That can still happen after a ceremony that moves three operators, or after two that both wait.

**Test.** `the_file_for_meters_is_not_of_a_committee_that_may_be_only_announced`.

**Cost.** A new meter usually fetches one handover more, and until then trusts keys that are one rotation older.
