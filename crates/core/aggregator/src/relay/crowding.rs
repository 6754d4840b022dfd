//! Decides which rounds are [crowded](gridsum_protocol::crowding).
//!
//! A peer is *behind* if it confirms forwards, but its groups queue. A round is crowded while `2f` peers are behind, and one of
//! its own reports has long waited for a quorum. So a relay that is cut off is not crowded, and neither is one that has dead,
//! lying or distant peers. If a round is crowded at its cutoff, it stays so.
//!
//! A crowded relay gives up the forwards that are too late. Their meters send copies instead, and each peer fetches just what it
//! still lacks, where a forward would bring many a report twice. See `journal/crowding.md`.

use super::Host;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::{Interval, Threshold, UnixMs};
use std::collections::BTreeMap;
use std::ops::Range;

/// A group that has waited this long is in a queue.
const QUEUED_MS: u64 = 1_000;
/// A stream that loses a packet or measures its path stalls for a round trip or two, beyond the one that a forward takes.
const HICCUP_ROUND_TRIPS: u64 = 3;
/// But no more is allowed for that, since in a sharp burst even the first round trip includes a queue.
const HICCUP_MS_MAX: u64 = 3_000;
/// A peer stays behind for this long, since a full link may bring no confirmation for seconds.
const BEHIND_FOR_MS: u64 = 8_000;
/// A round stays crowded for this long, so that one meter's answers agree.
const CROWDED_FOR_MS: u64 = 3_000;
/// And for so many times as long as it has been. Copies and fetches fill the links long after the last forward.
const AFTERMATH_TIMES: u64 = 3;
/// What has queued during a pause or a cut leaves within this on links that have room, so none of it is given up.
const DRAIN_MS: u64 = 2_000;
/// By this age a group's meters have had the word, and peers have begun to fetch its reports.
const TOO_LATE_MS: u64 = 3_000;

/// Until when each peer is behind, and from when until when each round is crowded.
#[derive(Default)]
pub(super) struct Crowding {
    behind: BTreeMap<PublicKey, u64>,
    crowded: BTreeMap<Interval, Range<u64>>,
}

impl Crowding {
    /// Notes that a peer has confirmed a forward, even one that had timed out, while its oldest group had waited this long.
    pub fn note_confirmed(
        &mut self,
        peer: PublicKey,
        waited_ms: u64,
        round_trip_ms: Option<u64>,
        now_ms: u64,
    ) {
        let usual_ms =
            round_trip_ms.map_or(HICCUP_MS_MAX, |it| (HICCUP_ROUND_TRIPS * it).min(HICCUP_MS_MAX).max(it));
        if waited_ms >= usual_ms + QUEUED_MS {
            self.behind.insert(peer, now_ms + BEHIND_FOR_MS);
        }
    }

    /// Notes a group whose reports have not reached a quorum, and returns whether it is no longer to be forwarded.
    pub fn gives_up(&mut self, interval: Interval, threshold: Threshold, age_ms: u64, now_ms: u64) -> bool {
        if age_ms >= QUEUED_MS && self.behind.len() + 1 >= threshold.quorum() {
            let spell = self.crowded.entry(interval).or_insert(now_ms..now_ms);
            spell.end = now_ms + CROWDED_FOR_MS + AFTERMATH_TIMES * (now_ms - spell.start);
        }
        age_ms >= TOO_LATE_MS && self.crowded.get(&interval).is_some_and(|it| now_ms >= it.start + DRAIN_MS)
    }

    /// Marks the rounds that are crowded, and those that no longer are.
    pub fn mark(&mut self, host: &impl Host, now_ms: u64, time_of_day: UnixMs) {
        self.behind.retain(|_, until_ms| now_ms < *until_ms);
        self.crowded.retain(|&interval, spell| {
            let is_open = time_of_day <= host.committee(interval).schedule().cutoff(interval);
            let is_crowded = now_ms < spell.end;
            if is_open && let Some(marks) = host.marks(interval) {
                marks.note_crowded(is_crowded);
            }
            is_open && is_crowded
        });
    }

    /// Whether no mark is still to be taken back.
    pub fn is_idle(&self) -> bool {
        self.crowded.is_empty()
    }
}
