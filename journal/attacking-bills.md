# Attacking bills: the clock was the way in

**Current.** A later attack found [more ways past the check of the uptime](meter-clocks.md), and that entry has their fixes.

Someone who had written none of [billing](statements.md) played the utility, two operators and a gateway, and tried to learn one home's reading. The calendars' rules held. But they
all count intervals, and the meter took its clock's word for what an interval is. A gateway may answer its time requests, and the utility sets the clock in a P1 meter. The daemon
looked for steps only with `--clock host`, which is not the default, and the C library had no way to be told of one.

## What worked

Each attack was first run against the meter's core as it was, and is now a test in [`clocks.rs`](../crates/edge/meter/tests/core/clocks.rs). The target was a reading of 3,000 Wh.

| attack | needs | what came out |
|---|---|---|
| The neighbours' interval passes in a second, and the target's takes its time. | their clocks, and no bill | A reading for that second from each neighbour, so the total is the target's. This broke P4. |
| A week passes in one interval. | the clock | A statement of that interval. The threat model admitted this one. |
| The week really passes, but one band's 50 intervals take 18 s each. | the clock | 3 kWh in that band. A calendar has room for 15 such bands. |
| The clock goes back and forth, so that two weeks hold the same 200 intervals, and one also the target. | the clock | 200 and 203 kWh. The home also pays twice. |
| A gap of a fortnight ends one interval before the second week does. | the gap only | Figures for both weeks, whose difference is the target. |
| The clock is raced until the profile overflows. | the clock | Two weeks' figures from two real intervals. |
| A home sets its clock back after an answer, and later returns it to that midnight. | its own clock | 50 kWh were in no statement. |

## What can tell that time has passed

| option | why not |
|---|---|
| Signed time, from Roughtime or the committee, at a period's two ends. | It stops the second attack. But in the third the week is real, and the first needs no period. |
| Count an interval only if its reading has five acks. | An ack shows that a report was made before the cutoff, and not how long after the last one. The neighbours' empty readings get theirs. And a gateway that drops acks could blank any bill. |
| Report steps of the clock, from every source. | It was the third patch to that mechanism. Steps below the threshold add up, and a port that forgets the call is open and never knows. |
| **Each sample carries the uptime.** | Chosen. It needs no message, and no attacker on a network can move it. A port that leaves it out gets no readings, and an error. |

The meter compares clock and uptime from boundary to boundary, so small steps cannot add up. At first it refused a difference either way, and a firmware test that sets the clock back again and again lost a reading. A
long interval gives nothing away, so now only a gain counts. The call that reported steps is gone, with the daemon's detector. The profile now has a third register, which counts
*timed* intervals, and only those give cover. A page has four bytes less for points, and a point is no longer.

## Timing was not enough

With the uptime alone the fourth attack still works: both weeks have their real intervals. They are the same ones. Each stay had looked for its own nearest points, so two stays could overlap in real time.
Now answering leaves an *anchor*: the registers up to which energy has been stated, cut out of the gap if the stay ended in one. The next stay starts from there, and earlier points are never read again. So each Wh
is stated once at most, by construction, which also closed the last attack. A test lets the clock jump at random, and looks for one marked interval in two statements.

**Gaps.** The first idea was to credit a stay with its share of a gap's timed intervals. That is unsound: a stay inside the gap gives its rate, and lays bare whatever else the next stay holds. So a gap covers only a
stay that is wholly inside it. That keeps the bills of an office that stays away for months. If the gap has grown by the next answer, the new part must bring its own timed intervals.

**Fifty became a day.** Fifty quarter hours are a night and one interval of sunshine, whose export would be the statement's. A stay is contiguous in real time now, so a day's worth holds a whole day's sun.

**The price.** A stay in which the meter ran for less than a day is blank, and is estimated. Before, a reader that was unplugged for a month had all its energy billed afterwards. From inside, that
cannot be told from the second attack with a reboot.

## The office

One hacked meter could state 10^11 kWh, and its silent neighbours' estimates are scaled by their peers' sum. Stating export did the same to their credits. Such a meter is now nobody's peer, and growth is
bounded. By arithmetic, one that stays just inside the bound still adds 8% to the estimates in a district of 500 homes of 300 kWh a month. An industrial meter's class is too wide for the bound to help.

Reading the intake found no way to lose a statement that has a receipt, to store one twice, or to store one that its meter did not sign.

## What stays open

- **Power cuts.** An interval with a restart in it has no checked length, and still has a reading. So a cut of seconds, with the neighbours' clocks, repeats the first attack. Withholding those readings would
  cost a district its total after every flicker, and would not stop a utility that opens the neighbours' switches for the quarter hour: their readings are then truly zero.
- **Choosing a band's intervals.** Whoever sets the clock can build [the bait](statements.md#what-a-calendar-that-keeps-the-rules-can-still-show) without operators' consent. On real homes that lowered an error from 572 to 544 Wh.
- **Invented moves** give weekly figures and no more. Every rule goes by the stay, and a calendar of seven days is allowed anyway. Making operators sign moves would tell them who has moved, and they could not check it.
- **A meter keeps six statements.** A gateway that passes calls but drops statements for seven periods makes it forget the oldest. The remedy is a second route, as for any gateway that withholds.

## The ceremony

[The roll call](roll-call.md) was attacked by reading only, and nothing was found. These were tried on paper:

| idea | what stops it |
|---|---|
| Draw a false code on an operator's screen, with escapes in a card's address. | Addresses are checked, and names are escaped, before the plan is shown. |
| Get a contribution into the operator's folder, so that `join` skips the roll call. | The folder is named by the plan, and contributions are fetched only after the operator's own. |
| Learn a nonce, and offer a second plan to a second process. | The plan's mark is created once, before the nonce leaves. |
| Add a seat whose name looks like a real operator's. | The code depends on the seat, so the real operator's does not fit. |
| Mark a false card as taking part by files, or the reverse. | The real operator then has another fingerprint, or no code at all. |
