//! Asks the gateways, the operators and the office for signed times, until the meter has what it needs.
//!
//! A meter that gets its receipts promptly hardly ever asks. Otherwise it asks ahead of need, from its device's budget.
//!
//! One request is enough, since an operator adds its peers' times. For a reading that waits, that leaves at once, and a silent
//! source is passed over in a moment. But on a tight link or in an outage, the rest are asked at a pace that the link carries.

use super::ceiling::TimeCeiling;
use super::floor::{TimeFloor, vouched};
use crate::exchange::{SharedLink, Token, jitter};
use crate::network::{Address, Network, Opens, Reception, TokenGenerator, Transmit};
use crate::waits::{ACK_TIMEOUT_MS, LAST_TIME_TRIES_MS, TIME_TIMEOUT_MS_MIN};
use crate::{Meter, Storage};
use alloc::vec;
use alloc::vec::Vec;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::{Request, Response, Wanted};
use gridsum_protocol::signed_time::{Challenge, FreshTimes};
use gridsum_protocol::{Hash, Interval, Operator, Shared, UnixMs, coap};

/// The timeout doubles with each round that does not bring enough.
const DOUBLINGS_MAX: u8 = 6;
/// After so many rounds, every other one is padded in full. A server under a flood drops short requests first.
const SHORT_ROUNDS: u8 = 2;
/// For the answer to how many nonces a request for fresh times has room, in even and in odd rounds. Most are signed alone by an
/// operator, unless it is flooded. Every other request to a gateway fits a small modem.
const OPERATOR_ROOM: [usize; 2] = [FreshTimes::OPERATOR_NONCES_MAX, 1];
const GATEWAY_ROOM: [usize; 2] = [64, FreshTimes::GATEWAY_NONCES_MAX];
/// How old a gateway's times usually are when they come. That is added to what they show a clock to be behind.
const AGE_MS: u16 = 1_500;
/// A search may borrow for so many requests, or one to each source. If all are lost, the next reading asks in the window.
const TRIES_ON_CREDIT: usize = 4;
/// On a link that is spared, a further source is asked once every meter could have had a request and its answer carried.
const EXCHANGE_BYTES: u32 = 300;

/// It asks the committee that keeps the meter's time, or with `of_successor` the announced one.
#[derive(Default)]
pub(crate) struct TimePoller {
    of_successor: bool,
    /// It stays until the next search begins, since a late answer is as good.
    token: Option<Token>,
    /// It is random, so that a fleet does not ask only the first.
    first_operator: u8,
    /// How many rounds of requests this search has had. It is 0 while there is none.
    rounds: u8,
    /// How many sources are still to be asked in this round.
    sources_left: usize,
    next_source: UnixMs,
    next_round: UnixMs,
    /// The cutoff that it was last hurrying for.
    pub deadline: Option<UnixMs>,
    /// Whether a search has needed a second round, unless a reading was in a hurry on a link that is known. Only success ends that.
    pub is_protracted: bool,
    /// How far the clock was behind when `f + 1` operators were last heard.
    pub clock_behind_ms: u16,
    /// Whether `f + 1` operators have been heard in this search.
    has_witnesses: bool,
    /// Whether the last request was padded, and whether an answer has followed such a one, as under a flood.
    padding: (bool, bool),
    /// Whether an operator has sent only its own time, so that room for more would be wasted.
    comes_singly: bool,
    /// Whether the last times were not joined, as an older gateway's are not. A request must then have room for such.
    come_whole: bool,
    /// Whether the source that was asked last is to be asked again.
    is_repeating: bool,
    /// How many more requests of this search may borrow from the budget.
    credit: usize,
    /// Whether a time that does not verify has come in this round, and whether [`Self::take_doubt`] has said so.
    doubt: (bool, bool),
    /// The epoch whose operators are asked, and the best that each has said in this search.
    heard: (u32, Vec<Option<TimeFloor>>),
    /// What goes with the token, if the meter needs fresh times.
    nonce: Option<Nonce>,
    /// Whether it needs them, but must first be told the uptime, as any answer does. Where samples are rare, the last is too old.
    lacks_uptime: bool,
}

struct Nonce {
    bytes: Hash,
    /// An uptime that had passed when it was drawn.
    uptime_ms: u64,
    /// What each operator has signed with it, or else the end of time.
    times_ms: Vec<UnixMs>,
}

