//! One relay of four, with meters, peers and a clock that do anything in any order.
//!
//! No meter may be sent more bytes than it sent, or two receipts, or a signature that fails. Once all is quiet, the
//! relay must forget everything.

use arbitrary::{Arbitrary, Unstructured};
use gridsum_aggregator::relay::message::{FORWARD_GROUPS_MAX, Forward, Forwarded};
use gridsum_aggregator::relay::*;
use gridsum_protocol::answer::{Answer, Group, Notice, Verdict};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::custody::CustodyTag;
use gridsum_protocol::datagram::{Request, Response, Subject};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::note::{NOTES_MAX, SavedTag};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Hash, Interval, MeterId, Operator, ReportId, Threshold, coap};
use rand_core::SeedableRng;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, UNIX_EPOCH};

const SLOTS: usize = 256;
const ANSWERS: [Answer; 4] = [
    Answer::Verdict(Verdict::Saved),
    Answer::Verdict(Verdict::Late),
    Answer::Verdict(Verdict::Invalid),
    Answer::Notice(Notice::BadSignature),
];

static KEYS: LazyLock<(Rehearsal, Arc<Committee>)> = LazyLock::new(|| {
    let (threshold, mut rng) = (Threshold::new(4).unwrap(), rand_chacha::ChaCha20Rng::seed_from_u64(0));
    let rehearsal = Rehearsal::new(threshold, 1, Hash::default(), |_, _| Default::default(), &mut rng);
    let committee = Arc::new(rehearsal.sign().unwrap());
    committee.prepare_keys();
    (rehearsal, committee)
});

#[derive(Arbitrary)]
enum Step {
    Ask {
        meters: u8,
        is_next_interval: bool,
        line: u8,
        has_report: bool,
        /// A bit each for a note, for custody, for being parked and for patience.
        wants: u8,
        padding: u8,
    },
    Wait {
        steps: u8,
    },
    /// These operators' rounds answer for, or take custody of, some members of their latest forwards.
    Answer {
        operators: u8,
        members: u64,
        answer: u8,
    },
    Confirm {
        peer: u8,
        number: u8,
    },
    Overtake {
        slot: u8,
    },
    /// From now on these peers spoil their signatures.
    Forge {
        peers: u8,
    },
}

struct Meter {
    interval: Interval,
    bytes_left: usize,
    notes: u8,
    has_receipt: bool,
}

struct Marks(Arc<RelayMarks>);

/// Holds all of an interval's reports, or none.
struct Holds(bool);

impl Custodian for Holds {
    fn needs_no_copy(&self, _: MeterId, _: Option<TicketKey>) -> bool {
        self.0
    }
}

impl Host for Marks {
    fn custodian(&self, interval: Interval) -> impl Custodian {
        Holds(interval == 0)
    }

    fn committee(&self, _: Interval) -> Arc<Committee> {
        KEYS.1.clone()
    }

    fn marks(&self, _: Interval) -> Option<Arc<RelayMarks>> {
        Some(self.0.clone())
    }

    fn backlog_ms(&self, interval: Interval) -> u64 {
        interval * u64::MAX
    }

    fn is_in_backlog(&self, _: Interval, slot: u32) -> bool {
        !self.0.was_forwarded(slot)
    }
}

struct Stage {
    /// Operator 1's. A meter's address is its number.
    relay: Relay<usize>,
    marks: Marks,
    operators: [(OpenForwards, Option<ForwardId>); 4],
    meters: Vec<Meter>,
    forgers: u8,
    now_ms: u64,
}

pub fn run(input: &[u8]) {
    play(input);
}

/// Returns how many meters got a receipt.
fn play(input: &[u8]) -> usize {
    let (relay, marks) = (Relay::new(link_key(0), 0, 0), Marks(RelayMarks::new(SLOTS).into()));
    let mut stage =
        Stage { relay, marks, operators: Default::default(), meters: Vec::new(), forgers: 0, now_ms: 0 };
    let mut input = Unstructured::new(&input[..input.len().min(400)]);
    while !input.is_empty()
        && let Ok(step) = input.arbitrary()
    {
        stage.take(step);
    }
    (0..4).for_each(|_| stage.turn(1_000_000));
    assert!(stage.relay.is_idle() && stage.operators.iter().all(|(open, _)| open.next_due().is_none()));
    stage.meters.iter().filter(|meter| meter.has_receipt).count()
}

