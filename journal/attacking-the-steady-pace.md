# Attacking the steady pace

**Current.**

The goal, under default settings: get a wrong reading called exact, learn a home's load from its reports, or silence an honest meter that 1bd5d95f read rightly. The last two worked. No wrong reading was found.

## What broke

| finding | now |
|---|---|
| [Home Assistant without `--alive-sensor`](bugs/bug-silence-shows-load.md) gave 0 readings at 0 W and 3 at 7,200 W, in 45 s. | 3 and 3 if the meter has a clock. If it has no sign of life, it is refused. |
| [The watch on the power](bugs/bug-power-blames-working-register.md) silenced four kinds of honest meter. | Fixed. |
| [Telegrams that were held up](bugs/bug-delays-stop-meter.md) ended the program. | Fixed. |
| [A register that is updated every few minutes](bugs/bug-slow-register-shows-load.md) is read only under a low load. | Narrowed, and a limit. |
| `scripts/home-assistant` failed before it started anything, since it gave `--authority` twice. | Fixed. |

## Home Assistant

| sign of life | why not, or why |
|---|---|
| `last_reported` | The REST API serves a cached one. |
| The device's entities, by `/api/template` | It needs an administrator, and the guide tells users to give no such token. |
| The same, by the WebSocket API | It would be exact and work in every language, but needs a second client library. Not tried. |
| Any voltage in the home | Another device's would hide a meter that has hung, which would then sign zeros. |
| **The clock, or else the voltages and frequency, whose ids begin as the meter's do** | Chosen. The names are those of the DSMR and HomeWizard integrations of 2024.3.3. |

Ids that were renamed or translated are not found, and neither are those of a second device of the same name. The refusal then asks for `--alive-sensor`, which may not name the power or the energy.
Both integrations leave these sensors disabled, so most users have one step to take.

## What was run

- Twenty made-up recordings of eight intervals, on 1bd5d95f and before and after the fixes. These held: solar export at 10, 60 and 300 s, registers and powers by phase, a battery that hovers about zero, pauses of 500 s, 25 W in steps of 10 Wh, breaker states in other spellings, and a changing error code for a serial number.
  One still gives no reading where 1bd5d95f gave eight: a hob that is on for 3 s of each minute, always when a sample is taken, every 300 s and in steps of 10 Wh. It is within the new limit.
- Ten more telegrams and eight CSV files of awkward forms. Each gave the right value, or a message with the cause.
- 960,843 random mutations of 19 telegram files, in 40 s, with no panic. cargo-fuzz was not installed, so `scripts/fuzz` was not run.
- The trial with a real Home Assistant, in which two meters find their own clocks.

Only read: the falls and resets in `register_history.rs`, and the tests of the clock's doubt. Not attacked: marks on invoices, the office's relay of times, MQTT, and the inputs of rosters, prices and the office.

A register that moves by the very same number of Wh every minute, among faster telegrams, is taken for coarse. That was [known](steady-pace.md#what-went-wrong), and a test of this attack met it at exactly 2,520 W.

## The tests that had been changed

| test | verdict |
|---|---|
| `one_frozen_sensor_stops_the_samples_even_while_the_others_move` | **Weakened:** its replacements have no export. Restored as `a_rising_export_does_not_vouch_for_a_frozen_import`. |
| Home Assistant's frozen, hung and coarse sensors | Looser by design: 20 Wh for 3, polls up to 30 s into a hang, and steps of 10 Wh. Each pins its new edge. |
| The two on old times, the two on sampling at each change, `tick.rs` and the program's `--paced-by-use` | As strict for what remains. The samples' times and the moments of sending are compared across loads. Firmware that samples at each change has lost its remedy. |
| The two on whole kWh | Looser by design, and the old input is pinned. |
| `vouches_for_clock` in the tests' shared code, and the two boot tests | As strict. New tests cover a meter that does not vouch. |
