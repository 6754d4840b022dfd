//! Checks the journal in which Simplex records its own votes, or makes a lost one again, before Simplex opens it.

use crate::Runtime;
use crate::recovery::participation::VoteId;
use crate::storage::{RoundFolder, StoreError, is_damage};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_codec::{Decode, Encode, EncodeSize, Read, Write};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types;
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::sha256::Digest;
use commonware_runtime::ReadOptions;
use commonware_runtime::buffer::paged::CacheRef;
use commonware_storage::journal::Error;
use commonware_storage::journal::segmented::variable::{Config, Journal};
use commonware_utils::{NZU16, NZUsize};
use gridsum_aggregator::{Anchored, Remembered, Vote};
use gridsum_protocol::Interval;
use std::collections::BTreeSet;

/// The first bytes of some kinds of entry. A certification is the application's verdict on a notarized block, and is always yes.
const NOTARIZATION: u8 = 1;
const CERTIFICATION: u8 = 2;
const FINALIZE: u8 = 5;
const FINALIZATION: u8 = 6;
/// Those of the three kinds of vote. The journal has no votes but the worker's own.
const VOTES: [u8; 3] = [0, 3, FINALIZE];

/// A vote or a certificate, as the journal has it. They sort in an order in which Simplex could have written them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Artifact {
    pub view: u64,
    pub bytes: Bytes,
}

impl Artifact {
    /// What stands for it in a cell, if it is a vote.
    pub fn vote(&self) -> Option<Vote> {
        let is_vote = self.bytes.first().is_some_and(|kind| VOTES.contains(kind));
        is_vote.then(|| Vote { view: self.view, id: id(&self.bytes) })
    }

    /// This worker's signature, if it is a certificate that has one.
    fn own_signature(&self, scheme: &Scheme) -> Option<Bytes> {
        let decoded =
            types::Artifact::<Scheme, Digest>::decode_cfg(self.bytes.clone(), &scheme.participants().len());
        let certificate = match decoded.ok()? {
            types::Artifact::Notarization(it) => it.certificate,
            types::Artifact::Nullification(it) => it.certificate,
            types::Artifact::Finalization(it) => it.certificate,
            _ => return None,
        };
        let mut signed = certificate.signers.iter().zip(&certificate.signatures);
        signed
            .find(|(signer, _)| Some(*signer) == scheme.me().map(|me| me.index()))
            .map(|(_, it)| it.encode())
    }

    fn is(&self, kind: u8) -> bool {
        self.bytes.first() == Some(&kind)
    }
}

/// What an undamaged journal holds.
#[derive(Clone, Default)]
pub(crate) struct Journalled(pub Vec<Artifact>);

impl Journalled {
    /// The journal that has exactly the votes that a cell names, and the certificates among these.
    ///
    /// Any other vote is from a write that was lost or refused, and must never leave. Nor must a certificate that holds one.
    pub fn of_cell(cell: &Anchored, mut artifacts: Vec<Artifact>, scheme: &Scheme) -> Option<Self> {
        let mut named = cell.all_votes()?;
        artifacts.sort();
        artifacts.retain(|artifact| artifact.vote().is_none_or(|vote| named.remove(&vote)));
        let votes =
            Vec::from_iter(artifacts.iter().filter(|it| it.vote().is_some()).map(|it| it.bytes.clone()));
        let is_named = |signature: Bytes| votes.iter().any(|vote| vote.ends_with(&signature));
        artifacts.retain(|artifact| artifact.own_signature(scheme).is_none_or(is_named));
        let views = |kind| BTreeSet::from_iter(artifacts.iter().filter(|it| it.is(kind)).map(|it| it.view));
        (named.is_empty() && views(FINALIZE).is_subset(&views(NOTARIZATION))).then_some(Self(artifacts))
    }

    /// Whether Simplex would know of all these votes. Once it has a finalization it prunes old views, and no vote can
    /// change the decision.
    pub fn accounts_for(&self, sent: &[VoteId]) -> bool {
        let ids = BTreeSet::from_iter(self.votes().map(|vote| vote.id));
        self.has_finalization() || sent.iter().all(|vote| ids.contains(vote))
    }

    /// Adds its votes to what the disk remembers. A finalization excuses only the views that have been pruned, since it may
    /// itself hold a vote that the anchor has refused.
    pub fn add_to(&self, remembered: &mut Remembered) {
        self.votes().for_each(|vote| _ = remembered.note_vote(vote));
        remembered
            .end_views_before(self.0.first().filter(|_| self.has_finalization()).map_or(0, |it| it.view));
    }

    /// Puts it in the place of an interval's journal.
    pub async fn write<E: Runtime>(&self, context: E, interval: Interval) -> Result<(), StoreError> {
        RoundFolder::Votes.remove(&context, interval).await?;
        let mut journal = open(context, interval).await?;
        for artifact @ Artifact { view, bytes } in &self.0 {
            // Simplex panics at a vote to finalize a block that it has not certified.
            if artifact.is(FINALIZE) {
                let round = Round::new(Epoch::new(interval), View::new(*view));
                let certified = types::Artifact::<Scheme, Digest>::Certification(round, true);
                journal = journal.append(*view, &Anything(certified.encode())).await?.0;
            }
            journal = journal.append(*view, &Anything(bytes.clone())).await?.0;
        }
        Ok(journal.sync_all().await.map(drop)?)
    }

    fn votes(&self) -> impl Iterator<Item = Vote> {
        self.0.iter().filter_map(Artifact::vote)
    }

    fn has_finalization(&self) -> bool {
        self.0.iter().any(|artifact| artifact.is(FINALIZATION))
    }
}