/// Twenty meters ask, and every operator acks them all.
pub fn seeds() -> Vec<Vec<u8>> {
    let step = |kind: u8, fields: &[u8]| [&[0, 0, 0, 43 * kind], fields].concat();
    let acks = step(2, &[15, 255, 255, 255, 255, 255, 255, 255, 255, 0]);
    let seed = [step(0, &[20, 0, 0, 1, 0, 255]), step(1, &[11]), acks, step(1, &[11])].concat();
    assert_eq!(play(&seed), 20);
    vec![seed]
}

fn tag(operator: Operator, meter: u64) -> SavedTag {
    SavedTag([operator.0, meter as u8, (meter >> 8) as u8, 0, 0, 0])
}

fn custody_tag(operator: Operator, meter: u64) -> CustodyTag {
    CustodyTag { said: (meter as u16).to_le_bytes(), mac: [operator.0; 5] }
}

fn link_key(index: usize) -> PublicKey {
    KEYS.1.worker(Operator(index as u8 + 1), 0).unwrap().link_key
}

impl Stage {
    fn take(&mut self, step: Step) {
        match step {
            Step::Ask { meters, is_next_interval, line, has_report, wants, padding } => {
                let (interval, kind) =
                    (is_next_interval.into(), GroupingKey { is_new: has_report, line: line % 4 });
                let datagram = coap::observe(
                    0,
                    b"abcd",
                    [Request::time(0, false), vec![0; 2 * usize::from(padding)]].concat(),
                );
                let caller = coap::read_request(&datagram).unwrap().0;
                for _ in 0..meters % 40 {
                    let (from, meter) = (self.meters.len(), self.meters.len() as u64);
                    self.meters.push(Meter {
                        interval,
                        bytes_left: datagram.len(),
                        notes: 0,
                        has_receipt: false,
                    });
                    let question =
                        Question { from, caller, meter, id: ReportId::default(), key: None, counter: 1 };
                    // A relay never reads a report, so the meter's number stands for it.
                    let report =
                        has_report.then(|| ((from % SLOTS) as u32, meter.to_le_bytes().to_vec().into()));
                    let (tickets, own_ticket) = Default::default();
                    self.relay.take_requests(vec![RelayRequest {
                        interval,
                        kind,
                        question,
                        tickets,
                        wants_note: wants & 1 != 0,
                        wants_custody: wants & 2 != 0,
                        is_patient: wants & 8 != 0,
                        parked: (wants & 4 != 0).then_some((from % SLOTS) as u32),
                        own_ticket,
                        report,
                    }]);
                }
            }
            Step::Wait { steps } => self.turn(u64::from(steps).pow(2)),
            Step::Answer { operators, members, answer } => {
                let positions = (0..64).filter(|position| members >> position & 1 == 1);
                let answers =
                    Vec::from_iter(positions.map(|position| (position, ANSWERS[usize::from(answer % 4)])));
                for index in (0..4).filter(|index| operators >> index & 1 == 1) {
                    let (open, latest) = &mut self.operators[index];
                    latest.iter().for_each(|&forward| match answer {
                        ..128 => _ = open.note(forward, answers.clone()),
                        _ => open.note_custody(forward, answers.iter().map(|it| it.0)),
                    });
                }
            }
            Step::Confirm { peer, number } => {
                self.relay.take_received(link_key(usize::from(peer % 4)), number.into(), self.now_ms)
            }
            Step::Forge { peers } => self.forgers = peers & !1,
            Step::Overtake { slot } => _ = self.marks.0.note_forwarded(slot.into()),
        }
    }

