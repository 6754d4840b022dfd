//! One search for a handover, an announcement or a predecessor. Gateways and operators are its *sources*.
//!
//! It goes in *rounds*. Each asks the sources that have not answered a short question, and then gives a turn to each that
//! says yes. An answer counts however late it comes. The turn goes to the source that has cost the least so far, so a slow
//! liar gets about one, however many handovers a meter has missed.

use super::handover_fetch::HandoverFetch;
use super::handover_offers::HandoverOffers;
use crate::exchange::Token;
use crate::network::{Sources, TokenGenerator};
use crate::waits::ACK_TIMEOUT_MS;
use alloc::vec::Vec;
use gridsum_protocol::committee_chain::Handover;
use gridsum_protocol::datagram::{PIECE_BYTES_MAX, Response, Wanted};
use gridsum_protocol::{Hash, UnixMs, coap, wire};

/// In haste the timeout doubles with each round, and for pieces with each `f + 1` turns that run out, since so many are not
/// all liars'. Without haste it is always the longest, and three tries outlast a round trip of 48 s.
const TIMEOUT_DOUBLINGS_MAX: u8 = 3;
/// A turn's length, in milliseconds or in bytes. It doubles as the timeout does, until it has room for 256 pieces.
const TURN: u64 = 10_000;
const TURN_DOUBLINGS_MAX: u8 = 5;
/// Silent sources are asked in so many rounds.
const ROUNDS: u8 = 5;
/// After so many, `f + 1` questions of each are padded. A server under a flood drops short requests first.
const SHORT_ROUNDS: u8 = 2;
/// For so many, which take 30 s, silent sources may contradict an offer that would stand alone.
const CONTRADICTING_ROUNDS: u8 = 4;
/// A call that comes this long after it was due shows that the clock has jumped, or that nobody was listening.
const JUMP_MS: u64 = 5_000;

#[derive(Clone, Copy, Default, PartialEq)]
enum Said {
    #[default]
    Nothing,
    /// Nothing, though it has been asked in this round.
    Silence,
    Denial,
    /// It has one, and waits for its turn.
    Yes,
    Offer,
    /// Its turn has run out. It may have another in the next round.
    TooSlow,
    /// It has lied, or cannot be reached.
    Useless,
}

#[derive(Clone, Copy, Default)]
struct Source {
    said: Said,
    token: Option<Token>,
    is_padded: bool,
    /// Whether its last turn had the longest timeouts.
    has_had_patience: bool,
    /// The length of its handover.
    total: u32,
    /// What its turns have cost. A wait counts by its square, in thousands.
    cost: u32,
}

/// What a search is to do next.
pub(crate) enum Step {
    Ask(usize),
    Fetch(usize),
    Wait(UnixMs),
    End,
}

#[derive(Default)]
pub(crate) struct HandoverSearch {
    /// The epoch and what is wanted of it, as in [`Wanted`].
    pub wanted: u32,
    pub sources: Sources,
    pub offers: HandoverOffers,
    /// The source that is asked first, if this is a routine question. One denial then ends it.
    pub routine: Option<usize>,
    pub is_hasty: bool,
    /// Whether all sources are asked, even if the first deny it.
    pub asks_all: bool,
    /// Whether no operator has been heard in the last searches, so that they need only one round to contradict an offer.
    pub are_operators_gone: bool,
    /// The most time that they otherwise get, if that is limited.
    #[cfg(feature = "std")]
    pub contradicting_ms: Option<u64>,
    /// Whether no offer may stand alone.
    pub needs_witnesses: bool,
    /// Whether a denial has said that there is an announcement.
    pub is_announced: bool,
    /// How many turns have run out in haste, until that is fetched.
    pub hasty_failures: usize,
    heard: Vec<Source>,
    fetch: HandoverFetch,
    round: u8,
    round_ends: UnixMs,
    /// When its timers were last due, or 0.
    due: UnixMs,
    /// How many turns have run out.
    slow_turns: u8,
    /// Whether its rounds are the chance to contradict an offer, and whether that chance has passed.
    is_contradicting: bool,
    is_uncontradicted: bool,
    /// Whether a padded question has been answered.
    is_flooded: bool,
    /// Whether each source must serve the whole, since one has spoilt what the adoption does not cover.
    is_spoilt: bool,
}

