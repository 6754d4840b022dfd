//! What a meter remembers of its registers, so that it believes no value too soon. It outlasts a reboot.
//!
//! A register that falls was reset, or reads too low now, or read too high before. Nothing in the sample says which. So
//! it is *in doubt* until it is back at its old level, or has shown that it counts from the new one. Its old level is
//! remembered even then, since a jump back is no energy. That may come in parts, or after the register has counted past
//! its old level, as when one tariff is missing from a sum.
//!
//! Whatever becomes of a fall, any earlier point may have been too high. That is not judged here: the fall is counted among
//! the [`Contradictions`], and no later event takes it back.

use crate::Sample;
use crate::billing::ProfilePoint;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::roster::Class;

/// A fallen register is believed once it has risen in this many intervals. One rise may be a part of its return.
const RISES_MIN: u8 = 2;
/// It is believed after this many boundaries in any case, since an export register may never rise again.
const DOUBTED_BOUNDARIES_MAX: u8 = 96;
/// A fall by at most this much is believed after [`RISES_MIN`] boundaries. It is a sensor's rounding, and no lost register.
const SLIGHT_DEPTH_WH_MAX: u64 = 100;
/// A register that keeps at most one part in so many of its value, and counts on from there, was reset.
const RESET_PARTS_MIN: u64 = 8;
/// How many falls are watched for their return. One more makes another [`Crowded`].
const FALLS_MAX: usize = 4;
/// A fall by less is forgotten once it seems to have returned. It moves a figure no more than rounding does.
const KEPT_DEPTH_WH_MIN: u64 = 500;
/// Among readings that are all multiples of one step, a total shows a neighbour's reading up to a multiple of it. Most
/// meters count in tens, so that much is allowed.
pub(crate) const STEP_MAX_WH: u64 = 10;
/// Steps come from round ratios of transformers and counts of pulses, which all divide this. Any other common factor is
/// taken for chance, or for a steady load on a register that began at 0.
pub(crate) const RATIOS: u64 = 2u64.pow(10) * 3u64.pow(5) * 5u64.pow(5) * 7u64.pow(2);

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RegisterHistory {
    /// The device of the latest sample, and its import and export.
    latest: Option<(u64, [u64; 2])>,
    /// Whether a register has moved by no multiple of 100 Wh, between values that share no coarse step, since the last fall or swap.
    pub is_fine: bool,
    /// The deepest come first.
    #[borsh(deserialize_with = "gridsum_protocol::wire::read_list")]
    falls: Vec<Fall>,
    crowded: Crowded,
    pub contradictions: Contradictions,
    /// Whether a register has jumped back since the last boundary, from values that the load profile already holds.
    has_jumped_back: bool,
}

/// Counts the times that the meter has seen something which speaks against the points that it had taken.
///
/// Each point carries the count. So one with another count than the present came before a contradiction, whatever the
/// registers and the clock have done since, and a stay that ends in it is not stated as exact.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Contradictions {
    /// Its upper half counts the leaps that a home beyond its class gives too. Those speak only against a stay's end.
    pub count: u32,
    /// Whether a point carries this count. Until one does, another contradiction is no news, and costs no write.
    is_in_profile: bool,
}

impl Contradictions {
    pub fn note(&mut self) {
        self.count = self.count.wrapping_add(core::mem::take(&mut self.is_in_profile).into());
    }

    /// Whether only such leaps, if anything, lie between two counts.
    pub fn differ_only_by_leaps(count: u32, other: u32) -> bool {
        count as u16 == other as u16
    }
}

/// The falls for which there was no room. Each rise that may be the return of one is marked, until all are made up for.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Crowded {
    shallowest_wh: u64,
    missing_wh: u64,
    /// Whether there has been such a rise, or a leap, since the last point.
    has_risen: bool,
}

impl Crowded {
    fn add(&mut self, depth_wh: u64) {
        self.shallowest_wh = if self.missing_wh == 0 { depth_wh } else { depth_wh.min(self.shallowest_wh) };
        self.missing_wh = self.missing_wh.saturating_add(depth_wh);
    }

