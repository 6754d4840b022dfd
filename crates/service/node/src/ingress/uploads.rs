//! Takes a gateway's upload. It goes to its interval's round, or is answered from the stored list, or is sent back with
//! a notice.

use super::{
    AdmissionQueue, AnswerSender, Incoming, Ingress, ListQuestion, Reply, Route, ShownTicket, Source, Stamp,
    Submission, TicketedArrival,
};
use crate::Runtime;
use crate::worker::background::BackgroundWork;
use gridsum_aggregator::{Asker, Seat};
use gridsum_protocol::Interval;
use gridsum_protocol::answer::{Answer, GROUP_REPORTS, Group, Notice};
use gridsum_protocol::datagram::Subject;
use gridsum_protocol::manifest::{Item, Manifest, Objections};
use gridsum_protocol::note::UploadTag;
use gridsum_protocol::report::Report;
use gridsum_protocol::ticket::Ticket;
use gridsum_protocol::upload::{TAGGED_REPORTS_MAX, Upload};
use std::sync::Arc;
use tokio::sync::mpsc;

impl<E: Runtime> Ingress<E> {
    /// Takes an upload whose last byte came at `arrived`. `party` identifies its sender.
    ///
    /// An upload for an open interval waits for nothing. One for a past interval is answered in the background, where
    /// senders take turns.
    pub async fn upload(self: &Arc<Self>, party: u64, arrived: Stamp, upload: Upload) -> Reply<E> {
        let (answers, reply) = Reply::new(self, upload.interval, groups(&upload).into_iter());
        match self.route(upload.interval) {
            Ok(Route::Round(admission)) => self.admit(&admission, &arrived, upload, answers),
            Ok(Route::List) => {
                drop(arrived);
                let questions = self.questions(upload, &answers);
                self.answer_from_lists(BackgroundWork::Upload(party), questions, &answers).await;
            }
            Err(notice) => {
                self.keep_all(notice, &arrived, &upload);
                let positions = 0..upload.reports.len() as u16;
                let _ = answers.send(positions.map(|position| (position, Answer::Notice(notice))).collect());
            }
        }
        reply
    }

    /// Takes the whole reports in the start of an upload, if the rest cannot come in time. They get no answers.
    ///
    /// The start may have lain in its socket since `unread_since`. The rest comes after `rest_since`, or never.
    pub fn upload_start(&self, start: &[u8], unread_since: &Stamp, rest_since: Option<&Stamp>) {
        let is_cut = |interval: &Interval| {
            let cutoff = self.membership.cutoff(*interval);
            unread_since.time() <= cutoff && rest_since.is_none_or(|it| it.time() > cutoff)
        };
        let Some(upload) =
            Upload::interval_of(start).filter(is_cut).and_then(|_| Upload::decode_start(start))
        else {
            return;
        };
        let arrived = self.stamp().backdated(Some(unread_since));
        match self.route(upload.interval) {
            Ok(Route::Round(admission)) => {
                self.admit(&admission, &arrived, upload, mpsc::unbounded_channel().0)
            }
            Ok(Route::List) => {}
            Err(notice) => self.keep_all(notice, &arrived, &upload),
        }
    }

    /// Whether an upload for this interval would be taken at once.
    pub fn has_round(&self, interval: Interval) -> bool {
        matches!(self.route(interval), Ok(Route::Round(_)))
    }

    /// For each report of an upload that has been taken: the tag that shows its meter that it is here, or else zeros.
    pub fn upload_tags(&self, upload: &Upload) -> Vec<UploadTag> {
        let Ok(Route::Round(admission)) = self.route(upload.interval) else { return Vec::new() };
        let arrived_ms = self.services.now();
        let tag = |report: &Option<Report>, ticket| {
            let (report, ticket) = (report.as_ref()?, ShownTicket::uploaded(ticket));
            let incoming = Incoming::report(upload.interval, report, TicketedArrival { arrived_ms, ticket });
            let (checked, key) = admission.check(incoming).ok()?;
            admission.has_report(checked.entry.slot).then(|| key.upload_tag(&report.id()))
        };
        let all = upload.reports.iter().zip(&upload.tickets).take(TAGGED_REPORTS_MAX);
        all.map(|(report, &ticket)| tag(report, ticket).unwrap_or_default()).collect()
    }

    /// Checks the tickets of a gateway's manifest, and returns the reason for refusing each item, if there is one.
    /// Nothing is stored.
    ///
    /// Beyond the horizon a ticket passes if it is good under any terms that may hold, so that its report is uploaded and
    /// can wait. Nothing is refused there.
    pub fn vet(&self, manifest: &Manifest) -> Objections {
        let is_certain = self.membership.is_certain(manifest.interval);
        let seat = self.membership.likely_seat(manifest.interval);
        let check = |seat: &Seat, &Item { meter, id, ticket }: &Item| {
            ShownTicket::uploaded(ticket).check(seat, seat.find(meter)?, &id)
        };
        let object = |item| match seat.as_deref().ok_or(Notice::Busy).and_then(|seat| check(seat, item)) {
            Err(why) if is_certain => Some(why),
            Err(_) if !self.membership.any_coming_seat(|seat| check(seat, item).is_ok()) => {
                Some(Notice::Busy)
            }
            _ => None,
        };
        manifest.items.iter().map(object).collect()
    }

