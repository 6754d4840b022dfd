//! A peer's batches that cannot be followed yet: they lack ids, or come after one that does.

use crate::params::WAITING_BYTES_MAX;
use crate::{Handled, Misbehaviour, ensure};
use gridsum_protocol::ReportId;
use gridsum_protocol::compact::Form;
use std::collections::BTreeMap;

/// Batches as they came, by how many precede them in their lane.
#[derive(Default)]
pub(in crate::sync) struct WaitingBatches {
    batches: BTreeMap<u32, Form>,
    /// The sum of their weights.
    bytes: usize,
}

impl WaitingBatches {
    /// Keeps a batch, and drops later ones if that is needed to make room. Whatever is not kept will be pulled.
    pub fn add(&mut self, form: Form) -> Handled {
        let after = form.place().1;
        // Later batches must not keep out the one that they wait for.
        while self.bytes > WAITING_BYTES_MAX
            && let Some(last) = self.batches.last_entry().filter(|last| *last.key() > after)
        {
            self.bytes -= weight(&last.remove());
        }
        ensure(self.bytes <= WAITING_BYTES_MAX, Misbehaviour::Overflow)?;
        self.bytes += weight(&form);
        self.bytes -= self.batches.insert(after, form).as_ref().map_or(0, weight);
        Ok(())
    }

    pub fn get(&self, after: u32) -> Option<&Form> {
        self.batches.get(&after)
    }

    /// Adds ids to the batches from this position on. `gaps` has, for each batch, the positions that they fill.
    pub fn supply_all(&mut self, after: u32, gaps: &[Vec<u16>], ids: &[ReportId]) {
        let mut ids = ids.iter().copied();
        for (after, gaps) in (after..).zip(gaps) {
            self.supply(after, gaps.iter().copied().zip(&mut ids).collect());
        }
    }

    /// Adds ids to a compact batch, each with its position.
    fn supply(&mut self, after: u32, ids: Vec<(u16, ReportId)>) {
        if let Some(Form::Compact(compact)) = self.batches.get_mut(&after) {
            self.bytes += size_of_val(&ids[..]);
            compact.ids.extend(ids);
        }
    }

    /// Drops the batches that have fewer than this many before them.
    pub fn drop_before(&mut self, after: u32) {
        self.bytes -=
            self.batches.extract_if(..after, |_, _| true).map(|(_, form)| weight(&form)).sum::<usize>();
    }
}

/// About how much memory a waiting batch takes. The fixed part keeps a liar from filling memory with tiny ones.
fn weight(form: &Form) -> usize {
    let parities = if let Form::Compact(compact) = form { size_of_val(&compact.parities[..]) } else { 0 };
    2 * size_of::<Form>() + form.bytes() + parities
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::entry;
    use gridsum_protocol::Operator;
    use gridsum_protocol::compact::CompactBatch;
    use gridsum_protocol::keys::Signature;
    use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Batch, Body, Head};

    fn whole(after: u32, entries: usize) -> Form {
        let (previous, signature) = (Head { batches: after, ..Head::default() }, Signature([0; 64]));
        let body = Body::Attested { passes: vec![entry(0, 0); entries], fails: Vec::new() };
        Form::Whole(Batch { author: Operator(1), previous, body, signature })
    }

    #[test]
    fn there_is_a_limit_which_never_keeps_out_the_next_batch() {
        for entries in [0, BATCH_ENTRIES_MAX] {
            let (mut waiting, fit) =
                (WaitingBatches::default(), WAITING_BYTES_MAX / weight(&whole(0, entries)) + 1);
            assert_eq!((1..).take_while(|&after| waiting.add(whole(after, entries)).is_ok()).count(), fit);
            assert_eq!((waiting.add(whole(0, entries)), waiting.batches.len()), (Ok(()), fit));
            waiting.drop_before(u32::MAX);
            assert_eq!((waiting.batches.len(), waiting.bytes), (0, 0));
        }
    }

    #[test]
    fn a_batch_weighs_all_that_it_holds_and_one_that_comes_again_weighs_once() {
        let Form::Whole(batch) = whole(0, 100) else { unreachable!() };
        let compact = CompactBatch::new(&batch, |_| true).unwrap();
        let parities = size_of_val(&compact.parities[..]);
        let (form, mut waiting) = (Form::Compact(compact), WaitingBatches::default());
        (0..2).for_each(|_| waiting.add(form.clone()).unwrap());
        assert_eq!(waiting.bytes, 2 * size_of::<Form>() + form.bytes() + parities);
        waiting.supply(0, vec![(0, ReportId::default())]);
        assert_eq!(waiting.bytes, weight(waiting.get(0).unwrap()));
    }
}