    fn turn(&mut self, passed_ms: u64) {
        self.now_ms += passed_ms;
        for (recipient, forward) in self.relay.forward(&self.marks, self.now_ms) {
            match recipient {
                Recipient::Own(me) => self.deliver(me, forward),
                Recipient::Peer(key) => self.deliver(counterpart(&KEYS.1, 0, key).unwrap(), forward),
            }
        }
        let now = UNIX_EPOCH + Duration::from_millis(self.now_ms);
        for ((open, _), operator) in self.operators.iter_mut().zip(KEYS.1.threshold().operators()) {
            let is_forger = self.forgers >> operator.index() & 1 == 1;
            let key = &KEYS.0.operators[if is_forger { 0 } else { operator.index() }].signing;
            self.relay.take_custody(link_key(operator.index()), &open.take_custody());
            let answers =
                Answers::sign(open.take_due(now), |digests| digests.iter().map(|it| key.sign(it)).collect());
            match operator {
                Operator(1) => self.relay.take_own_answers(answers),
                _ => self.relay.take_verdicts(link_key(operator.index()), &answers.signatures),
            }
        }
        while let checks @ [_, ..] = &self.relay.checks()[..] {
            let results = Check::run_all(checks, &KEYS.1);
            checks.iter().zip(results).for_each(|(check, is_good)| self.relay.take_check(check, is_good));
        }
        assert!(self.relay.lag_ms(self.now_ms) <= self.now_ms);
        for (to, datagram) in self.relay.respond(&self.marks, self.now_ms, self.now_ms) {
            let meter = &mut self.meters[to];
            meter.bytes_left = meter.bytes_left.checked_sub(datagram.len()).expect("it amplifies");
            assert!(!meter.has_receipt, "a receipt is the last word");
            let subject = Subject { interval: meter.interval, meter: to as u64, id: ReportId::default() };
            let response = coap::read_response(&datagram).unwrap().1;
            if let Response::Note(note) = &response {
                let tags =
                    KEYS.1.threshold().operators().filter(|&it| note.tag(it) == Some(tag(it, to as u64)));
                assert!(
                    tags.count() >= KEYS.1.threshold().quorum(),
                    "a note has a quorum's tags for its meter"
                );
            }
            if let Response::Custody(note) = &response {
                meter.notes += 1;
                assert!(meter.notes <= NOTES_MAX, "a meter would not read it");
                assert!(note.tags().all(|(by, it)| *it == custody_tag(by, to as u64)));
            }
            meter.has_receipt = response.is_receipt();
            if meter.has_receipt {
                let receipt = response.into_receipt(0, subject).unwrap();
                receipt.short.iter().for_each(|short| short.verify(&KEYS.1, subject).unwrap());
                receipt.placements.iter().for_each(|placement| placement.verify(&KEYS.1, subject).unwrap());
            }
        }
    }

    fn deliver(&mut self, to: Operator, Forward { interval, groups, .. }: Forward) {
        assert!((1..=FORWARD_GROUPS_MAX).contains(&groups.len()));
        let (mut asked, mut signed) = (Vec::new(), Vec::new());
        for group in groups {
            let meters = Vec::from_iter(group.members.iter().map(|member| match member {
                Forwarded::Question(meter, _) => meter,
                Forwarded::Report(report) => u64::from_le_bytes(report[..].try_into().unwrap()),
            }));
            assert_eq!(meters.len(), group.tickets.len());
            let Some(serial) = group.serial else { continue };
            let noted = meters.iter().zip(0..).filter(|(_, position)| group.notes >> position & 1 == 1);
            asked.push(Asked {
                serial,
                notes: group.notes,
                tags: noted.map(|(&it, _)| tag(to, it)).collect(),
                custody: group.custody,
                custody_tags: meters.iter().map(|&it| custody_tag(to, it)).collect(),
            });
            signed.push(Group::new(
                interval,
                &Group::leaves(meters.iter().map(|&it| (it, ReportId::default()))),
            ));
        }
        let (now, (open, latest)) =
            (UNIX_EPOCH + Duration::from_millis(self.now_ms), &mut self.operators[to.index()]);
        *latest = Some(open.add(asked, Framer::new(KEYS.1.fingerprint(), signed.into_iter(), now)));
    }
}
