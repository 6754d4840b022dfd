//! How a batch travels: without the ids of its passes, which its receivers mostly have.
//!
//! Each pass is four bytes: the slot, and in the bits left over a *tag* of the id, by which the receiver picks
//! among its own candidates for the meter. A few *parities* supply the ids that it lacks. The result is only a
//! reconstruction. The author's signature is on the whole batch, and says whether it is right. The idea is that of
//! Bitcoin's compact blocks (BIP 152).

use crate::keys::Signature;
use crate::lane::{BATCH_ENTRIES_MAX, Batch, Body, Entry, Head, Slot};
use crate::{Hash, Operator, ReportId};
use borsh::{BorshDeserialize, BorshSerialize};

/// Each of the three rows of parities has one for about this many passes. That adds 1.3 bytes to a pass, and
/// makes up for 2 or 3 unknown ids in 100.
const PASSES_PER_PARITY: usize = 72;

/// A batch as it travels.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Form {
    /// With every id.
    Whole(Batch),
    /// Without those that the receiver is thought to know.
    Compact(CompactBatch),
}

impl Form {
    /// The shorter form, for a receiver that knows the ids which `is_known` accepts.
    pub fn new(batch: Batch, is_known: impl Fn(&Entry) -> bool) -> Self {
        CompactBatch::new(&batch, is_known).map_or(Self::Whole(batch), Self::Compact)
    }

    /// Its author, and how many batches precede it.
    pub fn place(&self) -> (Operator, u32) {
        let (Self::Whole(Batch { author, previous, .. })
        | Self::Compact(CompactBatch { author, previous, .. })) = self;
        (*author, previous.batches)
    }

    /// How many entries the batch has.
    pub fn entries(&self) -> usize {
        match self {
            Self::Whole(batch) => batch.body.entries(),
            Self::Compact(compact) => compact.passes.len() + compact.fails.len(),
        }
    }

    /// What its entries take. Parities add a third at most.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Whole(batch) => batch.body.bytes(),
            Self::Compact(it) => {
                size_of_val(&it.passes[..]) + size_of_val(&it.ids[..]) + size_of_val(&it.fails[..])
            }
        }
    }

    /// Puts back as many ids as can be worked out from the receiver's `candidates` for each meter.
    ///
    /// Returns `None` if the sizes are impossible.
    pub fn reconstruct<I: Iterator<Item = ReportId>>(
        &self,
        candidates: impl Fn(Slot) -> I,
    ) -> Option<Reconstruction> {
        match self {
            Self::Whole(batch) => Some(Reconstruction { batch: batch.clone(), gaps: Vec::new() }),
            Self::Compact(compact) => compact.reconstruct(candidates),
        }
    }
}

/// A batch with most of its ids left out.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactBatch {
    /// Whose lane.
    pub author: Operator,
    /// The head that it extends.
    pub previous: Head,
    /// Which bits of a pass are its slot. The others are its tag.
    pub slot_mask: u32,
    /// The passes, in the batch's order.
    pub passes: Vec<u32>,
    /// The ids that are not left out, each with its position among the passes.
    pub ids: Vec<(u16, ReportId)>,
    /// Each is the exclusive or of some of the passes' ids.
    pub parities: Vec<Hash>,
    /// The fails. They are rare, and travel whole.
    pub fails: Vec<Entry>,
    /// The signature of the whole batch.
    pub signature: Signature,
}

impl CompactBatch {
    /// The compact form of a batch, if it has one that is shorter.
    pub fn new(batch: &Batch, is_known: impl Fn(&Entry) -> bool) -> Option<Self> {
        let Body::Attested { passes, fails } = &batch.body else { return None };
        let grid = Grid::new(passes.len());
        let unknown = (0..).zip(passes).filter(|(_, entry)| !is_known(entry));
        let ids: Vec<_> = unknown.map(|(position, entry)| (position, entry.id)).collect();
        if passes.len() <= grid.len() + ids.len() {
            return None;
        }
        let slot_mask = u32::MAX >> passes.iter().fold(1, |bits, entry| bits | entry.slot).leading_zeros();
        let parities = grid.toggled(vec![Hash::default(); grid.len()], passes);
        let Batch { author, previous, signature, .. } = *batch;
        let passes = passes.iter().map(|entry| shorten(entry, slot_mask, &signature)).collect();
        Some(Self { author, previous, slot_mask, passes, ids, parities, fails: fails.clone(), signature })
    }