impl HandoverSearch {
    /// Begins to look for this. All that it keeps of an earlier search is what the sources have cost.
    #[inline(never)]
    pub fn begin(&mut self, wanted: u32, sources: Sources, offers: HandoverOffers) {
        let mut heard = core::mem::take(&mut self.heard);
        heard.resize(sources.all, Source::default());
        heard.iter_mut().for_each(|it| *it = Source { cost: it.cost, ..Source::default() });
        *self = Self { wanted, sources, offers, heard, ..Self::default() };
    }

    /// Asks everyone again at once, since a reading has begun to wait. The silences so far may have been an outage. But
    /// nobody can so cut short the turns of those who would contradict an offer. Returns whether it does.
    pub fn hurry(&mut self) -> bool {
        if self.offers.is_empty() {
            (self.round, self.slow_turns, self.routine) = (0, 0, None);
            self.ask_again(&[Said::Silence, Said::Denial, Said::TooSlow]);
        }
        self.offers.is_empty()
    }

    /// Whether more has failed than faulty sources explain. The link is then down, slow or full.
    pub fn has_failed_widely(&self) -> bool {
        usize::from(self.slow_turns) >= self.sources.witnesses
            || (self.round >= SHORT_ROUNDS && self.offers.is_empty() && !self.is_denied())
    }

    /// Whether a gateway has been heard, and whether an operator has.
    pub fn who_was_heard(&self) -> (bool, bool) {
        let (gateways, operators) = self.heard.split_at(self.sources.gateways.min(self.heard.len()));
        let is_heard = |it: &Source| it.said == Said::Denial || it.total > 0;
        (gateways.iter().any(is_heard), operators.iter().any(is_heard))
    }

    /// Whether those that have denied it cannot all be lying.
    #[inline(never)]
    pub fn is_denied(&self) -> bool {
        self.offers.is_empty() && self.count(Said::Denial) >= self.denials_needed()
    }

    /// The link may only be down for a moment. So that counts as silence, unless an offer has just come over it.
    pub fn handle_unreachable(&mut self, source: usize) {
        if let Some(it) = self.heard.get_mut(source).filter(|it| matches!(it.said, Said::Silence | Said::Yes))
        {
            it.said = if self.is_contradicting { Said::Useless } else { Said::Silence };
            self.fetch.turn.take_if(|it| it.source == source);
        }
    }

    /// Lets its timers run, and says what comes next.
    pub fn step(&mut self, now: UnixMs) -> Step {
        self.notice_jump(now);
        let step = loop {
            if let Some(turn) = &mut self.fetch.turn {
                if turn.open.is_some_and(|(_, due)| due <= now) {
                    turn.close(now, self.is_hasty);
                }
                if turn.has_run_out() {
                    self.slow_turns = self.slow_turns.saturating_add(1);
                    self.hasty_failures += usize::from(self.is_hasty);
                    self.end_turn(Said::TooSlow);
                }
            }
            // A routine question has time. If an honest operator denies what only liars may have, it is asked again later.
            let are_few = self.count(Said::Yes) < self.sources.witnesses && !self.who_was_heard().0;
            if self.routine.is_some() && self.is_denied() && (are_few || self.count(Said::Yes) == 0) {
                break Step::End;
            } else if let Some(source) = self.next_to_ask() {
                break Step::Ask(source);
            } else if let Some(turn) = &self.fetch.turn {
                break turn.open.map_or(Step::Fetch(turn.source), |(_, due)| Step::Wait(due));
            } else if !self.begin_turn() && !self.begin_contradicting(now) {
                if self.count(Said::Silence) > 0 && now < self.round_ends {
                    break Step::Wait(self.round_ends);
                } else if !self.begin_round(now) {
                    break Step::End;
                }
            }
        };
        if let Step::Wait(due) = step {
            self.due = due;
        }
        step
    }

