//! Inclusion lists: which reports a total counts.
//!
//! Each slice's entries of each district are sorted by meter and cut into pages.
//! Pages, not entries, are the Merkle leaves: hashing is ten times faster, and a page is what readers fetch.
//!
//! With one slice, each district's statement has the [`Part`] for its own pages. With more, the system's statement has
//! one for all the pages of each slice, so that totals do not grow as districts times workers. Readers also accept a
//! part for each slice in each district, which stored totals may have.

use crate::totals::Publication;
use crate::{Hash, MeterId, ReportId, Slice, wire};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_crypto::merkle;
use serde::{Deserialize, Serialize};

/// Entries in every page of a part but the last.
pub const PAGE_ENTRIES: usize = 256;

/// One counted report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Listed {
    /// The meter. In JSON it is a string of digits.
    #[serde(with = "crate::wire::decimal")]
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub meter: MeterId,
    /// Its report.
    #[cfg_attr(feature = "openapi", schema(value_type = Hash))]
    pub report: ReportId,
}

impl Listed {
    /// The length of its encoding.
    pub const BYTES: usize = 40;
}

/// Stands for the entries that one slice counted: those of one district, or in the system's statement all.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Part {
    /// How many entries. In the system's statement it is a full page's worth for each leaf.
    pub count: u32,
    /// The Merkle root of their pages.
    pub root: Hash,
}

impl Part {
    /// Summarises entries that are sorted by meter.
    pub fn of(entries: &[Listed]) -> Self {
        Self { count: entries.len() as u32, root: merkle::root(&page_leaves(entries)) }
    }

    /// Summarises a whole slice, given its [`slice_leaves`].
    pub fn of_slice(leaves: &[Hash]) -> Self {
        Self { count: (leaves.len() * PAGE_ENTRIES) as u32, root: merkle::root(leaves) }
    }

    /// The same, given each district's entries.
    pub fn of_districts<'a>(districts: impl Iterator<Item = &'a Vec<Listed>> + Clone) -> Self {
        let counts = Vec::from_iter(districts.clone().map(|entries| entries.len() as u32));
        Self::of_slice(&slice_leaves(districts.flat_map(|entries| page_leaves(entries)), &counts))
    }

    /// How many pages it has.
    pub fn pages(&self) -> usize {
        (self.count as usize).div_ceil(PAGE_ENTRIES)
    }

    /// Whether `page` is one of its pages.
    pub fn holds(&self, page: &Page) -> bool {
        merkle::climb(page_leaf(&page.entries), page.index as usize, self.pages(), &page.path)
            == Some(self.root)
    }

    /// Whether these are the counts of the slice that it stands for.
    pub fn holds_counts(&self, Counts { counts, path }: &Counts) -> bool {
        merkle::climb(counts_leaf(counts), self.pages().saturating_sub(1), self.pages(), path)
            == Some(self.root)
    }
}

/// How many entries each district has in one slice's list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Counts {
    /// In the order of the statements.
    pub counts: Vec<u32>,
    /// From their leaf, which is the last, to the root of the slice's part in the system's statement, if that has parts.
    pub path: Vec<Hash>,
}

/// How many pages the districts with these counts have.
pub fn page_count(counts: &[u32]) -> usize {
    counts.iter().map(|count| (*count as usize).div_ceil(PAGE_ENTRIES)).sum()
}

/// One page of a part, with its proof. It also proves that each meter on it was counted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Page {
    /// Its position in the part.
    pub index: u32,
    /// Its entries.
    pub entries: Vec<Listed>,
    /// From its leaf to the part's root.
    pub path: Vec<Hash>,
}

impl Page {
    /// Cuts page `index` out of a part's entries.
    pub fn of(entries: &[Listed], index: u32) -> Option<Self> {
        let page = entries.chunks(PAGE_ENTRIES).nth(index as usize)?;
        Some(Self {
            index,
            entries: page.to_vec(),
            path: merkle::path(&page_leaves(entries), index as usize),
        })
    }
}

/// The reports that one worker counted, district by district.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct List {
    districts: Vec<(Part, Vec<Listed>)>,
}

impl List {
    /// Adds the next district's entries, which are sorted by meter.
    pub fn push(&mut self, entries: Vec<Listed>) {
        self.districts.push((Part::of(&entries), entries));
    }

    /// Takes entries whose summaries have been worked out already.
    pub fn from_districts(districts: Vec<(Part, Vec<Listed>)>) -> Self {
        Self { districts }
    }

    /// Each district's entries, with their summary.
    pub fn districts(&self) -> &[(Part, Vec<Listed>)] {
        &self.districts
    }

    /// Each district's entries.
    pub fn into_entries(self) -> Vec<Vec<Listed>> {
        self.districts.into_iter().map(|(_, entries)| entries).collect()
    }

    /// Whether this is the list that was published for a slice.
    pub fn matches(&self, publication: &Publication, slice: Slice) -> bool {
        if let Some(whole) = publication.slice_part(slice) {
            return whole == Part::of_districts(self.districts.iter().map(|(_, entries)| entries));
        }
        let published =
            publication.districts().iter().map(|statement| statement.list.get(usize::from(slice)));
        published.eq(self.districts.iter().map(|(part, _)| Some(part)))
    }

    /// A meter's position among all the entries, and the id of its report. It searches each district.
    pub fn find(&self, meter: MeterId) -> Option<(usize, ReportId)> {
        let mut before = 0;
        for (_, entries) in &self.districts {
            if let Ok(position) = entries.binary_search_by_key(&meter, |listed| listed.meter) {
                return Some((before + position, entries[position].report));
            }
            before += entries.len();
        }
        None
    }
}

/// The Merkle leaf of each page.
pub fn page_leaves(entries: &[Listed]) -> Vec<Hash> {
    entries.chunks(PAGE_ENTRIES).map(page_leaf).collect()
}

/// The leaves of a slice's tree: the pages of district after district, and last one for how many entries each has.
pub fn slice_leaves(pages: impl IntoIterator<Item = Hash>, counts: &[u32]) -> Vec<Hash> {
    pages.into_iter().chain([counts_leaf(counts)]).collect()
}

fn counts_leaf(counts: &[u32]) -> Hash {
    wire::digest("gridsum/1 counts", counts)
}

fn page_leaf(entries: &[Listed]) -> Hash {
    wire::digest("gridsum/1 page", entries)
}