    /// Puts each report that has a good ticket in the round's queue, and answers the rest at once.
    fn admit(&self, admission: &AdmissionQueue, arrived: &Stamp, upload: Upload, answers: AnswerSender) {
        let Upload { interval, late, reports, tickets } = upload;
        let (request, arrived_ms) = (admission.next_request(), arrived.time());
        // What was read by the cutoff is on time, whatever its sender's clock says. Of what may only have lain in the
        // socket since then, its sender knows more than this worker does.
        let late = late && arrived.read_ms() > admission.cutoff;
        let incoming = |(report, &ticket)| {
            let ticketed = TicketedArrival { arrived_ms, ticket: ShownTicket::uploaded(ticket) };
            Some(Incoming::report(interval, Option::as_ref(report)?, ticketed))
        };
        let all = Vec::from_iter(reports.iter().zip(&tickets).filter_map(incoming));
        let mut checks = admission.check_all(&all);
        let mut arrival = |report: &Option<Report>, ticket, position| {
            let (report, checked) =
                report.as_ref().and_then(|it| Some((it, checks.next()?))).ok_or(Notice::Malformed)?;
            let (checked, _) =
                checked.inspect_err(|notice| self.keep_uploaded(*notice, report, ticket, (arrived, late)))?;
            let asker = Asker::new(request, position);
            admission.admit(checked, Source::Upload { is_late: late }, Some(asker)).ok_or(Notice::Busy)
        };
        let (mut arrivals, mut at_once) = (Vec::with_capacity(reports.len()), Vec::new());
        for ((report, &ticket), position) in reports.iter().zip(&tickets).zip(0..=u16::MAX) {
            match arrival(report, ticket, position) {
                Ok(arrival) => arrivals.push(arrival),
                Err(notice) => at_once.push((position, Answer::Notice(notice))),
            }
        }
        at_once.extend(self.services.outbox.hook.arrivals(interval, &arrivals));
        let _ = answers.send(at_once);
        admission.submit(Submission { request, arrivals, answers: answers.into() });
    }

    fn keep_all(&self, notice: Notice, arrived: &Stamp, upload: &Upload) {
        for (report, ticket) in upload.reports.iter().zip(&upload.tickets) {
            if let Some(report) = report.as_ref().filter(|it| it.header().interval == upload.interval) {
                self.keep_uploaded(notice, report, *ticket, (arrived, upload.late));
            }
        }
    }

    /// Has a report wait if it gets `Busy`. One that is marked `late` is dated by when it was read.
    fn keep_uploaded(
        &self,
        notice: Notice,
        report: &Report,
        ticket: Ticket,
        (arrived, late): (&Stamp, bool),
    ) {
        let arrived_ms = if late { arrived.read_ms() } else { arrived.time() };
        let ticketed = TicketedArrival { arrived_ms, ticket: ShownTicket::uploaded(ticket) };
        self.keep_if_busy(notice, Incoming::report(report.header().interval, report, ticketed));
    }

    /// Reduces an upload to the questions for the list, so that its memory is free while it waits. A report that cannot
    /// be asked about is answered at once.
    fn questions(&self, upload: Upload, answers: &AnswerSender) -> Vec<(u16, ListQuestion)> {
        let (mut questions, mut at_once) = (Vec::new(), Vec::new());
        let seat = self.membership.seat(upload.interval);
        for ((position, report), ticket) in (0..=u16::MAX).zip(upload.reports).zip(upload.tickets) {
            let check = |seat: &Seat, it: Subject| {
                ShownTicket::uploaded(ticket).check(seat, seat.find(it.meter)?, &it.id)
            };
            match self.past_subject(upload.interval, report) {
                Ok(subject) => {
                    let is_ticketed = match &seat {
                        Some(seat) => check(seat, subject).is_ok(),
                        None => self.past_key(subject, ShownTicket::uploaded(ticket)).is_some(),
                    };
                    questions.push((position, ListQuestion { subject, is_ticketed }));
                }
                Err(notice) => at_once.push((position, Answer::Notice(notice))),
            }
        }
        let _ = answers.send(at_once);
        questions
    }

    fn past_subject(&self, interval: Interval, report: Option<Report>) -> Result<Subject, Notice> {
        let report = report.ok_or(Notice::Malformed)?;
        let header = report.header();
        match self.membership.seat(interval) {
            Some(seat) => drop(seat.screen(interval, header)?),
            None if header.interval != interval => return Err(Notice::WrongInterval),
            None if header.epoch != self.membership.committee_at(interval).terms().epoch => {
                return Err(Notice::WrongEpoch);
            }
            None => {}
        }
        Ok((&report).into())
    }
}

/// The groups in which an upload is answered.
fn groups(Upload { interval, reports, .. }: &Upload) -> Vec<Group> {
    let mut hashed =
        Group::leaves(reports.iter().flatten().map(|it| (it.header().meter, it.id()))).into_iter();
    let leaves = reports.iter().map(|it| it.as_ref().and_then(|_| hashed.next()).unwrap_or_default());
    Group::all(*interval, leaves.collect(), &Vec::from_iter(reports.chunks(GROUP_REPORTS).map(<[_]>::len)))
}
