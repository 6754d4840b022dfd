//! Runs [`BillingSession`]s with the utility's office, in datagrams.
//!
//! A session goes through one of the gateways or straight to the office. These routes are used in turn, so one that
//! always answers "wait" delays a bill by an hour and cannot prevent it. After silence or an error, the next route is
//! tried at once.

use super::{BillingError, BillingSession};
use crate::exchange::Token;
use crate::network::{Address, Network, TokenGenerator, Transmit};
use crate::waits::ACK_TIMEOUT_MS;
use crate::{Error, Meter, Storage};
use gridsum_protocol::datagram::{Request, Response};
use gridsum_protocol::{UnixMs, billing, coap};

/// The timeout doubles with each of these.
const TRIES_MAX: u8 = 4;

#[derive(Default)]
pub(crate) struct BillingClient {
    /// How many sessions have begun. It selects the next route.
    turn: usize,
    /// How many more routes may be tried before the next routine session.
    turns_left: usize,
    /// When the next routine session is due. It is `None` until the first call after a boot.
    next_routine: Option<UnixMs>,
    open: Option<OpenSession>,
    /// Whether its driver waits for this session, so that it need not wait for the budget.
    pub is_hasty: bool,
    /// How the last session ended, until the device's driver fetches that.
    pub outcome: Option<BillingOutcome>,
}

/// How a billing session ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BillingOutcome {
    /// The gateway or the office that it went to.
    pub by: Address,
    /// How many statements the office has signed for, or what went wrong.
    pub statements: Result<usize, BillingError>,
}

/// A session that is under way, with its route and the retry timer of its current request.
struct OpenSession {
    session: BillingSession,
    to: Address,
    token: Token,
    due: UnixMs,
    tries: u8,
    /// How many statements have been answered.
    statements: usize,
}

impl BillingClient {
    pub fn start(&mut self) {
        (self.next_routine, self.is_hasty) = (Some(0), true);
    }

    pub fn is_busy(&self) -> bool {
        self.open.is_some() || self.turns_left > 0 || self.next_routine == Some(0)
    }

    /// Forgets the session that is open. Returns whether one is needed.
    pub fn drop_session(&mut self, now: UnixMs) -> bool {
        self.open.take().is_some() || self.turns_left > 0 || self.next_routine.is_none_or(|due| due <= now)
    }

    pub fn handle_unreachable(&mut self, server: &Address) {
        self.give_up(|open| open.to == *server);
    }

    /// Starts a session again by the same route, if it holds part of a calendar. Firmware has no memory for that while
    /// it decodes a handover. Returns whether it does.
    pub fn make_room(&mut self) -> bool {
        let is_fetching =
            |it: &mut OpenSession| matches!(it.session.request(), Some(billing::Request::Piece { .. }));
        let was_fetching = self.open.take_if(is_fetching).is_some();
        if was_fetching {
            (self.turns_left, self.turn) = (self.turns_left + 1, self.turn.wrapping_sub(1));
        }
        was_fetching
    }

    /// When it has something to do, if no request may leave before `opens`.
    pub fn poll_timeout(&self, opens: UnixMs) -> Option<UnixMs> {
        let idle = if self.turns_left > 0 { Some(0) } else { self.next_routine };
        self.open.as_ref().map(|open| open.due.max(opens)).or(idle)
    }

    pub fn poll_transmit(
        &mut self,
        now: UnixMs,
        may_send: bool,
        meter: &mut Meter<impl Storage>,
        network: &Network,
        tokens: &mut TokenGenerator,
    ) -> Result<Option<Transmit>, Error> {
        let mut ways = network.gateways.iter().chain(&network.office);
        let count = if meter.bills() { ways.clone().count() } else { 0 };
        self.give_up(|open| open.due <= now && open.tries == TRIES_MAX);
        // After a power cut a whole town boots at once, so even the first session waits for the meter's own moment.
        if count > 0 && self.open.is_none() && self.next_routine.is_none_or(|due| due <= now) {
            self.turns_left = self.next_routine.replace(meter.next_billing_session(now)).map_or(0, |_| count);
        }
        if self.open.is_none() && self.turns_left > 0 {
            (self.turns_left, self.turn) = (self.turns_left - 1, self.turn.wrapping_add(1));
            let session =
                BillingSession::new(meter, [tokens.draw(), tokens.draw(), tokens.draw()].as_flattened())?;
            let to = ways.nth(self.turn % count).filter(|_| session.request().is_some()).cloned();
            self.open = to.map(|to| OpenSession {
                session,
                to,
                token: tokens.draw(),
                due: now,
                tries: 0,
                statements: 0,
            });
        }
        self.is_hasty &= self.is_busy();
        let Some(open) = self.open.as_mut().filter(|open| may_send && open.due <= now) else {
            return Ok(None);
        };
        if open.tries == TRIES_MAX / 2 {
            open.session.ask_for_less(meter)?;
        }
        (open.due, open.tries) = (now + (ACK_TIMEOUT_MS << open.tries), open.tries + 1);
        let message_id = u32::from_le_bytes(tokens.draw()) as u16;
        let datagram = |request| coap::request(message_id, &open.token, Request::billing(request));
        Ok(open
            .session
            .request()
            .map(|request| Transmit { to: open.to.clone(), datagram: datagram(request) }))
    }

    pub fn awaits(&self, datagram: &[u8]) -> bool {
        self.open.as_ref().is_some_and(|open| coap::token(datagram) == Some(&open.token))
    }

    /// Takes a datagram that it [`Self::awaits`].
    pub fn handle(
        &mut self,
        now: UnixMs,
        datagram: &[u8],
        meter: &mut Meter<impl Storage>,
        tokens: &mut TokenGenerator,
    ) -> Result<(), Error> {
        let Some(mut open) = self.open.take() else { return Ok(()) };
        let Some((_, Response::Billing(response))) = coap::read_response(datagram) else {
            self.outcome = Some(BillingOutcome { by: open.to, statements: Err(BillingError::Forged) });
            return Ok(());
        };
        open.statements +=
            usize::from(matches!(open.session.request(), Some(billing::Request::Statement(_))));
        open.session.handle(meter, now, response)?;
        if open.session.request().is_some() {
            self.open = Some(OpenSession { token: tokens.draw(), due: now, tries: 0, ..open });
            return Ok(());
        }
        let statements = open.session.error().map_or(Ok(open.statements), Err);
        if statements.is_ok() {
            self.turns_left = 0;
        }
        self.outcome = Some(BillingOutcome { by: open.to, statements });
        Ok(())
    }

    fn give_up(&mut self, is_hopeless: impl FnOnce(&mut OpenSession) -> bool) {
        if let Some(open) = self.open.take_if(is_hopeless) {
            self.outcome = Some(BillingOutcome { by: open.to, statements: Err(BillingError::Silence) });
        }
    }
}
