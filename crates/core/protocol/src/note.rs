//! The note: how a meter on a thin link learns that its report is saved, in an eighth of a receipt's bytes.
//!
//! Each operator that acks the report gives the relay a tag, under the key that it shares with the meter. So a relay cannot
//! forge a note. Nor can a meter prove anything with one, which is why it fetches the receipt later.

use crate::{Operator, Threshold};
use alloc::vec;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize, io};

/// How many notes of any kind a meter reads for one request. A liar could guess at tags with more.
pub const NOTES_MAX: u8 = 4;

/// An operator's ack, which only the meter can check: see [`crate::ticket::TicketKey::saved_tag`]. Its word that it merely holds
/// the report has the same form.
///
/// Six bytes could be guessed in time, so a meter reads only a few notes for each request that it has sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SavedTag(pub [u8; 6]);

/// An operator's word that a gateway has brought it the report: see [`crate::ticket::TicketKey::upload_tag`].
///
/// It is short because a meter reads one set of them for each request, and makes only a few requests.
pub type UploadTag = [u8; 3];

/// For each operator in order, its tag or else zeros. There is no count: the tags fill the rest of the datagram.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Note(Vec<u8>);

const TAG_BYTES: usize = size_of::<SavedTag>();
/// The largest committee.
const TAGS_MAX: usize = 10;

impl Note {
    /// A note without any tag.
    pub fn new(threshold: Threshold) -> Self {
        Self(vec![0; threshold.size() * TAG_BYTES])
    }

    /// Puts in an operator's tag.
    pub fn set(&mut self, operator: Operator, tag: SavedTag) {
        if let Some(place) = self.0.as_chunks_mut().0.get_mut(operator.index()) {
            *place = tag.0;
        }
    }

    /// What stands in an operator's place.
    pub fn tag(&self, operator: Operator) -> Option<SavedTag> {
        self.0.as_chunks().0.get(operator.index()).copied().map(SavedTag)
    }
}

impl BorshSerialize for Note {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.0)
    }
}

impl BorshDeserialize for Note {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = vec![0; TAGS_MAX * TAG_BYTES];
        let length = reader.read(&mut bytes)?;
        bytes.truncate(length);
        length.is_multiple_of(TAG_BYTES).then_some(Self(bytes)).ok_or(io::ErrorKind::InvalidData.into())
    }
}
