//! What tags of custody tell a meter, and so spare it from asking: the time, and that there is no handover.

use super::transmission::Transmission;
use crate::epochs::handover_poller::HandoverPoller;
use crate::network::Network;
use crate::time::floor::{TimeFloor, vouched};
use crate::{Meter, Storage};
use gridsum_protocol::UnixMs;
use gridsum_protocol::custody::Outlook;

pub(super) fn heed(
    transmission: &Transmission,
    (now, uptime_ms): (UnixMs, u64),
    meter: &mut Meter<impl Storage>,
    network: &Network,
    poller: &mut HandoverPoller,
) {
    let (committee, outlooks) = (transmission.committee(), transmission.outlooks());
    let threshold = committee.threshold();
    let seconds = |index: usize| Some(u64::from(outlooks.get(index)?.second));
    let Some(second) = vouched(&seconds, threshold.witnesses()) else { return };
    // The tags may be old, so this never shows that a clock is ahead.
    let time_ms = committee.schedule().opening(transmission.interval()).saturating_add(1_000 * second);
    meter.raise_floor(committee, TimeFloor { time_ms, uptime_ms });
    let has_news = |it: &Outlook| it.is_handed_over || (it.is_announced && meter.announced().is_none());
    // Tags are for a report in time, so they are no older than its interval.
    let is_current = transmission.is_for(meter.newest()) && now <= transmission.cutoff();
    if is_current && outlooks.len() >= threshold.quorum() && !outlooks.iter().any(has_news) {
        poller.put_off_routine(committee.schedule().opening(transmission.interval()), meter, network);
    }
    poller.note_operators_heard();
}