    /// Writes the question for a [`Step::Ask`].
    pub fn ask(
        &mut self,
        now: UnixMs,
        source: usize,
        may_pad: bool,
        tokens: &mut TokenGenerator,
    ) -> Option<(Token, Wanted)> {
        let Sources { all, witnesses, .. } = self.sources;
        let has_turn = (source + usize::from(self.round) * witnesses).checked_rem(all)? < witnesses;
        let is_padded = may_pad && self.round >= SHORT_ROUNDS && (has_turn || self.is_flooded);
        self.round_ends = now + self.timeout_ms(self.round);
        let it = self.heard.get_mut(source)?;
        (it.said, it.is_padded) = (Said::Silence, is_padded);
        let bytes = if is_padded { PIECE_BYTES_MAX } else { 0 };
        Some((
            *it.token.get_or_insert_with(|| tokens.draw()),
            Wanted { epoch: self.wanted, offset: 0, bytes },
        ))
    }

    /// Writes the request for a [`Step::Fetch`].
    pub fn fetch(&mut self, now: UnixMs, tokens: &mut TokenGenerator) -> Option<(Token, Wanted)> {
        let times = (now, self.timeout_ms(self.doublings()));
        let (token, bytes) = self.fetch.ask(times, (self.is_hasty, self.is_flooded), tokens)?;
        Some((token, Wanted { epoch: self.wanted, offset: self.fetch.bytes.len() as u32, bytes }))
    }

    pub fn awaits(&self, datagram: &[u8]) -> bool {
        self.heard.iter().any(|it| has_token(datagram, it.token)) || self.awaits_piece(datagram)
    }

    /// Whether the next piece makes a handover whole.
    pub fn awaits_last_piece(&self) -> bool {
        self.fetch.turn.is_some() && self.fetch.missing() <= PIECE_BYTES_MAX
    }

    /// Takes a datagram that it [`Self::awaits`]. Returns a handover once it is whole, for [`Self::confirms`].
    pub fn handle(&mut self, now: UnixMs, datagram: &[u8], bytes_max: usize) -> Option<Handover> {
        self.notice_jump(now);
        let (total, bytes) = match coap::read_response(datagram) {
            Some((_, Response::Piece { total, bytes })) => (total, bytes),
            _ => return None,
        };
        if !self.awaits_piece(datagram) {
            let is_asked = |it: &&mut Source| matches!(it.said, Said::Nothing | Said::Silence);
            let it = self.heard.iter_mut().filter(is_asked).find(|it| has_token(datagram, it.token))?;
            // An empty piece answers an earlier question, which was short.
            self.is_flooded |= it.is_padded && (total == 0 || !bytes.is_empty());
            self.is_announced |= total == 0 && !bytes.is_empty();
            (it.said, it.total) = match total {
                0 => (Said::Denial, 0),
                _ => (if total as usize <= bytes_max { Said::Yes } else { Said::Useless }, total),
            };
            return None;
        }
        let turn = self.fetch.turn.as_mut()?;
        let (waited_ms, source) = (turn.close(now, self.is_hasty) as u32, self.heard.get_mut(turn.source)?);
        source.cost = source.cost.saturating_add(waited_ms * waited_ms / 1_000);
        if self.fetch.take(total as usize, &bytes).is_none() {
            self.end_turn(Said::Useless);
        } else if self.fetch.missing() == 0 {
            let handover = wire::decode(&self.fetch.bytes).ok();
            if handover.is_none() {
                self.confirms(now, None);
            }
            return handover;
        }
        None
    }

