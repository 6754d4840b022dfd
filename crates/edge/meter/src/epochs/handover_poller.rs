//! When a meter [searches](super::handover_search) for a handover, and for what else.
//!
//! Normally one source is asked now and then. After a boot, as many are as cannot all be lying, and after a failure all. If
//! there is no handover, a second search may follow: for the announcement, if a source has said that there is one, or for the
//! predecessor of a committee that refuses the meter before it has given any receipt.

use super::handover_offers::{HandoverOffers, WitnessWait};
use super::handover_search::{HandoverSearch, Step};
use crate::network::{Address, Network, TokenGenerator, Transmit};
use crate::{Meter, Storage};
use alloc::boxed::Box;
use gridsum_protocol::datagram::{Request, Wanted};
use gridsum_protocol::{Operator, UnixMs, coap};

/// Firmware keeps running, and has no flash to spare for [stays](crate::Device::stay).
const STAYS: bool = cfg!(feature = "std");
/// After so many searches in a row that heard a gateway and no operator, the operators count as gone.
const UNHEARD_SEARCHES: u8 = 2;
/// A link that is not known to be tight may only be slow or lossy, so haste goes on there for so many times as long.
const UNTOLD_PATIENCE: usize = 3;

#[derive(Default)]
pub(crate) struct HandoverPoller {
    pub search: Option<Box<HandoverSearch>>,
    pub began: UnixMs,
    /// The offers of a handover, unless the search has them, and the epoch that they would end.
    offers: HandoverOffers,
    epoch: u32,
    /// Which operator comes first after the gateways. It is random, so that a fleet does not ask the same.
    first_operator: usize,
    /// How many routine questions there have been, and when the next is due.
    routines: usize,
    next_routine: UnixMs,
    /// Whether a search is to begin as soon as there is none.
    is_wanted: bool,
    /// Whether this is the search that follows a boot, and whether that still need not wait for the budget.
    is_first: bool,
    pub is_eager: bool,
    /// Whether a reading may be waiting for the handover.
    pub is_urgent: bool,
    /// How many turns have run out in haste since the meter was last up to date.
    hasty_failures: usize,
    has_been_refused: bool,
    /// Whether the last search for the predecessor was denied.
    #[cfg(feature = "std")]
    pub is_adoption_denied: bool,
    unheard_searches: u8,
    /// For a device that runs only for each reading: whether any has answered, and if not, their time to contradict an offer.
    #[cfg(feature = "std")]
    pub has_heard_operators: bool,
    #[cfg(feature = "std")]
    pub contradicting_ms: Option<u64>,
    /// When it next has something to do. It is `None` while a request waits to be let out.
    due: Option<UnixMs>,
    /// In a [stay](crate::Device::stay), the moment from which pieces are fetched.
    pub stay_moment: Option<UnixMs>,
}

impl HandoverPoller {
    pub fn new(first_operator: usize, epoch: u32, wait: Option<WitnessWait>) -> Self {
        let offers = HandoverOffers::resume(wait);
        Self {
            offers,
            epoch,
            first_operator,
            is_wanted: true,
            is_first: true,
            is_eager: true,
            due: Some(0),
            ..Self::default()
        }
    }

    /// Starts the timers again, after the clock has gone back. The offers stay, and so does the time that they have waited.
    pub fn restart(&mut self, back_ms: u64) {
        // Those who would contradict an offer get their chance anew.
        if let Some(search) = self.search.take().filter(|it| is_for_handover(it)) {
            self.offers = search.offers;
        }
        self.offers.put_back(back_ms);
        (self.next_routine, self.is_first, self.is_eager) = (0, true, true);
        self.ask_everyone();
    }

    pub fn witness_wait(&self) -> Option<WitnessWait> {
        self.search.as_ref().filter(|it| is_for_handover(it)).map_or(&self.offers, |it| &it.offers).wait()
    }

    pub fn ask_everyone(&mut self) {
        (self.is_wanted, self.due) = (true, Some(0));
    }

    /// Does so since a server has refused a report, or sent a time under other keys.
    pub fn handle_refusal(&mut self) {
        self.has_been_refused = true;
        self.ask_everyone();
    }

