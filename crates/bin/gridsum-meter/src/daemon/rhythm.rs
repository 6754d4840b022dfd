//! Tells signs of life that always come in bunches from ones that were held up.
//!
//! A long gap that keeps coming back is the source's rhythm. Such signs are taken for those of a steady source with the
//! same mean pace, which are passed on in bunches. So the first of a bunch may have waited, and the last has not.

use std::collections::VecDeque;

/// A long gap is a rhythm's if two more like it are among so many.
const GAPS_KEPT: usize = 64;
/// The pace that the guide gives, with room to waver. Bunches may be so far apart even with a tight tolerance.
const APART_MS_MIN: u64 = 12_000;

pub(crate) struct Rhythm {
    late_ms_max: u64,
    /// No longer gap is a rhythm's. That bounds the harm of a hold-up that passes for one.
    apart_ms_max: u64,
    /// The newest comes first.
    gaps_ms: VecDeque<u64>,
    bunch: Option<Bunch>,
}

#[derive(Clone, Copy)]
struct Bunch {
    pace_ms: u64,
    /// How long its latest sign has waited, if all were written at that pace.
    late_ms: u64,
    signs_left: usize,
}

impl Rhythm {
    pub fn new(late_ms_max: u64, tolerance_ms: u64) -> Self {
        let apart_ms_max = tolerance_ms.max(APART_MS_MIN);
        Self { late_ms_max, apart_ms_max, gaps_ms: VecDeque::new(), bunch: None }
    }

    /// Takes the gap before a sign. Returns the mean gap if the sign is one of a bunch.
    pub fn even_out(&mut self, gap_ms: u64) -> Option<u64> {
        let is_long = self.gaps_ms.front().is_some_and(|last_ms| gap_ms > last_ms + self.late_ms_max);
        self.gaps_ms.truncate(GAPS_KEPT);
        self.gaps_ms.push_front(gap_ms);
        self.bunch = if is_long { self.begin(gap_ms) } else { self.bunch.and_then(|it| it.after(gap_ms)) };
        self.bunch.map(|it| it.pace_ms)
    }

    /// Whether the latest sign is so early in its bunch that it may have waited too long.
    pub fn is_late(&self) -> bool {
        self.bunch.is_some_and(|it| it.late_ms > self.late_ms_max)
    }

    fn begin(&self, gap_ms: u64) -> Option<Bunch> {
        if gap_ms > self.apart_ms_max {
            return None;
        }
        let is_alike = |&index: &usize| self.gaps_ms[index].abs_diff(gap_ms) <= self.late_ms_max;
        let signs = (1..self.gaps_ms.len()).filter(is_alike).nth(1)?;
        let pace_ms = self.gaps_ms.iter().take(signs).sum::<u64>() / signs as u64;
        Some(Bunch { pace_ms, late_ms: gap_ms.checked_sub(pace_ms)?, signs_left: signs })
    }
}

impl Bunch {
    fn after(self, gap_ms: u64) -> Option<Self> {
        let late_ms = (self.late_ms + gap_ms).saturating_sub(self.pace_ms);
        Some(Self { late_ms, signs_left: self.signs_left.checked_sub(1)?, ..self })
    }
}
