# Readings from Home Assistant: telling a frozen sensor from a quiet home

**Current,** but for the signs of life and the watch on the power, which [a steady pace](steady-pace.md) and [one watch for all sources](bugs/bug-hourly-register.md) have replaced.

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

[The guide](#why-it-needs-the-power-and-a-sign-of-life) has the five rules. Three details took thought:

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

## A trial by the guides alone

Someone who had read no code went from the packages to a dashboard, typing what the guides say. It was a rehearsal with seven operators, 65 made-up homes and intervals of 10 s, on a busy machine.

| in a pilot | in the trial |
|---|---|
| ten machines | ten sets of namespaces, each over a throwaway copy of the root folder, with the packages installed by apt |
| a release | `scripts/package --programs`, with debug builds that are not static |
| systemd | a script that runs each unit's command with its user, groups, environment and folder's mode. No sandbox, and no timer |
| a meter | made-up DSMR 5 telegrams over TCP, which count 2 Wh a second |
| Home Assistant OS, set up by clicking | Home Assistant 2024.3.3 from PyPI, with its own DSMR integration and front end. Users, token, options and cards were set by its API |
| a roll call by telephone | a script that carried the codes between seven terminals |

It got there. Six totals in a row were 670, 668, 672, 668, 670 and 672 Wh, for a true 670 each. The home's receipt passed the audit, and Chromium showed the total on a dashboard.
The meter and the dashboard carried on through a restart of Home Assistant and a rotation of the keys. These were the stumbles, the worst first:

| what happened | why | the fix |
|---|---|---|
| Once the rotation's unit had started, no reader could get a new total, and the rotation could not finish. In a pilot that would hit all operators on the first of the month. | The unit shares the node's folder, and gave it the mode 700, which shuts the mirror out. systemd sets that mode at every start, but the tests' stand-in did not. | The unit has 710. The stand-in sets the mode, and the guides' test starts the unit. |
| `kill $(jobs -p)` did not stop a made-up home. | It ends only the first process of a pipeline. | The meter is now the job itself. |
| With DSMR's six sensors, the meter made no reading: "unavailable; check the meter's integration". | The integration shows a register at zero as unknown, which is common for export. | The message and the guide say to leave it out. Reading unknown as zero would also believe a sensor that has failed. |
| Then: "no sample came near its boundary", which the guide did not list. | By default the integration updates every 30 to 31 s. | The guide names the setting and the message. |
| A home is told to check the fingerprint, and not how. | Only the command for firmware printed it, and that needed `--out`. | `--out` is optional, and the guide has the step. |
| "The clock was changed", when it was not. | The first sample after a restart came late, so the interval was too short. | The message names both causes. |
| `https` for `http` gave "received corrupt message of type InvalidContentType". A missing port and a `.local` name got no advice either. | The library's error was passed on alone. | It says what to check. |
| `gridsum status` found no `/etc/gridsum/authorities.pem`. | No step had the utility install the two files. | Step 5 does. |
| The rehearsal and the audit each met "command not found". | They need the other package. | The guides say so. |
| A first close "some minutes ahead" was refused. | It must be on a whole interval. | The guide gives a command for it. |

The two worst were in lines that no test ran. The two about DSMR showed only with the real integration, since made-up sensors behave as their author expects.

## Reference

These details hold for version 0.3. [The manual](../docs/home-assistant.md) has what a user needs of them.

A sign of life is found by itself if its id begins as the other sensors' do, and ends in `_timestamp`, `_voltage`, `_voltage_phase_l1`, `_frequency` or the like. Failing that, a sensor of the DSMR integration gives [the time of each telegram](bugs/bug-home-assistant-without-life.md).

### Why it needs the power and a sign of life

When a dongle hangs, Home Assistant goes on showing its last values, and a reading made from those would falsify two totals. But an energy sensor also stands still when it has nothing to count,
and a meter that fell silent then would show which homes stand empty. `gridsum-meter` polls twice a second, and tells the two apart by these rules:

| rule | what it keeps out |
|---|---|
| A poll is a [sample](../docs/meters.md#how-registers-become-readings) only within `--tolerance` of a change of the sign of life, and within an eighth of the interval. | a device that has hung |
| It stands for a boundary only if that change is within `--tolerance` of the boundary, and the reading covers three quarters of the interval by the changes' times. | [a hang near a boundary](bugs/bug-hang-moves-boundary.md) |
| The change before that was at most twice `--tolerance` earlier, which is 60 s. | sensors that update every few minutes |
| Two polls take 5 s at most. | an answer that was held up |
| In neither direction has the power shown over 20 Wh and 75 s that no energy sensor counts. | one frozen sensor among live ones, and a missing tariff |

Each report leaves at a fixed moment, just over halfway to the cutoff. A sample is dated by this machine's clock, so Home Assistant's plays no part. These remain:

- A voltage in whole volts may stand for a minute, which costs a reading. Prefer the meter's clock.
- Values that keep changing, but reach Home Assistant late, cannot be told from fresh ones.
- If one tariff's sensor freezes alone, and the meter later changes to another tariff, readings resume, and the frozen sensor's energy is counted only when it thaws.

### What is tested

The rules are tested against a made-up home, and the client against a stand-in. `scripts/home-assistant` installs Home Assistant 2024.3.3 from PyPI and runs it beside a committee, with
the options and the YAML of the manual. Its sensors are made up: one set is healthy, one hangs for a while, and one is coarse. The DSMR integration and a dashboard were [tried once by hand](home-assistant.md#a-trial-by-the-guides-alone), on made-up telegrams. No real meter has been tried, and neither has Home Assistant OS.
