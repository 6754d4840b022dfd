//! Custody: an operator's word that a report is on its disk and will be judged, given before it is verified.
//!
//! In a backlog no receipt comes, and a meter could not otherwise tell a busy committee from a relay that has dropped its
//! report. Once a quorum have custody, `f + 1` honest operators do, so another copy would add nothing.
//!
//! **Custody is no ack.** The report may yet prove invalid, so a meter never shows it as saved.

use crate::ticket::TicketKey;
use crate::{Operator, OperatorSet, ReportId};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize, io};

/// The length to which an envelope for a receipt is padded, with its CoAP. Seven operators' four notes and a usual receipt fit
/// in that, and it still passes a modem whose packets have 512 bytes.
pub const PADDED_BYTES: usize = 465;

/// Shows a relay that the meter itself asks for custody: see [`TicketKey::custody_ticket`].
pub type CustodyTicket = [u8; 4];

/// What an operator says of itself beside its custody. One operator may lie, so only what `f + 1` say is believed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outlook {
    /// About how long its ack will take, up to [`Self::BACKLOG_S_MAX`], or that it is [crowded](crate::crowding).
    pub backlog_s: u8,
    /// Its clock has passed the interval's opening by at least so many seconds.
    pub second: u8,
    /// The successor of the report's committee is announced, and has not been handed over to.
    pub is_announced: bool,
    /// The report's committee has handed over.
    pub is_handed_over: bool,
}

impl Outlook {
    /// It stands for any longer backlog too.
    pub const BACKLOG_S_MAX: u8 = 63;

    fn said(self) -> [u8; 2] {
        let news = u8::from(self.is_announced) << 6 | u8::from(self.is_handed_over) << 7;
        [self.backlog_s.min(Self::BACKLOG_S_MAX) | news, self.second]
    }
}

/// One operator's custody of one report, which only the meter can check.
///
/// Five bytes could be guessed in time, so a meter reads only [`crate::note::NOTES_MAX`] notes for each request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CustodyTag {
    /// The outlook.
    pub said: [u8; 2],
    /// See [`TicketKey::custody_mac`].
    pub mac: [u8; 5],
}

impl CustodyTag {
    /// The tag of the operator that shares this key with the meter.
    pub fn new(key: &TicketKey, id: &ReportId, outlook: Outlook) -> Self {
        let said = outlook.said();
        Self { said, mac: key.custody_mac(id, said) }
    }

    /// The same for many reports, side by side.
    pub fn all(reports: &[(TicketKey, &ReportId)], outlook: Outlook) -> impl Iterator<Item = Self> {
        let said = outlook.said();
        TicketKey::custody_macs(reports, said).map(move |mac| Self { said, mac })
    }

    /// What it says, if it is that operator's for this report.
    pub fn verify(&self, key: &TicketKey, id: &ReportId) -> Option<Outlook> {
        let [state, second] = self.said;
        (self.mac == key.custody_mac(id, self.said)).then_some(Outlook {
            backlog_s: state & Outlook::BACKLOG_S_MAX,
            second,
            is_announced: state >> 6 & 1 == 1,
            is_handed_over: state >> 7 == 1,
        })
    }
}

/// The tags that have reached a relay since its last note for the request: `operators: u16 || their tags, in order`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CustodyNote {
    operators: OperatorSet,
    tags: Vec<CustodyTag>,
}

impl CustodyNote {
    /// A note with the tags of these operators.
    pub fn new(operators: OperatorSet, tag: impl FnMut(Operator) -> CustodyTag) -> Self {
        Self { operators, tags: operators.iter().map(tag).collect() }
    }

    /// Its tags. A relay cannot check them, so any may be junk.
    pub fn tags(&self) -> impl Iterator<Item = (Operator, &CustodyTag)> {
        self.operators.iter().zip(&self.tags)
    }
}

impl BorshSerialize for CustodyNote {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.operators.0.serialize(writer)?;
        self.tags.iter().try_for_each(|tag| tag.serialize(writer))
    }
}

impl BorshDeserialize for CustodyNote {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let operators = OperatorSet(u16::deserialize_reader(reader)?);
        let mut tags = alloc::vec![CustodyTag::default(); operators.len()];
        for tag in &mut tags {
            reader.read_exact(&mut tag.said)?;
            reader.read_exact(&mut tag.mac)?;
        }
        Ok(Self { operators, tags })
    }
}
