//! The state machine. The input is a script for the network, some meters, and `f` liars who sign correctly.
//!
//! When it ends the liars fall silent. Then the honest operators must publish, agree, have counted every saved
//! report and no rejected one, and have accused nobody wrongly.

use crate::stage::Stage;
use crate::world::{FOUR, METERS, PLAYERS, SEVEN};
use arbitrary::{Arbitrary, Unstructured};
use gridsum_aggregator::message::{Message, Order, Status};
use gridsum_aggregator::{Event, Past, Standing};
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::compact::Form;
use gridsum_protocol::lane::{Batch, Body, Entry, Head, Proposal};
use gridsum_protocol::report::Report;
use gridsum_protocol::sums::PartialSums;
use gridsum_protocol::{Operator, OperatorSet, ReportId, wire};
use rand_core::{Rng, SeedableRng};

const MOVES_MAX: usize = 100;

/// Numbers pick among what exists, modulo how much does.
#[derive(Arbitrary, Debug)]
enum Move {
    Step(u8),
    Upload {
        to: u8,
        report: u8,
    },
    Lose(u8),
    DeliverEarly(u8),
    Restart(u8),
    Lead(u8),
    Vote,
    /// `to` is a set of operators.
    Say {
        liar: u8,
        to: u8,
        lie: Lie,
    },
    /// A restart on a whole disk, after which the record says any of what it can.
    Boot {
        operator: u8,
        is_in_doubt: bool,
        is_cleared: bool,
        is_first_start: bool,
        is_vouched: bool,
    },
}

#[derive(Arbitrary, Debug)]
enum Lie {
    /// A new batch, after the liar's latest or after any head at all.
    Batch {
        after: Option<u8>,
        body: Claim,
    },
    Repeat([u8; 3]),
    Status {
        heads: [u8; 7],
        decided: bool,
        heard: u16,
    },
    Pull {
        author: u8,
        after: u8,
    },
    Trace {
        head: u8,
        after: u8,
        size: u8,
    },
    Run {
        request: u8,
        batches: [u8; 3],
    },
    Fork(u8, u8),
    Fetch([u8; 2]),
    Reports {
        request: u8,
        reports: [u8; 2],
    },
    Propose {
        first: u8,
    },
    Sums {
        damage: u8,
    },
    Endorse {
        root: u8,
    },
    Echo(u8),
    /// The liar's next batch in short: it passes `count` meters, and may have one bit flipped.
    Short {
        count: u8,
        salt: u8,
        flip: Option<u16>,
    },
    WantIds {
        after: u8,
        positions: [u8; 2],
    },
    Ids {
        request: u8,
        count: u8,
        salt: u8,
    },
}

#[derive(Arbitrary, Debug)]
enum Claim {
    Attested { passes: [Option<u8>; 2], fails: Option<u8> },
    End,
    Seal([u8; 7]),
    Lost(u8),
}

pub fn run(input: &[u8]) {
    let Some((&setting, script)) = input.split_first() else { return };
    let mut play = Play {
        stage: Stage::new(if setting % 8 == 7 { &SEVEN } else { &FOUR }),
        forged: Vec::new(),
        booted: OperatorSet::default(),
    };
    if setting >= 240 {
        let crowd = &play.stage.world.crowd;
        play.stage.honest().for_each(|operator| play.stage.upload(operator, crowd));
    }
    let mut script = Unstructured::new(script);
    let moves = std::iter::from_fn(|| if script.is_empty() { None } else { script.arbitrary().ok() });
    moves.take(MOVES_MAX).for_each(|next| play.make(next));
    play.check();
}

/// Scripts at random, which are as good a start as any.
pub fn seeds() -> Vec<Vec<u8>> {
    let script = |seed: u64| {
        let mut bytes = vec![0; 20 * seed as usize];
        rand_chacha::ChaCha20Rng::seed_from_u64(seed).fill_bytes(&mut bytes);
        crate::seed(seed as u8 * 5, bytes)
    };
    (0..52).map(script).collect()
}

struct Play {
    stage: Stage,
    forged: Vec<Batch>,
    booted: OperatorSet,
}

