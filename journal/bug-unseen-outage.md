# unseen-outage: a meter that is not told of an outage still signs 0 Wh

**Open.** Whoever switches off 49 neighbours reads a home in the total, if their meters run on and are not told. Home Assistant, CSV and some telegrams never tell. Power the reader from the home's own supply, so that an outage stops it.

**How it showed.** It is what is left of [switched-off](bug-switched-off.md). It also holds if every telegram that tells is kept from the meter, or if a power failure is counted while the program restarts.

**Cause.** In the registers alone, a home that is switched off looks like one that uses nothing.

**Tried.** Nothing was built. A meter could sign nothing when no register has moved. Who reported is public, so that would show everyone which homes are empty, and a second of supply would defeat it.

**Test.** `a_home_that_is_switched_off_unseen_gives_no_reading` is expected to fail.

**Cost.** None.
