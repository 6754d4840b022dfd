//! The fault hook: it hands each message to the strategy in force, and keeps the liar's story straight.

use crate::Strategy;
use crate::plot::Plot;
use crate::relaying;
use crate::scene::RUN_BATCHES;
use crate::strategies::{Attack, Fate};
use gridsum_aggregator::Arrival;
use gridsum_aggregator::Seat;
use gridsum_aggregator::message::Message;
use gridsum_aggregator::relay::message::RelayMessage;
use gridsum_node::FaultHook;
use gridsum_node::peers::{Envelope, Transport};
use gridsum_protocol::answer::Answer;
use gridsum_protocol::custody::Outlook;
use gridsum_protocol::keys::{PublicKey, SigningKey};
use gridsum_protocol::lane::{Batch, Body};
use gridsum_protocol::{Interval, Operator, UnixMs};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::iter::Sum;
use std::sync::Arc;

/// How often [`Liar::tick`] is due.
pub const TICK_MS: u64 = 20;
/// How many seats are remembered.
const TERMS_MAX: usize = 4;

/// One worker of one colluder. Without orders it changes nothing.
pub struct Liar {
    seed: u64,
    state: Mutex<State>,
}

/// What to do, and with whom.
#[derive(Clone, Debug)]
pub struct Orders {
    /// How to attack.
    pub strategy: Strategy,
    /// The signing key of every colluder, this one included.
    pub keys: BTreeMap<Operator, SigningKey>,
}

/// What a liar has achieved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Score {
    /// Messages invented, changed, delayed or withheld, and uploads answered falsely.
    pub sent: u64,
    /// Messages from honest peers which show that a lie reached them.
    pub heard: u64,
}

impl Sum for Score {
    fn sum<I: Iterator<Item = Self>>(scores: I) -> Self {
        scores.fold(Self::default(), |a, b| Self { sent: a.sent + b.sent, heard: a.heard + b.heard })
    }
}

#[derive(Default)]
struct State {
    /// By first interval. A lie is only believed if it is signed under the terms of its own interval.
    terms: BTreeMap<Interval, Term>,
    /// The newest interval that takes reports.
    opened: Interval,
}

struct Term {
    seat: Arc<Seat>,
    transport: Arc<dyn Transport>,
    active: Option<Active>,
}

struct Active {
    strategy: Strategy,
    attack: Box<dyn Attack>,
    plot: Plot,
}

impl Liar {
    /// Colluders should have the same seed, which is how they come to act together.
    pub fn new(seed: u64) -> Self {
        Self { seed, state: Mutex::default() }
    }

    /// Tells the liar the time and its orders, every [`TICK_MS`]. Returns the score since the last tick.
    pub fn tick(&self, now: UnixMs, orders: Option<&Orders>) -> Score {
        let State { terms, opened } = &mut *self.state.lock();
        let schedule = terms.values().next().map(|term| term.seat.committee.schedule());
        *opened = schedule.and_then(|schedule| schedule.last_opened(now)).unwrap_or(0);
        // The interval before the newest may still be closing.
        let term_of = |interval| terms.range(..=interval).next_back().map(|(from, _)| *from);
        let live = [term_of(*opened), term_of(opened.saturating_sub(1))];
        let tick = |(from, term): (&Interval, &mut Term)| {
            term.tick(now, orders, self.seed, live.contains(&Some(*from)))
        };
        terms.iter_mut().map(tick).sum()
    }

    /// Runs `act` if there are orders and `peer` is another operator's.
    fn facing(
        &self,
        peer: &PublicKey,
        about: &Envelope,
        act: impl FnOnce(&mut Active, Operator) -> bool,
    ) -> bool {
        let mut state = self.state.lock();
        let interval = match about {
            Envelope::Round(interval, _) | Envelope::Engine(interval, ..) => *interval,
            Envelope::Relay(RelayMessage::Forward(forward)) => forward.interval,
            Envelope::Archive(_) | Envelope::Amendment(_) | Envelope::Relay(_) | Envelope::Calendar(_) => {
                state.opened
            }
        };
        let Some(active) = state.active(interval) else { return true };
        active.plot.operator_of(peer).is_none_or(|peer| act(active, peer))
    }
}

impl State {
    fn active(&mut self, interval: Interval) -> Option<&mut Active> {
        self.terms.range_mut(..=interval).next_back()?.1.active.as_mut()
    }
}

impl Term {
    /// A term that is not live only answers, and sends what it held back.
    fn tick(&mut self, now: UnixMs, orders: Option<&Orders>, seed: u64, is_live: bool) -> Score {
        let stale = |active: &mut Active| orders.is_none_or(|orders| orders.strategy != active.strategy);
        if let Some(ended) = self.active.take_if(stale) {
            return ended.plot.score;
        }
        let Some(orders) = orders else { return Score::default() };
        let Active { attack, plot, .. } = self.active.get_or_insert_with(|| Active {
            strategy: orders.strategy,
            attack: orders.strategy.attack(),
            plot: Plot::new(self.seat.clone(), self.transport.clone(), orders.keys.clone(), seed),
        });
        plot.advance(now);
        if is_live {
            attack.tick(plot);
        }
        std::mem::take(&mut plot.score)
    }
}

impl FaultHook for Liar {
    fn is_reckless(&self) -> bool {
        true
    }

    fn attach(&self, from: Interval, seat: &Arc<Seat>, transport: Arc<dyn Transport>) {
        let terms = &mut self.state.lock().terms;
        terms.insert(from, Term { seat: seat.clone(), transport, active: None });
        if terms.len() > TERMS_MAX {
            terms.pop_first();
        }
    }

