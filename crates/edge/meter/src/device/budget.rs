//! What a device may put on its link beside the live reading, and when.
//!
//! Such requests leave one at a time, and only in the quiet time. Each pays for itself and for an answer of its own length
//! from the meter's share of the link, so all meters together cannot fill it. A meter that was told of no link pays as on the
//! fullest. But it gets its money back for a prompt answer, which shows that nothing queues.

use crate::exchange::{HEADER_BYTES, SharedLink, Token, jitter, quiet_ms};
use crate::network::{Network, Opens};
use crate::waits::{OPEN_MS_MAX, OPEN_MS_MIN, PROMPT_MS, QUIET_MARGIN_MS};
use core::ops::RangeInclusive;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{UnixMs, coap};

/// The meters use this many tenths of the quiet time, or fewer where the receipts that a gateway pushes would otherwise fill the link.
const TENTHS: RangeInclusive<u64> = 3..=7;
const FULL_TENTHS: u64 = 9;
const PUSHED_RECEIPT_BYTES: u32 = 400;
/// A request and its answer at their longest. On a known link, meters with no debt begin within the time for this.
const EXCHANGE_BYTES_MAX: u32 = 2_200;
/// The same on any other, where old receipts are promised within a minute.
const START_BYTES: u32 = 700;
/// What a meter may owe there and still go on, so that two dead operators cost it no rest.
const OVERDRAFT_BYTES: u32 = 2_000;
/// Behind a gateway, old receipts may take the budget divided by this whatever is owed. A piece of a handover can take
/// many intervals to pay for.
const RECEIPTS_PARTS: u64 = 2;
/// The most that is paid ahead for a handover. It is more than a piece, since the time takes part of the same budget.
const ADVANCE_BYTES_MAX: u32 = 3_300;
/// A request stays open while the link could carry so many bytes for each meter.
const OPEN_BYTES: u32 = 100;

#[derive(Default)]
pub(super) struct Budget {
    /// When all that has been sent is paid for, on a clock that runs only in the quiet time.
    paid: u64,
    /// The same for old receipts alone, from their own part of the budget.
    receipts_paid: u64,
    /// What has been paid ahead for the next requests.
    advance: u64,
    /// When the request that is open was sent, what a prompt answer refunds, and how its token begins.
    open: Option<(UnixMs, u64, Option<Token>)>,
    seed: u32,
}

/// A timetable's quiet times, and what a meter knows of its link.
pub(super) struct Share {
    link: SharedLink,
    is_known: bool,
    /// Whether it is known, and a gateway pushes receipts into the room that the meters leave.
    pub is_paced: bool,
    tenths: u64,
    /// Each interval's quiet time begins so long before a multiple of the interval's length.
    lead_ms: u64,
    /// The same for its close.
    close_lead_ms: u64,
    window_ms: u64,
    quiet_ms: u64,
    interval_ms: u64,
}

impl Share {
    /// A timetable with no quiet time counts as quiet throughout. If it `is_pressed`, pushed receipts have to give way.
    #[inline(never)]
    pub fn new(schedule: &Schedule, Network { link, gateways, .. }: &Network, is_pressed: bool) -> Self {
        let interval_ms = schedule.interval_ms.max(1);
        let quiet_ms = quiet_ms(schedule).unwrap_or(interval_ms);
        let receipts_tenths = link
            .filter(|_| !gateways.is_empty() && !is_pressed)
            .map_or(0, |it| it.time_ms(10 * PUSHED_RECEIPT_BYTES).div_ceil(quiet_ms));
        // Meters that have taken notes all fetch their receipts first.
        let polls_ms = link
            .filter(|it| gateways.is_empty() && it.takes_notes(schedule))
            .map_or(0, SharedLink::receipts_ms)
            .min(quiet_ms / 2);
        Self {
            link: link.unwrap_or(SharedLink::fullest(schedule)),
            is_known: link.is_some(),
            is_paced: link.is_some() && !gateways.is_empty(),
            lead_ms: interval_ms
                - schedule.cutoff(0).saturating_add(QUIET_MARGIN_MS + polls_ms) % interval_ms,
            close_lead_ms: interval_ms - schedule.first_close_ms % interval_ms,
            window_ms: schedule.window_ms,
            quiet_ms: quiet_ms - polls_ms,
            tenths: FULL_TENTHS.saturating_sub(receipts_tenths).clamp(*TENTHS.start(), *TENTHS.end()),
            interval_ms,
        }
    }

