//! The sending of one report over all of a device's routes: each gateway in order, and then the operators.
//!
//! The next route starts when the latest hints at a refusal, or has used its share of the time to the cutoff. Earlier
//! routes go on, and the first receipt from any of them ends the transmission.

use crate::Posted;
use crate::exchange::{Relayed, SharedLink, Token, ViaGateway, head_start_ms};
use crate::network::{Address, Network, Reception, TokenGenerator, Transmit};
use alloc::boxed::Box;
use alloc::vec::Vec;
use gridsum_protocol::answer::{Notice, Verdict};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::custody::Outlook;
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Interval, Shared, UnixMs, coap};

pub(super) struct Transmission {
    committee: Shared<Committee>,
    parcel: Parcel,
    ticket_keys: Box<[TicketKey]>,
    first_sent_ms: UnixMs,
    began: UnixMs,
    /// The exchange with each gateway that has been tried so far.
    via_gateway: Vec<(Token, ViaGateway)>,
    relayed: Option<(Token, Relayed)>,
    /// When the next route is to start.
    next_route: UnixMs,
    has_doubted: bool,
    /// What the last signed times showed of the clock.
    pub clock_behind_ms: u16,
    /// The link that it spares, if the device was told of none.
    presumed_link: Option<SharedLink>,
}

impl Transmission {
    pub fn new(committee: Shared<Committee>, posted: Posted, now: UnixMs) -> Self {
        Self {
            committee,
            parcel: posted.parcel(),
            ticket_keys: posted.ticket_keys,
            first_sent_ms: posted.first_sent_ms,
            began: now,
            via_gateway: Vec::new(),
            relayed: None,
            next_route: now,
            has_doubted: false,
            clock_behind_ms: 0,
            presumed_link: None,
        }
    }

    pub fn interval(&self) -> Interval {
        self.parcel.interval()
    }

    pub fn cutoff(&self) -> UnixMs {
        self.committee.schedule().cutoff(self.interval())
    }

    pub fn began(&self) -> UnixMs {
        self.began
    }

    /// Has it spare this link from now on, or none. That is only for a device that was told of none.
    #[inline(never)]
    pub fn presume(&mut self, link: Option<SharedLink>) {
        self.presumed_link = link;
        self.relayed = self.relayed.take().map(|(token, exchange)| (token, exchange.on_link(link)));
    }

    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    pub fn is_for(&self, committee: &Committee) -> bool {
        self.committee.fingerprint() == committee.fingerprint()
    }

    pub fn poll_transmit(
        &mut self,
        now: UnixMs,
        network: &Network,
        tokens: &mut TokenGenerator,
    ) -> Option<Transmit> {
        if self.next_route(network).is_some_and(|due| due <= now) {
            self.start_route(now, network, tokens.draw());
        }
        for ((_, exchange), gateway) in self.via_gateway.iter_mut().zip(&network.gateways) {
            if let Some(datagram) = exchange.poll_transmit(now) {
                return Some(Transmit { to: gateway.clone(), datagram });
            }
        }
        let (_, exchange) = self.relayed.as_mut()?;
        let slice = self.committee.slice_of(self.parcel.meter());
        core::iter::from_fn(|| exchange.poll_transmit(now)).find_map(|(operator, datagram)| {
            Some(Transmit { to: Address::of(&self.committee, operator, slice)?, datagram })
        })
    }

    pub fn handle(&mut self, now: UnixMs, datagram: &[u8]) -> Reception {
        let has = |token: &Token| coap::token(datagram).is_some_and(|it| it.starts_with(token));
        let is_believed = if self.via_gateway.iter_mut().any(|(_, exchange)| exchange.handle(now, datagram)) {
            true
        } else if self.via_gateway.iter().any(|(token, _)| has(token)) {
            false
        } else if let Some((_, exchange)) = self.relayed.as_mut().filter(|(token, _)| has(token)) {
            exchange.handle(now, datagram)
        } else {
            return Reception::Unasked;
        };
        if is_believed { Reception::Believed } else { Reception::Doubted }
    }

    /// Returns true once, after the first unsigned hint that the report is refused. All servers give such hints to a
    /// meter that has missed a handover, so the caller should then ask for one.
    ///
    /// The transmission goes on, because a hint can be forged.
    pub fn take_doubt(&mut self) -> bool {
        self.is_doubted_by(1) && !core::mem::replace(&mut self.has_doubted, true)
    }

    /// Whether a gateway, or so many operators, have hinted that the report is refused.
    pub fn is_doubted_by(&self, operators: usize) -> bool {
        self.via_gateway.iter().any(|(_, it)| it.hints_at_refusal())
            || self
                .relayed
                .as_ref()
                .is_some_and(|(_, it)| it.direct().notices().refusals().count() >= operators)
    }

    /// Whether `f + 1` operators say that the interval has not closed. Where they cannot be heard, a gateway's word is
    /// enough, if every route has been tried and no server says anything else.
    pub fn is_too_early(&self, network: &Network) -> bool {
        let gateways = self.via_gateway.iter().filter_map(|(_, it)| it.notice());
        let direct = self.relayed.as_ref().map(|(_, it)| it.direct());
        let notices = direct.map(|it| it.notices()).unwrap_or_default();
        let operators = || notices.iter().map(|(_, notice)| notice);
        let is_unopposed = gateways.clone().next().is_some()
            && gateways.chain(operators()).all(|it| it == Notice::Future)
            && direct.is_none_or(|it| it.holders().is_empty())
            && self.next_route(network).is_none();
        is_unopposed
            || operators().filter(|&it| it == Notice::Future).count()
                >= self.committee.threshold().witnesses()
    }