    /// The meter of each pass.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.passes.iter().map(|pass| pass & self.slot_mask)
    }

    fn reconstruct<I: Iterator<Item = ReportId>>(
        &self,
        candidates: impl Fn(Slot) -> I,
    ) -> Option<Reconstruction> {
        let &Self { author, previous, slot_mask, passes: ref shortened, ref ids, signature, .. } = self;
        let (parities, fails) = (&self.parities, self.fails.clone());
        let grid = Grid::new(shortened.len());
        if shortened.len() + fails.len() > BATCH_ENTRIES_MAX || parities.len() != grid.len() {
            return None;
        }
        let mut given = vec![None; if ids.is_empty() { 0 } else { shortened.len() }];
        for &(position, id) in ids {
            *given.get_mut(usize::from(position))? = Some(id);
        }
        let (mut passes, mut gaps) = (Vec::with_capacity(shortened.len()), Vec::new());
        for (position, &pass) in shortened.iter().enumerate() {
            let slot = pass & slot_mask;
            let mut fitting =
                candidates(slot).filter(|&id| shorten(&Entry { slot, id }, slot_mask, &signature) == pass);
            // Where two fit, the parities say which.
            let only = || fitting.next().filter(|_| fitting.next().is_none());
            let id = given.get(position).copied().flatten().or_else(only);
            if id.is_none() {
                gaps.push(position as u16);
            }
            passes.push(Entry { slot, id: id.unwrap_or_default() });
        }
        if !gaps.is_empty() {
            grid.solve(grid.toggled(parities.clone(), &passes), &mut passes, &mut gaps);
        }
        Some(Reconstruction {
            batch: Batch { author, previous, body: Body::Attested { passes, fails }, signature },
            gaps,
        })
    }
}

/// What a batch probably is. Nothing in it is believed until its signature has been checked.
pub struct Reconstruction {
    /// With zeros for the ids that are unknown.
    pub batch: Batch,
    /// The positions of the passes whose ids are still unknown.
    pub gaps: Vec<u16>,
}

/// The tag is a multiply-shift hash keyed by the signature, so a meter cannot make two reports that share one.
#[inline]
fn shorten(entry: &Entry, slot_mask: u32, signature: &Signature) -> u32 {
    let words = entry.id.0.as_chunks().0.iter().map(|word| u64::from(u32::from_le_bytes(*word)));
    let keys = signature.0.as_chunks().0.iter().map(|key| u64::from_le_bytes(*key));
    let sum = words.zip(keys).fold(0u64, |sum, (word, key)| sum.wrapping_add(word.wrapping_mul(key)));
    entry.slot | (sum >> 32) as u32 & !slot_mask
}

/// Which parities cover which passes: one in each of three rows.
///
/// The rows' widths have no common factor, so passes that share a parity in one row seldom do in another.
#[derive(Clone, Copy)]
struct Grid {
    /// Of the first row. It is odd, and each further row has one more.
    width: usize,
}

impl Grid {
    fn new(passes: usize) -> Self {
        Self { width: (passes / PASSES_PER_PARITY) | 1 }
    }

    fn len(self) -> usize {
        3 * self.width + 3
    }

    fn cells(self, position: usize) -> [usize; 3] {
        let width = self.width;
        [position % width, width + position % (width + 1), 2 * width + 1 + position % (width + 2)]
    }

    /// Adds every pass's id to its parities, or takes it out again.
    fn toggled(self, mut parities: Vec<Hash>, passes: &[Entry]) -> Vec<Hash> {
        for (first, width) in self.cells(0).into_iter().zip(self.width..) {
            for lap in passes.chunks(width) {
                parities[first..].iter_mut().zip(lap).for_each(|(parity, entry)| toggle(parity, entry.id));
            }
        }
        parities
    }

    /// With the known ids taken out, a parity that covers only one gap is that gap's id. Taking that out in turn
    /// may leave another gap on its own.
    fn solve(self, mut parities: Vec<Hash>, passes: &mut [Entry], gaps: &mut Vec<u16>) {
        // For each parity, how many gaps it covers, and the exclusive or of their positions.
        let mut covered = vec![(0, 0); self.len()];
        for position in gaps.iter().copied().map(usize::from) {
            for cell in self.cells(position) {
                covered[cell] = (covered[cell].0 + 1, covered[cell].1 ^ position);
            }
        }
        let (mut promising, mut is_solved) = (Vec::from_iter(0..self.len()), vec![false; passes.len()]);
        while let Some(cell) = promising.pop() {
            let (1, position) = covered[cell] else { continue };
            (passes[position].id, is_solved[position]) = (parities[cell].into(), true);
            for cell in self.cells(position) {
                toggle(&mut parities[cell], passes[position].id);
                covered[cell] = (covered[cell].0 - 1, covered[cell].1 ^ position);
                promising.push(cell);
            }
        }
        gaps.retain(|&position| !is_solved[usize::from(position)]);
    }
}

