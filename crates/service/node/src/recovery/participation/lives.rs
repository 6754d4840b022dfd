//! The part of the record that says where the worker has run, and where its peers last did.
//!
//! A *life* names one boot of one machine. `recovery::lives` has the rules by which peers hold each other to them.

use super::{Assurance, Knowledge, Participation, files};
use crate::storage::StoreError;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::Hash;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::PublicKey;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;

/// How many of its own lives a worker remembers. A peer that names an older one has not heard it for as many boots.
const OWN_MAX: usize = 16;
/// Beyond this many, those who are no longer peers are forgotten.
const PEERS_MAX: usize = 64;
/// How many sets of members a spare remembers that it has been noted by. It serves among two at most.
const NOTED_MAX: usize = 4;

/// Names one boot of one machine. The default stands for none, and every worker takes that for its own.
///
/// A boot that has found its anchor as the last one left it carries on that one's *line*, which is a life's upper half.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Life(u64);

impl Life {
    /// The form in which it is claimed at a peer that has known of a strange life. The peer so keeps that fact on disk.
    pub(crate) fn after_stranger(self) -> Self {
        Self(!self.0)
    }

    fn in_line_of(self, other: Self) -> Self {
        const LINE: u64 = u64::MAX << 32;
        Self(other.0 & LINE | self.0 & !LINE)
    }
}

/// Half of a hash.
type Name = [u8; 16];

fn halves(hash: Hash) -> [Name; 2] {
    [0, 16].map(|start| std::array::from_fn(|at| hash.0[start + at]))
}

pub(super) fn anchor_name(address: Option<&str>) -> Name {
    halves(Hash(blake3::hash(address.unwrap_or_default().as_bytes()).into()))[0]
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Lives {
    /// The machine on which the record was last opened.
    machine: Name,
    /// The address of the anchor that it had then. Earlier programs kept the rest of the machine's hash here.
    anchor: Name,
    pub origin: Origin,
    /// The newest last.
    own: Vec<Life>,
    /// The life that each peer last claimed.
    peers: BTreeMap<PublicKey, Life>,
}

/// Whether another machine may have served before this one, and so may come back.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum Origin {
    /// It started before the worker's first interval opened.
    #[default]
    First,
    /// It began with no record, and too few peers have noted it yet.
    Blank,
    /// Any other. It has the sets of members by which it has been noted since it last moved, the newest last.
    Spare(Vec<Hash>),
}

impl Lives {
    /// Those of a worker that is known never to have served. Its life is always the same, so it can be begun again.
    pub fn begun_on(machine: Hash) -> Self {
        let [machine, anchor] = halves(machine);
        Self { machine, anchor, own: vec![Life(1)], ..Self::default() }
    }

    /// A new record has no machine. If the worker has served before all the same, its peers will name a strange life.
    pub fn note_machine(&mut self, machine: Hash) {
        let before = std::mem::replace(&mut self.machine, halves(machine)[0]);
        if before != self.machine && before != Name::default() {
            self.note_move();
        }
    }

    /// A new record does not say, and nor does an earlier program's.
    pub fn had_another_anchor(&self, machine: Hash, anchor: Name) -> bool {
        ![anchor, Name::default(), halves(machine)[1]].contains(&self.anchor)
    }

    pub fn note_anchor(&mut self, anchor: Name, is_new: bool) {
        self.anchor = anchor;
        if is_new {
            self.note_move();
        }
    }

    pub fn note_move(&mut self) {
        self.origin = Origin::Spare(Vec::new());
    }

    pub fn newest(&self) -> Life {
        self.own.last().copied().unwrap_or_default()
    }

    pub fn has_had(&self, life: Life) -> bool {
        self.is_plainly_own(life) || self.own.iter().any(|own| own.after_stranger() == life)
    }

    fn is_plainly_own(&self, life: Life) -> bool {
        life == Life::default() || self.own.contains(&life)
    }
}

impl Participation {
    fn lives<T>(&self, read: impl FnOnce(&Lives) -> T) -> T {
        read(&self.shared.known.lock().record.lives)
    }

    /// The life of this boot, once it has one on disk.
    pub(crate) fn life(&self) -> Option<Life> {
        let known = self.shared.known.lock();
        (!known.assurance.needs_life).then(|| known.record.lives.newest())
    }

    pub(crate) fn has_had(&self, life: Life) -> bool {
        self.lives(|lives| lives.has_had(life))
    }

    /// Whether a peer that names this life has known of no machine that this record does not.
    pub(crate) fn is_plainly_own(&self, life: Life) -> bool {
        self.lives(|lives| lives.is_plainly_own(life))
    }

    /// Whether no boot between this life's and the present one can have used another anchor.
    pub(crate) fn is_latest(&self, life: Life) -> bool {
        let known = self.shared.known.lock();
        let mut own = known.record.lives.own.iter().rev().copied().chain([Life::default()]);
        !known.assurance.needs_life && own.next() == Some(life)
            || own.take_while(|it| *it == it.in_line_of(life)).any(|it| it == life)
    }

