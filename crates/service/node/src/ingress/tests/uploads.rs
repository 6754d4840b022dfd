use super::{OPEN, PAST, Rig, play};
use crate::ingress::Stamp;
use crate::ingress::admission::REPEATS_QUEUED_MAX;
use crate::membership::io::retired_tickets::{Keys, RetiredTickets};
use gridsum_protocol::answer::{FrameBody, Notice, Verdict};
use gridsum_protocol::manifest::{Item, Manifest};
use gridsum_protocol::report::Report;
use gridsum_protocol::ticket::Ticket;
use gridsum_protocol::upload::{UPLOAD_REPORTS_MAX, Upload};

impl Rig {
    pub(super) fn upload(&self, reports: &[Report]) -> Upload {
        let tickets = reports.iter().map(|report| self.credential(report, 0).ticket).collect();
        Upload { interval: OPEN, late: false, reports: reports.iter().cloned().map(Some).collect(), tickets }
    }

    /// Uses up the room for repeats.
    async fn replay_without_end(&self, report: &Report) {
        for _ in 0..=REPEATS_QUEUED_MAX / UPLOAD_REPORTS_MAX {
            let replays = self.upload(&vec![report.clone(); UPLOAD_REPORTS_MAX]);
            self.ingress.upload(0, self.worker.ingress.stamp(), replays).await;
        }
    }
}

/// A gateway cannot tell forgeries from readings. Each reading here is sent only once.
#[test]
fn readings_among_forgeries_are_all_admitted_and_nothing_else_is() {
    play(async |rig| {
        let readings: Vec<_> = (0..4).map(|meter| rig.report(meter, OPEN)).collect();
        let forgeries = vec![rig.meters[0].report(OPEN, 2).unwrap(); 2_000];
        for sent in [&[][..], &[], &readings] {
            let mut upload = rig.upload(&[&forgeries, sent, &forgeries].concat());
            upload.tickets[..2_000].fill(Ticket::default());
            upload.tickets[2_000 + sent.len()..].fill(rig.credential(&readings[0], 0).ticket);
            let frames =
                rig.ingress.upload(0, rig.worker.ingress.stamp(), upload).await.next().await.unwrap();
            assert!(frames.iter().all(|frame| frame.body == FrameBody::Notice(Notice::BadTicket)));
        }
        let arrivals = rig.arrivals();
        assert!(arrivals.iter().map(|it| it.report.as_ref()).eq(readings.iter().map(|it| Some(it.bytes()))));
    });
}

#[test]
fn a_gateway_gets_a_tag_only_for_a_report_that_is_here_and_has_a_good_ticket() {
    play(async |rig| {
        let reports = [0, 1, 2].map(|meter| rig.report(meter, OPEN));
        rig.ingress.upload(0, rig.worker.ingress.stamp(), rig.upload(&reports[..2])).await;
        let mut asked = rig.upload(&reports);
        asked.tickets[1] = Ticket::default();
        let good = rig.meters[0].ticket_keys()[0].upload_tag(&reports[0].id());
        assert_eq!(rig.ingress.upload_tags(&asked), [good, [0; 3], [0; 3]]);
    });
}

#[test]
fn a_manifest_has_its_tickets_checked_and_takes_no_place() {
    play(async |rig| {
        let report = rig.report(0, OPEN);
        let good = Item { meter: 0, id: report.id(), ticket: rig.credential(&report, 0).ticket };
        let items = vec![good, Item { meter: 1, ..good }, Item { meter: 99, ..good }];
        let objections = rig.ingress.vet(&Manifest { interval: OPEN, items });
        assert_eq!(objections, [None, Some(Notice::BadTicket), Some(Notice::UnknownMeter)]);
        assert!(rig.admission.is_first(0, true));
    });
}

