//! Where an upload goes: to its interval's round, to the list if that is drawn up, or back with a notice.

use super::{Reply, Worker};
use crate::Runtime;
use gridsum_aggregator::Source;
use gridsum_protocol::Interval;
use gridsum_protocol::answer::{Answer, Notice, Verdict};
use gridsum_protocol::report::Report;
use gridsum_protocol::upload::Upload;

impl<E: Runtime> Worker<E> {
    /// Takes an upload, waiting only for room in the round's queue. The answers follow through the reply.
    pub async fn upload(&self, source: Source, mut upload: Upload) -> Reply<E> {
        let interval = upload.interval;
        let committee = self.committee_at(interval);
        let (answers, reply) = Reply::new(
            self.context.clone(),
            committee.fingerprint(),
            self.tenure.key.clone(),
            self.outbox.metrics.clone(),
            &upload,
        );
        let _ = answers.send(self.outbox.tap.upload(&mut upload));
        let round = self.rounds.read().get(&interval).map(|round| round.uploads.clone());
        let counted =
            round.is_none() || (self.archive.is_published(interval) && self.archive.has_list(interval));
        if counted && self.archive.has_list(interval) {
            let _ = answers.send(self.answers_from_list(upload).await);
        } else if let Some(round) = round {
            round.send(source, upload, answers).await;
        } else {
            let notice = Answer::Notice(self.excuse(interval));
            let _ =
                answers.send((0..upload.reports.len() as u16).map(|position| (position, notice)).collect());
        }
        reply
    }

    async fn answers_from_list(&self, upload: Upload) -> Vec<(u16, Answer)> {
        let mut answers = Vec::with_capacity(upload.reports.len());
        for (position, report) in (0..=u16::MAX).zip(upload.reports) {
            let verdict = self.verdict_from_list(upload.interval, report).await;
            answers.push((position, verdict.map_or_else(Answer::Notice, Answer::Verdict)));
        }
        answers
    }

    /// The roster of an earlier term is no longer in memory, but the list alone can tell.
    async fn verdict_from_list(&self, interval: Interval, report: Option<Report>) -> Result<Verdict, Notice> {
        let report = report.ok_or(Notice::Malformed)?;
        let (header, committee) = (report.header(), self.committee_at(interval));
        match (self.seat(interval), committee.slice_of(header.meter)) {
            (Some(seat), _) => drop(seat.screen(interval, header)?),
            _ if header.interval != interval => return Err(Notice::WrongInterval),
            _ if header.epoch != committee.terms().epoch => return Err(Notice::WrongEpoch),
            (_, theirs) if theirs != self.slice() => return Err(Notice::WrongWorker(theirs)),
            _ => {}
        }
        match self.archive.lists().listed(interval, header.meter).await.or(Err(Notice::Busy))? {
            Some(id) if id == report.id() => Ok(Verdict::Saved),
            Some(_) => Ok(Verdict::Conflict),
            None => Ok(Verdict::Late),
        }
    }

    /// Why there is neither a round nor a list for an interval.
    fn excuse(&self, interval: Interval) -> Notice {
        if self.tenure.opening(interval) > self.now() {
            Notice::Future
        } else if self.is_pruned(interval) {
            Notice::Unknown
        } else if interval < self.standing().horizon()
            && self.place_in(&self.committee_at(interval)).is_none()
        {
            Notice::WrongEpoch
        } else {
            Notice::Busy
        }
    }
}