    /// Notes whether the anchor has run without a break since the latest life used it.
    pub(crate) fn note_anchor_as_left(&self, is_as_left: bool) {
        self.shared.is_anchor_as_left.store(is_as_left, SeqCst);
    }

    pub(crate) fn is_anchor_as_left(&self) -> bool {
        self.shared.is_anchor_as_left.load(SeqCst)
    }

    /// Whether the worker has come from another machine, and no committee has noted that yet.
    pub(crate) fn is_moving(&self) -> bool {
        self.lives(|lives| lives.origin == Origin::Spare(Vec::new()))
    }

    pub(crate) fn is_blank(&self) -> bool {
        self.lives(|lives| lives.origin == Origin::Blank)
    }

    pub(crate) fn is_first_machine(&self) -> bool {
        self.lives(|lives| lives.origin == Origin::First)
    }

    /// Whether this machine is a spare, and these members may not tell an earlier one so.
    pub(crate) fn is_unknown_to(&self, committee: &Committee) -> bool {
        self.lives(|lives| match &lives.origin {
            Origin::First => false,
            Origin::Blank => true,
            Origin::Spare(noted) => !noted.contains(&members(committee)),
        })
    }

    pub(crate) fn life_of(&self, peer: &PublicKey) -> Life {
        self.lives(|lives| lives.peers.get(peer).copied().unwrap_or_default())
    }

    /// Gives this boot its life.
    pub(crate) async fn begin_life(&self, monotonic_ms: u64) -> Result<(), StoreError> {
        let uptime_ms = self.uptime_ms(monotonic_ms);
        let boot = if self.shared.files.is_some() { files::boot() } else { Vec::new() };
        let mut name = [0; 8];
        blake3::Hasher::new().update(&boot).update(&uptime_ms.to_le_bytes()).finalize_xof().fill(&mut name);
        self.change(|Knowledge { record, assurance }| {
            if std::mem::take(&mut assurance.needs_life) {
                let own = &mut record.lives.own;
                let (life, last) = (Life(u64::from_le_bytes(name)), own.last().copied().unwrap_or_default());
                own.push(if self.shared.is_anchor_as_left.load(SeqCst) {
                    life.in_line_of(last)
                } else {
                    life
                });
                own.drain(..own.len().saturating_sub(OWN_MAX));
            }
        })
        .await
    }

    /// Notes that another machine may have served until now. The record is then worth no more than after a boot.
    pub(crate) async fn begin_move(&self, monotonic_ms: u64) -> Result<(), StoreError> {
        let assurance = Assurance::since(self.uptime_ms(monotonic_ms));
        self.change(|it| {
            it.assurance = Assurance { permit: it.assurance.permit, ..assurance };
            it.record.lives.note_move();
        })
        .await
    }

    /// The same for a blank machine of which peers know no forerunner. It still counts as a first start.
    pub(crate) async fn begin_late(&self, monotonic_ms: u64) -> Result<(), StoreError> {
        let since = Some(self.uptime_ms(monotonic_ms));
        self.change(|it| it.assurance.since = since).await
    }

    /// Notes that a blank machine has started before the worker's first interval opened.
    pub(crate) async fn begin_on_time(&self) -> Result<(), StoreError> {
        self.change(|it| it.record.lives.origin = Origin::First).await
    }

    /// Records that this committee has noted a spare, or that its operator vouches for it there.
    pub(crate) async fn end_move(&self, committee: &Committee) -> Result<(), StoreError> {
        if !self.is_unknown_to(committee) {
            return Ok(());
        }
        self.change(|it| {
            let origin = &mut it.record.lives.origin;
            let mut noted = if let Origin::Spare(noted) = origin { noted.clone() } else { Vec::new() };
            noted.retain(|other| *other != members(committee));
            noted.push(members(committee));
            *origin = Origin::Spare(noted.split_off(noted.len().saturating_sub(NOTED_MAX)));
        })
        .await
    }

    /// Records the lives that some of the `peers` have claimed.
    pub(crate) async fn note_lives(
        &self,
        claims: Vec<(PublicKey, Life)>,
        peers: &[PublicKey],
    ) -> Result<(), StoreError> {
        self.change(|it| {
            let noted = &mut it.record.lives.peers;
            noted.extend(claims);
            if noted.len() > PEERS_MAX {
                noted.retain(|peer, _| peers.contains(peer));
            }
        })
        .await
    }
}

/// Stands for a committee's members. A rotation leaves it the same.
fn members(committee: &Committee) -> Hash {
    let keys: BTreeSet<_> = committee.terms().members.iter().map(|member| member.key.0).collect();
    Hash(blake3::hash(&Vec::from_iter(keys).concat()).into())
}
