//! How long a view may last.
//!
//! Views must be long enough for five honest operators to finish one. But a lying leader uses up all that it is given,
//! so nothing that liars control may lengthen them: neither a view's number, nor how a view ended. Nor may liars make
//! them too short for a slow peer, since one honest operator that gives up early loses the view for all. The timeout is
//! the longer of two figures. One comes from measured round trips, and the other from the time spent without a decision.
//! This worker's own disk may call for more (`disk_pace`).
//! "The time to decide" in docs/protocol.md has the bound that follows.

use gridsum_protocol::keys::PublicKey;
use std::collections::BTreeMap;
use std::time::Duration;

/// The shortest that a view is given. It allows for two syncs and three hops on ordinary links.
pub(super) const VIEW_TIMEOUT: Duration = Duration::from_millis(750);
/// The timeout is at least this many measured round trips. A view takes three one-way hops: entering the view, the
/// proposal, and the votes. Two round trips leave a fourth hop's time for the disks.
pub(super) const ROUND_TRIPS_PER_VIEW: u32 = 2;
/// The timeout once several of the shortest views have failed. It is enough for needed peers two seconds away, whom
/// liars can keep out of the measurement by answering sooner. Three such views and all the hops of a close on such
/// links still fit in the minute from the cutoff to the deadline.
const SLOW_VIEW_TIMEOUT: Duration = Duration::from_secs(8);
/// Later still, the timeout is the time waited divided by this, so that slower networks decide in the end.
const WAIT_PARTS: u32 = 16;
/// The most that a view is given.
const VIEW_TIMEOUT_MAX: Duration = Duration::from_secs(30);
/// A peer whose round trip is shorter than this is not behind.
const PROMPT: Duration = Duration::from_millis(2_500);
/// How far behind a peer must have been, for its return to count.
const FIRST_ABSENCE: Duration = Duration::from_secs(4);
/// Each further return needs an absence this many times as long. Otherwise liars and one unsteady peer could come
/// and go, and so keep the timeouts too short for ever.
const ABSENCE_GROWTH: u32 = 4;

/// The timeout of one engine. Its times count from that engine's start.
pub(super) struct Timeouts {
    faults: usize,
    peers: BTreeMap<PublicKey, PeerLag>,
}

#[derive(Default)]
struct PeerLag {
    /// When the newest ping that it has answered was sent. The time since then is its lag: a round trip if it is well,
    /// and growing if it is away.
    answered: Duration,
    /// Its longest lag since it last answered promptly.
    absence: Duration,
    /// How long an absence must have been for the peer's next return to count.
    absence_needed: Duration,
    /// When it last caught up, or zero if it has not been behind.
    returned: Duration,
}

impl Timeouts {
    pub fn new(faults: usize, peers: impl Iterator<Item = PublicKey>) -> Self {
        let peer = || PeerLag { absence_needed: FIRST_ABSENCE, ..PeerLag::default() };
        Self { faults, peers: peers.map(|key| (key, peer())).collect() }
    }

    /// How long a view is given, as things now stand. A change applies to the view that is under way.
    pub fn view_timeout(&self, now: Duration) -> Duration {
        self.for_links(now).max(self.for_wait(now)).min(VIEW_TIMEOUT_MAX)
    }

    /// When the newest ping that a peer has answered was sent.
    pub fn answered(&self, peer: &PublicKey) -> Duration {
        self.peers.get(peer).map_or(Duration::ZERO, |peer| peer.answered)
    }

    /// Takes a peer's answer to the ping that was sent at `sent`.
    pub fn note_echo(&mut self, now: Duration, from: &PublicKey, sent: Duration) {
        let Some(peer) = self.peers.get_mut(from).filter(|peer| peer.answered < sent && sent <= now) else {
            return;
        };
        peer.absence = peer.absence.max(now - peer.answered);
        peer.answered = sent;
        if now - sent >= PROMPT {
            return;
        }
        // The peer is prompt again, which ends its absence. Only a long enough one counts as a return.
        let absence = std::mem::take(&mut peer.absence);
        if absence >= peer.absence_needed {
            peer.absence_needed = peer.absence_needed.saturating_mul(ABSENCE_GROWTH);
            peer.returned = now;
        }
    }

    /// The timeout that the measured lags call for. It goes by the slowest of the `2f` promptest peers. There are that
    /// many honest ones, so liars cannot raise it.
    fn for_links(&self, now: Duration) -> Duration {
        let mut lags: Vec<_> = self.peers.values().map(|peer| now - peer.answered).collect();
        lags.sort_unstable();
        lags.into_iter().take(2 * self.faults).next_back().unwrap_or_default() * ROUND_TRIPS_PER_VIEW
    }