    /// Skips routine questions, since `f + 1` honest operators knew of no handover at this time.
    pub fn put_off_routine(&mut self, time: UnixMs, meter: &Meter<impl Storage>, network: &Network) {
        self.next_routine = self.next_routine.max(time + meter.handover_period_ms(network.gateways.len()));
    }

    pub fn note_operators_heard(&mut self) {
        self.unheard_searches = 0;
        #[cfg(feature = "std")]
        {
            self.has_heard_operators = true;
        }
    }

    /// Says whether a reading may be waiting for the handover.
    pub fn set_urgent(&mut self, is_urgent: bool) {
        if !core::mem::replace(&mut self.is_urgent, is_urgent) && is_urgent {
            self.hurry();
        }
    }

    pub fn hurry(&mut self) {
        self.is_wanted = !self.awake().is_some_and(|it| is_for_handover(it) && it.hurry());
    }

    /// Whether its requests need not wait for the budget. If more turns fail than liars explain, the whole link may be in haste.
    pub fn is_hasty(&self, is_link_tight: bool, witnesses: usize) -> bool {
        let failures_max = witnesses * if is_link_tight { 1 } else { UNTOLD_PATIENCE };
        (self.is_urgent && self.hasty_failures < failures_max)
            || (self.is_first && self.is_eager && !is_link_tight)
            || (STAYS && self.stay_moment.is_some())
    }

    pub fn is_busy(&self) -> bool {
        self.search.is_some() || self.is_wanted
    }

    pub fn has_failed_widely(&self) -> bool {
        self.search.as_ref().is_some_and(|it| it.has_failed_widely())
    }

    pub fn handle_unreachable(&mut self, server: &Address, meter: &Meter<impl Storage>, network: &Network) {
        for source in 0..network.sources(meter.newest()).all {
            if self.address(source, meter, network).as_ref() == Some(server) {
                self.awake().into_iter().for_each(|it| it.handle_unreachable(source));
            }
        }
    }

    /// The search, which is about to be told something.
    pub fn awake(&mut self) -> Option<&mut HandoverSearch> {
        self.due = Some(0);
        self.search.as_deref_mut()
    }

    /// Ends a search that has found what it was for. A meter that was switched off may have missed several handovers, so
    /// it then asks for the next.
    pub fn handle_success(&mut self, meter: &Meter<impl Storage>, network: &Network) {
        self.search.take_if(|it| !is_for_handover(it));
        self.is_first &= self.search.is_some();
        self.keep_to_epoch(meter, network);
    }

    /// When to call [`Self::poll_transmit`] next, if a request may leave at `opens`.
    pub fn poll_timeout(&self, opens: UnixMs) -> UnixMs {
        self.due.unwrap_or(opens)
    }

    /// The next request, if one is due and `may_send`.
    pub fn poll_transmit(
        &mut self,
        now: UnixMs,
        (may_send, is_hasty): (bool, bool),
        meter: &Meter<impl Storage>,
        network: &Network,
        tokens: &mut TokenGenerator,
    ) -> Option<Transmit> {
        self.keep_to_epoch(meter, network);
        loop {
            if self.search.is_none() && !self.begin_search(now, meter, network) {
                self.due = Some(self.next_routine);
                return None;
            }
            let search = self.search.as_mut()?;
            let moment = self.stay_moment.filter(|&it| STAYS && now < it);
            // A stay's pieces share the link with other meters'.
            search.is_hasty = is_hasty && (!STAYS || self.stay_moment == moment);
            search.asks_all =
                self.is_urgent || !is_for_handover(search) || !(self.is_first || search.routine.is_some());
            search.are_operators_gone = self.unheard_searches >= UNHEARD_SEARCHES;
            #[cfg(feature = "std")]
            {
                self.has_heard_operators |= search.who_was_heard().1;
                search.contradicting_ms = self.contradicting_ms.filter(|_| !self.has_heard_operators);
            }
            let step = search.step(now);
            self.is_eager &= !search.has_failed_widely();
            self.hasty_failures += core::mem::take(&mut search.hasty_failures);
            self.due = match step {
                Step::Wait(due) => Some(due),
                Step::Fetch(_) => moment,
                _ => None,
            };
            let (source, (token, wanted)) = match step {
                Step::End => {
                    self.end_search(meter);
                    continue;
                }
                Step::Ask(source) if may_send => {
                    let may_pad = !is_hasty || !network.is_tight(meter.schedule());
                    (source, search.ask(now, source, may_pad, tokens)?)
                }
                Step::Fetch(source) if may_send && moment.is_none() => (source, search.fetch(now, tokens)?),
                _ => return None,
            };
            self.due = Some(0);
            match self.address(source, meter, network) {
                Some(to) => {
                    let message_id = u32::from_le_bytes(tokens.draw()) as u16;
                    return Some(Transmit {
                        to,
                        datagram: coap::request(message_id, &token, Request::handover(wanted)),
                    });
                }
                None => self.search.as_mut()?.handle_unreachable(source),
            }
        }
    }

