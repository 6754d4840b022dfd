# former-row-takes-place: liars choose the replaced device's reading

**Fixed.** In an overlap, liars could have an old device's report counted in place of its replacement's, which had reached every operator on time.

**How it showed.** Two operators of the simulator passed reports under former rows at once. The old devices read 0, and a total was 77 Wh off.

**Cause.** Such a report waits until the cutoff only if it comes from its meter. One that a lane mentions was fetched at once, took the meter's place, and got the operator's one pass.

**Fix.** A fetched report under a former row is not stored until admission has ended and the meter's own report is verified. It is asked for again until then.

**Test.** `liars_that_pass_a_replaced_devices_reports_early_take_no_place_from_its_replacement`.

**Cost.** One more signature check for a fetched report of a replaced meter, and repeated requests to a peer that passes one early. [A narrower case](bug-two-devices-split-passes.md) led to a design that replaces this fix.