impl Play {
    fn make(&mut self, next: Move) {
        let (honest, stage) = (self.stage.nodes.len() as u8, &mut self.stage);
        let anyone = |number: u8| Operator(1 + number % honest);
        let flying = stage.in_flight.len().max(1);
        match next {
            Move::Step(count) => (0..=count % 4).for_each(|_| stage.step()),
            Move::Upload { to, report } => {
                let report = [pick(&stage.world.choices, report).unwrap()];
                audience(stage, to).for_each(|to| stage.upload(to, &report));
            }
            Move::Lose(index) => drop(stage.in_flight.remove(usize::from(index) % flying)),
            Move::DeliverEarly(index) => {
                if let Some((from, to, message)) = stage.in_flight.remove(usize::from(index) % flying) {
                    stage.deliver(from, to, message);
                }
            }
            Move::Restart(operator) => stage.restart(anyone(operator)),
            Move::Boot { operator, is_in_doubt, is_cleared, is_first_start, is_vouched } => {
                let standing = if is_in_doubt { Standing::InDoubt } else { Standing::Sure };
                let is_cold = is_in_doubt && !is_first_start;
                stage.restart(anyone(operator));
                stage.tell(
                    anyone(operator),
                    Event::Past(Past {
                        standing,
                        is_cleared,
                        is_first_start,
                        is_vouched,
                        is_cold,
                        may_count: is_cold,
                    }),
                );
                self.booted.insert(anyone(operator));
            }
            Move::Lead(operator) => stage.tell(anyone(operator), Event::Lead),
            Move::Vote => {
                stage.vote(true);
                stage.announce();
            }
            Move::Say { liar, to, lie } => {
                let liar = Operator(honest + 1 + liar % (honest / 2));
                let Some(message) = self.invent(liar, lie) else { return };
                audience(&self.stage, to).for_each(|to| self.stage.deliver(liar, to, message.clone()));
            }
        }
    }

    fn invent(&mut self, liar: Operator, lie: Lie) -> Option<Message> {
        let (world, batches) = (self.stage.world, self.batches());
        let (seat, threshold) = (world.seat(liar), world.committee.threshold());
        let (scope, key) = (seat.scope(0), &seat.secrets.signing);
        let head = |number| pick(&batches, number).map(|batch| batch.head(&scope)).unwrap_or_default();
        // Counted back from the newest batch of the right author, except for high numbers.
        let tip = |author: Operator, number: u8| {
            let mut lane = batches.iter().rev().filter(|batch| batch.author == author);
            let near = lane.nth(usize::from(number % 4)).map(|batch| batch.head(&scope));
            if number >= 240 { head(number) } else { near.unwrap_or_default() }
        };
        let heads = |numbers: [u8; 7]| -> Vec<Head> {
            threshold.operators().zip(numbers).map(|(a, n)| tip(a, n)).collect()
        };
        let report = |number| -> Report { pick(&world.choices, number).unwrap() };
        let entry = |number: u8| match number {
            ..200 => Entry { slot: report(number).header().meter as u32, id: report(number).id() },
            _ => Entry {
                slot: [0, 1, PLAYERS, METERS][usize::from(number % 4)] as u32,
                id: report(number).id(),
            },
        };
        Some(match lie {
            Lie::Batch { after, body } => {
                let body = match body {
                    Claim::Attested { passes, fails } => Body::Attested {
                        passes: passes.into_iter().flatten().map(entry).collect(),
                        fails: fails.into_iter().map(entry).collect(),
                    },
                    Claim::End => Body::End,
                    Claim::Seal(numbers) => Body::Seal(heads(numbers)),
                    Claim::Lost(report) => Body::Lost(vec![entry(report).slot]),
                };
                let (batch, _) = Batch::sign(&scope, liar, tip(liar, after.unwrap_or(0)), body, key);
                self.forged.push(batch.clone());
                Message::Batches(vec![batch])
            }
            Lie::Repeat(numbers) => {
                Message::Batches(numbers.iter().filter_map(|&n| pick(&batches, n)).collect())
            }
            Lie::Status { heads: numbers, decided, heard } => {
                let heard = OperatorSet(heard);
                Message::Status(Status {
                    heads: heads(numbers),
                    decided,
                    sums: heard,
                    endorsements: heard,
                    piece: 0,
                    booted: false,
                    cold: true,
                    checking: !decided,
                })
            }
            Lie::Pull { author, after } => {
                Message::Pull { author: Operator(author), after: after.into(), order: order(after) }
            }
            Lie::Trace { head: number, after, size } => {
                Message::Backfill { head: head(number), after: after.into(), order: order(size) }
            }
            Lie::Run { request, batches: numbers } => {
                let form = |&n: &u8| Some(Form::new(pick(&batches, n)?, |_| n % 2 == 0));
                Message::Run {
                    request: (request % 8).into(),
                    batches: numbers.iter().filter_map(form).collect(),
                }
            }
            Lie::Fork(a, b) => Message::Fork(Box::new(
                [pick(&batches, a)?, pick(&batches, b)?].map(|batch| batch.link(&scope)),
            )),
            Lie::Fetch(numbers) => Message::Fetch { request: 0, entries: numbers.map(entry).into() },
            Lie::Reports { request, reports } => {
                let reports = reports.iter().take(1 + usize::from(request / 128));
                let reports = reports.map(|&number| report(number).bytes().clone()).collect();
                Message::Reports { request: (request % 4).into(), reports }
            }
            Lie::Propose { first } => {
                let seals: Vec<_> =
                    batches.iter().filter(|batch| matches!(batch.body, Body::Seal(_))).collect();
                let seals = seals.into_iter().cycle().skip(first.into()).take(threshold.quorum()).cloned();
                let proposal = Proposal { seals: seals.collect(), amendment: None };
                self.stage.ballot = Some((proposal.digest(&scope), OperatorSet::default()));
                Message::Proposal(proposal)
            }
            Lie::Sums { damage } => {
                let theirs = self.stage.overheard.iter().find_map(|message| match message {
                    Message::Sums(_, sums) => Some(sums.clone()),
                    _ => None,
                });
                let (basis, mut shares) = theirs.map(|sums| (sums.basis, sums.shares)).unwrap_or_default();
                shares.resize(usize::from(damage % 3), [[damage; 32]; 2]);
                Message::Sums(0, PartialSums::sign(liar, basis, shares, key))
            }
            Lie::Endorse { root } => {
                let mut summary = self.stage.overheard.iter().find_map(|message| match message {
                    Message::Endorsed(summary, _) => Some(*summary),
                    _ => None,
                })?;
                summary.root.0[0] ^= root % 4;
                Message::Endorsed(summary, key.sign(&summary.digest()))
            }
            Lie::Echo(number) => pick(&self.stage.overheard, number)?,
            Lie::Short { count, salt, flip } => {
                let passes = (0..count.into()).map(|slot| Entry { slot, id: ReportId([salt; 32]) }).collect();
                let body = Body::Attested { passes, fails: Vec::new() };
                let (batch, _) = Batch::sign(&scope, liar, tip(liar, 0), body, key);
                let mut bytes = wire::encode(&Message::announcing(&batch));
                self.forged.push(batch);
                if let Some(bit) = flip.map(|bit| usize::from(bit) % (8 * bytes.len())) {
                    bytes[bit / 8] ^= 1 << (bit % 8);
                }
                wire::decode(&bytes).ok()?
            }
            Lie::WantIds { after, positions } => Message::WantIds {
                request: 0,
                after: after.into(),
                gaps: vec![positions.map(u16::from).into()],
            },
            Lie::Ids { request, count, salt } => {
                Message::Ids { request: (request % 8).into(), ids: vec![ReportId([salt; 32]); count.into()] }
            }
        })
    }

