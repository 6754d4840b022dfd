# With Home Assistant and no sign of life, a sound meter stops for good

**Fixed.** If Home Assistant shows neither the meter's clock nor its voltage, and is older than 2024.4 or has another integration than DSMR, `gridsum-meter` refuses to start. One that was installed earlier used to run until the load was first low and steady, which showed that load.

**Found by** a review of the known issues. It was left over from [silence-shows-load](bug-silence-shows-load.md), and both common integrations leave those sensors disabled.

**Cause.** By the REST API, an idle home looks just like a device that has hung.

**Fixed in part.** The DSMR integration writes its sensors when a telegram comes, and at no other time. That moves their `last_reported`, which the meter now takes for a sign of life. A meter that was refused before goes on.

| way to it, by the source of 2026.2.3 | why not |
|---|---|
| the REST API's state | It is a cached copy. |
| `/api/template` | It needs an administrator. |
| a template by the WebSocket API, for any integration | HomeWizard's writes whenever its dongle answers. If that had lost its meter, zeros would be signed. |
| **the same, for DSMR only** | Chosen. |

For the others, nothing that we know of tells the two cases apart, so they stay refused.

**Fixed for new meters.** A folder that remembers no sample is refused at its first start, whatever the load. A sensor that is only unavailable makes it wait. `a_new_meter_with_no_sign_of_life_is_refused_whatever_its_load` fails without that.

**Test.** `a_dsmr_meter_with_neither_clock_nor_voltage_is_sampled_while_its_telegrams_come` fails without the fix. `a_meter_with_no_sign_of_life_of_its_own_is_refused_for_good_once_it_has_stood_still` pins the edge.

**Cost.** One more library, `tokio-tungstenite`, and two messages to Home Assistant for each poll.

**Rerun.** A real Home Assistant 2026.2.3 read an idle home's made-up telegrams by its DSMR integration. The old program stopped. The new one was saved in four intervals, and gave no reading in the two that a gap in the telegrams touched. No other version was tried.

**Upheld as a limit** by an independent review. Such a source cannot be supported.

**Fixed for installed meters.** Every start is now refused, whatever the load, so the power and the energy are never signs of life, and the file `needs-alive-sensor` is gone. `a_meter_with_no_sign_of_life_of_its_own_is_refused_whatever_its_load` replaces the test that pinned the edge. Such a meter stops at its upgrade, while somebody is there to read why, and not on some quiet night.
