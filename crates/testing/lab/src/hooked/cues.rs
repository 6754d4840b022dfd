//! Which faults a lab node is to act out at this moment.

use crate::clock::{Clock, Ms};
use crate::folder::NodeFolder;
use crate::scenario::{Fault, FaultKind, Strategy};
use anyhow::Result;
use gridsum_adversary::Score;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::{Operator, OperatorSet, Slice};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// How often new faults are looked for, and lies are put on record.
const POLL: Duration = Duration::from_millis(50);

/// One worker's view of the faults in its folder. They follow the true clock, and may be added to at any time.
pub struct Cues {
    clock: Clock,
    operator: Operator,
    slice: Slice,
    slices: Slice,
    faults: Mutex<Vec<Fault>>,
    /// Lies that are not on record yet, by the position of their fault.
    told: Mutex<BTreeMap<usize, Score>>,
}

/// A `lie` fault that is in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lie {
    /// How to attack.
    pub strategy: Strategy,
    /// Who is in on it, this operator included.
    pub liars: OperatorSet,
    position: usize,
}

impl Cues {
    /// Reads the folder's faults, now and for as long as the process lives.
    pub fn follow(
        folder: NodeFolder,
        committee: &Committee,
        operator: Operator,
        slice: Slice,
    ) -> Result<Arc<Self>> {
        let clock = Clock { zero: committee.schedule().first_close_ms };
        let faults = Mutex::new(folder.read_faults()?);
        let cues = Arc::new(Self {
            clock,
            operator,
            slice,
            slices: committee.slices(),
            faults,
            told: Mutex::default(),
        });
        let followed = cues.clone();
        std::thread::Builder::new().name("cues".into()).spawn(move || {
            loop {
                std::thread::sleep(POLL);
                if let Err(error) = followed.exchange(&folder) {
                    tracing::warn!("cannot follow the faults: {error:#}");
                }
            }
        })?;
        Ok(cues)
    }

    /// How far ahead the clock is.
    pub fn skew_ms(&self) -> Ms {
        let offsets =
            self.active(|_, fault| if let FaultKind::Skew(ms) = fault.kind { Some(ms) } else { None });
        offsets.into_iter().sum()
    }

    /// The lies to tell.
    pub fn lies(&self) -> Vec<Lie> {
        self.active(|position, fault| match fault.kind {
            FaultKind::Lie(strategy) => Some(Lie { strategy, liars: fault.nodes, position }),
            _ => None,
        })
    }

    /// Adds to a fault's `lies_sent` and `lies_heard`.
    pub fn count(&self, lie: &Lie, score: Score) {
        let mut told = self.told.lock();
        let total = told.entry(lie.position).or_default();
        *total = [*total, score].into_iter().sum();
    }

    fn active<T>(&self, pick: impl Fn(usize, &Fault) -> Option<T>) -> Vec<T> {
        let (now, faults) = (self.clock.now(), self.faults.lock());
        let mine = |fault: &Fault| fault.is_active(now) && fault.hits(self.operator, self.slice, self.slices);
        faults
            .iter()
            .enumerate()
            .filter(|(_, fault)| mine(fault))
            .filter_map(|(i, fault)| pick(i, fault))
            .collect()
    }

    fn exchange(&self, folder: &NodeFolder) -> Result<()> {
        let faults = folder.read_faults()?;
        *self.faults.lock() = faults;
        let told = std::mem::take(&mut *self.told.lock());
        Ok(told.into_iter().try_for_each(|(position, score)| folder.add_score(position, score))?)
    }
}
