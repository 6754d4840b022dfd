# The system was `good` without one of its districts

**Fixed.** The feed gave 48,000 Wh as the system's, `good` and with nothing missing, where the saved readings came to 97,000. One district had fallen under 50 meters.

**Found by** an independent test of earlier checks' leads.

**Cause.** Only areas were looked at for missing districts.

**Fix.** The system names each district with meters that its total does not cover, and is then `partial`. It keeps its series in Prometheus, since one district that is always too small would otherwise empty every dashboard.

**Test.** `test_the_system_names_the_district_that_its_total_lacks`, which fails without the fix.

**Since then** a district that is too small ever to have a total [leaves the system `good`](../estimates-in-the-feed.md), and is still named. A dark one makes it `partial`.

**Rerun.** A copy of the case that first showed it passes. It differs only in giving the ceremony `--no-anchor`, which is now needed.
