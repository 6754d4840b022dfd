//! Where an upload goes: to its interval's round, to the list if that is drawn up, or back with a notice.

use super::{Reply, Worker};
use crate::Runtime;
use gridsum_aggregator::{List, Source};
use gridsum_protocol::Interval;
use gridsum_protocol::answer::{Answer, Notice};
use gridsum_protocol::report::Report;
use gridsum_protocol::upload::Upload;
use std::sync::Arc;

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
        if counted && let Some(list) = self.archive.list(interval).await {
            let _ = answers.send(self.answers_from(list, upload).await);
        } else if let Some(round) = round {
            round.send(source, upload, answers).await;
        } else {
            let notice = Answer::Notice(self.excuse(interval));
            let _ =
                answers.send((0..upload.reports.len() as u16).map(|position| (position, notice)).collect());
        }
        reply
    }

    /// The roster of an earlier term is no longer in memory, but the list alone can tell.
    async fn answers_from(&self, list: Arc<List>, upload: Upload) -> Vec<(u16, Answer)> {
        let Upload { interval, reports, .. } = upload;
        let (seat, committee, slice) = (self.seat(interval), self.committee_at(interval), self.slice());
        let is_quick = seat.is_some();
        let verdict = move |report: Option<Report>| {
            let report = report.ok_or(Notice::Malformed)?;
            let (header, id) = (report.header(), report.id());
            match &seat {
                Some(seat) => {
                    Ok(list.verdict(seat.roll.district_of(seat.screen(interval, header)?), header.meter, &id))
                }
                None if header.interval != interval => Err(Notice::WrongInterval),
                None if header.epoch != committee.terms().epoch => Err(Notice::WrongEpoch),
                None => match committee.slice_of(header.meter) {
                    theirs if theirs == slice => Ok(list.search(header.meter, &id)),
                    theirs => Err(Notice::WrongWorker(theirs)),
                },
            }
        };
        let answer = move |report| verdict(report).map_or_else(Answer::Notice, Answer::Verdict);
        let answers = move || (0..=u16::MAX).zip(reports.into_iter().map(answer)).collect();
        if is_quick { answers() } else { self.cores.run(false, answers).await }
    }

    /// Why there is neither a round nor a list for an interval.
    fn excuse(&self, interval: Interval) -> Notice {
        if self.tenure.schedule.opening(interval) > self.now() {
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