    /// Takes a register's rise. Returns whether it is a fair part of what is missing, and so is no other fall's return.
    /// One that `may_be_no_return` is marked, and makes up for nothing.
    fn take(&mut self, rise_wh: u64, may_be_no_return: bool) -> bool {
        if self.missing_wh == 0 || rise_wh < self.shallowest_wh.div_ceil(2) {
            return false;
        }
        let is_fair_part = rise_wh >= self.missing_wh / 8;
        // A home's own use would otherwise make up for a deep fall, once a shallow one is among them.
        if rise_wh >= self.missing_wh / 2 && !may_be_no_return {
            self.missing_wh = self.missing_wh.saturating_sub(rise_wh);
        }
        self.has_risen = true;
        is_fair_part
    }
}

/// A register that has fallen from a level.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct Fall {
    device: u64,
    is_export: bool,
    level_wh: u64,
    depth_wh: u64,
    /// Its value at the last boundary, or else just after the fall.
    low_wh: u64,
    boundaries: u8,
    rises: u8,
    /// Whether it has jumped back, or a point of its device has followed. If not, the load profile cannot undo a leap by itself.
    is_recorded: bool,
    /// Whether a jump has been taken for its return. It is watched again if that may have been a leap.
    has_returned: bool,
}

/// What is known of the sample before, if a register has fallen from it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Before {
    /// Either sample may be the wrong one.
    Unexplained,
    /// It is the odd one, so there is no doubt about the new sample.
    Odd,
    /// The same, and it has stood for a boundary.
    OddMark,
}

impl Fall {
    fn is_believed(&self) -> bool {
        let is_slight = self.depth_wh <= SLIGHT_DEPTH_WH_MAX;
        self.rises >= RISES_MIN
            || self.boundaries >= if is_slight { RISES_MIN } else { DOUBTED_BOUNDARIES_MAX }
    }

    fn bottom_wh(&self) -> u64 {
        self.level_wh.saturating_sub(self.depth_wh)
    }

    /// Whether its register has counted up from near 0 since, and is still on that way.
    fn is_reset(&self) -> bool {
        self.rises >= RISES_MIN && !self.has_returned && self.bottom_wh() <= self.level_wh / RESET_PARTS_MIN
    }

    /// Whether its register has risen by enough to be its return.
    #[inline(never)]
    fn is_jump(&self, rises_wh: [u64; 2]) -> bool {
        self.register(rises_wh) >= self.depth_wh.div_ceil(2)
    }

    fn register(&self, wh: [u64; 2]) -> u64 {
        wh[usize::from(self.is_export)]
    }
}

/// 1 if `value` is at most `max`, which is below 2^63, and else 0. A small processor would branch to compare them.
pub(crate) fn at_most(value: u64, max: u64) -> u64 {
    core::hint::black_box(!value & value.wrapping_sub(max + 1)) >> 63
}

/// 1 if this is a multiple of 100, and else 0. Readings that always are would leave a neighbour's last digits in the total.
///
/// It does not divide, since a small processor takes a time for that which depends on the reading.
fn coarse(wh: u64) -> u64 {
    const INVERSE_OF_25: u64 = 0x8f5c_28f5_c28f_5c29;
    at_most(wh.wrapping_mul(INVERSE_OF_25).rotate_right(2), u64::MAX / 100)
}

/// Whether a register that counts in round steps of 50 Wh or more could not show this value.
pub(crate) fn looks_fine(wh: u64) -> bool {
    coarse(wh.wrapping_mul(2)) == 0
}

/// The greatest common divisor of two numbers, of which either may be 0.
///
/// It neither divides nor branches, since a small processor takes a time for that which depends on the reading.
pub(crate) fn common_step(mut a: u64, mut b: u64) -> u64 {
    let mask = |bit: u64| core::hint::black_box(0u64.wrapping_sub(bit & 1));
    let mut twos = 1u64;
    // Each turn halves one of the two, and so `b` is 0 by the last.
    for _ in 0..2 * u64::BITS {
        // The borrow of `b - a`, from bits. On a Cortex-M0, `overflowing_sub` branches.
        let borrows = core::hint::black_box(!b & a | (!b | a) & b.wrapping_sub(a));
        let (is_odd, is_less) = (mask(a), mask(borrows >> 63));
        let swap = (a ^ b) & mask(b) & (!is_odd | is_less);
        (a, b) = (a ^ swap, b ^ swap);
        b = (b - (a & mask(b))) >> 1;
        let are_both_even = !mask(a);
        a ^= (a ^ (a >> 1)) & are_both_even;
        twos = twos.wrapping_add(twos & are_both_even);
    }
    a.wrapping_mul(twos)
}

