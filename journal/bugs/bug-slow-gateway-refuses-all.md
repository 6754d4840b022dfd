# A gateway that started with a slow clock refused every reading

**Fixed.** A gateway that started with a clock that was slow by about the cutoff or more refused every reading as too early. Meters with no other route lost those readings, until its clock was corrected.

**Found by** an independent test of the clients. With a clock 90 s slow, 0 of 44 readings were listed. A step without a restart, or a second route, cost none.

**Cause.** It judged a parcel's interval by its own clock alone, and knew of a step only in memory.

**Fix.** It asks the operators for their signed times when it starts, whenever it asks for handovers, and when a parcel seems too early. The third latest and the third earliest bound the true time, since an honest clock lies beyond each. They are carried along the monotonic clock. Its own clock is believed within those bounds, so two liars cannot move a clock that is right, and the log says when it is outside them.

The same mistake was in every other use of its clock, and those now go by the bounds too:

| use | with a slow clock | with a fast one |
|---|---|---|
| whose signed times meters get | after a rotation, those of the committee that has left | those of the next one, too soon |
| how long a deferral says to wait | too long | too short, so that polls came before the cutoff |
| which parcels are old, and so limited to 1,000 a second | none | all |
| which uploads are marked late, and which give way when it is full | | the first on each connection, and those that were on time |

[Parcels from its disk](bug-cut-off-gateway-dies-with-parcels.md) are pursued by the monotonic clock alone, since a gateway that is cut off has nobody to correct it.

To drop the check was the other way. But junk for ever new intervals would then cost seven requests each, and no quota would hold it.

**Tests.** `a_gateway_that_starts_with_a_slow_clock_passes_on_what_operators_would_save`, `one_with_a_fast_clock_marks_no_report_as_late_that_is_on_time` and `three_operators_correct_a_wrong_clock_and_two_liars_no_right_one`.

The finder's run was played again, with a rotation: gateways 90 s and an hour slow, and one that was stepped and restarted, had all 44 readings each counted.

**Cost.** An idle gateway asks each operator for the time three times an interval, and at least once a minute. Until three have answered after its start, it has only its own clock, and a meter that it tells `future` tries again. `gridsum status` does not show a wrong clock.