impl TimePoller {
    #[inline(never)]
    pub fn new(of_successor: bool) -> Self {
        Self { of_successor, ..Self::default() }
    }

    pub fn is_busy(&self) -> bool {
        self.rounds > 0
    }

    /// Ends the search, since nothing more is needed.
    #[inline(never)]
    pub fn rest(&mut self) {
        (self.rounds, self.deadline, self.doubt) = Default::default();
    }

    /// Whether the first round is over, and has not brought enough. Call it before [`Self::poll_transmit`].
    pub fn has_first_round_failed(&self, now: UnixMs) -> bool {
        self.rounds == 1 && self.sources_left == 0 && self.next_round <= now
    }

    /// Whether a server has sent a time under keys that the meter does not know, as all do after a handover that it has
    /// missed. Anyone can forge that, so it is said once in a round, and not in the first unless a reading waits.
    pub fn take_doubt(&mut self) -> bool {
        let is_urgent = self.deadline.is_some() || self.rounds > 1;
        is_urgent && self.doubt.0 && !core::mem::replace(&mut self.doubt.1, true)
    }

    /// When it has something to do, if it is searching.
    #[inline(never)]
    pub fn poll_timeout(&self, opens: Opens) -> Option<UnixMs> {
        self.is_busy().then(|| self.due(opens))
    }

    /// Its first tries may borrow, since the next reading would otherwise ask in the window.
    #[inline(never)]
    fn due(&self, opens: Opens) -> UnixMs {
        match (self.sources_left, self.deadline) {
            (0, _) => self.next_round,
            (_, Some(_)) => self.next_source,
            (_, None) if self.credit > 0 => opens.on_credit.max(self.next_source),
            (_, None) => opens.paid.max(self.next_source),
        }
    }

