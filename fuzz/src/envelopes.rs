//! Between operators: every envelope, and the engine's votes and certificates inside.

use crate::stage::Stage;
use crate::world::FOUR;
use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{Certificate, Finalization, Nullify, Vote};
use commonware_consensus::types::Round;
use commonware_cryptography::sha256::Digest;
use gridsum_aggregator::message::Message;
use gridsum_aggregator::relay::message::{Forward, Forwarded, ForwardedGroup, GroupSignature, RelayMessage};
use gridsum_node::peers::{ArchiveMessage, EngineChannel, Envelope, TotalsPiece};
use gridsum_protocol::Operator;
use gridsum_protocol::answer::Verdict;

pub fn run(input: &[u8]) {
    let Ok(envelope) = Envelope::decode(input) else { return };
    assert_eq!(envelope.encode(), input, "each value has one encoding");
    let _ = envelope.cost_us();
    let operators = FOUR.seats.len();
    match envelope {
        Envelope::Round(_, Message::Certificate(bytes)) => {
            drop(Finalization::<Scheme, Digest>::decode_cfg(bytes, &operators));
        }
        // The interval's number picks the sender, so that messages come from the right one and the wrong ones.
        Envelope::Round(sender, message) => {
            let mut stage = Stage::new(&FOUR);
            stage.deliver(Operator(sender as u8), Operator(2), message);
            stage.step();
            stage.check_evidence();
        }
        Envelope::Engine(_, EngineChannel::Votes, bytes) => drop(Vote::<Scheme, Digest>::decode(bytes)),
        Envelope::Engine(.., bytes) => drop(Certificate::<Scheme, Digest>::decode_cfg(bytes, &operators)),
        Envelope::Archive(ArchiveMessage::Totals(piece)) => drop(piece.is_genuine(&FOUR.committee)),
        _ => {}
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let stage = FOUR.played();
    let (seat, node) = (&FOUR.seats[0], &stage.nodes[0]);
    let scheme = gridsum_node::voting_scheme(&FOUR.committee, &seat.scope(0), &seat.secrets.signing).unwrap();
    let vote = Vote::<_, Digest>::Nullify(Nullify::sign::<Digest>(&scheme, Round::zero()).unwrap());
    let entries = node.list.as_ref().unwrap().districts()[1].1.clone();
    let (report, ticket) = (&FOUR.crowd[0], Default::default());
    let members = vec![
        (Forwarded::Report(report.bytes().clone()), ticket),
        (Forwarded::Question(report.header().meter, report.id()), ticket),
    ];
    let groups = vec![ForwardedGroup::new(Some(1), members)];
    let (root, verdict, signature) =
        (report.id().into(), Verdict::Saved, seat.secrets.signing.sign(&report.id().into()));
    let signed = GroupSignature {
        serial: 1,
        interval: 0,
        count: 2,
        root,
        verdict,
        members: 3,
        signature,
        tags: vec![Default::default()],
    };
    let others = [
        Envelope::Relay(RelayMessage::Forward(Forward { number: 1, interval: 0, groups })),
        Envelope::Relay(RelayMessage::Received(1)),
        Envelope::Relay(RelayMessage::Held(vec![Default::default()])),
        Envelope::Relay(RelayMessage::Custody(vec![Default::default()])),
        Envelope::Relay(RelayMessage::Verdicts(vec![signed])),
        Envelope::Engine(0, EngineChannel::Votes, vote.encode()),
        Envelope::Engine(0, EngineChannel::Certificates, Bytes::from(vec![1; 300])),
        Envelope::Archive(ArchiveMessage::Totals(TotalsPiece::of(node.totals.as_ref().unwrap(), 0))),
        Envelope::Archive(ArchiveMessage::ListPiece { interval: 0, after: 0, counts: vec![1], entries }),
        Envelope::Archive(ArchiveMessage::Holdings {
            lacks_lists: vec![0],
            below: 1,
            others: vec![3],
            now_ms: 5,
            trusted_ms: Some(5),
            committee: Default::default(),
            time: None,
        }),
    ];
    let messages = stage.overheard.iter().map(|message| Envelope::Round(1, message.clone()));
    messages.chain(others).map(|envelope| envelope.encode().to_vec()).collect()
}
