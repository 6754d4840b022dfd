# With Home Assistant and no sign of life, a sound meter stops for good

**Open.** If Home Assistant shows neither the meter's clock nor its voltage, `gridsum-meter` stops for good when the load is first low and steady, which also shows that load once. Enable one of those sensors, and give `--alive-sensor`.

**How it showed.** A review of the known issues found it left over from [silence-shows-load](bug-silence-shows-load.md). Both common integrations leave those sensors disabled.

**Cause.** By the REST API, an idle home looks just like a device that has hung.

**Tried.** Nothing was built. To go on after the standstill would show every idle spell, and to sign zeros through it would sign a hung device's too. The WebSocket API may tell the two apart, and is untried.

**Test.** `a_sound_meter_with_neither_clock_nor_voltage_goes_on_while_its_home_is_idle` is expected to fail.
