# With the newest committee file, `calendar propose` left an earlier calendar unsigned, and billing stopped

**Fixed.** `calendar propose` knows every committee since the first, whichever file it is given.

**Found by** an independent test of the operators' tools.

**How it showed.** The utility got a new key while a period of an earlier standing file was not yet stated. `propose` said that all was published. Meters refused that period, and were called for no later one: 0 kWh were billed for 140 and 504.

**Cause.** A reader passes over calendars that its file's committee and later ones cannot verify. Those are just the ones to be signed again.

**Fix.** With a file of a later epoch, it fetches the history, as the office does. That trusts retired keys no further than the first file did, and nodes sign again only what they hold as published.
The same slip would have let [a restored office](bug-empty-database-passes-for-new.md) see no calendar, and pass for new. It asks in the same way.

**Not done.** `calendar list` still shows only what its file can verify.

**Test.** `the_newest_committee_file_hides_no_calendar_from_the_utility_or_from_a_restored_office` fails without it. The script passes.

**Cost.** With such a file, each run downloads the history of amendments, and needs a quorum to say that it is whole.
