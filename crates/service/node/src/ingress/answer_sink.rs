//! Where the answers to one submission go, once what they rest on is on disk.

use super::AnswerSender;
use super::relay::Answerer;
use gridsum_aggregator::relay::ForwardId;
use gridsum_protocol::answer::Answer;
use std::sync::Arc;

pub(crate) enum AnswerSink {
    Nowhere,
    /// To an upload's reply, or to a socket's responder.
    Channel(AnswerSender),
    /// A backlog has tens of thousands of these, so they need neither a channel nor anyone to poll it.
    Forward(Arc<Answerer>, ForwardId),
}

impl AnswerSink {
    /// Hands over answers, each with the position of its report. Returns whether anybody still waited.
    pub fn send(&self, answers: Vec<(u16, Answer)>) -> bool {
        match self {
            Self::Nowhere => false,
            Self::Channel(channel) => channel.send(answers).is_ok(),
            Self::Forward(answerer, forward) => answerer.note(*forward, answers),
        }
    }

    /// Says that the round has custody of the reports at these positions. Only a forward asks for that.
    pub fn confirm_custody(&self, positions: &[u16]) {
        if let Self::Forward(answerer, forward) = self {
            answerer.note_custody(*forward, positions);
        }
    }

    /// Whether nobody waits any longer.
    pub fn is_closed(&self) -> bool {
        match self {
            Self::Nowhere => true,
            Self::Channel(channel) => channel.is_closed(),
            Self::Forward(answerer, forward) => !answerer.has(*forward),
        }
    }
}

impl From<AnswerSender> for AnswerSink {
    fn from(channel: AnswerSender) -> Self {
        Self::Channel(channel)
    }
}