fn toggle(parity: &mut Hash, id: ReportId) {
    parity.0 = std::array::from_fn(|index| parity.0[index] ^ id.0[index]);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire;
    use rand_core::{Rng, SeedableRng};

    const METERS: usize = 1 << 16;

    fn entry(slot: u32, salt: u32) -> Entry {
        Entry { slot, id: wire::digest("test", &(slot, salt)).into() }
    }

    fn batch(passes: u32) -> Batch {
        let passes = (0..passes).map(|index| entry(index * 7919 % METERS as u32, 0)).collect();
        let signature = Signature(std::array::from_fn(|index| entry(index as u32, 0).id.0[0]));
        let body = Body::Attested { passes, fails: vec![entry(5, 5)] };
        Batch { author: Operator(1), previous: Head::default(), body, signature }
    }

    fn passes(batch: &Batch) -> &[Entry] {
        let Body::Attested { passes, .. } = &batch.body else { return &[] };
        passes
    }

    /// The reports that a receiver knows of.
    type Table = Vec<Entry>;

    fn table(entries: impl Iterator<Item = Entry>) -> Table {
        let mut table: Table = entries.collect();
        table.sort_by_key(|entry| entry.slot);
        table
    }

    fn guess(compact: &CompactBatch, table: &Table) -> Option<Reconstruction> {
        compact.reconstruct(|slot| {
            let rest = &table[table.partition_point(|entry| entry.slot < slot)..];
            rest.iter().take_while(move |entry| entry.slot == slot).map(|entry| entry.id)
        })
    }

    fn reconstruct(batch: &Batch, table: &Table) -> Reconstruction {
        guess(&CompactBatch::new(batch, |_| true).unwrap(), table).unwrap()
    }

    #[test]
    fn a_pass_takes_under_six_bytes_and_a_tiny_batch_stays_whole() {
        assert!(wire::encode(&CompactBatch::new(&batch(800), |_| true).unwrap()).len() < 6 * 800);
        assert_eq!(CompactBatch::new(&batch(6), |_| true), None);
    }

    #[test]
    fn parities_supply_one_id_in_a_hundred_that_is_unknown_or_has_a_rival() {
        for size in [7, 100, 800, 8000] {
            let batch = batch(size);
            let known = passes(&batch).iter().filter_map(|pass| match pass.id.0[0] {
                0 => None,
                1 | 2 => Some(entry(pass.slot, 1)),
                _ => Some(*pass),
            });
            let guess = reconstruct(&batch, &table(known));
            assert_eq!((guess.batch, guess.gaps), (batch, Vec::new()));
        }
    }

    #[test]
    fn whatever_is_unknown_the_authors_ids_complete_the_batch() {
        let batch = batch(1000);
        for unknown in [4, 8, 16, 128, 255] {
            let known = passes(&batch).iter().filter(|pass| pass.id.0[0] > unknown);
            let (table, mut compact) = (table(known.copied()), CompactBatch::new(&batch, |_| true).unwrap());
            let gaps = reconstruct(&batch, &table).gaps;
            compact.ids.extend(gaps.into_iter().map(|gap| (gap, passes(&batch)[usize::from(gap)].id)));
            let guess = guess(&compact, &table).unwrap();
            assert_eq!((&guess.batch, guess.gaps), (&batch, Vec::new()));
        }
    }

    #[test]
    fn impossible_sizes_are_refused() {
        let (table, mut compact) = (Table::new(), CompactBatch::new(&batch(100), |_| true).unwrap());
        compact.parities.pop();
        assert!(guess(&compact, &table).is_none());
        let compact = CompactBatch::new(&batch(BATCH_ENTRIES_MAX as u32), |_| true).unwrap();
        assert!(guess(&compact, &table).is_none());
    }

    #[test]
    fn no_damage_causes_a_panic() {
        let (batch, mut rng) = (batch(300), rand_chacha::ChaCha20Rng::seed_from_u64(1));
        let table = table(passes(&batch).iter().copied());
        for _ in 0..2000 {
            let mut bytes = wire::encode(&CompactBatch::new(&batch, |_| true).unwrap());
            for _ in 0..=rng.next_u32() % 29 {
                let position = rng.next_u32() as usize % bytes.len();
                bytes[position] = rng.next_u32() as u8;
            }
            let compact = wire::decode::<CompactBatch>(&bytes).ok();
            drop(compact.and_then(|compact| guess(&compact, &table)));
        }
    }
}