    /// Whether to follow the handover that has just become whole. `summary` is its adoption's digest, if it verifies.
    pub fn confirms(&mut self, now: UnixMs, summary: Option<Hash>) -> bool {
        let Some(turn) = &mut self.fetch.turn else { return false };
        let Some(summary) = summary else {
            self.fetch.bytes.clear();
            if !core::mem::take(&mut turn.is_borrowed) {
                self.end_turn(Said::Useless);
            }
            return false;
        };
        let source = turn.source;
        self.routine = None;
        self.heard[source].said = Said::Offer;
        let have_all_had_chance = self.is_uncontradicted || self.count(Said::Offer) == self.sources.all;
        let is_followed = self.offers.note(now, source, summary, self.sources)
            || (have_all_had_chance && self.count(Said::Yes) == 0 && self.may_stand_alone(now, source));
        match is_followed {
            true => self.fetch.bytes = Vec::new(),
            false => self.fetch.turn = None,
        }
        is_followed
    }

    /// Notes that the committee file of a handover that was to be followed does not verify.
    pub fn handle_spoilt(&mut self) {
        if self.fetch.turn.take_if(|it| it.is_borrowed).is_none() {
            self.end_turn(Said::Useless);
        }
        self.is_spoilt = true;
        self.heard.iter_mut().filter(|it| it.said == Said::Offer).for_each(|it| it.said = Said::Yes);
    }

    /// Whether it has a part of a handover, and is fetching the rest.
    pub fn has_pieces(&self) -> bool {
        self.fetch.turn.is_some() && !self.fetch.bytes.is_empty()
    }

    pub fn has_brought_offer(&self) -> bool {
        self.count(Said::Offer) > 0
    }

    fn awaits_piece(&self, datagram: &[u8]) -> bool {
        self.fetch.turn.as_ref().is_some_and(|it| has_token(datagram, it.token))
    }

    /// Repeats what is open without counting it. Whoever steps the clock could otherwise keep honest sources from being heard.
    #[inline(never)]
    fn notice_jump(&mut self, now: UnixMs) {
        if (1..now.saturating_sub(JUMP_MS)).contains(&core::mem::take(&mut self.due)) {
            self.fetch.turn.iter_mut().for_each(|it| it.repeat());
            self.ask_again(&[Said::Silence]);
        }
    }

    /// Whether all that has been asked has been denied, or may yet be.
    #[inline(never)]
    pub fn is_calm(&self) -> bool {
        self.round == 0 && self.offers.is_empty() && self.heard.iter().all(|it| it.total == 0)
    }

    fn denials_needed(&self) -> usize {
        let Sources { all, gateways, witnesses } = self.sources;
        let is_one_enough = self.routine.is_some() && self.is_calm() && self.count(Said::Useless) == 0;
        all.min(if is_one_enough { 1 } else { gateways + witnesses })
    }

    /// While all is calm, no more sources are asked than could be enough. Nor are they without haste, if enough have said yes.
    fn next_to_ask(&self) -> Option<usize> {
        let asked = self.count(Said::Denial) + self.count(Said::Silence);
        let (waiting, offers) = (self.count(Said::Yes), self.count(Said::Offer));
        if (!self.asks_all
            && (waiting == 0 && self.is_denied() || self.is_calm() && asked >= self.denials_needed()))
            || (!self.is_hasty && waiting > 0 && waiting + offers >= self.sources.witnesses)
        {
            return None;
        }
        let (first, all) = (self.routine.unwrap_or(0), self.heard.len());
        (0..all).map(|it| first.wrapping_add(it) % all).find(|&it| self.heard[it].said == Said::Nothing)
    }

    /// Returns whether any source was waiting for a turn. A long handover costs more, which only a liar can choose.
    fn begin_turn(&mut self) -> bool {
        let waiting = self.heard.iter().enumerate().filter(|(_, it)| it.said == Said::Yes);
        let Some((source, &Source { total, .. })) =
            waiting.min_by_key(|(_, it)| it.cost.saturating_add(it.total))
        else {
            return false;
        };
        if self.is_spoilt {
            self.fetch.bytes.clear();
        }
        self.heard[source].has_had_patience = self.is_contradicting || !self.is_hasty;
        let operators = (3 * self.sources.witnesses).saturating_sub(2);
        if self.fetch.begin(source, total as usize, operators, TURN << self.doublings()).is_none() {
            self.heard[source].said = Said::Useless;
        }
        true
    }

