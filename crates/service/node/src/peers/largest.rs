//! Every kind of message between workers, at the largest size that the limits allow.
//!
//! A message that is too long is never sent, and asking again does not help, so one such kind can stop the totals for
//! good. No kind can be left out here. Each `match` is exhaustive, so a new kind does not compile without its largest
//! case. And the kinds to try are found by asking the decoder, so no list of them can fall behind.

use super::*;
use crate::calendars::link::CalendarMessage;
use gridsum_aggregator::message::{
    DISOWNED_METERS_MAX, DisownedPiece, FETCH_REPORTS_MAX, Order, PIECE_DISTRICTS, RUN_BATCHES_MAX,
    RUN_BYTES_MAX, Status, WANT_IDS_MAX, run,
};
use gridsum_aggregator::relay::message::{
    FORWARD_GROUPS_MAX, Forward, Forwarded, ForwardedGroup, GroupCustody, GroupSignature, HELD_MAX,
    SIGNATURES_MAX,
};
use gridsum_crypto::Point;
use gridsum_protocol::amendment::{AMENDMENT_BYTES_MAX, Change, Place, RosterChange, Warrant};
use gridsum_protocol::answer::GROUP_REPORTS;
use gridsum_protocol::certificate::Ground;
use gridsum_protocol::committee::WORKERS_MAX;
use gridsum_protocol::compact::Form;
use gridsum_protocol::keys::{Endorsement, Signature};
use gridsum_protocol::lane::{
    Annex, BATCH_ENTRIES_MAX, Body, Declaration, Entry, Head, NAMED_SLOTS_MAX, Names, Proposal,
};
use gridsum_protocol::list::{Listed, Part};
use gridsum_protocol::report::REPORT_BYTES_MAX;
use gridsum_protocol::roster::{DISTRICT_NAME_MAX, DISTRICTS_MAX};
use gridsum_protocol::signed_time::SignedTime;
use gridsum_protocol::sums::PartialSums;
use gridsum_protocol::totals::{Outcome, Publication, SignedSummary, Statement, Summary};
use gridsum_protocol::{Operator, ReportId, Threshold};

#[test]
fn every_kind_of_message_fits_at_the_largest_size_that_the_limits_allow() {
    for envelope in kinds::<Envelope>().into_iter().flat_map(largest) {
        let bytes = envelope.encode();
        let kind: String = format!("{envelope:?}").chars().take(40).collect();
        assert!(bytes.len() <= MESSAGE_BYTES_MAX, "{kind}... has {} bytes; send it in pieces", bytes.len());
        assert!(!envelope.is_overlong(), "{kind}... is taken for junk");
        assert!(Envelope::decode(&bytes) == Ok(envelope), "{kind}... does not come back as it was");
    }
}

#[test]
fn the_largest_totals_would_not_fit_whole() {
    assert!(wire::encode(&totals(DISTRICTS_MAX, 1)).len() > 9 * MESSAGE_BYTES_MAX);
}

fn largest(kind: Envelope) -> Vec<Envelope> {
    match kind {
        Envelope::Round(..) => each_kind(largest_of_round).map(|it| Envelope::Round(0, it)).collect(),
        Envelope::Engine(interval, channel, _) => vec![Envelope::Engine(interval, channel, vote())],
        Envelope::Archive(_) => each_kind(largest_of_archive).map(Envelope::Archive).collect(),
        Envelope::Amendment(_) => each_kind(largest_of_amendment).map(Envelope::Amendment).collect(),
        Envelope::Relay(_) => each_kind(largest_of_relay).map(Envelope::Relay).collect(),
        Envelope::Calendar(_) => vec![Envelope::Calendar(vec![0; CalendarMessage::BYTES_MAX].into())],
    }
}

fn largest_of_relay(kind: RelayMessage) -> Vec<RelayMessage> {
    vec![match kind {
        RelayMessage::Forward(forward) => {
            let member = (
                Forwarded::Report(vec![0; REPORT_BYTES_MAX + size_of::<gridsum_crypto::Clue>()].into()),
                Default::default(),
            );
            let group = ForwardedGroup::new(Some(0), vec![member; GROUP_REPORTS]);
            RelayMessage::Forward(Forward { groups: vec![group; FORWARD_GROUPS_MAX], ..forward })
        }
        RelayMessage::Verdicts(_) => {
            let tags = vec![Default::default(); GROUP_REPORTS];
            let signed = GroupSignature { tags, ..wire::take(&mut &[0; 256][..]).unwrap() };
            RelayMessage::Verdicts(vec![signed; SIGNATURES_MAX])
        }
        RelayMessage::Held(_) => RelayMessage::Held(vec![Default::default(); HELD_MAX]),
        RelayMessage::Custody(_) => {
            let custody =
                GroupCustody { tags: vec![Default::default(); GROUP_REPORTS], ..Default::default() };
            RelayMessage::Custody(vec![custody; SIGNATURES_MAX])
        }
        fixed @ RelayMessage::Received(_) => fixed,
    }]
}