    fn outbound(&self, to: &PublicKey, envelope: &Envelope) -> bool {
        // To keep that question back harms nobody, and the liar would never be ready.
        envelope.asks_for_calendar() || self.facing(to, envelope, |active, to| active.outbound(to, envelope))
    }

    fn inbound(&self, from: &PublicKey, envelope: &Envelope) -> bool {
        self.facing(from, envelope, |active, from| active.inbound(from, envelope))
    }

    fn outlook(&self, truth: Outlook) -> Outlook {
        let mut state = self.state.lock();
        let opened = state.opened;
        let lying = state.active(opened).filter(|it| !it.attack.has_own_relay());
        lying.map_or(truth, |_| relaying::false_outlook(truth))
    }

    fn crowding(&self, truth: bool) -> bool {
        let mut state = self.state.lock();
        let opened = state.opened;
        state.active(opened).map_or(truth, |it| it.attack.crowding(truth))
    }

    fn arrivals(&self, interval: Interval, arrivals: &[Arrival]) -> Vec<(u16, Answer)> {
        let mut state = self.state.lock();
        let Some(Active { attack, plot, .. }) = state.active(interval) else { return Vec::new() };
        let answers = attack.arrivals(plot, interval, arrivals);
        plot.score.sent += u64::from(!answers.is_empty());
        answers
    }
}

impl Active {
    /// Always sends the message itself, so that lies and truths stay in order.
    fn outbound(&mut self, to: Operator, truth: &Envelope) -> bool {
        let told = match truth {
            Envelope::Round(interval, message) => self.retell(*interval, to, message),
            other if self.attack.has_own_relay() => vec![other.clone()],
            Envelope::Relay(RelayMessage::Forward(forward)) => {
                relaying::forward(&mut self.plot, to, forward);
                return false;
            }
            Envelope::Relay(RelayMessage::Custody(groups)) => {
                relaying::custody(&mut self.plot, to, groups);
                return false;
            }
            Envelope::Relay(RelayMessage::Verdicts(verdicts)) => {
                vec![relaying::with_wrong_tags(verdicts.clone())]
            }
            other => vec![other.clone()],
        };
        self.plot.score.sent += u64::from(told.is_empty());
        for envelope in told {
            match self.attack.outbound(&mut self.plot, to, &envelope) {
                Fate::Pass if envelope == *truth => self.plot.transmit(to, &envelope),
                Fate::Pass => self.plot.lie(to, &envelope),
                Fate::Swap(other) => self.plot.lie(to, &other),
                Fate::Delay(ms) => self.plot.lie_later(ms, to, envelope),
                Fate::Drop => self.plot.score.sent += 1,
            }
        }
        false
    }

    /// Puts the lane that a peer is told in the place of the true one.
    fn retell(&mut self, interval: Interval, to: Operator, message: &Message) -> Vec<Envelope> {
        let (me, plot) = (self.plot.me, &mut self.plot);
        let messages = match message {
            Message::Status(status) => {
                let mut status = status.clone();
                status.heads[me.index()] = plot.scene(interval).begin(to, status.heads[me.index()]);
                vec![Message::Status(status)]
            }
            Message::Batches(batches) => {
                let told: Vec<Batch> = match &batches[..] {
                    [batch] if plot.scene(interval).is_news(to, batch) => {
                        let mut body = batch.body.clone();
                        if let Body::Attested { passes, .. } = &body
                            && plot.honest().first() == Some(&to)
                        {
                            plot.scene(interval).passes.extend(passes);
                        }
                        if let (Body::Seal(heads), Some(told)) = (&mut body, plot.scene(interval).branch(to))
                        {
                            heads[me.index()] = told.head();
                        }
                        let bodies = self.attack.retell(plot, interval, to, body);
                        bodies.into_iter().filter_map(|body| plot.append(interval, to, body)).collect()
                    }
                    _ => {
                        let may_show =
                            |it: &&Batch| plot.scene(interval).may_show(to, (it.author, it.previous.batches));
                        batches.iter().filter(may_show).cloned().collect()
                    }
                };
                told.chunks(RUN_BATCHES).map(|run| Message::Batches(run.to_vec())).collect()
            }
            Message::Run { request, batches } => {
                let shown = batches.iter().filter(|form| plot.scene(interval).may_show(to, form.place()));
                vec![Message::Run { request: *request, batches: shown.cloned().collect() }]
            }
            // The worker inside is honest enough to denounce its own operator.
            Message::Fork(links) if plot.is_liar(links[0].author) => Vec::new(),
            other => vec![other.clone()],
        };
        messages.into_iter().map(|message| Envelope::Round(interval, message)).collect()
    }

    fn inbound(&mut self, from: Operator, envelope: &Envelope) -> bool {
        let plot = &mut self.plot;
        plot.observe(from, envelope);
        let is_withheld = matches!(envelope, Envelope::Relay(message) if relaying::is_withheld(message));
        if (is_withheld && !self.attack.has_own_relay()) || !self.attack.inbound(plot, from, envelope) {
            return false;
        }
        let Envelope::Round(interval, request) = envelope else { return true };
        let Some(reply) = plot.scenes.get(interval).and_then(|scene| scene.serve(from, request)) else {
            return true;
        };
        let reply = Envelope::Round(*interval, reply);
        match self.attack.outbound(plot, from, &reply) {
            Fate::Pass => plot.transmit(from, &reply),
            Fate::Swap(other) => plot.lie(from, &other),
            Fate::Delay(ms) => plot.lie_later(ms, from, reply),
            Fate::Drop => plot.score.sent += 1,
        }
        false
    }
}
