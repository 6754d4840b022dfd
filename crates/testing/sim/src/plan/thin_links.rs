//! The themes in which all meters share one link to their relays.

use super::attacks::Theme;
use super::{Draft, Path, Role, one_of};
use crate::stock::{Kind, Pick, SCHEDULE};
use crate::town::METERS;
use gridsum_adversary::Strategy;
use gridsum_meter::exchange::SharedLink;
use gridsum_protocol::schedule::Schedule;
use rand::RngExt;

/// Each with its weight.
pub(super) const THEMES: &[(Theme, u32)] =
    &[(("plan.thin_link", Draft::thin_link), 2), (("plan.overloaded_link", Draft::overloaded_link), 1)];

const TIMETABLE: Schedule =
    Schedule { interval_ms: 900_000, cutoff_ms: 40_000, window_ms: 26_000, ..SCHEDULE };

impl Draft {
    /// `f` relays lie, and the link has room. So every meter is owed a receipt. The first rate is as tight as 150 kbit/s are for
    /// 2,000 meters in 96 s, and the last has room for receipts at once.
    fn thin_link(&mut self) {
        (self.plan.radio.loss_percent, self.plan.radio.replay_percent, self.plan.owes_receipts) =
            (0, 0, true);
        let kbit_s = one_of(&mut self.rng, &[30, 30, 40, 60]);
        self.share_link(kbit_s);
    }

    /// Readings are lost, but every meter is owed an answer.
    fn overloaded_link(&mut self) {
        let kbit_s = one_of(&mut self.rng, &[10, 15, 20]);
        self.share_link(kbit_s);
    }

    fn share_link(&mut self, kbit_s: u32) {
        let link = SharedLink { kbit_s, meters: METERS as u32 };
        (self.plan.schedule, self.plan.intervals) = (TIMETABLE, 1);
        self.plan.radio.link = Some((link, one_of(&mut self.rng, &[4_000, 30_000])));
        self.plan.deadline_ms += 3 * link.receipts_ms();
        let strategy = one_of(&mut self.rng, &Strategy::PURE);
        self.cast_all(Role::Liar(strategy));
        for meter in 0..METERS {
            let at_ms = TIMETABLE.send_time(0, self.rng.random());
            self.send_to_all(at_ms, 0, vec![Pick { interval: 0, meter, kind: Kind::Honest }]).path =
                Path::Relayed;
        }
    }
}