fn largest_of_round(kind: Message) -> Vec<Message> {
    vec![match kind {
        Message::Status(status) => Message::Status(Status { heads: heads(), ..status }),
        Message::Batches(_) => {
            return each_kind(largest_body).map(|body| Message::Batches(vec![batch(body)])).collect();
        }
        Message::Compact(_) => {
            Message::announcing(&batch(attested(BATCH_ENTRIES_MAX / 2, BATCH_ENTRIES_MAX / 2)))
        }
        Message::Run { request, .. } => {
            return runs().map(|batches| Message::Run { request, batches }).collect();
        }
        Message::Fetch { request, .. } => Message::Fetch { request, entries: entries(FETCH_REPORTS_MAX) },
        Message::Reports { request, .. } => {
            Message::Reports { request, reports: vec![vec![0; REPORT_BYTES_MAX].into(); FETCH_REPORTS_MAX] }
        }
        Message::WantIds { request, after, .. } => {
            let gaps = vec![vec![0; WANT_IDS_MAX.div_ceil(RUN_BATCHES_MAX)]; RUN_BATCHES_MAX];
            Message::WantIds { request, after, gaps }
        }
        Message::Ids { request, .. } => {
            Message::Ids { request, ids: vec![ReportId::default(); WANT_IDS_MAX] }
        }
        Message::Proposal(_) => {
            let seals = vec![batch(Body::Seal(heads())); threshold().quorum()];
            Message::Proposal(Proposal { seals, amendment: Some(Hash::default()) })
        }
        Message::Seal(_) => Message::Seal(batch(Body::Seal(heads()))),
        Message::Disowned(piece) => {
            Message::Disowned(DisownedPiece { meters: vec![0; DISOWNED_METERS_MAX], ..piece })
        }
        Message::Silent(piece) => {
            Message::Silent(DisownedPiece { meters: vec![0; DISOWNED_METERS_MAX], ..piece })
        }
        Message::Certificate(_) => Message::Certificate(vote()),
        Message::Tally(_) => {
            // A tally's fields are private. If they change, this no longer decodes.
            let commitments = vec![Point::default(); threshold().witnesses()];
            let district = (Part::default(), 0i64, 0u32, [[0u8; 32]; 2], commitments);
            Message::Tally(
                wire::decode(&wire::encode(&(0u16, Part::default(), vec![district; PIECE_DISTRICTS])))
                    .unwrap(),
            )
        }
        Message::Sums(_, sums) => {
            Message::Sums(0, PartialSums { shares: vec![[[0; 32]; 2]; PIECE_DISTRICTS], ..sums })
        }
        Message::Endorsed(_, signature) => Message::Endorsed(summary(&[]), signature),
        fixed @ (Message::Pull { .. }
        | Message::Backfill { .. }
        | Message::Deeper { .. }
        | Message::Fork(_)
        | Message::WantTally(_)
        | Message::WantSilent(_)
        | Message::WantProposal(_)) => fixed,
    }]
}

fn largest_body(kind: Body) -> Vec<Body> {
    vec![match kind {
        Body::Attested { .. } => attested(BATCH_ENTRIES_MAX, 0),
        fixed @ (Body::End | Body::Booted) => fixed,
        Body::Seal(_) => Body::Seal(heads()),
        Body::Disowned(_) => Body::Disowned(declaration()),
        Body::Annexed(..) => {
            let annex = Annex::new(std::iter::repeat((0, 0)), &declaration());
            let annex = Annex { renamed: vec![0; DISTRICTS_MAX / 8], ..annex };
            Body::Annexed(declaration(), annex.into())
        }
        Body::Named(_) => return Names::of(std::iter::empty(), NAMED_SLOTS_MAX).map(Body::Named).collect(),
        Body::Afar(_) => return Body::afar(&vec![(0, 0); 1 << 15]).collect(),
        Body::Lost(_) => Body::Lost(vec![0; BATCH_ENTRIES_MAX]),
    }]
}

fn declaration() -> Declaration {
    Declaration::new(vec![(0, 0); DISTRICTS_MAX], std::iter::empty(), NAMED_SLOTS_MAX)
}

