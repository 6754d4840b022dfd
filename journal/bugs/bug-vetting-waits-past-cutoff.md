# A gateway held each parcel for 10 s while three operators were silent

**Fixed.** Each parcel goes on as soon as three operators have accepted its ticket.

**How it showed.** An independent test under load found it. With three nodes paused, 6,210 of 20,000 readings were uploaded after the cutoff. By reading, the wait also capped a gateway at 10,000 parcels a second, since 100,000 may wait.

**Cause.** `Uploader::vet` waited for five answers to the whole manifest. And with under three operators running, no parcel beyond the first 4,096 passed at all.

**Fix.** Each parcel is settled by itself, so that junk with two spoiled tickets holds up no reading beside it. If no quorum can be reached, a parcel passes that all who answer accept. A worker that failed to answer the last manifest is not waited for. So the cap is 100,000 for each round trip. If five or more fall silent at once, parcels wait for up to 10 s, [and less near the cutoff](bug-five-silent-hold-vetting.md). [The design](../first-copies-first.md) has the options.

**Test.** `a_reading_is_vetted_without_waiting_for_silent_operators_or_for_the_junk_beside_it` and `parcels_that_need_vetting_reach_the_only_two_operators_that_run`.

**Cost.** While a gateway reaches only liars, they can have it upload junk to them.