    pub fn has_collided(&self) -> bool {
        self.via_gateway.iter().any(|(_, it)| it.has_collided())
    }

    /// What the first gateway last said.
    pub fn gateways_notice(&self) -> Option<Notice> {
        self.via_gateway.first()?.1.notice()
    }

    pub fn answer(&self) -> Option<(Verdict, Receipt)> {
        self.via_gateway.iter().find_map(|(_, exchange)| exchange.outcome().cloned()).or_else(|| {
            let (_, exchange) = self.relayed.as_ref().filter(|(_, it)| it.poll_timeout().is_none())?;
            exchange.direct().outcome().zip(exchange.direct().receipt())
        })
    }

    /// Starts the next route at once, if the latest one goes through this server. That route is still listened to.
    pub fn handle_unreachable(&mut self, server: &Address, network: &Network) {
        if network.gateways.iter().take(self.via_gateway.len()).next_back() == Some(server) {
            self.next_route = self.began;
        }
        self.pass_over_relay(server);
    }

    /// Asks the next operator at once, if the latest relay is at this address.
    pub fn pass_over_relay(&mut self, server: &Address) {
        let slice = self.committee.slice_of(self.parcel.meter());
        if let Some((_, exchange)) = &mut self.relayed
            && let Some(relay) = exchange.silent_relay()
            && Address::of(&self.committee, relay, slice).as_ref() == Some(server)
        {
            exchange.pass_over();
        }
    }

    /// Whether `f + 1` operators have shown that they have the report in a round. Their committee is then in charge.
    pub fn is_admitted(&self) -> bool {
        let witnesses = self.committee.threshold().witnesses();
        self.relayed.as_ref().is_some_and(|(_, it)| it.direct().holders().len() >= witnesses)
    }

    /// Whether operators have said that they are crowded.
    pub fn has_met_crowding(&self) -> bool {
        self.relayed.as_ref().is_some_and(|(_, it)| it.has_met_crowding())
    }

    /// What operators have said beside their custody, each once.
    pub fn outlooks(&self) -> &[Outlook] {
        self.relayed.as_ref().map_or(&[], |(_, it)| &it.direct().outlooks)
    }

    /// Only the operators can refuse a report. What a gateway says may be a lie, or forged.
    pub fn is_refused(&self) -> bool {
        self.relayed.as_ref().is_some_and(|(_, exchange)| exchange.poll_timeout().is_none())
    }

    pub fn has_failed(&self, now: UnixMs, network: &Network) -> bool {
        self.is_refused() || self.next_step(network).is_none() || now >= self.deadline(network)
    }

    /// When it has something to do, if no datagram may leave before `opens`.
    pub fn poll_timeout(&self, network: &Network, opens: UnixMs) -> UnixMs {
        self.next_step(network)
            .map(|due| due.max(opens))
            .filter(|_| !self.is_refused())
            .unwrap_or(self.began)
            .min(self.deadline(network))
    }

    fn deadline(&self, network: &Network) -> UnixMs {
        let link_ms =
            network.link.or(self.presumed_link).map_or(0, |link| link.patience_ms(self.committee.schedule()));
        self.began.saturating_add(network.patience_ms).saturating_add(link_ms)
    }

    fn next_step(&self, network: &Network) -> Option<UnixMs> {
        let via_gateway = self.via_gateway.iter().filter_map(|(_, exchange)| exchange.poll_timeout());
        let relayed = self.relayed.as_ref().and_then(|(_, exchange)| exchange.poll_timeout());
        via_gateway.chain(relayed).chain(self.next_route(network)).min()
    }

    fn next_route(&self, network: &Network) -> Option<UnixMs> {
        let has_refused = self.via_gateway.last().is_some_and(|(_, exchange)| exchange.hints_at_refusal());
        let has_more = self.relayed.is_none() && self.via_gateway.len() < network.routes();
        has_more.then_some(if has_refused { self.began } else { self.next_route })
    }

    fn start_route(&mut self, now: UnixMs, network: &Network, token: Token) {
        let (committee, routes) = (self.committee.clone(), network.routes());
        let share_ms = head_start_ms(self.cutoff(), now, routes - self.via_gateway.len());
        // Where the cutoff is longer than an interval, all routes must start before the next report replaces this one.
        let lasts_ms = match committee.schedule() {
            it if it.cutoff_ms > it.interval_ms => network.patience_ms.min(it.interval_ms),
            _ => network.patience_ms,
        };
        self.next_route = now.saturating_add(share_ms.min(lasts_ms / routes as u64));
        if self.via_gateway.len() < network.gateways.len() {
            // A gateway that knows of no link defers no receipt, so fewer tries before the cutoff would gain little.
            let link = network.link.or(self.presumed_link.filter(|_| now > self.cutoff()));
            self.via_gateway.reserve_exact(1);
            self.via_gateway.push((
                token,
                ViaGateway::new(committee, self.parcel.clone(), &self.ticket_keys, token, now)
                    .on_link(link)
                    .with_clock_behind(self.clock_behind_ms.into()),
            ));
        } else {
            let (parcel, keys) = (self.parcel.clone(), &self.ticket_keys);
            let exchange = Relayed::new(committee, parcel, keys, token, self.first_sent_ms, now);
            self.relayed = Some((token, exchange.on_link(network.link.or(self.presumed_link))));
        }
    }
}
