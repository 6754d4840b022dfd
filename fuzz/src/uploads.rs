//! Between meters and operators: reports, uploads, the frames of a response, and receipts.

use crate::seed;
use crate::stage::Stage;
use crate::world::FOUR;
use bytes::Bytes;
use gridsum_meter::Tracker;
use gridsum_protocol::answer::{Frame, FrameBody, Group, Notice, Verdict};
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::report::Report;
use gridsum_protocol::upload::Upload;
use gridsum_protocol::{Operator, wire};

pub fn run(input: &[u8]) {
    let Some((decoder, bytes)) = input.split_first() else { return };
    match decoder % 5 {
        0 => {
            let Ok(report) = Report::decode(Bytes::copy_from_slice(bytes)) else { return };
            assert_eq!(report.stub().id(), report.id());
            assert_eq!(report.stub().offset(), report.dealing().offset());
        }
        1 => {
            let whole = Upload::decode(&Bytes::copy_from_slice(bytes));
            let Some(upload) = whole.ok().or_else(|| Upload::decode_start(bytes)) else { return };
            assert_eq!(upload.tickets.len(), upload.reports.len());
            let mut stage = Stage::new(&FOUR);
            stage.submit(Operator(1), upload);
            (0..3).for_each(|_| stage.step());
        }
        2 => {
            let mut tracker = tracker();
            let mut attempt = tracker.attempt(Operator(1)).unwrap();
            let _ = bytes.chunks(50).try_for_each(|piece| tracker.handle_response(&mut attempt, piece, 0));
        }
        3 => drop(wire::decode::<Receipt>(bytes).map(|receipt| receipt.verify(&FOUR.committee))),
        _ => drop(serde_json::from_slice::<Receipt>(bytes).map(|receipt| receipt.verify(&FOUR.committee))),
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut tracker = tracker();
    let leaves: Vec<_> = FOUR.crowd[..32].iter().map(|r| Group::leaf(r.header().meter, &r.id())).collect();
    let digest = Group::new(0, &leaves).digest(&FOUR.committee.fingerprint(), Verdict::Saved, 0b101);
    let mut seeds = Vec::new();
    for seat in &FOUR.seats {
        let mut response = Vec::new();
        let ack = FrameBody::Verdict(Verdict::Saved, seat.secrets.signing.sign(&digest));
        Frame { group: 0, members: 0b101, body: ack }.write(&mut response);
        Frame { group: 1, members: 1, body: FrameBody::Notice(Notice::Busy) }.write(&mut response);
        let mut attempt = tracker.attempt(seat.me.operator).unwrap();
        tracker.handle_response(&mut attempt, &response, 0).unwrap();
        seeds.push(seed(2, response));
    }
    let receipt = tracker.poll_finished()[0].1.receipt().unwrap();
    seeds.extend([seed(3, wire::encode(&receipt)), seed(4, serde_json::to_vec(&receipt).unwrap())]);
    let reports = FOUR.choices[..5].iter().map(|report| (&report.bytes()[..], Default::default()));
    seeds.extend([seed(0, FOUR.crowd[0].bytes()), seed(1, Upload::encode(0, false, reports))]);
    seeds
}

fn tracker() -> Tracker {
    let reports: Vec<_> = FOUR.crowd.iter().map(|report| (report.header().meter, report.id())).collect();
    Tracker::new(FOUR.committee.clone(), 0, &reports)
}