    /// Forgets the offers if the meter has left their epoch, as another process may have made it do.
    #[inline(never)]
    fn keep_to_epoch(&mut self, meter: &Meter<impl Storage>, network: &Network) {
        if core::mem::replace(&mut self.epoch, meter.epoch()) != self.epoch {
            (self.offers, self.hasty_failures) = Default::default();
            if let Some(search) = &mut self.search {
                search.begin(self.epoch.wrapping_add(1), network.sources(meter.newest()), Default::default());
                self.is_wanted = false;
            }
        }
    }

    fn begin_search(&mut self, now: UnixMs, meter: &Meter<impl Storage>, network: &Network) -> bool {
        let (is_wanted, is_routine) = (core::mem::take(&mut self.is_wanted), self.next_routine <= now);
        if is_routine {
            self.next_routine = meter.next_handover_poll(now, network.gateways.len());
        } else if !is_wanted {
            return false;
        }
        self.began = now;
        let search = self.search.insert(Box::default());
        let offers = core::mem::take(&mut self.offers);
        search.begin(self.epoch.wrapping_add(1), network.sources(meter.newest()), offers);
        if !is_wanted && search.offers.is_empty() {
            search.routine = Some(self.routines);
            self.routines = self.routines.wrapping_add(1);
        }
        true
    }

    fn end_search(&mut self, meter: &Meter<impl Storage>) {
        let Some(search) = &mut self.search else { return };
        // A poll about a late reading names no epoch, so it need not be refused.
        let looks_back = (self.has_been_refused || meter.epochs.has_passed_over()) && meter.may_be_early();
        let mut next = (looks_back && search.wanted & Wanted::PREDECESSOR == 0)
            .then_some(self.epoch | Wanted::PREDECESSOR);
        #[cfg(feature = "std")]
        if search.wanted & Wanted::PREDECESSOR != 0 {
            self.is_adoption_denied = search.is_denied();
        }
        if is_for_handover(search) {
            if search.has_brought_offer() {
                search.offers.count_search();
            }
            let (has_failed, (has_gateway, has_operator)) =
                (search.has_failed_widely(), search.who_was_heard());
            self.unheard_searches = match has_operator {
                true => 0,
                false => self.unheard_searches.saturating_add((has_gateway && has_failed).into()),
            };
            self.is_wanted |= self.is_urgent && has_failed;
            if search.is_denied() {
                self.hasty_failures = 0;
            }
            self.offers = core::mem::take(&mut search.offers);
            if search.is_announced && meter.announced().is_none() {
                next = Some(search.wanted | Wanted::ANNOUNCEMENT);
            }
        }
        match next {
            Some(wanted) => {
                search.begin(wanted, search.sources, HandoverOffers::default());
                // A handover that is offered may be to another committee.
                search.needs_witnesses = !self.offers.is_empty();
            }
            None => (self.search, self.is_first) = (None, false),
        }
    }

    fn address(&self, source: usize, meter: &Meter<impl Storage>, network: &Network) -> Option<Address> {
        let Some(place) = source.checked_sub(network.gateways.len()) else {
            return network.gateways.get(source).cloned();
        };
        let index = (self.first_operator + place) % meter.newest().threshold().size();
        Address::of(meter.newest(), Operator(index as u8 + 1), 0)
    }
}

fn is_for_handover(search: &HandoverSearch) -> bool {
    search.wanted & (Wanted::ANNOUNCEMENT | Wanted::PREDECESSOR) == 0
}
