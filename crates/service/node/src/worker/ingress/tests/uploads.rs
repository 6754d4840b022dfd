use super::super::admission::REPEATS_QUEUED_MAX;
use super::{OPEN, Rig, play};
use gridsum_protocol::answer::{FrameBody, Notice};
use gridsum_protocol::manifest::{Item, Manifest};
use gridsum_protocol::report::Report;
use gridsum_protocol::ticket::Ticket;
use gridsum_protocol::upload::{UPLOAD_REPORTS_MAX, Upload};

impl Rig {
    fn upload(&self, reports: &[Report]) -> Upload {
        let tickets = reports.iter().map(|report| self.credential(report, 0).ticket).collect();
        Upload { interval: OPEN, late: false, reports: reports.iter().cloned().map(Some).collect(), tickets }
    }

    /// Uses up the room for repeats.
    async fn replay_without_end(&self, report: &Report, late: bool) {
        for _ in 0..=REPEATS_QUEUED_MAX / UPLOAD_REPORTS_MAX {
            let replays = Upload { late, ..self.upload(&vec![report.clone(); UPLOAD_REPORTS_MAX]) };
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
        rig.replay_without_end(&report, true).await;
        rig.ingress.upload(0, rig.worker.ingress.stamp(), rig.upload(&[report])).await;
        let arrivals = rig.arrivals();
        assert_eq!(arrivals.len(), REPEATS_QUEUED_MAX + 2);
        assert_eq!(arrivals.iter().filter(|arrival| arrival.report.is_some()).count(), 1);
    });
}

#[test]
fn an_upload_is_on_time_by_its_stamp_though_late_replays_are_handled_first() {
    play(async |rig| {
        let (report, cutoff) = (rig.report(0, OPEN), rig.admission.cutoff);
        let arrived = rig.ingress.stamp();
        rig.wait(cutoff + 1 - rig.worker.now()).await;
        rig.replay_without_end(&report, false).await;
        assert!(rig.ingress.watermark.read(|| rig.worker.now()) <= cutoff);
        rig.ingress.upload(0, arrived, rig.upload(&[report])).await;
        assert!(rig.ingress.watermark.read(|| rig.worker.now()) > cutoff);
        assert_eq!(rig.arrivals().iter().filter(|arrival| arrival.on_time).count(), 1);
    });
}
