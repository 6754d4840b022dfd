//! Writes the next batch of an honest operator's lane, and signs it with its own key.
//!
//! A peer that followed one would take the true batch for a fork, and accuse its author.

use super::Attack;
use crate::plot::Plot;
use gridsum_aggregator::message::Message;
use gridsum_node::peers::Envelope;
use gridsum_protocol::Operator;
use gridsum_protocol::compact::Form;
use gridsum_protocol::lane::{Batch, Body};
use rand::RngExt;
use rand::seq::IndexedRandom;

pub(super) struct Impersonate;

impl Attack for Impersonate {
    /// A peer's status says which batch it would take next.
    fn inbound(&mut self, plot: &mut Plot, from: Operator, envelope: &Envelope) -> bool {
        if let Envelope::Round(interval, Message::Status(status)) = envelope
            && !plot.is_liar(from)
            && let Some(&victim) = plot.honest().choose(&mut plot.rng)
        {
            let body = match plot.rng.random_range(0..3) {
                0 => Body::Attested { passes: vec![plot.phantom(0, 0)], fails: Vec::new() },
                1 => Body::End,
                _ => Body::Seal(plot.empty_heads()),
            };
            let (scope, previous) = (plot.seat.scope(*interval), status.heads[victim.index()]);
            let (forgery, _) = Batch::sign(&scope, victim, previous, body, plot.key());
            let message = match plot.rng.random() {
                true => Message::Batches(vec![forgery]),
                false => Message::Run { request: 0, batches: vec![Form::Whole(forgery)] },
            };
            plot.lie(from, &Envelope::Round(*interval, message));
        }
        true
    }
}
