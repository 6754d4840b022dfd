# A hang of Home Assistant moved a boundary by twice the tolerance

**Fixed.** When Home Assistant's sensors hung or came back near a boundary, values from up to twice the tolerance away stood for it, and a reading could cover half of its interval. It was signed and saved.

**Found by** an independent test of the clients, which got 56 Wh for 82 and 114 for 85.

**How it showed.** With the default settings, in virtual time, sensors that hung 58 s before a close gave 842 and 958 Wh for 900. On the real program, with intervals of 20 s and a tolerance of 5 s, they gave 1,296 and 1,199 Wh for 2,000.
Those of the first finds whose values were within the tolerance are no bug: every source gives them.

**Cause.** [To keep the pace steady](../steady-pace.md#home-assistant), each poll within reach of a sign of life is a sample, with the sign's values and the poll's time. The core then allowed the whole tolerance on top of that reach, and measured the reading's length by the polls.

**Fix.** Such a sample is a *stand-in*, and is told with the time of its sign. It is left out if the core could take it for a boundary for which its values would not do: beyond the tolerance, or making a reading of under three quarters of an interval.

| option | why not, or why |
|---|---|
| Sample only at signs. | A voltage changes with the load, and so would the time of a reading's last sample, which [can be probed](bug-stale-time-shows-load.md). |
| Withhold each poll until the next sign. | A report would leave when that sign comes. |
| Give the core both times. | The mark is stored, so its format would change, in firmware too. |
| Leave out real samples near a boundary as well. | Movements that are merged can pass for coarse steps, which depends on the load. |
| **Leave out only the stand-ins that would mislead.** | Chosen. It goes by times alone. |

A sign is dated by the poll that sees it, so it is half a second late as a rule. For other sources see [short-hold-up-moves-sample](bug-short-hold-up-moves-sample.md).

**Test.** `a_hang_of_home_assistant_moves_no_boundary_beyond_the_tolerance` and `nor_does_it_make_a_reading_of_under_three_quarters_of_an_interval` fail without the fix. The first also demands that an idle home sends the same reports at the same moments. `sensors_that_are_updated_up_to_a_minute_apart_lose_no_reading` guards against silence.

**Cost.** Such a hang now costs the reading on each side. Where the tolerance is over an eighth of the interval, fewer polls stand in for a later sign, so after a long pause between signs a reading's last sample has that sign's own time.

**Rerun.** Old and new programs read the same made-up Home Assistant beside seven real nodes. The three hangs that were beyond the tolerance gave no reading, and all other readings were as before.
