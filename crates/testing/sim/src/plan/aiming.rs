//! Attacks on the range: hacked meters aim their proofs at `f` honest operators, and all `f` liars pass them.

use super::attacks::Theme;
use super::{Draft, Effect, Loss, Role, Start, one_of};
use crate::stock::{Kind, Pick};
use crate::town::METERS;
use gridsum_adversary::Strategy;
use gridsum_protocol::OperatorSet;
use rand::RngExt;

pub(super) const THEMES: &[(Theme, u32)] = &[(("plan.aimed", Draft::aimed), 1)];

impl Draft {
    /// The other honest operators see `2f` passes of a reading of 10^12 Wh before they get it, from its meter or a peer.
    /// Those that passed it must take it out of their sums again, also after a restart.
    fn aimed(&mut self) {
        self.plan.intervals = 1;
        let liars = self.cast_all(Role::Liar(Strategy::Abet));
        let (honest, cheats) = (self.plan.operators(|role| role == Role::Honest), self.hostile_meters(3));
        let (close_ms, pick) = (self.plan.schedule.close(0), |meter, kind| Pick { interval: 0, meter, kind });
        let crowd = (0..METERS).filter(|meter| !cheats.contains(meter));
        self.send_to_all(close_ms, 0, crowd.map(|meter| pick(meter, Kind::Honest)).collect());
        for meter in cheats {
            let dupes: OperatorSet =
                self.shuffled(honest).into_iter().take(self.plan.threshold.faults()).collect();
            let (report, dupes) = (pick(meter, Kind::Aimed(dupes)), self.plan.hosts_of(dupes));
            let at_ms = self.plan.schedule.cutoff(0) - one_of(&mut self.rng, &[50, 1_500, 3_500]);
            self.send_once(at_ms, report, dupes.with(self.plan.hosts_of(liars)));
            if self.rng.random_bool(0.5) {
                self.send_to_all(at_ms + 1_000, 0, vec![report]);
            }
            if self.rng.random_ratio(1, 6) {
                self.strike(dupes, Effect::Kill(Loss::Memory), Start::At(at_ms + 600), Some(100));
            }
        }
        self.add_surprise();
    }
}
