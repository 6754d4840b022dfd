//! Turning a scenario's rows into distinct readings, and a timetable of sends.

use super::Part;
use crate::clock::Ms;
use crate::scenario::{Behaviour, Row, Scenario};
use gridsum_fixtures::{Flaw, Reading};
use gridsum_protocol::{OperatorSet, Threshold};

/// One time that a report is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Send {
    /// Counted from time zero.
    pub at_ms: Ms,
    /// A position among the readings.
    pub reading: usize,
    pub manner: Manner,
    /// Whether it is an honest meter's only send for its interval.
    pub is_plain: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Manner {
    /// To all, until there is a final answer.
    Persistent,
    /// One request to each of these.
    Once(OperatorSet),
    /// The same, from a meter that is dead before it could be told of a rejection.
    Dying(OperatorSet),
}

/// Returns the part's readings, in order of meter, and its sends, in order of time.
pub(super) fn plan(scenario: &Scenario, part: Part, threshold: Threshold) -> (Vec<Reading>, Vec<Send>) {
    let has = part.of(scenario);
    let mut rows: Vec<_> = scenario.rows.iter().filter(|row| has(row.meter)).collect();
    rows.sort_by_key(|row| (row.meter, row.interval));
    let (mut readings, mut sends) = (Vec::<Reading>::new(), Vec::new());
    for rows in rows.chunk_by(|a, b| (a.meter, a.interval) == (b.meter, b.interval)) {
        let first = readings.len();
        let is_alone = rows.iter().filter(|row| row.behaviour != Behaviour::Forged).count() == 1;
        for row in rows {
            let is_plain = is_alone && row.behaviour == Behaviour::Ok;
            let meter = scenario.meters[row.meter];
            let start_ms = scenario.script.close_ms(row.interval) + row.send_ms;
            act(row, threshold, |after_ms, wh, flaw, manner| {
                let wanted =
                    Reading { meter: meter.id, class: meter.class, interval: row.interval, wh, flaw };
                let reading = (first..readings.len()).find(|&i| readings[i] == wanted).unwrap_or_else(|| {
                    readings.push(wanted);
                    readings.len() - 1
                });
                sends.push(Send { at_ms: start_ms + after_ms, reading, manner, is_plain });
            });
        }
    }
    sends.sort_by_key(|send| send.at_ms);
    (readings, sends)
}

/// Calls `send` with the delay, the reading, the flaw and the manner of each send that a row calls for.
fn act(row: &Row, threshold: Threshold, mut send: impl FnMut(Ms, i64, Flaw, Manner)) {
    let wh = row.wh;
    match row.behaviour {
        Behaviour::Ok | Behaviour::OutOfRange => send(0, wh, Flaw::None, Manner::Persistent),
        Behaviour::Partial(set) => send(0, wh, Flaw::None, Manner::Dying(set)),
        Behaviour::Repeat(times) => {
            (0..=Ms::from(times))
                .for_each(|i| send(i * Behaviour::REBOOT_MS, wh, Flaw::None, Manner::Persistent));
        }
        Behaviour::Conflict(set, other_wh) => {
            let rest = threshold.operators().filter(|&operator| !set.contains(operator)).collect();
            for (wh, first) in [(other_wh, set), (wh, rest)] {
                send(0, wh, Flaw::None, Manner::Once(first));
                send(Behaviour::CONFLICT_MS, wh, Flaw::None, Manner::Persistent);
            }
        }
        Behaviour::Amend(after_ms, other_wh) => {
            send(0, wh, Flaw::None, Manner::Persistent);
            send(after_ms, other_wh, Flaw::None, Manner::Persistent);
        }
        Behaviour::BadShare(set) => send(0, wh, Flaw::BadShare(set), Manner::Persistent),
        Behaviour::Forged => send(0, wh, Flaw::Forged, Manner::Once(threshold.operators().collect())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::{Meter, Script};
    use gridsum_protocol::roster::Class;

    #[test]
    fn rows_that_make_the_same_report_share_one_reading() {
        let row = |wh, behaviour: &str| Row {
            meter: 0,
            interval: 1,
            wh,
            send_ms: 10,
            behaviour: behaviour.parse().unwrap(),
        };
        let scenario = Scenario {
            script: Script::new(5.0, 2.0, 2, Vec::new()).unwrap(),
            districts: vec!["A".into()],
            meters: vec![Meter { id: 9, district: 0, class: Class::Household }],
            links: Vec::new(),
            rows: vec![row(1, "repeat:2"), row(1, "forged"), row(1, "amend:30:2")],
        };
        let (readings, sends) = plan(&scenario, Part::WHOLE, Threshold::new(7).unwrap());
        let readings: Vec<_> = readings.iter().map(|reading| (reading.wh, reading.flaw)).collect();
        assert_eq!(readings, [(1, Flaw::None), (1, Flaw::Forged), (2, Flaw::None)]);
        let sends: Vec<_> = sends.iter().map(|send| (send.at_ms, send.reading)).collect();
        assert_eq!(sends, [(5010, 0), (5010, 1), (5010, 0), (5040, 2), (6010, 0), (7010, 0)]);
    }
}
