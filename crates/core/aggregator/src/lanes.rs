//! The batches that a round holds: one followed branch of each lane, and whatever else seals reach.

use crate::message::{TRACE_PAGES_MAX, page, run};
use crate::table::{Key, Table};
use gridsum_protocol::keys::Signature;
use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Batch, Body, Entry, Head};
use gridsum_protocol::{Operator, OperatorSet, Threshold};
use std::collections::{BTreeMap, BTreeSet};

pub(crate) struct Lanes {
    threshold: Threshold,
    meters: usize,
    batches: BTreeMap<Head, Kept>,
    lanes: Vec<Lane>,
}

/// One operator's lane, as this operator follows it.
#[derive(Clone, Default)]
pub(crate) struct Lane {
    /// The head after each batch. It only ever grows, since acks and the seal must rest on the same passes.
    followed: Vec<Head>,
    /// Its author has cheated, and is followed no further. That keeps forks short.
    pub frozen: bool,
    /// There is proof of a fork. A lane can be frozen without, and that must not hide a later fork.
    pub convicted: bool,
    pub sealed: bool,
    /// The index of the batch that ended it.
    end: Option<usize>,
    /// Every pass before this batch, and this position in it, is settled.
    settled: (usize, usize),
}

impl Lane {
    pub fn head(&self) -> Head {
        self.followed.last().copied().unwrap_or_default()
    }

    /// The head after this many batches, if the branch is that long.
    pub fn head_after(&self, batches: u32) -> Option<Head> {
        batches
            .checked_sub(1)
            .map_or(Some(Head::default()), |index| self.followed.get(index as usize).copied())
    }

    pub fn contains(&self, head: &Head) -> bool {
        self.head_after(head.batches) == Some(*head)
    }

    pub fn has_ended(&self) -> bool {
        self.end.is_some()
    }

    /// Whether it has ended, with every pass before the end settled.
    pub fn is_settled(&self) -> bool {
        self.end == Some(self.settled.0)
    }
}

/// A batch. Once it is followed, its entries are reduced to keys.
///
/// Until then they stay out of the table, where a liar's branch could give one meter a million candidates.
pub(crate) struct Kept {
    pub author: Operator,
    pub previous: Head,
    pub passes: Vec<Key>,
    pub fails: Vec<Key>,
    /// The body, unless it has been reduced.
    body: Option<Body>,
    signature: Signature,
}

impl Lanes {
    pub fn new(threshold: Threshold, meters: usize) -> Self {
        Self { threshold, meters, batches: BTreeMap::new(), lanes: vec![Lane::default(); threshold.size()] }
    }

    /// The rules that a batch must keep on any branch. They bound how much a liar can make others store.
    pub fn is_well_formed(&self, batch: &Batch) -> bool {
        let entries = batch.body.entries();
        let body = match &batch.body {
            Body::Judged { passes, fails } => {
                self.are_distinct_meters(passes) && self.are_distinct_meters(fails)
            }
            Body::End => true,
            Body::Seal(heads) => heads.len() == self.threshold.size(),
        };
        // One pass and one fail for each meter, the end and the seal.
        let fits = batch.previous.entries as usize + entries <= 2 * self.meters + 2;
        // Every batch has an entry. A count that had saturated would put thousands of batches on one page.
        let is_counted = batch.previous.batches <= batch.previous.entries;
        body && fits
            && is_counted
            && self.threshold.has(batch.author)
            && (1..=BATCH_ENTRIES_MAX).contains(&entries)
    }

    fn are_distinct_meters(&self, entries: &[Entry]) -> bool {
        let mut slots: Vec<_> = entries.iter().map(|entry| entry.slot as usize).collect();
        slots.sort_unstable();
        slots.is_sorted_by(|a, b| a < b) && slots.last().is_none_or(|&last| last < self.meters)
    }

    /// The caller has checked that the operator is a member.
    pub fn lane(&self, author: Operator) -> &Lane {
        &self.lanes[author.index()]
    }

    pub fn freeze(&mut self, author: Operator) {
        self.lanes[author.index()].frozen = true;
    }

    pub fn convict(&mut self, author: Operator) {
        self.freeze(author);
        self.lanes[author.index()].convicted = true;
    }

    pub fn heads(&self) -> Vec<Head> {
        self.lanes.iter().map(Lane::head).collect()
    }

    /// The operators whose lanes pass a test.
    pub fn those(&self, test: impl Fn(&Lane) -> bool) -> OperatorSet {
        self.threshold.operators().filter(|&operator| test(self.lane(operator))).collect()
    }

    pub fn get(&self, head: &Head) -> Option<&Kept> {
        self.batches.get(head)
    }

    /// Keeps a well-formed batch without following it.
    pub fn keep(&mut self, head: Head, batch: &Batch) -> &mut Kept {
        self.batches.entry(head).or_insert_with(|| Kept {
            author: batch.author,
            previous: batch.previous,
            passes: Vec::new(),
            fails: Vec::new(),
            body: Some(batch.body.clone()),
            signature: batch.signature,
        })
    }