    /// The timeout that the time waited calls for. Liars can answer pings and withhold votes, which makes the measured
    /// lags too low, and only the lack of a decision shows that.
    fn for_wait(&self, now: Duration) -> Duration {
        let mut since_returns: Vec<_> = self.peers.values().map(|peer| now - peer.returned).collect();
        since_returns.sort_unstable();
        // How many views get the shortest timeout: the one under way, one for each liar, one for a peer that has just
        // come back, and one that decides.
        let short_views = self.faults as u32 + 3;
        // The wait starts afresh when `f + 1` peers have returned, as they do when this operator was the one cut off.
        // Liars cannot stage that. The return of fewer changes nothing, since they could.
        match since_returns.get(self.faults).copied().unwrap_or(now) {
            waited if waited < VIEW_TIMEOUT * short_views => VIEW_TIMEOUT,
            waited => SLOW_VIEW_TIMEOUT.max(waited / WAIT_PARTS),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The timeout in milliseconds, at each 100 ms up to `until_ms`. `lag_ms` gives a peer's round trip at a time, or
    /// `None` while it is away.
    fn timeouts_ms(until_ms: u64, lag_ms: impl Fn(u8, u64) -> Option<u64>) -> Vec<u64> {
        let key = |peer| PublicKey([peer; 32]);
        let mut timeouts = Timeouts::new(2, (0..6).map(key));
        let step = |now_ms: u64| {
            let now = Duration::from_millis(now_ms);
            for peer in 0..6 {
                if let Some(sent_ms) = lag_ms(peer, now_ms).and_then(|lag_ms| now_ms.checked_sub(lag_ms)) {
                    timeouts.note_echo(now, &key(peer), Duration::from_millis(sent_ms));
                }
            }
            timeouts.view_timeout(now).as_millis() as u64
        };
        (0..=until_ms).step_by(100).map(step).collect()
    }

    #[test]
    fn two_slow_peers_do_not_lengthen_a_view_but_three_do() {
        let with_slow = |slow| timeouts_ms(3_000, |peer, _| Some(if peer < slow { 2_000 } else { 50 })).pop();
        assert_eq!([with_slow(2), with_slow(3)], [Some(750), Some(4_000)]);
    }

    #[test]
    fn views_go_by_the_wait_alone_as_soon_as_a_peer_has_caught_up() {
        let cases = [(18_000, None, 8_000), (320_000, None, 20_000), (320_000, Some(18_000), 20_000)];
        for (behind_ms, lag_ms, expected_ms) in cases {
            let timeouts = timeouts_ms(behind_ms, |peer, now_ms| match peer {
                0 | 1 => None,
                2 if now_ms < behind_ms => lag_ms,
                _ => Some(50),
            });
            assert_eq!(timeouts.last_chunk(), Some(&[30_000, expected_ms]));
        }
    }

    #[test]
    fn views_are_shortest_again_for_an_operator_that_was_itself_cut_off() {
        let timeouts = timeouts_ms(18_000, |peer, now_ms| (peer < 2 || now_ms == 18_000).then_some(50));
        assert_eq!(timeouts.last(), Some(&750));
    }

    #[test]
    fn liars_that_come_and_go_cannot_keep_views_short() {
        for away_ms in [3_000, 5_000, 20_000, 70_000] {
            let is_there = |peer, now_ms| peer > 1 || (now_ms + u64::from(peer) * away_ms / 2) % away_ms == 0;
            let timeouts = timeouts_ms(600_000, |peer, now_ms| is_there(peer, now_ms).then_some(0));
            assert_eq!(timeouts, timeouts_ms(600_000, |_, _| Some(0)));
            assert_eq!(
                [37, 38, 1_280, 1_600, 6_000].map(|step| timeouts[step]),
                [750, 8_000, 8_000, 10_000, 30_000]
            );
        }
    }

    #[test]
    fn an_echo_of_a_ping_that_was_never_sent_is_ignored() {
        let mut timeouts = Timeouts::new(1, (0..3).map(|peer| PublicKey([peer; 32])));
        let now = Duration::from_secs(1);
        (0..4).for_each(|peer| timeouts.note_echo(now, &PublicKey([peer; 32]), Duration::MAX));
        assert_eq!(timeouts.view_timeout(now), 2 * now);
    }
}
