//! Bytes from outside lead to a value or an error, never to a panic.

use crate::world::{FACTORY, INTERVAL, World};
use gridsum_protocol::answer::{Frame, FrameBody, Notice};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::keys::OperatorSecrets;
use gridsum_protocol::lane::{Batch, Proposal};
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::report::{REPORT_BYTES_MAX, Report, Stub};
use gridsum_protocol::roster::Roster;
use gridsum_protocol::ticket::Ticket;
use gridsum_protocol::totals::Publication;
use gridsum_protocol::upload::Upload;
use gridsum_protocol::wire::{self, DecodeError};
use rand_core::{Rng, SeedableRng};

#[test]
fn the_longest_report_is_as_long_as_the_limit() {
    assert_eq!(World::new(10).report(FACTORY, 1).bytes().len(), REPORT_BYTES_MAX);
}

#[test]
fn a_damaged_report_is_malformed_or_another_and_unsigned() {
    let world = World::new(7);
    let (report, key) = (world.report(1, 10), world.roster.find(1).unwrap().1.signing_key);
    assert!(report.claim(key).verify(&world.committee.keyset()));
    assert_eq!((report.stub().id(), wire::encode(&report.stub()).len()), (report.id(), Stub::BYTES));
    for position in 0..report.bytes().len() {
        assert!(Report::decode(report.bytes().slice(..position)).is_err());
        let mut bytes = report.bytes().to_vec();
        bytes[position] ^= 1;
        let Ok(damaged) = Report::decode(bytes.into()) else { continue };
        assert_ne!(damaged.id(), report.id());
        assert!(!damaged.claim(key).verify(&world.committee.keyset()));
    }
    assert!(Report::decode([&report.bytes()[..], &[0]].concat().into()).is_err());
    assert_eq!(Report::decode(vec![1].into()), Err(DecodeError::DatagramVersion(1)));
}

#[test]
fn a_malformed_report_costs_its_neighbours_nothing() {
    let report = World::new(4).report(1, 10);
    let tickets = [1, 2, 3].map(|byte| Ticket([byte; 8]));
    let bytes = Upload::encode(INTERVAL, true, [&b"junk"[..], report.bytes(), &[]].into_iter().zip(tickets));
    let upload = Upload::decode(&bytes).unwrap();
    assert_eq!(
        (upload.interval, upload.late, upload.reports, upload.tickets),
        (INTERVAL, true, vec![None, Some(report), None], tickets.into())
    );
    let with_tickets_last = [&[wire::VERSION], &bytes[1..12], &bytes[36..], &bytes[12..36]].concat();
    assert_eq!(
        format!("{:?}", Upload::decode(&with_tickets_last.into())),
        format!("{:?}", Upload::decode(&bytes))
    );
    assert!((0..bytes.len()).all(|length| Upload::decode(&bytes.slice(..length)).is_err()));
    assert!(Upload::decode(&[&bytes[..], &[0]].concat().into()).is_err());
    for count in [0, 4097] {
        assert!(
            Upload::decode(&Upload::encode(
                INTERVAL,
                false,
                std::iter::repeat_n((&[][..], tickets[0]), count)
            ))
            .is_err()
        );
    }
}

#[test]
fn a_frame_waits_for_its_last_byte() {
    let frame = Frame { group: 3, members: 5, body: FrameBody::Notice(Notice::WrongWorker(2)) };
    let mut response = Vec::new();
    frame.write(&mut response);
    for length in 0..response.len() {
        let mut partial = &response[..length];
        assert_eq!((Frame::read(&mut partial), partial.len()), (Ok(None), length));
    }
    assert_eq!(Frame::read(&mut &response[..]), Ok(Some(frame)));
    assert!(Frame::read(&mut &[1, 0][..]).is_err());
}

#[test]
fn junk_never_verifies() {
    let world = World::new(4);
    let mut rng = rand_chacha::ChaCha20Rng::seed_from_u64(1);
    for round in 0..20_000 {
        // Mostly small bytes, so that tags and lengths are plausible and decoders get far.
        let byte = |_| [0, 0, 0, 0, 0, 1, 2, rng.next_u32() as u8][rng.next_u32() as usize % 8];
        let body: Vec<_> = (0..round % 700).map(byte).collect();
        let bytes = [&[wire::VERSION], &body[..]].concat();
        let _ = (
            Report::decode([&[wire::DATAGRAM_VERSION], &body[..]].concat().into()),
            Upload::decode(&bytes.clone().into()),
        );
        let _ = (Roster::decode(&bytes), Frame::read(&mut &body[..]));
        let _ = (wire::decode::<Batch>(&body), wire::decode::<Proposal>(&body));
        let committee = &world.committee;
        assert!(!wire::decode::<Receipt>(&body).is_ok_and(|receipt| receipt.verify(committee).is_ok()));
        assert!(!wire::decode::<Publication>(&body).is_ok_and(|totals| totals.verify(committee).is_ok()));
        assert!(
            !wire::decode::<Evidence>(&body)
                .is_ok_and(|e| e.verify(committee, Some(&world.roster)).is_some())
        );
        let text = String::from_utf8_lossy(&body);
        assert!(Committee::from_toml(&text).is_err() && OperatorSecrets::from_toml(&text).is_err());
    }
    assert!(Roster::decode(&[wire::VERSION, 0xff, 0xff, 0xff, 0xff]).is_err());
}