impl RegisterHistory {
    /// Takes the next sample, and says whether the difference from the one before is energy. `is_after_gap` says that more
    /// than an interval may lie between the two.
    pub fn observe(&mut self, sample: &Sample, earlier: Before, is_after_gap: bool) -> bool {
        let now = [sample.import_wh, sample.export_wh];
        let Some((device, before)) = self.latest.replace((sample.device, now)) else { return true };
        if device != sample.device {
            (self.is_fine, self.has_jumped_back, self.crowded) = (false, false, Crowded::default());
            self.falls.iter_mut().for_each(|fall| fall.rises = RISES_MIN);
            return false;
        }
        let rises_wh = [0, 1].map(|register| now[register].saturating_sub(before[register]));
        // A jump is taken for the return from one fall only, which is the deepest. So the others stay watched.
        let missing_wh = self.crowded.missing_wh;
        let has_deeper_jump = self.falls.iter().any(|it| {
            it.device == device && !it.has_returned && it.depth_wh > missing_wh && it.is_jump(rises_wh)
        });
        let mut is_taken =
            rises_wh.map(|wh| self.crowded.take(wh, is_after_gap | has_deeper_jump) & !has_deeper_jump);
        // A rise that makes up for crowded falls is no more believed than the return from a listed one.
        let mut is_energy = self.crowded.missing_wh == missing_wh;
        let mut reset_from_wh = [u64::MAX; 2];
        self.falls.retain_mut(|fall| {
            if fall.device != device {
                return true;
            }
            let (from_wh, to_wh) = (fall.register(before), fall.register(now));
            // A reset is deeper than the falls before it, and so comes first. It has put their levels out of reach.
            let reset_from_wh = &mut reset_from_wh[usize::from(fall.is_export)];
            if fall.bottom_wh() > to_wh.max(*reset_from_wh / 2) {
                return true;
            }
            if fall.is_reset() {
                *reset_from_wh = fall.level_wh;
            }
            if fall.has_returned {
                // The watch for a new fall covers the return from one of half its depth.
                fall.has_returned = from_wh.saturating_sub(to_wh) / 2 < fall.depth_wh;
                return true;
            }
            let is_jump = fall.is_jump(rises_wh);
            // A register that was truly reset may reach its old level too, but not in a jump.
            if from_wh < fall.level_wh && fall.level_wh <= to_wh {
                self.has_jumped_back |= fall.is_believed() && is_jump;
                (fall.rises, is_energy) = (RISES_MIN, false);
            }
            is_energy &= !is_jump;
            fall.is_recorded |= is_jump && fall.level_wh <= to_wh;
            let is_own = is_jump && !core::mem::replace(&mut is_taken[usize::from(fall.is_export)], true);
            // A later reset may put its level out of reach. A small fall would then make a jump of each rise, for good.
            let is_over = fall.level_wh <= to_wh || (fall.depth_wh < KEPT_DEPTH_WH_MIN && fall.is_believed());
            // What a home has used in a gap looks like a jump too, so the true one may be still to come.
            fall.has_returned = is_own && is_over && !is_after_gap;
            !fall.has_returned || fall.depth_wh >= KEPT_DEPTH_WH_MIN
        });
        for (is_export, level_wh, low_wh) in [(false, before[0], now[0]), (true, before[1], now[1])] {
            if low_wh < level_wh {
                is_energy = false;
                // A meter that is made coarser falls as it rounds down.
                self.is_fine &= level_wh - low_wh <= STEP_MAX_WH && looks_fine(low_wh);
                if earlier != Before::Odd {
                    self.contradictions.note();
                }
                if earlier == Before::Unexplained {
                    self.remember(Fall {
                        device,
                        is_export,
                        level_wh,
                        depth_wh: level_wh - low_wh,
                        low_wh,
                        boundaries: 0,
                        rises: 0,
                        is_recorded: false,
                        has_returned: false,
                    });
                }
            }
        }
        if is_energy && !self.is_fine {
            // Movements alone would not show the step, since a steady load moves a fine register by the same each time.
            let step_wh = |from, to| common_step(RATIOS, common_step(from, to));
            let fine = |from, to| !coarse(to - from) & at_most(step_wh(from, to), STEP_MAX_WH);
            self.is_fine = (fine(before[0], now[0]) | fine(before[1], now[1])) == 1;
        }
        is_energy
    }

