//! An interval's totals on disk: 70 bytes for each district, and laid out so that no question about one needs the rest.
//!
//! The statements are cut into pieces, each a subtree of the signed Merkle tree, whose roots are in the head. The
//! districts' names are in a file of their own, cut in the same way, which all intervals with those names share.

mod figures;
mod pieced;

use crate::{Damage, ReadAt};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_crypto::merkle;
use gridsum_protocol::excerpt::{positions, precedes};
use gridsum_protocol::totals::{Publication, SignedSummary, SignedTotal, Statement};
use gridsum_protocol::{Hash, wire};
use pieced::Pieced;

/// The statements in every piece but the last. It is a power of two, which makes each piece a subtree.
pub const PIECE_STATEMENTS: usize = 512;

const _: () = assert!(PIECE_STATEMENTS.is_power_of_two());

type Name = Option<String>;

/// An open file of totals.
pub struct TotalsFile<F>(Pieced<F, Head>);

/// An open file of names. Its head has the first of each piece.
pub struct NamesFile<F>(Pieced<F, Vec<Name>>);

#[derive(BorshSerialize, BorshDeserialize)]
struct Head {
    signed: SignedSummary,
    names: Hash,
    roots: Vec<Hash>,
}

/// The bytes of the two files for some totals.
pub struct EncodedTotals {
    /// Those of the interval's own file.
    pub totals: Vec<u8>,
    /// Those of the file of names.
    pub names: Vec<u8>,
    /// What that file is called.
    pub names_digest: Hash,
}

impl EncodedTotals {
    /// Encodes totals. Without their statements, the file keeps only the signed summary.
    pub fn of(Publication { signed, statements }: &Publication) -> Self {
        let pieces = || statements.chunks(PIECE_STATEMENTS);
        let names_of =
            |piece: &[Statement]| wire::encode(&Vec::from_iter(piece.iter().map(|it| &it.district)));
        let firsts = Vec::from_iter(pieces().map(|piece| &piece[0].district));
        let names = pieced::encode(&firsts, pieces().map(names_of));
        let names_digest = Hash(blake3::hash(&names).into());
        let head = Head {
            signed: signed.clone(),
            names: names_digest,
            roots: pieces().map(Statement::root).collect(),
        };
        Self { totals: pieced::encode(&head, pieces().map(figures::encode)), names, names_digest }
    }
}

impl<F: ReadAt> TotalsFile<F> {
    /// Reads the head of a file of this size.
    pub async fn open(file: F, size: u64) -> Result<Self, F::Error> {
        Pieced::open(file, size).await.map(Self)
    }

    /// The root, and the signatures on it.
    pub fn signed(&self) -> &SignedSummary {
        &self.0.head.signed
    }

    /// Which file has its districts' names.
    pub fn names_digest(&self) -> Hash {
        self.0.head.names
    }

    /// Whether it has the statements too.
    pub fn is_whole(&self) -> bool {
        self.piece_count() > 0 || self.signed().summary.statements == 0
    }

    /// How many pieces it has.
    pub fn piece_count(&self) -> usize {
        self.0.head.roots.len()
    }

    /// All of it.
    pub async fn publication(&self, names: &NamesFile<F>) -> Result<Publication, F::Error> {
        let mut statements = Vec::new();
        for index in 0..self.piece_count() {
            statements.extend(self.piece(names, index).await?);
        }
        statements.shrink_to_fit();
        Ok(Publication { signed: self.signed().clone(), statements })
    }

    /// The statements of one piece.
    pub async fn piece(&self, names: &NamesFile<F>, index: usize) -> Result<Vec<Statement>, F::Error> {
        let names = names.piece(index).await?;
        Ok(figures::decode(&self.0.piece(index).await?, names).map_err(Damage::from)?)
    }

    /// From the root of a piece to the signed one.
    pub fn path(&self, index: usize) -> Vec<Hash> {
        merkle::path(&self.0.head.roots, index)
    }

    /// A district's total, or with `None` the system's. If there is no such district, those on either side of its place.
    pub async fn around(
        &self,
        names: &NamesFile<F>,
        district: Option<&str>,
    ) -> Result<Vec<SignedTotal>, F::Error> {
        let (place, is_there) = names.place(district).await?;
        let mut totals = Vec::new();
        for position in positions(place, is_there) {
            let (index, within) = (position / PIECE_STATEMENTS, position % PIECE_STATEMENTS);
            let piece =
                Publication { signed: self.signed().clone(), statements: self.piece(names, index).await? };
            let mut total = piece.total(within).ok_or(Damage::Short)?;
            total.path.extend(self.path(index));
            totals.push(SignedTotal { position: position as u32, ..total });
        }
        Ok(totals)
    }
}

impl<F: ReadAt> NamesFile<F> {
    /// Reads the head of a file of this size.
    pub async fn open(file: F, size: u64) -> Result<Self, F::Error> {
        Pieced::open(file, size).await.map(Self)
    }

    async fn piece(&self, index: usize) -> Result<Vec<Name>, F::Error> {
        Ok(wire::decode(&self.0.piece(index).await?).map_err(Damage::from)?)
    }

    /// The position of the first name that does not precede this one, and whether it is this one.
    async fn place(&self, wanted: Option<&str>) -> Result<(usize, bool), F::Error> {
        let index =
            self.0.head.partition_point(|first| !precedes(wanted, first.as_deref())).saturating_sub(1);
        let names = self.piece(index).await?;
        let within = names.partition_point(|name| precedes(name.as_deref(), wanted));
        Ok((
            index * PIECE_STATEMENTS + within,
            names.get(within).is_some_and(|name| name.as_deref() == wanted),
        ))
    }
}