#[test]
fn whoever_says_that_a_report_is_late_does_not_take_its_place() {
    play(async |rig| {
        let report = rig.report(0, OPEN);
        let unread = rig.ingress.stamp();
        rig.wait(rig.admission.cutoff + 1 - rig.worker.now()).await;
        let backdated = || rig.ingress.stamp().backdated(Some(&unread));
        for _ in 0..=REPEATS_QUEUED_MAX / UPLOAD_REPORTS_MAX {
            let replays = Upload { late: true, ..rig.upload(&vec![report.clone(); UPLOAD_REPORTS_MAX]) };
            rig.ingress.upload(0, backdated(), replays).await;
        }
        rig.ingress.upload(0, backdated(), rig.upload(&[report])).await;
        let arrivals = rig.arrivals();
        assert_eq!(arrivals.len(), REPEATS_QUEUED_MAX + 2);
        assert_eq!(arrivals.iter().filter(|arrival| arrival.report.is_some()).count(), 1);
    });
}

#[test]
fn nor_does_whoever_says_so_before_the_cutoff() {
    play(async |rig| {
        let report = rig.report(0, OPEN);
        for _ in 0..=REPEATS_QUEUED_MAX / UPLOAD_REPORTS_MAX {
            let replays = Upload { late: true, ..rig.upload(&vec![report.clone(); UPLOAD_REPORTS_MAX]) };
            rig.ingress.upload(0, rig.ingress.stamp(), replays).await;
        }
        rig.ingress.upload(0, rig.ingress.stamp(), rig.upload(std::slice::from_ref(&report))).await;
        let arrivals = rig.arrivals();
        assert_eq!(arrivals.len(), REPEATS_QUEUED_MAX + 1);
        assert!(arrivals[0].on_time && arrivals[0].report.as_ref() == Some(report.bytes()));
    });
}

#[test]
fn an_upload_is_on_time_by_its_stamp_though_late_replays_are_handled_first() {
    play(async |rig| {
        let (report, cutoff) = (rig.report(0, OPEN), rig.admission.cutoff);
        let arrived = rig.ingress.stamp();
        rig.wait(cutoff + 1 - rig.worker.now()).await;
        rig.replay_without_end(&report).await;
        assert!(rig.ingress.watermark.read(|| rig.worker.now()) <= cutoff);
        rig.ingress.upload(0, arrived, rig.upload(&[report])).await;
        assert!(rig.ingress.watermark.read(|| rig.worker.now()) > cutoff);
        assert_eq!(rig.arrivals().iter().filter(|arrival| arrival.on_time).count(), 1);
    });
}

impl Rig {
    /// Whether an upload's report is stored as on time, if the upload is read now.
    async fn admits(&self, meter: usize, late: bool, unread_since: &Stamp) -> bool {
        let upload = Upload { late, ..self.upload(&[self.report(meter, OPEN)]) };
        self.ingress.upload(0, self.ingress.stamp().backdated(Some(unread_since)), upload).await;
        self.arrivals().iter().any(|arrival| arrival.on_time && arrival.report.is_some())
    }
}

#[test]
fn a_gateways_word_that_an_upload_is_late_counts_only_if_the_node_read_it_after_the_cutoff() {
    play(async |rig| {
        let before = rig.ingress.stamp();
        assert!(rig.admits(0, true, &before).await, "the gateway's clock is ahead");
        rig.wait(rig.admission.cutoff + 1 - rig.worker.now()).await;
        assert!(rig.admits(1, false, &before).await, "it lay in the socket");
        assert!(!rig.admits(2, true, &before).await, "it came while the node stood still");
        assert!(!rig.admits(3, false, &rig.ingress.stamp()).await, "it came after the node had looked");
    });
}

#[test]
fn the_whole_reports_before_a_cut_are_admitted_when_their_upload_crosses_the_cutoff() {
    play(async |rig| {
        let Upload { reports, tickets, .. } = rig.upload(&[0, 1, 2, 3].map(|meter| rig.report(meter, OPEN)));
        let reports = Vec::from_iter(reports.iter().flatten().map(|it| &it.bytes()[..]));
        let bytes = Upload::encode(OPEN, false, reports.iter().copied().zip(tickets));
        let (start, before) = (&bytes[..bytes.len() * 2 / 3], rig.ingress.stamp());
        rig.wait(rig.admission.cutoff + 1 - rig.worker.now()).await;
        let after = rig.ingress.stamp();
        for (unread_since, rest_since, count) in
            [(&before, &before, 0), (&after, &after, 0), (&before, &after, 2)]
        {
            rig.ingress.upload_start(start, unread_since, Some(rest_since));
            assert_eq!(rig.arrivals().iter().filter(|it| it.on_time && it.report.is_some()).count(), count);
        }
        assert!(!rig.admits(2, false, &after).await, "it ended after the cutoff");
    });
}