fn largest_of_archive(kind: ArchiveMessage) -> Vec<ArchiveMessage> {
    vec![match kind {
        ArchiveMessage::Holdings { below, now_ms, committee, .. } => ArchiveMessage::Holdings {
            below,
            others: vec![0; HOLDINGS_MAX],
            lacks_lists: vec![0; LACKED_LISTS_MAX],
            now_ms,
            trusted_ms: Some(0),
            committee,
            time: Some(gridsum_protocol::wire::decode(&[0; SignedTime::BYTES]).unwrap()),
        },
        ArchiveMessage::Totals(_) => ArchiveMessage::Totals(TotalsPiece::of(&totals(8192, WORKERS_MAX), 0)),
        ArchiveMessage::ListPiece { interval, after, .. } => {
            let entries = vec![Listed { meter: 0, report: ReportId::default() }; PIECE_ENTRIES];
            ArchiveMessage::ListPiece { interval, after, counts: vec![0; DISTRICTS_MAX], entries }
        }
        ArchiveMessage::FilePiece(piece) => {
            ArchiveMessage::FilePiece(FilePiece { bytes: vec![0; FILE_PIECE_BYTES as usize].into(), ..piece })
        }
        ArchiveMessage::WantEvidence(interval, _) => {
            let held = vec![(0, "two_readings".into()); crate::storage::EVIDENCE_PER_INTERVAL_MAX];
            ArchiveMessage::WantEvidence(interval, held)
        }
        // So many tokens would need 128 GiB for their uploads.
        ArchiveMessage::Tokens(_) => ArchiveMessage::Tokens(vec![Hash::default(); 1 << 14]),
        fixed @ (ArchiveMessage::WantTotals { .. }
        | ArchiveMessage::WantFile(..)
        | ArchiveMessage::WantTime(_)
        | ArchiveMessage::Time(..)
        | ArchiveMessage::SitsOut(..)
        | ArchiveMessage::WantFreshTime(_)
        | ArchiveMessage::FreshTime(..)
        | ArchiveMessage::WantList { .. }
        | ArchiveMessage::Lives(_)) => fixed,
    }]
}

fn largest_of_amendment(kind: AmendmentMessage) -> Vec<AmendmentMessage> {
    let (any, signature) = (Hash::default(), Signature([0; 64]));
    let head = Place { sequence: 0, previous: any };
    let motion = Motion { interval: 0, head, last: any };
    let backing = Backing { operator: gridsum_protocol::Operator(1), ground: Ground::Register, signature };
    let certificate = Certificate { motion, backings: vec![backing; threshold().size()] };
    vec![match kind {
        AmendmentMessage::Waiting(_) => AmendmentMessage::Waiting(Box::new(Waiting {
            application: Some(Application {
                issued_ms: 0,
                head,
                run: vec![any; RUN_AMENDMENTS_MAX],
                signature,
            }),
            backings: vec![(motion, backing); MOTIONS_MAX],
            certificates: vec![certificate; MOTIONS_MAX],
            confirmed: Some(any),
            prepared: vec![any; MOTIONS_MAX],
        })),
        AmendmentMessage::Certificate(_) => AmendmentMessage::Certificate(certificate),
        // Whatever it changes, an amendment is refused unless it is shorter than this one.
        AmendmentMessage::Amendment(small) => {
            let change = RosterChange { remove: vec![0; AMENDMENT_BYTES_MAX / 8], enrol: Vec::new() };
            let warrant = Warrant::Utility(Signature([0; 64]));
            AmendmentMessage::Amendment(Amendment::new(small.place(), Change::Roster(change), warrant).into())
        }
        AmendmentMessage::Outline(small) => {
            let signatures =
                threshold().operators().map(|operator| Endorsement { operator, signature }).collect();
            let last = SignedSummary { summary: summary(&[]), signatures };
            let rows = super::outline::OUTLINE_AMENDMENT_BYTES / 8 / OUTLINE_ADOPTIONS_MAX;
            let change = Change::Roster(RosterChange { remove: vec![0; rows], enrol: Vec::new() });
            let amendments = vec![Amendment::new(head, change, Warrant::Utility(signature)).into()];
            let adoption =
                gridsum_protocol::history::Adoption { proof: last.clone(), certificate, amendments };
            AmendmentMessage::Outline(
                Outline { adoptions: vec![adoption; OUTLINE_ADOPTIONS_MAX], last, ..*small }.into(),
            )
        }
        AmendmentMessage::Abstentions(small) => {
            let signatures =
                threshold().operators().map(|operator| Endorsement { operator, signature }).collect();
            AmendmentMessage::Abstentions(super::Abstentions { signatures, ..small })
        }
        fixed @ (AmendmentMessage::Want(_)
        | AmendmentMessage::WantCertificate(_)
        | AmendmentMessage::WantOutline(_)) => fixed,
    }]
}

