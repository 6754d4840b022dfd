//! A lane of the liar's own making.

use gridsum_aggregator::message::{page, run};
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::lane::{Batch, Body, Head, Scope};
use gridsum_protocol::{Hash, Operator};

/// Correctly signed batches that follow `base`.
#[derive(Clone)]
pub(crate) struct Branch {
    pub author: Operator,
    pub base: Head,
    batches: Vec<(Head, Batch)>,
}

impl Branch {
    pub fn new(author: Operator, base: Head) -> Self {
        Self { author, base, batches: Vec::new() }
    }

    pub fn head(&self) -> Head {
        self.batches.last().map_or(self.base, |(head, _)| *head)
    }

    pub fn push(&mut self, scope: &Scope, body: Body, key: &SigningKey) -> Batch {
        let (batch, head) = Batch::sign(scope, self.author, self.head(), body, key);
        self.batches.push((head, batch.clone()));
        batch
    }

    pub fn contains(&self, head: &Head) -> bool {
        self.position(head).is_some()
    }

    /// One message's worth after this many batches, oldest first.
    pub fn run_after(&self, after: u32) -> Option<Vec<Batch>> {
        let later = self.batches.get(after.checked_sub(self.base.batches)? as usize..)?;
        Some(run(later.iter().map(|(_, batch)| batch.clone())))
    }

    /// The page that is `skip` before that of `head`, newest first.
    pub fn page_before(&self, head: &Head, skip: u8) -> Option<Vec<Batch>> {
        let wanted = page(head).checked_sub(skip.into())?;
        let older = self.batches[..=self.position(head)?].iter().rev();
        Some(older.filter(|(head, _)| page(head) == wanted).map(|(_, batch)| batch.clone()).collect())
    }

    /// The ids of some passes in the batch that follows this many.
    pub fn ids(&self, after: u32, positions: &[u16]) -> Option<Vec<Hash>> {
        let (_, batch) = self.batches.get(after.checked_sub(self.base.batches)? as usize)?;
        let Body::Judged { passes, .. } = &batch.body else { return None };
        positions.iter().map(|&position| Some(passes.get(usize::from(position))?.id)).collect()
    }

    fn position(&self, head: &Head) -> Option<usize> {
        let index = head.batches.checked_sub(self.base.batches + 1)? as usize;
        (self.batches.get(index)?.0 == *head).then_some(index)
    }
}