/// What stands for a vote. A vote has the same bytes on a link as in the journal, but for the first, which gives its kind. Its signature covers
/// the kind too.
pub fn id(vote: &[u8]) -> [u8; 8] {
    let hash = blake3::hash(vote.get(1..).unwrap_or_default());
    std::array::from_fn(|at| hash.as_bytes()[at])
}

/// The cache that the journal is written and read through.
pub(crate) fn page_cache() -> CacheRef {
    CacheRef::new(NZU16!(4084), NZUsize!(8))
}

/// Reads the journal, unless it is damaged. The engine would only panic at one that is. Damage at the end of a file is
/// taken for a torn write and cut off, so it shows only in what is missing.
pub(crate) async fn read<E: Runtime>(
    context: E,
    interval: Interval,
) -> Result<Option<Journalled>, StoreError> {
    match read_through(context, interval).await {
        Err(error) if is_damage(&error) => {
            tracing::warn!(interval, %error, "the record of votes is damaged");
            Ok(None)
        }
        read => Ok(Some(read?)),
    }
}

async fn open<E: Runtime>(context: E, interval: Interval) -> Result<Journal<E, Anything>, Error> {
    let config = Config {
        partition: RoundFolder::Votes.name(interval),
        compression: None,
        codec_config: (),
        page_cache: page_cache(),
        write_buffer: NZUsize!(1 << 14),
    };
    Journal::init(context, config).await
}

async fn read_through<E: Runtime>(context: E, interval: Interval) -> Result<Journalled, Error> {
    let journal = open(context, interval).await?;
    let mut items = journal.replay(0, 0, NZUsize!(1 << 14), ReadOptions::default()).await?;
    let mut journalled = Journalled::default();
    while let Some(item) = items.next().await {
        // Each view has a section of its own.
        let (view, .., Anything(bytes)) = item?;
        if bytes.first() != Some(&CERTIFICATION) {
            journalled.0.push(Artifact { view, bytes });
        }
    }
    items.finish().map(|_| journalled)
}

/// A type that decodes from any bytes. It lets the journal be read without knowing the committee.
struct Anything(Bytes);

impl Read for Anything {
    type Cfg = ();

    fn read_cfg(bytes: &mut impl commonware_codec::Buf, (): &()) -> Result<Self, commonware_codec::Error> {
        Ok(Self(bytes.copy_to_bytes(bytes.remaining())))
    }
}

impl Write for Anything {
    fn write(&self, bytes: &mut impl bytes::BufMut) {
        bytes.put_slice(&self.0);
    }
}

impl EncodeSize for Anything {
    fn encode_size(&self) -> usize {
        self.0.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::voting_scheme;
    use commonware_consensus::simplex::types::{Nullification, Nullify};
    use commonware_parallel::Sequential;
    use commonware_utils::non_empty;
    use gridsum_protocol::lane::Scope;
    use gridsum_protocol::rehearsal::Rehearsal;
    use gridsum_protocol::{Hash, Threshold};
    use rand::SeedableRng;

    fn schemes() -> Vec<Scheme> {
        let (mut rng, none) = (rand::rngs::StdRng::seed_from_u64(1), Hash::default());
        let all = Rehearsal::new(Threshold::new(4).unwrap(), 1, none, |_, _| Default::default(), &mut rng);
        let (committee, scope) =
            (all.sign().unwrap(), Scope { committee: none, roster: none, interval: 0, slice: 0 });
        all.operators.iter().map(|it| voting_scheme(&committee, &scope, &it.signing).unwrap()).collect()
    }

    /// The first operator's journal, if its cell names these votes and its anchor gives those back.
    fn made(named: &[&Artifact], returned: &[&Artifact]) -> Option<Vec<Artifact>> {
        let [named, returned] = [named, returned].map(|it| Vec::from_iter(it.iter().copied().cloned()));
        let mut remembered = Remembered::default();
        Journalled(named).add_to(&mut remembered);
        Journalled::of_cell(&remembered.cell(), returned, &schemes()[0]).map(|it| it.0)
    }

    /// A hacked anchor may withhold a vote, or give back one from a write that it refused.
    #[test]
    fn a_journal_is_made_again_only_with_every_vote_that_its_cell_names_and_with_no_other() {
        let artifact = |kind, rest| Artifact { view: 1, bytes: vec![kind, rest].into() };
        let [notarize, notarization, nullify, finalize] = [0, 1, 3, 5].map(|kind| artifact(kind, kind));
        let (named, kept) =
            ([&notarize, &finalize], vec![notarize.clone(), notarization.clone(), finalize.clone()]);
        assert_eq!(made(&named, &[&finalize, &nullify, &notarization, &notarize, &finalize]), Some(kept));
        assert_eq!(made(&named, &[&notarize, &notarization, &artifact(5, 9)]), None);
        assert_eq!(made(&named, &[&notarize, &finalize]), None);
    }

    #[test]
    fn nor_with_a_certificate_that_holds_another() {
        let (schemes, round) = (schemes(), Round::new(Epoch::new(0), View::new(1)));
        let votes = Vec::from_iter(schemes.iter().map(|it| Nullify::sign::<Digest>(it, round).unwrap()));
        let artifact = |it: types::Artifact<Scheme, Digest>| Artifact { view: 1, bytes: it.encode() };
        let [with_own, without] = [&votes[..3], &votes[1..]].map(|votes| {
            let made = Nullification::from_nullifies(&schemes[0], non_empty![@votes.iter()], &Sequential);
            artifact(types::Artifact::Nullification(made.unwrap()))
        });
        let own = artifact(types::Artifact::Nullify(votes[0].clone()));
        assert_eq!(made(&[], &[&own, &with_own, &without]), Some(vec![without]));
        assert_eq!(made(&[&own], &[&own, &with_own]), Some(vec![own, with_own]));
    }
}