/// The node stands still from before the cutoff, and the upload is sent a second after it.
#[test]
#[should_panic(expected = "known issue: unmarked-late-upload")]
fn a_late_upload_that_does_not_say_so_is_not_counted_by_a_node_that_stood_still() {
    play(async |rig| {
        let last_look = rig.ingress.stamp();
        rig.wait(rig.admission.cutoff + 1_000 - rig.worker.now()).await;
        assert!(!rig.admits(1, true, &last_look).await, "its gateway has marked it");
        assert!(!rig.admits(2, false, &rig.ingress.stamp()).await, "the node has run since the cutoff");
        assert!(!rig.admits(0, false, &last_look).await, "known issue: unmarked-late-upload");
    });
}

/// A gateway uploads what any stranger sends it, and passes the answers on.
#[test]
fn where_lists_are_private_an_upload_with_false_tickets_does_not_show_who_has_reported() {
    play(async |rig| {
        rig.ingress.set_private_lists(true);
        let reports = [0, 1, 2].map(|meter| rig.meters[meter].report(PAST, 2).unwrap());
        let mut upload = Upload { interval: PAST, ..rig.upload(&reports) };
        upload.tickets[..2].fill(Ticket::default());
        let frames = rig.ingress.upload(0, rig.ingress.stamp(), upload).await.next().await.unwrap();
        assert_eq!((frames[0].members, frames[0].body), (0b11, FrameBody::Notice(Notice::Unknown)));
        assert!(matches!(frames[1].body, FrameBody::Verdict(Verdict::Late, _)));
    });
}

#[test]
fn where_lists_are_private_a_late_upload_is_told_so_after_a_change_of_the_roster() {
    play(async |rig| {
        rig.ingress.set_private_lists(true);
        rig.move_to_a_later_term();
        let mut upload =
            Upload { interval: PAST, ..rig.upload(&[1, 2].map(|meter| rig.report(meter, PAST))) };
        upload.tickets[0] = Ticket::default();
        let frames = rig.ingress.upload(0, rig.ingress.stamp(), upload).await.next().await.unwrap();
        assert_eq!((frames[0].members, frames[0].body), (0b1, FrameBody::Notice(Notice::Unknown)));
        assert!(matches!(frames[1].body, FrameBody::Verdict(Verdict::Late, _)));
    });
}

#[test]
fn where_lists_are_private_a_late_report_is_told_so_after_its_epochs_keys_are_gone() {
    play(async |rig| {
        rig.ingress.set_private_lists(true);
        let (folder, keys) = (tempfile::tempdir().unwrap(), Keys::of(&rig.admission.seat, None));
        RetiredTickets::default().keep(folder.path(), PAST + 1, keys).unwrap();
        rig.membership_writer.leave_seat(0);
        let (retired, reports) = (&rig.ingress.retired_tickets, [1, 2].map(|meter| rig.report(meter, PAST)));
        let ask = async || {
            let mut upload = Upload { interval: PAST, ..rig.upload(&reports) };
            upload.tickets[0] = Ticket::default();
            rig.ingress.upload(0, rig.ingress.stamp(), upload).await.next().await.unwrap()
        };

        retired.load(folder.path()).unwrap();
        retired.prune(folder.path(), |_| false).unwrap();
        let frames = ask().await;
        assert_eq!((frames[0].members, frames[0].body), (0b1, FrameBody::Notice(Notice::Unknown)));
        assert!(matches!(frames[1].body, FrameBody::Verdict(Verdict::Late, _)));
        assert!(
            retired.find((0, PAST + 1), 1, |_| true).is_none(),
            "an ended key shows nothing of later lists"
        );

        retired.prune(folder.path(), |interval| interval == PAST).unwrap();
        retired.load(folder.path()).unwrap();
        assert_eq!(ask().await[0].members, 0b11);
    });
}