    #[inline(never)]
    fn cost(&self, bytes: u32) -> u64 {
        self.link.time_ms(bytes) * 10 / self.tenths
    }

    /// How much quiet time has passed by a time.
    #[inline(never)]
    fn passed(&self, time: UnixMs) -> u64 {
        let time = time.saturating_add(self.lead_ms);
        time / self.interval_ms * self.quiet_ms + (time % self.interval_ms).min(self.quiet_ms)
    }
}

impl Budget {
    pub fn new(seed: u32) -> Self {
        Self { seed, ..Self::default() }
    }

    /// Forgets what is owed, after the clock has gone back.
    pub fn restart(&mut self) {
        *self = Self::new(self.seed);
    }

    pub fn opens(&self, now: UnixMs, share: &Share) -> Opens {
        Opens { paid: self.opens_at(now, share, self.paid), on_credit: self.opens_at(now, share, 0) }
    }

    /// When a request for an old receipt may leave.
    pub fn opens_for_receipt(&self, now: UnixMs, share: &Share) -> UnixMs {
        self.opens_at(now, share, if share.is_paced { self.paid.min(self.receipts_paid) } else { self.paid })
    }

    #[inline(never)]
    fn opens_at(&self, now: UnixMs, share: &Share, paid: u64) -> UnixMs {
        let open_ms = share.link.time_ms(OPEN_BYTES).clamp(OPEN_MS_MIN, OPEN_MS_MAX);
        let now = now.max(self.open.map_or(0, |(sent, ..)| sent + open_ms));
        let (start_bytes, overdraft_bytes) =
            if share.is_known { (EXCHANGE_BYTES_MAX, 0) } else { (START_BYTES, OVERDRAFT_BYTES) };
        let paid = paid.saturating_sub(share.cost(overdraft_bytes));
        let due = share.passed(now).max(paid);
        let (periods, mut into_ms) = (due / share.quiet_ms, due % share.quiet_ms);
        // Whatever fell due in the window would otherwise leave all meters together.
        if paid <= due - into_ms && share.quiet_ms < share.interval_ms {
            into_ms = into_ms.max(jitter(share.cost(start_bytes).min(share.quiet_ms / 4 * 3), self.seed));
        }
        periods.saturating_mul(share.interval_ms).saturating_add(into_ms).saturating_sub(share.lead_ms)
    }

    /// Pays for a request. The price varies by a half either way, so that meters drift apart.
    pub fn pay(&mut self, now: UnixMs, share: &Share, request: &[u8], is_for_receipt: bool) {
        let (cost, passed) = (share.cost(2 * (HEADER_BYTES + request.len() as u32)), share.passed(now));
        let price = cost / 2 + jitter(cost, self.seed ^ now as u32);
        self.paid = self.paid.clamp(passed, passed + share.cost(2 * EXCHANGE_BYTES_MAX))
            + price.saturating_sub(self.advance);
        self.advance = self.advance.saturating_sub(price);
        if is_for_receipt {
            self.receipts_paid = self.paid.min(self.receipts_paid).max(passed) + RECEIPTS_PARTS * price;
        }
        // A short queue answers promptly while it drops, which must not cost first copies.
        let is_refunded =
            !share.is_known && now.saturating_add(share.close_lead_ms) % share.interval_ms > share.window_ms;
        // A prompt answer makes up for half of a lost one too.
        self.open = Some((now, if is_refunded { cost + cost / 2 } else { 0 }, token(request)));
    }

    /// Pays a random part of a handover ahead. Meters that hear of a handover together would otherwise all borrow for it.
    pub fn pay_ahead(&mut self, now: UnixMs, share: &Share) {
        if share.is_paced && self.advance == 0 {
            self.advance = jitter(share.cost(ADVANCE_BYTES_MAX), !self.seed);
            self.paid = self.paid.max(share.passed(now)) + self.advance;
        }
    }

    /// Takes any datagram, in case it answers the open request.
    pub fn note_answer(&mut self, now: UnixMs, datagram: &[u8]) {
        if let Some((sent, ..)) = self.open.filter(|it| it.2 == token(datagram)) {
            self.open.take_if(|_| sent + PROMPT_MS < now);
            self.refund();
        }
    }

    /// Closes the open request as if it had been answered promptly.
    pub fn refund(&mut self) {
        self.paid = self.paid.saturating_sub(self.open.take().map_or(0, |it| it.1));
    }
}

#[inline(never)]
fn token(datagram: &[u8]) -> Option<Token> {
    coap::token(datagram)?.first_chunk().copied()
}
