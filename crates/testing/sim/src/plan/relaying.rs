//! The themes in which meters send to one operator at a time, which relays for them.
//!
//! Every liar's relay tells its meters that all is well, mistreats their reports, and never brings a receipt.

use super::attacks::Theme;
use super::{Draft, Path, Role, one_of};
use crate::stock::SCHEDULE;
use gridsum_adversary::Strategy;
use gridsum_protocol::schedule::Schedule;
use rand::RngExt;

/// Each with its weight.
pub(super) const THEMES: &[(Theme, u32)] = &[
    (("plan.lying_relays", Draft::lying_relays), 1),
    (("plan.relays_in_weather", Draft::relays_in_weather), 1),
];

/// This leaves a meter time for a turn with each liar, and for one more.
const TIMETABLE: Schedule = Schedule { interval_ms: 30_000, cutoff_ms: 12_000, ..SCHEDULE };

impl Draft {
    /// `f` relays lie, and nothing else goes wrong. So every honest meter that starts in time is owed a receipt.
    fn lying_relays(&mut self) {
        (self.plan.schedule, self.plan.intervals) = (TIMETABLE, 1);
        (self.plan.radio.loss_percent, self.plan.owes_receipts) = (0, true);
        let strategy = one_of(&mut self.rng, &Strategy::PURE);
        self.cast_all(Role::Liar(strategy));
        self.add_meters(0);
        self.use_relays();
    }

    /// Faulty operators, meters and faults are drawn as in any seed.
    fn relays_in_weather(&mut self) {
        (self.plan.schedule, self.plan.intervals) = (TIMETABLE, self.plan.intervals.min(2));
        self.weather();
        self.use_relays();
    }

    /// Most of those who would have sent in time now send early enough to use a relay. A few are left to the other paths.
    fn use_relays(&mut self) {
        self.plan.radio.is_hounded = self.rng.random_bool(0.5);
        for sending in &mut self.plan.sendings {
            let (close_ms, cutoff_ms) =
                (TIMETABLE.close(sending.interval), TIMETABLE.cutoff(sending.interval));
            if self.rng.random_bool(0.1)
                || sending.reports.iter().any(|pick| pick.interval != sending.interval)
            {
                continue;
            }
            sending.path = Path::Relayed;
            if sending.at_ms <= cutoff_ms && self.rng.random_bool(0.8) {
                sending.at_ms = close_ms - 3_000 + self.rng.random_range(0..5_000);
            }
        }
    }
}
