//! Lanes: each operator's signed hash chain of what it vouches for in one interval.

use crate::committee::Committee;
use crate::keys::{Signature, SigningKey};
use crate::roster::DISTRICTS_MAX;
use crate::{Hash, Interval, MeterId, Operator, ProposalDigest, ReportId, Slice, Threshold, wire};
use borsh::{BorshDeserialize, BorshSerialize};

/// The most entries in one batch.
pub const BATCH_ENTRIES_MAX: usize = 8192;

/// The most meters in a slice whose [`Declaration`] can name the disowned ones. It is then about as large as any batch.
pub const NAMED_SLOTS_MAX: usize = 1 << 21;

/// What a [`Declaration`]'s counts and its [`Annex`]'s meters may take together. The batch then fits in a message.
const ANNEXED_BYTES_MAX: usize = 3 << 19;

/// So many bytes of [`Names`] count as one entry. So a liar's branch is no larger with them than with reports.
const NAMES_BYTES_PER_ENTRY: usize = 8;

/// So many meters of [`Body::Afar`] count as one entry, for the same reason.
const AFAR_PER_ENTRY: usize = 3;

/// A meter's position among the meters of its slice, in roster order. In an overlap, the former rows have the slots after those.
pub type Slot = u32;

/// Which lanes are meant: those of one slice, in one interval, under one committee and roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Scope {
    /// The committee's fingerprint.
    pub committee: Hash,
    /// The roster's digest.
    pub roster: Hash,
    /// The interval.
    pub interval: Interval,
    /// The slice.
    pub slice: Slice,
}

/// The tip of a lane. The default is the empty lane.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Head {
    /// How many batches lead up to here.
    pub batches: u32,
    /// How many entries they hold. It rises with every batch and has a limit, which bounds any branch.
    pub entries: u32,
    /// The digest of the last batch's [`Link`].
    pub digest: Hash,
}

/// One signed step of a lane.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// Whose lane.
    pub author: Operator,
    /// The head that it extends.
    pub previous: Head,
    /// What it says.
    pub body: Body,
    /// The author's signature on its [`Link`].
    pub signature: Signature,
}

impl Batch {
    /// Signs the batch that follows `previous`, and returns the new head with it.
    pub fn sign(
        scope: &Scope,
        author: Operator,
        previous: Head,
        body: Body,
        key: &SigningKey,
    ) -> (Self, Head) {
        let mut batch = Self { author, previous, body, signature: Signature([0; 64]) };
        let head = batch.head(scope);
        batch.signature = key.sign(&head.digest);
        (batch, head)
    }

    /// The head of the lane once this batch is added.
    pub fn head(&self, scope: &Scope) -> Head {
        Head {
            batches: self.previous.batches.saturating_add(1),
            entries: self.previous.entries.saturating_add(self.body.entries() as u32),
            digest: self.link(scope).digest(),
        }
    }

    /// The rules that a batch must keep on any branch. They bound how much a liar can make others store.
    pub fn is_well_formed(&self, threshold: Threshold, meters: usize) -> bool {
        self.is_well_formed_for(threshold, meters, meters, 0)
    }

    /// The same where there may be more slots than meters, as in an overlap, and a lane may name so many meters `afar`.
    pub fn is_well_formed_for(&self, threshold: Threshold, meters: usize, slots: usize, afar: usize) -> bool {
        let entries = self.body.entries();
        let end = self.previous.entries as usize + entries;
        // Only in a large slice does a lane have both a declaration and names.
        let names = meters / (8 * NAMES_BYTES_PER_ENTRY)
            + usize::from(meters > NAMED_SLOTS_MAX)
            + afar.div_ceil(AFAR_PER_ENTRY);
        let body = match &self.body {
            Body::Attested { passes, fails } => are_distinct(passes, slots) && are_distinct(fails, slots),
            Body::End | Body::Booted => true,
            Body::Seal(heads) => heads.len() == threshold.size(),
            Body::Lost(lost) => lost.iter().all(|&slot| (slot as usize) < slots),
            Body::Disowned(declaration) => self.previous.batches == 0 && declaration.is_well_formed(meters),
            Body::Annexed(declaration, annex) => {
                self.previous.batches == 0
                    && declaration.is_well_formed(meters)
                    && annex.renamed.len() <= DISTRICTS_MAX / 8
                    && annex.meters.len() <= Annex::room_beside(declaration)
            }
            Body::Named(names) => !names.bitmap.is_empty() && names.end() <= meters.div_ceil(8),
            Body::Afar(_) => afar > 0 && end <= 1 + names,
        };
        // For each slot one pass, and one fail or one loss. Then the disowned meters, a boot, the end and the seal.
        let fits = end <= 2 * slots + 4 + names;
        // Every batch has an entry. So the count of batches cannot saturate either.
        let is_counted = self.previous.batches <= self.previous.entries;
        body && fits && is_counted && threshold.has(self.author) && (1..=BATCH_ENTRIES_MAX).contains(&entries)
    }