/// The largest cases of every kind of an enum. Each must be of the kind that it stands for.
fn each_kind<T: BorshDeserialize>(largest: fn(T) -> Vec<T>) -> impl Iterator<Item = T> {
    kinds().into_iter().flat_map(move |small| {
        let (kind, cases) = (std::mem::discriminant(&small), largest(small));
        assert!(!cases.is_empty() && cases.iter().all(|case| std::mem::discriminant(case) == kind));
        cases
    })
}

/// A value of every kind of an enum: what its tag decodes to when zeros follow.
fn kinds<T: BorshDeserialize>() -> Vec<T> {
    let decode = |tag: u8| match wire::take(&mut &[&[tag][..], &[0; 4096]].concat()[..]) {
        Ok(value) => Some(value),
        Err(error) if error.to_string().ends_with(&format!("variant tag: {tag}")) => None,
        Err(error) => {
            panic!("kind {tag} of {} needs another way to be found: {error}", std::any::type_name::<T>())
        }
    };
    (0..=u8::MAX).filter_map(decode).collect()
}

/// Runs that stay just within their allowance of bytes until they end with the largest batch. What the allowance does
/// not count, such as headers and parities, depends on the batches' size and form, so many are tried.
fn runs() -> impl Iterator<Item = Vec<Form>> {
    let sizes = (0..=BATCH_ENTRIES_MAX.ilog2()).map(|bits| 1 << bits);
    sizes.flat_map(|passes| [true, false].map(|is_known| (passes, is_known))).flat_map(
        |(passes, is_known)| {
            let form = Form::new(batch(attested(passes, 0)), |_| is_known);
            let count = (RUN_BYTES_MAX / form.bytes()).min(RUN_BATCHES_MAX - 1);
            let half = Declaration { counts: vec![(0, 0); RUN_BYTES_MAX / 16 - 64], bitmap: Vec::new() };
            [(count, half), (count, declaration()), (0, declaration())].map(|(count, last)| {
                let last = Form::Whole(batch(Body::Disowned(last)));
                let forms = std::iter::repeat_n(form.clone(), count).chain(std::iter::repeat(last));
                run(forms, Order { request: 0, bytes: u32::MAX, whole: false })
            })
        },
    )
}

/// Totals of so many districts, with the longest names. The signatures are as many as there can be, and are not real.
pub(crate) fn totals(districts: usize, workers: usize) -> Publication {
    let statement = |index: usize| Statement {
        district: (index < districts).then(|| format!("{index:0DISTRICT_NAME_MAX$}")),
        outcome: Outcome::Published { wh: 0, blinding: [0; 32] },
        counted: 0,
        enrolled: 0,
        list: vec![Part::default(); if index < districts { workers } else { 0 }],
    };
    let statements: Vec<_> = (0..=districts).map(statement).collect();
    let signatures =
        threshold().operators().map(|operator| Endorsement { operator, signature: Signature([0; 64]) });
    let signed = SignedSummary { summary: summary(&statements), signatures: signatures.collect() };
    Publication { signed, statements }
}

fn summary(statements: &[Statement]) -> Summary {
    let (any, root) = (Hash::default(), Statement::root(statements));
    let statements = statements.len() as u32;
    Summary { committee: any, epoch: 0, interval: 0, roster: any, amendment: Some(any), statements, root }
}

/// That of the largest committee.
fn threshold() -> Threshold {
    (0..=usize::from(u8::MAX)).rev().find_map(|size| Threshold::new(size).ok()).unwrap()
}

fn heads() -> Vec<Head> {
    vec![Head::default(); threshold().size()]
}

fn vote() -> Bytes {
    vec![0; ENGINE_MESSAGE_BYTES_MAX].into()
}

fn batch(body: Body) -> Batch {
    Batch { author: Operator(1), previous: Head::default(), body, signature: Signature([0; 64]) }
}

fn attested(passes: usize, fails: usize) -> Body {
    Body::Attested { passes: entries(passes), fails: entries(fails) }
}

fn entries(count: usize) -> Vec<Entry> {
    (0..count as u32).map(|slot| Entry { slot, id: ReportId::default() }).collect()
}
