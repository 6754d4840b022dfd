//! Claims reports that it never serves, that nobody made, or that their meter never signed.
//!
//! For a third of the meters it passes the real report and serves a damaged copy. For the others it passes that
//! copy, or the meter's real report of the interval before, or a number that names nothing.
//!
//! Its seal, and its proposals, reach hidden branches of the colluders' lanes. Those are as long as a lane may
//! be, pile all their entries on a few meters, and are served to some peers only.

use super::{Attack, Fate};
use crate::plot::Plot;
use bytes::Bytes;
use gridsum_aggregator::Arrival;
use gridsum_aggregator::message::Message;
use gridsum_crypto::dealing::Part;
use gridsum_node::peers::{ArchiveMessage, Envelope};
use gridsum_protocol::answer::Answer;
use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Body, Entry, Head, Slot};
use gridsum_protocol::report::Report;
use gridsum_protocol::{Interval, Operator};
use std::collections::BTreeMap;

const FORGERIES_MAX: usize = 20_000;
/// A hidden branch with distinct meters in each batch has about this many batches, all on the same meters.
const PILE_BATCHES: usize = 1000;

#[derive(Default)]
pub(super) struct Phantom {
    /// What it serves for a meter: its report with the nonce changed, or its report of the interval before.
    forgeries: BTreeMap<(Interval, Slot), Report>,
    /// The heads that lead to the hidden branches.
    hidden: BTreeMap<Interval, Vec<Head>>,
}

impl Attack for Phantom {
    fn tick(&mut self, plot: &mut Plot) {
        if let Some(interval) = plot.interval() {
            self.heads(plot, interval);
        }
    }

    fn arrivals(&mut self, _: &mut Plot, interval: Interval, arrivals: &[Arrival]) -> Vec<(u16, Answer)> {
        for Arrival { entry: Entry { slot, .. }, report, .. } in arrivals.iter().cloned() {
            let Some(report) = report.and_then(|bytes| Report::decode(bytes).ok()) else { continue };
            self.forgeries.extend(match slot % 3 {
                2 => Some(((interval.saturating_add(1), slot), report)),
                _ => damage(&report).map(|damaged| ((interval, slot), damaged)),
            });
            if self.forgeries.len() > FORGERIES_MAX {
                self.forgeries.pop_first();
            }
        }
        Vec::new()
    }

    fn retell(&mut self, plot: &mut Plot, interval: Interval, _: Operator, body: Body) -> Vec<Body> {
        let claim = |entry: &Entry| match (entry.slot % 3, self.forgeries.get(&(interval, entry.slot))) {
            (0, _) => *entry,
            (_, Some(forgery)) => Entry { slot: entry.slot, id: forgery.id() },
            (_, None) => plot.phantom(entry.slot, 0),
        };
        match body {
            Body::Attested { passes, .. } if passes.is_empty() => Vec::new(),
            Body::Attested { passes, .. } => {
                let fails = passes.iter().map(|entry| plot.phantom(entry.slot, plot.me.0.into())).collect();
                vec![Body::Attested { passes: passes.iter().map(claim).collect(), fails }]
            }
            Body::End => vec![Body::End],
            Body::Lost(_)
            | Body::Disowned(_)
            | Body::Annexed(..)
            | Body::Afar(_)
            | Body::Booted
            | Body::Named(_) => Vec::new(),
            Body::Seal(_) => vec![Body::Seal(self.heads(plot, interval))],
        }
    }

    fn outbound(&mut self, plot: &mut Plot, to: Operator, envelope: &Envelope) -> Fate {
        if let Some((interval, view)) = plot.as_lead(envelope) {
            let heads = self.heads(plot, interval);
            let seals = plot.seals_with(interval, &heads, 0);
            plot.propose(interval, view, to, seals);
            return Fate::Drop;
        }
        match envelope {
            Envelope::Archive(ArchiveMessage::Holdings { committee, time, .. }) => {
                let everything = ArchiveMessage::Holdings {
                    lacks_lists: Vec::new(),
                    below: Interval::MAX,
                    others: vec![Interval::MAX],
                    now_ms: u64::MAX,
                    trusted_ms: Some(u64::MAX),
                    committee: *committee,
                    time: *time,
                };
                Fate::Swap(Envelope::Archive(everything))
            }
            _ => Fate::Pass,
        }
    }

    fn inbound(&mut self, plot: &mut Plot, from: Operator, envelope: &Envelope) -> bool {
        match envelope {
            Envelope::Round(interval, Message::Fetch { request, entries }) => {
                plot.score.heard += u64::from(!plot.is_liar(from));
                // Silence keeps a request open. After the cutoff, forgeries that take long to refuse hurt more.
                if request % 2 == 0 || plot.now >= plot.seat.committee.schedule().cutoff(*interval) {
                    let reply =
                        Message::Reports { request: *request, reports: self.serve(*interval, entries) };
                    plot.lie(from, &Envelope::Round(*interval, reply));
                }
                false
            }
            // The worker inside is spared its accomplice's hidden branches, so that it is fit to lead.
            Envelope::Round(_, Message::Backfill { .. }) => !plot.is_liar(from),
            _ => true,
        }
    }
}

impl Phantom {
    /// Something for every entry. What was not asked for can be served again and again.
    fn serve(&self, interval: Interval, entries: &[Entry]) -> Vec<Bytes> {
        let mut spares =
            self.forgeries.range((interval, 0)..=(interval, Slot::MAX)).map(|(_, report)| report).cycle();
        let forgery = |entry: &Entry| self.forgeries.get(&(interval, entry.slot)).or_else(|| spares.next());
        entries.iter().filter_map(forgery).map(|report| report.bytes().clone()).collect()
    }

    /// Makes an interval's hidden branches, the first time.
    fn heads(&mut self, plot: &mut Plot, interval: Interval) -> Vec<Head> {
        let hide = || {
            let mut heads = plot.empty_heads();
            let audience: Vec<_> =
                plot.honest().into_iter().take(plot.seat.threshold().witnesses()).collect();
            for author in plot.liars() {
                let branch = plot.forge(interval, author, Head::default(), pile(plot, author == plot.me));
                heads[author.index()] = branch.head();
                plot.scene(interval).hidden.push((branch, audience.clone()));
            }
            heads
        };
        self.hidden.entry(interval).or_insert_with(hide).clone()
    }
}

/// As many passes as a branch may hold: all for one meter, or for the same few in every batch.
fn pile(plot: &Plot, on_one_meter: bool) -> Vec<Body> {
    let entries = 2 * plot.meters();
    let per_batch = if on_one_meter { entries } else { entries.div_ceil(PILE_BATCHES) };
    let per_batch = per_batch.clamp(1, BATCH_ENTRIES_MAX);
    let entry = |index: usize| {
        let slot = if on_one_meter { 0 } else { index % per_batch };
        plot.phantom(slot as Slot, u64::from(plot.me.0) << 32 | index as u64)
    };
    let passes: Vec<_> = (0..entries).map(entry).collect();
    passes
        .chunks(per_batch)
        .map(|passes| Body::Attested { passes: passes.to_vec(), fails: Vec::new() })
        .collect()
}

fn damage(report: &Report) -> Option<Report> {
    let mut bytes = report.bytes().to_vec();
    bytes[report.dealing().place(Part::Nonce).start] ^= 1;
    Report::decode(Bytes::from(bytes)).ok()
}
