# Readings from Home Assistant: telling a frozen sensor from a quiet home

**Current.**

The likeliest first users have Home Assistant, which already reads most makes of meter. A six-line bridge from its API into `--csv` worked, until the sensor froze for 20 s: the meter then signed
223, 0 and 2,169 Wh for a true 800 each. That is worse than a wrong total, since [a reading that is too small](meter-clocks.md) hides its neighbours less.

## What can be known

Home Assistant 2024.3.3 serves a sensor's last value for ever, and its timestamps move only when the value does. So an energy sensor that stands still may be frozen or may have nothing to count. Export stands
still all night, and one of two tariffs always does.

| option | why not, or why |
|---|---|
| Require each sensor's `last_updated` to be recent. | No home would ever give a reading, because of export and tariffs. |
| Use `last_reported`, which later versions have. | This version lacks it. It would also show only that the integration wrote a value, and not that the device sent one. |
| Take a sample whenever any energy sensor rises. | This was my first design, and its readings are right. But at 1 Wh a step, a home under 60 W can miss the 30 s on both sides of a boundary. Who reported is public, so the list would show who is away. The moment of sending would show the load too. |
| Believe a sensor that stands still if its last step was small. | A dongle that hangs at night would then sign zeros, for as long as we chose to believe it. |
| Treat any change of a power sensor as a sign of life. | An energy sensor that updates every five minutes, beside a live power sensor, would then be believed. |
| **The same, and hold the energy sensors to what the power sensor has shown.** | Chosen. It costs the volunteer one more option, which is required, since the default must be the safe one. |

[The guide](../docs/home-assistant.md#why-it-needs-the-power-sensor) has the five rules. Three details took thought:

- **The power is added up for each direction.** With one sum, a rising export sensor would vouch for a frozen import sensor.
- **Between two values of the power, the lesser counts.** Holding the earlier one would blame the export sensor whenever an oven is switched on just after an update. The meter would then be silent until the next export, perhaps all night.
- **Coarseness is judged by the values, and not by their decimals.** Home Assistant may drop trailing zeros, so one fine value in ten looks coarse. A sensor is held against the home only once it has risen without ever showing a single Wh.

## Results

`scripts/home-assistant` ran a real Home Assistant beside four operators and 65 made-up homes, with intervals of 10 s, on a very busy machine. One set of sensors hung from the middle of interval 2 to the middle of interval 4. Each set gave a true 1,010 Wh an interval.

| interval | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| Wh from Home Assistant | 2,032 | 1,016 | 965 | 1,016 | 2,030 | 2,058 |
| sets of sensors that were counted | 2 | 1 | 1 | 1 | 2 | 2 |

A third set, in tenths of a kWh, gave no reading. The errors of up to 45 Wh are the half second between polls, at 364 kW. They do not add up, since one sample ends an interval and starts the next.

## The way back, and the browser

The dashboard runs `gridsum totals` as a `command_line` sensor. That needed no code. The `rest` sensor would believe one operator, and pushing a state into Home Assistant takes an administrator's token.

Browsers refuse the certificates that operators make themselves. The obvious advice is to import `authorities.pem`, and it is dangerous: a lying operator can send an authority without name constraints, and could then pose as any
site to every volunteer. A local proxy would be a new server to defend. So the page links to each operator, where the viewer accepts that one certificate. Totals rest on signatures either way.

A node's page lost its history at each rotation because it started from the committee in charge, and can verify nothing from before the one that it trusts. It now starts from the first, which is as much the node's word.
