//! Routes a round's answers back to the upload, forward or batch of datagrams that asked.

use crate::ingress::AnswerSink;
use gridsum_aggregator::RequestId;
use gridsum_protocol::answer::Answer;
use std::collections::BTreeMap;

/// The requests that have been handed to a round, each with its channel and the number of answers that are still to
/// come.
///
/// A stalled round answers nobody, so the channels of senders that have hung up would pile up here. They are swept out
/// whenever the number of requests has doubled.
#[derive(Default)]
pub(super) struct Requests {
    open: BTreeMap<RequestId, (AnswerSink, usize)>,
    /// How many the last sweep left.
    swept: usize,
}

impl Requests {
    /// Opens a request that is to get one answer for each of its `reports`.
    pub fn expect(&mut self, request: RequestId, answers: AnswerSink, reports: usize) {
        self.open.insert(request, (answers, reports));
        if self.open.len() > 2 * self.swept {
            self.open.retain(|_, (answers, _)| !answers.is_closed());
            self.swept = self.open.len();
        }
    }

    /// Hangs up on a request.
    pub fn abandon(&mut self, request: RequestId) {
        self.open.remove(&request);
    }

    /// Tells a request of the round's custody of the reports at these positions. Their answers are still to come.
    pub fn confirm_custody(&self, request: RequestId, positions: &[u16]) {
        self.open.get(&request).into_iter().for_each(|(sink, _)| sink.confirm_custody(positions));
    }

    /// Sends a request some of its answers, each with the position of its report in that request.
    pub fn answer(&mut self, request: RequestId, answers: Vec<(u16, Answer)>) {
        let Some((sender, remaining)) = self.open.get_mut(&request) else { return };
        *remaining = remaining.saturating_sub(answers.len());
        if !sender.send(answers) || *remaining == 0 {
            self.open.remove(&request);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_protocol::answer::Verdict;
    use tokio::sync::mpsc::unbounded_channel;

    #[test]
    fn senders_that_hang_up_are_forgotten_and_one_that_waits_is_not() {
        let (mut requests, (answers, mut patient)) = (Requests::default(), unbounded_channel());
        requests.expect(RequestId(0), answers.into(), 1);
        (1..10_000).for_each(|number| requests.expect(RequestId(number), unbounded_channel().0.into(), 1));
        assert!(requests.open.len() <= 4);
        requests.answer(RequestId(0), vec![(0, Answer::Verdict(Verdict::Saved))]);
        assert!(patient.try_recv().is_ok() && patient.is_closed());
    }
}