    /// The heads that it seals: none, if it is not a seal.
    pub fn sealed_heads(&self) -> &[Head] {
        match &self.body {
            Body::Seal(heads) => heads,
            _ => &[],
        }
    }

    /// The batch with its body reduced to a hash.
    pub fn link(&self, scope: &Scope) -> Link {
        let body = wire::digest("gridsum/1 batch body", &self.body);
        Link { scope: *scope, author: self.author, previous: self.previous, body, signature: self.signature }
    }
}

/// Whether the entries name different meters, of so many.
fn are_distinct(entries: &[Entry], meters: usize) -> bool {
    let mut slots: Vec<_> = entries.iter().map(|entry| entry.slot as usize).collect();
    slots.sort_unstable();
    slots.is_sorted_by(|a, b| a < b) && slots.last().is_none_or(|&last| last < meters)
}

/// What a batch says.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// The author's judgement of some reports.
    Attested {
        /// Reports that it holds and found good: at most one for each meter, ever.
        passes: Vec<Entry>,
        /// Reports that another lane passed, and that it found bad.
        fails: Vec<Entry>,
    },
    /// The author has judged everything that reached it on time.
    End,
    /// The head of each lane as the author follows it. From here on it acks nothing until the decision.
    Seal(Vec<Head>),
    /// The author no longer has the reports that it passed for these meters, so nobody is to wait for it to serve
    /// them. The passes still count.
    Lost(Vec<Slot>),
    /// What the author's register disowns. Only a lane's first batch may say this.
    Disowned(Declaration),
    /// The author's machine has booted, so it may have passed reports that it has forgotten. Its passes from here on are
    /// *provisional*: they earn no ack, and on the list they yield to a report that needs none.
    Booted,
    /// Which meters are disowned, where the lane's first batch does not say. It counts if the author's seal reaches it.
    Named(Names),
    /// What earlier programs wrote in the place of [`Body::Disowned`] and [`Body::Afar`]. Their rounds must keep their ruling.
    Annexed(Declaration, Box<Annex>),
    /// A lead worker's disowned meters of the other slices, each with the district in whose count it is. They follow its
    /// declaration and its names, and count if its seal reaches them.
    Afar(Vec<(u32, MeterId)>),
}

impl Body {
    /// The batches that name these meters of other slices.
    pub fn afar(meters: &[(u32, MeterId)]) -> impl Iterator<Item = Self> {
        meters.chunks(BATCH_ENTRIES_MAX * AFAR_PER_ENTRY).map(|piece| Self::Afar(piece.into()))
    }

    /// How much this adds to [`Head::entries`].
    pub fn entries(&self) -> usize {
        match self {
            Self::Attested { passes, fails } => passes.len() + fails.len(),
            Self::End | Self::Seal(_) | Self::Disowned(_) | Self::Annexed(..) | Self::Booted => 1,
            Self::Lost(slots) => slots.len(),
            Self::Named(names) => (names.bitmap.len() / NAMES_BYTES_PER_ENTRY).max(1),
            Self::Afar(meters) => meters.len().div_ceil(AFAR_PER_ENTRY),
        }
    }

    /// What its entries take, at most.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Disowned(it) => it.bytes(),
            Self::Annexed(it, annex) => {
                it.bytes() + annex.renamed.len() + annex.meters.len() * Annex::METER_BYTES
            }
            Self::Named(names) => names.bitmap.len(),
            _ => self.entries() * size_of::<Entry>(),
        }
    }
}

/// The meters that one operator's register disowns.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Declaration {
    /// Districts, by their rising positions in the roster, each with how many it has in all slices. Only slice 0's
    /// counts are used.
    pub counts: Vec<(u32, u32)>,
    /// A bit for each slot of this slice, lowest first, set if that meter is disowned. If empty, it does not say which are.
    pub bitmap: Vec<u8>,
}

impl Declaration {
    /// Names these slots of a slice of so many meters, unless that is over [`NAMED_SLOTS_MAX`].
    pub fn new(counts: Vec<(u32, u32)>, slots: impl Iterator<Item = Slot>, meters: usize) -> Self {
        Self { counts, bitmap: bitmap(slots, Self::bitmap_bytes(meters)) }
    }

    /// The slots that it names, if it says which. A liar's last few may be beyond the slice.
    pub fn slots(&self) -> Option<impl Iterator<Item = Slot>> {
        (!self.bitmap.is_empty()).then(|| set_slots(&self.bitmap))
    }