    /// The next request that is due. `deadline` is the cutoff of a reading that waits for the time, and can still count.
    /// Without one, nothing is sent before the budget `opens`.
    pub fn poll_transmit(
        &mut self,
        now: UnixMs,
        (deadline, opens): (Option<UnixMs>, Opens),
        meter: &Meter<impl Storage>,
        network: &Network,
        tokens: &mut TokenGenerator,
    ) -> Option<Transmit> {
        let committee = self.committee(now, meter);
        let (epoch, threshold) = (committee.terms().epoch, committee.threshold());
        let is_new = self.rounds == 0 || self.heard.0 != epoch;
        if is_new {
            // A handover that has come through shows that the link works.
            self.is_protracted &= self.heard.0 == epoch;
            (self.has_witnesses, self.padding, self.comes_singly) = Default::default();
            (self.token, self.heard) = (Some(tokens.draw()), (epoch, vec![None; threshold.size()]));
            self.first_operator = self.token?[0];
            (self.nonce, self.credit) = (None, network.sources(committee).all.max(TRIES_ON_CREDIT));
        }
        if (core::mem::replace(&mut self.deadline, deadline) != deadline && deadline.is_some()) || is_new {
            (self.rounds, self.sources_left, self.next_round) = (0, 0, now);
        }
        // A meter that reaches only the office needs the time for its bills.
        let office = network.office.as_ref().filter(|_| meter.bills());
        let relay_count = network.gateways.len() + usize::from(office.is_some());
        let sources = relay_count + if network.direct { threshold.size() } else { 0 };
        let longest_ms = deadline.map_or(committee.schedule().interval_ms, |it| it.saturating_sub(now)) / 4;
        if self.sources_left == 0 && self.next_round <= now {
            self.rounds = self.rounds.checked_add(1).unwrap_or(DOUBLINGS_MAX);
            (self.sources_left, self.doubt) = (sources, (false, false));
            self.end_round_after(now, longest_ms, tokens);
            self.next_source = if self.is_protracted { self.next_source.min(now + longest_ms) } else { 0 };
        }
        self.is_protracted |= self.rounds > 1 && (deadline.is_none() || network.link.is_none());
        // A gateway may be the only route that works, and must not wait for the turns of all the operators.
        let is_patient =
            self.is_protracted && (network.link.is_some() || network.gateways.is_empty() || !network.direct);
        let spared_link = network.link_to_spare(committee.schedule(), deadline.is_some() && !is_patient);
        while self.sources_left > 0 && self.due(opens) <= now {
            if self.sources_left == sources {
                self.renew_nonce(now, false, meter, tokens);
            }
            let index = sources - self.sources_left;
            self.sources_left -= 1;
            let (to, count, is_heard) = match index.checked_sub(relay_count) {
                None => (network.gateways.get(index).or(office).cloned(), threshold.witnesses(), false),
                Some(index) => {
                    let index = (usize::from(self.first_operator) + index) % threshold.size();
                    let to =
                        Address::of(committee, Operator(index as u8 + 1), committee.slice_of(meter.id()));
                    let is_alone = self.comes_singly || self.nonce.is_some();
                    (
                        to,
                        if is_alone { 1 } else { threshold.witnesses() },
                        matches!(self.heard.1.get(index), Some(Some(_))),
                    )
                }
            };
            if let Some(to) = to {
                let is_padded = match spared_link {
                    None => self.rounds > SHORT_ROUNDS && self.rounds % 2 == 1,
                    // The nodes of earlier versions add their peers' times only then.
                    Some(_) if is_heard => self.rounds == 2 && !self.has_witnesses,
                    Some(_) if deadline.is_none() => {
                        self.rounds > SHORT_ROUNDS && (index + usize::from(self.rounds)) % 2 == 1
                    }
                    Some(_) => self.is_protracted && network.link.is_none() && index % 4 == 3,
                };
                self.padding.0 = is_padded || (self.padding.1 && !is_heard);
                let (is_padded, is_first) = (self.padding.0, self.rounds == 1 && !self.is_protracted);
                let is_enough = self.lacks_uptime || index + count >= threshold.witnesses();
                let is_link_up = network.link.is_none() && self.heard.1.iter().any(Option::is_some);
                let moment_ms = (longest_ms / 2).clamp(TIME_TIMEOUT_MS_MIN, ACK_TIMEOUT_MS);
                self.next_source = match spared_link {
                    _ if deadline.is_none() || (is_first && !is_enough) => 0,
                    Some(_) if is_link_up => now + moment_ms,
                    // The path may only be losing datagrams, as a crowded operator's link does. A mesh has no room for these tries.
                    Some(link)
                        if network.link.is_none()
                            && 4 * longest_ms < LAST_TIME_TRIES_MS
                            && !link.needs_notes(committee.schedule()) =>
                    {
                        now + TIME_TIMEOUT_MS_MIN
                    }
                    Some(link) => {
                        now + self.pause_ms(
                            link,
                            network.link.is_some(),
                            index < threshold.faults(),
                            longest_ms,
                        )
                    }
                    None if is_first && longest_ms >= ACK_TIMEOUT_MS => now + moment_ms,
                    None => 0,
                };
                // An operator passes a padded nonce on to its peers, and has their times when it is asked again.
                // Too few answers may also be a full link's, which must be spared in the window.
                let has_room =
                    self.rounds > 1 + u8::from(network.link.is_some()) && deadline.and(spared_link).is_none();
                let lacks_peers = self.nonce.is_some() && is_heard && has_room && !self.has_witnesses;
                self.is_repeating = lacks_peers && !self.is_repeating;
                if self.is_repeating {
                    (self.sources_left, self.next_source) =
                        (self.sources_left + 1, now + TIME_TIMEOUT_MS_MIN);
                    self.renew_nonce(now, true, meter, tokens);
                }
                self.end_round_after(self.next_source.max(now), longest_ms, tokens);
                self.credit = self.credit.saturating_sub(1);
                // A gateway gives the announced committee's times after the others, if the request has room for both.
                let is_office = (network.gateways.len()..relay_count).contains(&index);
                let payload = match self.nonce.as_ref().filter(|_| !is_office) {
                    Some(it) => {
                        let room = if index < relay_count { GATEWAY_ROOM } else { OPERATOR_ROOM }
                            [usize::from(self.rounds % 2)];
                        Request::fresh_time(
                            Challenge { epoch, nonce: it.bytes },
                            count,
                            room,
                            lacks_peers || (is_padded && !is_heard),
                        )
                    }
                    // No question is shorter.
                    None if self.lacks_uptime && !is_office && self.rounds <= SHORT_ROUNDS => {
                        Request::handover(Wanted { epoch: epoch.saturating_add(1), offset: 0, bytes: 0 })
                    }
                    None if index < network.gateways.len()
                        && self.rounds <= SHORT_ROUNDS
                        && !is_padded
                        && !self.of_successor
                        && network.is_tight(committee.schedule()) =>
                    {
                        Request::joined_time(count, self.rounds == 1 && !self.come_whole)
                    }
                    None => Request::time(count, is_padded || (self.of_successor && index < relay_count)),
                };
                let message_id = u32::from_le_bytes(tokens.draw()) as u16;
                return Some(Transmit { to, datagram: coap::request(message_id, &self.token?, payload) });
            }
        }
        None
    }