    /// Every batch that the liars have heard or made.
    fn batches(&self) -> Vec<Batch> {
        let heard = self.stage.overheard.iter().flat_map(|message| match message {
            Message::Batches(batches) => &batches[..],
            _ => &[],
        });
        heard.chain(&self.forged).cloned().collect()
    }

    fn check(mut self) {
        // With the liars silent, too few peers are left to end a doubt. So each operator vouches for its own disk.
        let rejoined = Past { standing: Standing::Rejoined, ..Past::default() };
        self.booted.iter().for_each(|operator| self.stage.tell(operator, Event::Past(rejoined)));
        self.stage.finish();
        self.stage.step();
        self.stage.check_evidence();
        let (stage, threshold) = (&self.stage, self.stage.world.committee.threshold());
        let (totals, list) = (stage.nodes[0].totals.as_ref().unwrap(), stage.nodes[0].list.as_ref().unwrap());
        assert!(stage.nodes.iter().all(|node| node.totals.as_ref().unwrap().statements == totals.statements));
        assert!(list.matches(totals, 0));
        let is_listed =
            |id: &ReportId| list.districts().iter().flat_map(|d| &d.1).any(|entry| entry.report == *id);
        // The liars add their own acks, or rejections, to those of honest operators.
        for ((id, verdict), operators) in &stage.verdicts {
            match verdict {
                Verdict::Saved => assert!(is_listed(id) || operators.len() < threshold.witnesses(), "lost"),
                _ => assert!(!is_listed(id), "rejected, and counted"),
            }
        }
    }
}

fn audience(stage: &Stage, set: u8) -> impl Iterator<Item = Operator> + use<> {
    stage.honest().filter(move |operator| set >> operator.index() & 1 == 0)
}

fn pick<T: Clone>(items: &[T], number: u8) -> Option<T> {
    items.get(usize::from(number).checked_rem(items.len())?).cloned()
}

fn order(number: u8) -> Order {
    Order { request: 0, bytes: u32::from(number) << 4, whole: number % 2 == 1 }
}