    fn is_well_formed(&self, meters: usize) -> bool {
        (self.bitmap.is_empty() || self.bitmap.len() == Self::bitmap_bytes(meters))
            && self.counts.is_sorted_by(|a, b| a.0 < b.0)
            && self.counts.last().is_some_and(|(district, _)| (*district as usize) < DISTRICTS_MAX)
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.counts[..]) + self.bitmap.len()
    }

    fn bitmap_bytes(meters: usize) -> usize {
        if meters <= NAMED_SLOTS_MAX { meters.div_ceil(8) } else { 0 }
    }
}

/// What a lead worker of an earlier program added to its [`Declaration`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Annex {
    /// A bit for each district, lowest first, set if it is to give the pool no cover.
    pub renamed: Vec<u8>,
    /// As in [`Body::Afar`].
    pub meters: Vec<(u32, MeterId)>,
}

impl Annex {
    const METER_BYTES: usize = size_of::<u32>() + size_of::<MeterId>();

    /// Takes as many of these meters as fit beside the declaration.
    pub fn new(meters: impl Iterator<Item = (u32, MeterId)>, beside: &Declaration) -> Self {
        Self { renamed: Vec::new(), meters: meters.take(Self::room_beside(beside)).collect() }
    }

    fn room_beside(declaration: &Declaration) -> usize {
        ANNEXED_BYTES_MAX.saturating_sub(size_of_val(&declaration.counts[..])) / Self::METER_BYTES
    }
}

/// A piece of a bitmap like a [`Declaration`]'s. An honest lane has each piece once, in order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Names {
    /// How many bytes of the whole precede it.
    pub offset: u32,
    /// Its own.
    pub bitmap: Vec<u8>,
}

impl Names {
    /// The pieces that name these slots of a slice of so many meters. Each fits in a batch.
    pub fn of(slots: impl Iterator<Item = Slot>, meters: usize) -> impl Iterator<Item = Self> {
        let (whole, size) = (bitmap(slots, meters.div_ceil(8)), BATCH_ENTRIES_MAX * NAMES_BYTES_PER_ENTRY);
        (0..whole.len()).step_by(size).map(move |offset| Self {
            offset: offset as u32,
            bitmap: whole[offset..whole.len().min(offset + size)].to_vec(),
        })
    }

    /// The offset of the piece that follows it.
    pub fn end(&self) -> usize {
        (self.offset as usize).saturating_add(self.bitmap.len())
    }
}

fn bitmap(slots: impl Iterator<Item = Slot>, bytes: usize) -> Vec<u8> {
    let mut bitmap = vec![0; bytes];
    for slot in slots {
        bitmap.get_mut(slot as usize / 8).into_iter().for_each(|byte| *byte |= 1 << (slot % 8));
    }
    bitmap
}

/// The slots whose bits are set.
pub fn set_slots(bitmap: &[u8]) -> impl Iterator<Item = Slot> {
    let bytes = (0..).zip(bitmap).filter(|(_, byte)| **byte != 0);
    bytes.flat_map(|(index, byte): (Slot, _)| {
        (0..8).filter(move |bit| byte >> bit & 1 == 1).map(move |bit| 8 * index + bit)
    })
}

/// One report of one meter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// The meter.
    pub slot: Slot,
    /// The report.
    pub id: ReportId,
}

/// A batch without its body. Two at the same place in a lane prove a fork.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    /// Which lanes.
    pub scope: Scope,
    /// Whose lane.
    pub author: Operator,
    /// The head that it extends.
    pub previous: Head,
    /// The hash of the body.
    pub body: Hash,
    /// The author's signature on [`Self::digest`].
    pub signature: Signature,
}

impl Link {
    /// What the author signs.
    pub fn digest(&self) -> Hash {
        wire::digest("gridsum/1 batch", &(self.scope, self.author, self.previous, self.body))
    }

    /// Whether the author signed it as a member of this committee.
    pub fn verify(&self, committee: &Committee) -> bool {
        self.scope.committee == committee.fingerprint()
            && committee.signed_by(self.author, &self.digest(), &self.signature)
    }
}

/// What the engine decides on. The inclusion list is a pure function of it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The seals of `2f + 1` operators, in rising order.
    pub seals: Vec<Batch>,
    /// A change of roster or committee to adopt with this interval. Only slice 0 decides these.
    pub amendment: Option<Hash>,
}

impl Proposal {
    /// What the engine's votes name.
    pub fn digest(&self, scope: &Scope) -> ProposalDigest {
        wire::digest("gridsum/1 proposal", &(scope, self)).into()
    }
}