    /// Sets the end of the round, in case a request at this time is its last.
    #[inline(never)]
    fn end_round_after(&mut self, time: UnixMs, longest_ms: u64, tokens: &mut TokenGenerator) {
        let timeout_ms =
            (ACK_TIMEOUT_MS << (self.rounds - 1).min(DOUBLINGS_MAX)).min(longest_ms).max(TIME_TIMEOUT_MS_MIN);
        self.next_round = time + timeout_ms + jitter(timeout_ms / 2, u32::from_le_bytes(tokens.draw()));
    }

    /// Draws a nonce if the meter needs fresh times, unless answers to the last would still be of use and it is not forced to.
    #[inline(never)]
    fn renew_nonce(
        &mut self,
        now: UnixMs,
        is_forced: bool,
        meter: &Meter<impl Storage>,
        tokens: &mut TokenGenerator,
    ) {
        let is_needed = match self.of_successor {
            true => meter.needs_ceiling(self.committee(now, meter)),
            false => meter.needs_fresh_times(now),
        };
        let told = meter
            .dating
            .told
            .filter(|(_, then)| now.saturating_sub(*then) <= meter.schedule().slack_ms() / 2);
        self.lacks_uptime = is_needed && self.nonce.is_none() && told.is_none();
        if let Some((uptime_ms, _)) = told
            && is_needed
            && self.nonce.as_ref().is_none_or(|it| is_forced || it.is_stale(meter, uptime_ms))
        {
            // Answers to the last nonce would be taken for forgeries.
            self.token = Some(tokens.draw());
            let import_wh = meter.recorder.last_sample().map_or(0, |it| it.import_wh);
            let bytes = tokens.nonce(&meter.config.secret, [uptime_ms, import_wh]);
            self.nonce = Some(Nonce { bytes, uptime_ms, times_ms: vec![UnixMs::MAX; self.heard.1.len()] });
        }
    }

    /// The time to the next request on a link that is spared. `longest_ms` is a quarter of what the search has left.
    fn pause_ms(&self, link: SharedLink, is_known: bool, is_early: bool, longest_ms: u64) -> u64 {
        let (bytes, most_ms) = match self.is_protracted {
            false => (EXCHANGE_BYTES, longest_ms / 2),
            // The first `f` may be dead, and must leave time for the next and for the report.
            true if is_known => (EXCHANGE_BYTES / 2, if is_early { longest_ms / 2 } else { u64::MAX }),
            // The link may be the meter's own, and come back just before the cutoff.
            true => (EXCHANGE_BYTES, longest_ms + longest_ms / 2),
        };
        link.time_ms(bytes).min(most_ms).max(TIME_TIMEOUT_MS_MIN)
    }

    pub fn awaits(&self, datagram: &[u8]) -> bool {
        self.token.is_some_and(|token| coap::token(datagram) == Some(&token))
    }