    /// If there is no room, a fall of an earlier device gives way, or one that has returned. Else it is the deepest, whose
    /// return is the least like a home's use.
    fn remember(&mut self, fall: Fall) {
        let rank = |it: &Fall| {
            (it.device != fall.device, it.has_returned, it.is_recorded, it.is_believed(), it.depth_wh)
        };
        let spare =
            self.falls.iter().enumerate().max_by_key(|(_, it)| rank(it)).map(|(position, _)| position);
        if let Some(position) = spare.filter(|_| self.falls.len() >= FALLS_MAX)
            && let Fall { device, depth_wh, has_returned: false, .. } = self.falls.remove(position)
            && device == fall.device
        {
            self.crowded.add(depth_wh);
        }
        self.falls.insert(self.falls.iter().take_while(|it| it.depth_wh > fall.depth_wh).count(), fall);
    }

    /// The depth of the shallowest fall that has not returned, and that of all together. Those that move a figure no more
    /// than rounding does are left out, and so are those since the last boundary, which the load profile still shows.
    #[inline(never)]
    pub fn unreturned_wh(&self) -> (u64, u64) {
        let mut all = self.crowded;
        for fall in &self.falls {
            let is_open = fall.boundaries > 0 && !fall.has_returned && self.knows(fall.device);
            if is_open && fall.depth_wh >= KEPT_DEPTH_WH_MIN {
                all.add(fall.depth_wh);
            }
        }
        (all.shallowest_wh, all.missing_wh)
    }

    /// Takes a copy of [`Self::unreturned_wh`]. If that differs, its falls are watched as [`Crowded`] ones are.
    ///
    /// A smaller sum may be the newer one too, if this history is from a time when a deeper fall had yet to return.
    pub fn absorb(&mut self, shallowest_wh: u64, missing_wh: u64) {
        if missing_wh > 0 && (shallowest_wh, missing_wh) != self.unreturned_wh() {
            let missing_wh = missing_wh.max(self.crowded.missing_wh);
            self.crowded.add(shallowest_wh);
            self.crowded.missing_wh = missing_wh;
        }
    }

    /// Lets a blank history start from the load profile's last point, so that a fall from that is seen.
    pub fn resume(&mut self, point: Option<ProfilePoint>) {
        self.latest = point.map(|it| (it.device, [it.import_wh, it.export_wh]));
    }

    /// Takes a leap off the end of a step in the load profile, if that lacks the fall which undid it.
    pub fn amend(&self, from: ProfilePoint, mut to: ProfilePoint, class: Class) -> ProfilePoint {
        for fall in self.falls.iter().filter(|fall| fall.device == to.device && !fall.is_recorded) {
            let [from_wh, to_wh] = [from, to].map(|it| fall.register([it.import_wh, it.export_wh]));
            let bottom_wh = fall.bottom_wh();
            // A gap's true energy may be as large as a dip, so there only what the class rules out is a leap.
            let length = to.interval.saturating_sub(from.interval);
            let is_leap = to_wh.saturating_sub(from_wh) >= fall.depth_wh
                && (length <= to.span() || fall.depth_wh / length > class.shift() as u64);
            if is_leap && from_wh <= bottom_wh && bottom_wh < to_wh && to_wh <= fall.level_wh {
                *if fall.is_export { &mut to.export_wh } else { &mut to.import_wh } -= fall.depth_wh;
                to.doubted = to.doubted.max(1);
            }
        }
        to
    }