    /// Ends a turn that has brought nothing, and counts it in full.
    #[inline(never)]
    fn end_turn(&mut self, said: Said) {
        if let Some(it) = self.fetch.turn.take().and_then(|turn| self.heard.get_mut(turn.source)) {
            (it.said, it.cost) = (said, it.cost.saturating_add(2 * TURN as u32));
        }
    }

    /// Asks the other sources anew if an offer would stand alone, since the link may have been down before it came.
    fn begin_contradicting(&mut self, now: UnixMs) -> bool {
        let begins = !self.is_contradicting && self.lone_offer(now).is_some();
        if begins {
            (self.is_contradicting, self.round) = (true, 0);
            self.ask_again(&[Said::Silence, Said::Denial]);
        }
        begins
    }

    /// Returns whether the search goes on.
    fn begin_round(&mut self, now: UnixMs) -> bool {
        let is_denied = self.is_denied();
        self.round = self.round.saturating_add(1);
        if let Some(source) = self.lone_offer(now) {
            if self.round < if self.are_operators_gone { 1 } else { self.contradicting_rounds() } {
                self.ask_again(&[Said::Silence]);
            }
            // On a narrow link only the pieces are slow.
            let is_cut_short = |it: &&mut Source| it.said == Said::TooSlow && !it.has_had_patience;
            self.heard.iter_mut().filter(is_cut_short).for_each(|it| it.said = Said::Yes);
            self.is_uncontradicted = self.count(Said::Nothing) + self.count(Said::Yes) == 0;
            if self.is_uncontradicted {
                // It must make its offer again, which shows that the link is still up.
                self.heard[source].said = Said::Yes;
            }
            return true;
        }
        if self.round < ROUNDS {
            self.ask_again(&[Said::Silence]);
        }
        if self.slow_turns / self.sources.witnesses as u8 <= TURN_DOUBLINGS_MAX {
            self.ask_again(&[Said::TooSlow]);
        }
        (self.is_contradicting, self.is_uncontradicted) = (false, false);
        !is_denied && self.count(Said::Nothing) > 0
    }

    fn contradicting_rounds(&self) -> u8 {
        #[cfg(feature = "std")]
        if let Some(most_ms) = self.contradicting_ms {
            return (most_ms / ACK_TIMEOUT_MS + 1).ilog2() as u8;
        }
        CONTRADICTING_ROUNDS
    }

    /// A source that has made its offer in this search, and whose word may be enough.
    #[inline(never)]
    fn lone_offer(&self, now: UnixMs) -> Option<usize> {
        (0..self.heard.len()).find(|&it| self.heard[it].said == Said::Offer && self.may_stand_alone(now, it))
    }

    fn may_stand_alone(&self, now: UnixMs, source: usize) -> bool {
        !self.needs_witnesses && self.offers.may_stand_alone(now, source, self.sources)
    }

    /// Whoever may yet contradict an offer gets a long turn, since it may be far away.
    fn doublings(&self) -> u8 {
        let least = if self.is_contradicting { TIMEOUT_DOUBLINGS_MAX } else { 0 };
        (self.slow_turns / self.sources.witnesses as u8).clamp(least, TURN_DOUBLINGS_MAX)
    }

    fn timeout_ms(&self, doublings: u8) -> u64 {
        ACK_TIMEOUT_MS
            << if self.is_hasty { doublings.min(TIMEOUT_DOUBLINGS_MAX) } else { TIMEOUT_DOUBLINGS_MAX }
    }

    #[inline(never)]
    fn count(&self, said: Said) -> usize {
        self.heard.iter().filter(|it| it.said == said).count()
    }

    #[inline(never)]
    fn ask_again(&mut self, those: &[Said]) {
        self.heard.iter_mut().filter(|it| those.contains(&it.said)).for_each(|it| it.said = Said::Nothing);
    }
}

#[inline(never)]
fn has_token(datagram: &[u8], token: Option<Token>) -> bool {
    token.is_some_and(|token| coap::token(datagram) == Some(&token))
}