    /// Takes a datagram that it [`Self::awaits`], and gives the meter the tightest bounds that `f + 1` operators vouch for.
    pub fn handle(
        &mut self,
        now: UnixMs,
        uptime_ms: u64,
        datagram: &[u8],
        meter: &mut Meter<impl Storage>,
    ) -> Reception {
        let committee = self.committee(now, meter).clone();
        if self.rounds == 0 || self.heard.0 != committee.terms().epoch {
            return Reception::Doubted;
        }
        if self.lacks_uptime {
            // A new search begins at once, with the uptime that this answer has brought.
            self.rest();
        }
        let (times, root, joined) = match (coap::read_response(datagram), &self.nonce) {
            (Some((_, Response::Times(times))), _) => (times, None, None),
            (Some((_, Response::FreshTimes(fresh))), Some(nonce))
                if let Some(root) = fresh.root(&nonce.bytes) =>
            {
                (fresh.times.iter().map(|it| it.expand(&committee)).collect(), Some(root), None)
            }
            (Some((_, Response::JoinedTimes(joined))), _) => (Vec::new(), None, Some(joined)),
            _ => return Reception::Doubted,
        };
        let (epoch, heard) = &mut self.heard;
        // Anyone can replay a time. So while a reading waits, no answer shows that the server is there.
        let is_doubted = self.deadline.is_some() || (self.nonce.is_some() && times.is_empty());
        let mut reception = if is_doubted { Reception::Doubted } else { Reception::Believed };
        let witnesses = committee.threshold().witnesses();
        self.comes_singly |= times.len() == 1;
        self.come_whole = joined.is_none();
        let skipped = if self.of_successor { times.len().saturating_sub(witnesses) } else { 0 };
        let is_verified = joined.as_ref().is_some_and(|it| it.verify(&committee));
        for index in 0..witnesses {
            let (signer, time_ms) =
                match (times.get(skipped + index), joined.as_ref().and_then(|it| it.get(index))) {
                    (Some(it), _) => (it.verify_with(&committee, root.as_ref()), it.time_ms),
                    (_, Some((signer, time_ms))) => (is_verified.then_some(signer), time_ms),
                    _ => break,
                };
            let Some(signer) = signer else {
                (reception, self.doubt.0) = (Reception::Doubted, true);
                break;
            };
            let Some(known) = heard.get_mut(signer.index()) else { break };
            if let Some(lowest) = self
                .nonce
                .as_mut()
                .and_then(|it| it.times_ms.get_mut(signer.index()).filter(|_| root.is_some()))
            {
                *lowest = time_ms.min(*lowest);
            }
            let floor = TimeFloor { time_ms, uptime_ms };
            if floor.is_above(*known) {
                *known = Some(floor);
                self.next_source = if self.is_repeating { self.next_source } else { 0 };
                self.padding.1 = self.padding.0;
                // A second round may bring its peers' fresh times.
                if self.nonce.is_some() && self.rounds == 1 {
                    self.credit = self.sources_left + committee.threshold().size() + witnesses - 1;
                }
            }
        }
        if let Some(time_ms) = vouched(&|index| Some(heard.get(index)?.as_ref()?.at(uptime_ms)), witnesses) {
            let floor = TimeFloor { time_ms, uptime_ms };
            (self.is_protracted, self.has_witnesses) = (false, true);
            let behind_ms = time_ms.saturating_sub(now).min(u16::MAX.into()) as u16;
            self.clock_behind_ms = behind_ms.saturating_add(behind_ms.min(AGE_MS));
            if self.of_successor {
                meter.successor.floor =
                    Some(floor).filter(|it| it.is_above(meter.successor.floor)).or(meter.successor.floor);
            } else {
                meter.dating.is_fresh |= meter.raise_floor(&committee, floor);
            }
        }
        if let Some(nonce) = &self.nonce
            && let Some(time_ms) = nonce.vouched_ms(witnesses)
        {
            // Retired keys are believed as far as they are for the floor.
            let last = if *epoch < meter.epoch() { meter.epochs.from } else { Interval::MAX };
            let known =
                if self.of_successor { &mut meter.successor.ceiling } else { &mut meter.dating.ceiling };
            TimeCeiling { time_ms, uptime_ms: nonce.uptime_ms, last }.lower(known);
            if nonce.is_stale(meter, uptime_ms) {
                self.rest();
            }
        }
        reception
    }

    fn committee<'a>(&self, now: UnixMs, meter: &'a Meter<impl Storage>) -> &'a Shared<Committee> {
        if let Some(announced) = meter.announced().filter(|_| self.of_successor) {
            return announced;
        }
        meter.timekeepers(now)
    }
}

impl Nonce {
    /// Whether an operator that got it now could no longer date a reading with it.
    fn is_stale(&self, meter: &Meter<impl Storage>, uptime_ms: u64) -> bool {
        uptime_ms.wrapping_sub(self.uptime_ms).cast_signed() > meter.lateness_ms_max().cast_signed()
    }

    /// The earliest time that so many operators' own do not exceed.
    fn vouched_ms(&self, witnesses: usize) -> Option<UnixMs> {
        let backwards = |index: usize| self.times_ms.get(index).map(|it| !it).filter(|&it| it > 0);
        vouched(&backwards, witnesses).map(|it| !it)
    }
}