    /// Notes that this sample stands for a boundary. Returns its point, without the time, or nothing if it is in doubt.
    /// After a jump back the point has another device for once, so that the jump is not billed.
    pub fn pass_boundary(&mut self, sample: &Sample) -> Option<ProfilePoint> {
        self.falls.retain_mut(|fall| {
            let wh = fall.register([sample.import_wh, sample.export_wh]);
            fall.rises = fall.rises.saturating_add((wh > fall.low_wh).into());
            (fall.low_wh, fall.boundaries) = (wh, fall.boundaries.saturating_add(1));
            // Any use would pass for the return from a fall of one step, and the lost reading would show when it began.
            fall.depth_wh > STEP_MAX_WH || !fall.is_believed()
        });
        if self.is_in_doubt() {
            return None;
        }
        self.falls.iter_mut().for_each(|fall| fall.is_recorded |= fall.device == sample.device);
        self.contradictions.is_in_profile = true;
        // If a later sample has come already, the rise may be in the step to that one.
        let is_suspect = self.crowded.has_risen;
        self.crowded.has_risen =
            is_suspect && self.latest != Some((sample.device, [sample.import_wh, sample.export_wh]));
        Some(ProfilePoint {
            import_wh: sample.import_wh,
            export_wh: sample.export_wh,
            device: if core::mem::take(&mut self.has_jumped_back) { !sample.device } else { sample.device },
            contradictions: self.contradictions.count,
            is_suspect,
            ..Default::default()
        })
    }

    /// Notes that a register has risen faster than the class allows. If it stood still before, it was too low since then.
    /// After any other leap it may have been, as when a part of a sum was frozen. The first since a point says that for all.
    pub fn note_leap(&mut self, has_thawed: bool, is_first: bool) {
        self.crowded.has_risen = true;
        if has_thawed {
            self.contradictions.note();
        } else if is_first {
            self.contradictions.count = self.contradictions.count.wrapping_add(1 << u16::BITS);
        }
    }

    /// Notes that the step to the next point may hold a leap.
    pub fn mark_next_point(&mut self) {
        self.crowded.has_risen = true;
    }

    /// Notes a gap or a start of the program, in which a register may have thawed.
    pub fn note_unseen_rise(&mut self) {
        self.contradictions.count = self.contradictions.count.wrapping_add(1 << u16::BITS);
    }

    /// Whether the latest sample shows that this point of the load profile may have been too high.
    pub fn is_below(&self, point: ProfilePoint) -> bool {
        self.latest.is_some_and(|(device, [import_wh, export_wh])| {
            device == point.device && (import_wh < point.import_wh || export_wh < point.export_wh)
        })
    }

    /// Whether it has had no sample, as when it comes from the record of an earlier version.
    pub fn is_blank(&self) -> bool {
        self.latest.is_none()
    }

    /// The import and the export of the latest sample.
    pub fn latest_wh(&self) -> Option<&[u64; 2]> {
        self.latest.as_ref().map(|(_, wh)| wh)
    }

    /// Whether the latest sample was of this device.
    pub fn knows(&self, device: u64) -> bool {
        self.latest.is_some_and(|(known, _)| known == device)
    }

    /// Starts afresh, since the sample before the latest was too low. `is_in_profile` says whether that is a point.
    pub fn forget_all_but_latest(&mut self, is_in_profile: bool) {
        let device = self.latest.map(|(device, _)| device);
        // An earlier device's falls still show what the load profile holds wrongly.
        self.falls.retain(|fall| Some(fall.device) != device);
        (self.is_fine, self.has_jumped_back) = (false, is_in_profile);
    }

    pub fn is_in_doubt(&self) -> bool {
        !self.falls.iter().all(Fall::is_believed)
    }
}

#[cfg(test)]
mod tests {
    fn euclid(a: u64, b: u64) -> u64 {
        if b == 0 { a } else { euclid(b, a % b) }
    }

    #[test]
    fn the_common_step_is_the_greatest_common_divisor() {
        let large = (0..64).flat_map(|bits| [1 << bits, u64::MAX >> bits, u64::MAX << bits, 250 << bits]);
        let numbers: Vec<u64> = (0..=120).chain(large).collect();
        for (&a, &b) in numbers.iter().flat_map(|a| numbers.iter().map(move |b| (a, b))) {
            assert_eq!(super::common_step(a, b), euclid(a, b), "of {a} and {b}");
        }
    }

    #[test]
    fn only_multiples_of_100_are_coarse() {
        assert!(
            (0..100_000)
                .chain(u64::MAX - 1000..=u64::MAX)
                .all(|wh| super::coarse(wh) == u64::from(wh % 100 == 0))
        );
    }
}
