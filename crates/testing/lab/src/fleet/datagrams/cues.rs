//! What a scenario's rows mean for a whole meter, which also has a life between its sends.
//!
//! A reading that is first sent after the next close and its own cutoff was *held* through an outage. Its meter tried to send it
//! as usual, and nothing passed either way until its next send. A meter that lacks two rows running was without power.

use crate::clock::Ms;
use crate::fleet::Fleet;
use crate::fleet::plan::Send;
use gridsum_protocol::Interval;
use gridsum_protocol::schedule::Schedule;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Cue {
    /// A reading falls due.
    Post(Send),
    /// Nothing passes from now until this time.
    Outage(Ms),
    /// It starts anew from its flash.
    Boot,
}

/// One meter's cues, each with its time. `sends` are in order of interval, and the fleet begins with interval `first`.
pub(super) fn cues(fleet: &Fleet, schedule: &Schedule, first: Interval, sends: &[Send]) -> Vec<(Ms, Cue)> {
    let [interval_ms, cutoff_ms, window_ms] =
        [schedule.interval_ms, schedule.cutoff_ms, schedule.window_ms].map(u64::cast_signed);
    let (mut cues, mut back_ms) = (Vec::new(), Ms::MIN);
    for (position, &send) in sends.iter().enumerate() {
        let reading = fleet.readings[send.reading];
        let close_ms = reading.interval.cast_signed() * interval_ms;
        let before = fleet.readings[..send.reading].last().filter(|it| it.meter == reading.meter);
        let missing = (reading.interval - before.map_or(first, |it| it.interval + 1).min(reading.interval))
            .cast_signed();
        if missing > 1 {
            // It had power for all of this reading's interval. If it came back in an outage, it did so with the backhaul.
            let (start_ms, is_with_backhaul) =
                (close_ms - interval_ms, back_ms > close_ms - (missing + 1) * interval_ms);
            let boot_ms =
                if is_with_backhaul { back_ms } else { start_ms - rand::random_range(0..=interval_ms / 2) };
            cues.push((boot_ms.min(start_ms), Cue::Boot));
        }
        if send.at_ms < close_ms + interval_ms.max(cutoff_ms) {
            cues.push((send.at_ms, Cue::Post(send)));
            continue;
        }
        back_ms = sends[position..].iter().map(|it| it.at_ms).fold(Ms::MAX, Ms::min);
        let turn_ms = (close_ms + rand::random_range(0..=window_ms)).min(back_ms);
        cues.extend([(turn_ms, Cue::Outage(back_ms)), (turn_ms, Cue::Post(send))]);
    }
    cues
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::Part;
    use crate::keys::Keys;
    use crate::scenario::{Behaviour, Meter, Row, Scenario, Script};
    use gridsum_protocol::{Threshold, roster::Class};

    #[test]
    fn a_meter_is_cut_off_while_it_holds_readings_and_boots_where_it_lacks_some() {
        let row = |(interval, send_ms)| Row { meter: 0, interval, wh: 1, send_ms, behaviour: Behaviour::Ok };
        let scenario = Scenario {
            script: Script { window_ms: Some(0), ..Script::new(0.1, 0.02, 6, Vec::new()).unwrap() },
            districts: vec!["A".into()],
            meters: vec![Meter { id: 9, district: 0, class: Class::Household }],
            links: Vec::new(),
            rows: [(0, 30), (1, 210), (5, 7)].map(row).into(),
        };
        let keys = Keys { seed: 0, threshold: Threshold::new(7).unwrap() };
        let fleet = Fleet::prepare(&scenario, Part::WHOLE, keys, None).unwrap();
        let [late, held, live] = [0, 1, 2].map(|it| Cue::Post(fleet.sends[it]));
        let expected = [(30, late), (100, Cue::Outage(310)), (100, held), (310, Cue::Boot), (507, live)];
        assert_eq!(cues(&fleet, &scenario.script.schedule(0), 0, &fleet.sends), expected);
    }
}
