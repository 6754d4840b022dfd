//! The early form of a committee file, whose members have no `authority` field, not even an empty one.
//!
//! What such a committee signed can be verified, but no node runs under one. Both forms carry the same version, so
//! they are told apart by the four bytes after the first member's key. In the early form those count its workers, from 1
//! to 64. In the present one they begin with 0, or with 1 and an authority, which must not begin with three zeros. So no
//! fingerprint has two readings, and a file cannot be passed off as an early one to drop its authorities.

use super::{CommitteeFile, Member, Terms, WORKERS_MAX, Worker};
use crate::Hash;
use crate::keys::{PublicKey, Signature};
use crate::wire::{read_list, read_text};
use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};

impl Terms {
    /// Whether they are in the early form.
    pub fn is_early(&self) -> bool {
        self.members.first().is_some_and(|member| member.is_early)
    }

    /// Whether their encoding can be read in no other form than their own.
    pub(super) fn has_one_reading(&self) -> bool {
        if self.is_early() {
            return self.members.iter().all(|member| member.is_early && member.authority.is_none());
        }
        let authority = self.members.first().and_then(|member| member.authority);
        self.members.iter().all(|member| !member.is_early)
            && authority.is_none_or(|Hash([a, b, c, ..])| !counts_workers([1, a, b, c]))
    }
}

fn counts_workers(bytes: [u8; 4]) -> bool {
    (1..=WORKERS_MAX as u32).contains(&u32::from_le_bytes(bytes))
}

pub(super) fn write_members(members: &[Member], writer: &mut impl Write) -> io::Result<()> {
    (members.len() as u32).serialize(writer)?;
    members.iter().try_for_each(|member| match member.is_early {
        true => (&member.name, member.key, &member.workers).serialize(writer),
        false => member.serialize(writer),
    })
}

pub(super) fn read_members(reader: &mut impl Read) -> io::Result<Vec<Member>> {
    let mut members = Vec::<Member>::new();
    for _ in 0..u32::deserialize_reader(reader)? {
        let (name, key) = (read_text(reader)?, PublicKey::deserialize_reader(reader)?);
        let next = <[u8; 4]>::deserialize_reader(reader)?;
        let is_early = members.first().map_or(counts_workers(next), |first| first.is_early);
        let mut rest = next.chain(&mut *reader);
        let authority = if is_early { None } else { BorshDeserialize::deserialize_reader(&mut rest)? };
        members.push(Member { name, key, authority, workers: read_list::<Worker>(&mut rest)?, is_early });
    }
    Ok(members)
}

/// A committee file as text, which is the same in both forms. Only the signatures show which one it is.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Text {
    signatures: Vec<Signature>,
    terms: Terms,
}

impl From<Text> for CommitteeFile {
    fn from(Text { signatures, terms }: Text) -> Self {
        let mut early = terms.clone();
        early.members.iter_mut().for_each(|member| member.is_early = true);
        let first = early.members.first().zip(signatures.first());
        let is_early = early.has_one_reading()
            && first.is_some_and(|(member, signature)| member.key.verify(&early.fingerprint(), signature));
        Self { signatures, terms: if is_early { early } else { terms } }
    }
}