    /// Keeps a well-formed batch that extends its lane, and follows it.
    pub fn follow(&mut self, head: Head, batch: &Batch, table: &mut Table) {
        let kept = self.keep(head, batch);
        if let Some(Body::Judged { passes, fails }) =
            kept.body.take_if(|body| matches!(body, Body::Judged { .. }))
        {
            table.prefetch(passes.iter().map(|entry| entry.slot));
            let mut keys = |entries: &[_]| entries.iter().map(|entry| table.intern(entry)).collect();
            (kept.passes, kept.fails) = (keys(&passes), keys(&fails));
        }
        let lane = &mut self.lanes[batch.author.index()];
        match batch.body {
            Body::End => lane.end = lane.end.or(Some(lane.followed.len())),
            Body::Seal(_) => lane.sealed = true,
            Body::Judged { .. } => {}
        }
        lane.followed.push(head);
    }

    /// Moves each lane's mark past the passes that have settled.
    pub fn settle(&mut self, table: &Table) {
        for lane in &mut self.lanes {
            while !lane.is_settled()
                && let Some(batch) = lane.followed.get(lane.settled.0).and_then(|head| self.batches.get(head))
            {
                let rest = &batch.passes[lane.settled.1..];
                if let Some(stuck) = rest.iter().position(|&key| !table.is_settled(key, self.threshold)) {
                    lane.settled.1 += stuck;
                    break;
                }
                lane.settled = (lane.settled.0 + 1, 0);
            }
        }
    }

    /// For each key, who passed it in the batches that these heads reach, on any branch.
    ///
    /// A report that no followed batch mentions is given a key only if a quorum passed it.
    pub fn passers(&self, heads: impl Iterator<Item = Head>, table: &mut Table) -> Vec<OperatorSet> {
        let (mut seen, mut reached) = (BTreeSet::new(), Vec::new());
        for head in heads {
            reached
                .extend(self.branch(head).take_while(|(head, _)| seen.insert(*head)).map(|(_, batch)| batch));
        }
        self.intern_certified_strays(&reached, table);
        let mut passers = vec![OperatorSet::default(); table.len()];
        for batch in reached {
            let strays = batch.stray_passes().iter().filter_map(|entry| table.find(entry));
            for key in batch.passes.iter().copied().chain(strays) {
                passers[key.0 as usize].insert(batch.author);
            }
        }
        passers
    }

    /// Only an operator that is behind on a quorum of lanes has any work here, so liars alone cause none.
    fn intern_certified_strays(&self, batches: &[&Kept], table: &mut Table) {
        let is_quorum = |authors: OperatorSet| authors.len() >= self.threshold.quorum();
        let strays = batches.iter().filter(|batch| !batch.stray_passes().is_empty());
        if !is_quorum(strays.clone().map(|batch| batch.author).collect()) {
            return;
        }
        let passes = strays.flat_map(|batch| batch.stray_passes().iter().map(|entry| (entry, batch.author)));
        let mut unknown: Vec<_> = passes.filter(|(entry, _)| table.find(entry).is_none()).collect();
        unknown.sort_unstable_by_key(|(entry, _)| (entry.slot, entry.id));
        for passes in unknown.chunk_by(|a, b| a.0 == b.0) {
            if is_quorum(passes.iter().map(|(_, author)| *author).collect()) {
                table.intern(passes[0].0);
            }
        }
    }

    /// One message's worth of a followed branch, oldest first.
    pub fn run_after(&self, author: Operator, after: u32, table: &Table) -> Vec<Batch> {
        let heads = self.lane(author).followed.iter().skip(after as usize);
        run(heads.filter_map(|head| self.batches.get(head)).map(|batch| batch.restore(table)))
    }

    /// A page of any branch, newest first: the answer to a [`crate::message::Message::Trace`].
    pub fn page_before(&self, head: Head, after: u32, skip: u8, table: &Table) -> Vec<Batch> {
        let Some(wanted) = page(&head).checked_sub(skip.into()).filter(|_| skip < TRACE_PAGES_MAX) else {
            return Vec::new();
        };
        let older = self.branch(head).skip_while(|(head, _)| page(head) > wanted);
        let on_page = older.take_while(|(head, _)| page(head) == wanted && head.batches > after);
        on_page.map(|(_, batch)| batch.restore(table)).collect()
    }

    fn branch(&self, head: Head) -> impl Iterator<Item = (Head, &Kept)> {
        let step = |head: Head| Some((head, self.batches.get(&head)?));
        std::iter::successors(step(head), move |(_, batch)| step(batch.previous))
    }
}

impl Kept {
    /// The batch as its author signed it.
    pub fn restore(&self, table: &Table) -> Batch {
        let entries = |keys: &[Key]| keys.iter().map(|&key| table[key].entry()).collect();
        let judged = || Body::Judged { passes: entries(&self.passes), fails: entries(&self.fails) };
        let body = self.body.clone().unwrap_or_else(judged);
        Batch { author: self.author, previous: self.previous, body, signature: self.signature }
    }

    /// Its passes, if it is not followed.
    fn stray_passes(&self) -> &[Entry] {
        match &self.body {
            Some(Body::Judged { passes, .. }) => passes,
            _ => &[],
        }
    }
}
