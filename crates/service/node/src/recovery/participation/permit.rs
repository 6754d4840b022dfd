//! Whether the anchor may vouch for a machine that takes this one's place. `recovery::anchoring::permit` has the rules.
//!
//! It is kept only in the record's copy, since after a boot the worker is in doubt anyway.

use super::Participation;
use crate::storage::StoreError;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::UnixMs;
use std::io;

/// A moment by the machine's uptime and by the time of day. The first stands still in a snapshot, and the second can step.
type Moment = [u64; 2];

/// If the anchor may vouch: when a process that had checked the anchor was last known to run.
///
/// It ends the copy, and takes no bytes if there is none. So copies from before there were anchors still open.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Permit(Option<Moment>);

impl Permit {
    /// Any earlier boot may have given one.
    pub const AFTER_BOOT: Self = Self(Some([0; 2]));
}

impl BorshSerialize for Permit {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.map_or(Ok(()), |moment| moment.serialize(writer))
    }
}

impl BorshDeserialize for Permit {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut rest = Vec::new();
        reader.read_to_end(&mut rest)?;
        Ok(Self((!rest.is_empty()).then(|| borsh::from_slice(&rest)).transpose()?))
    }
}

impl Participation {
    pub(crate) fn has_permitted(&self) -> bool {
        self.shared.known.lock().assurance.permit.0.is_some()
    }

    /// For how long no process had run when this one started, `running_ms` ago. `None` if no permit is out.
    pub(crate) fn unattended_ms(&self, monotonic_ms: u64, now: UnixMs, running_ms: u64) -> Option<u64> {
        let last = self.shared.known.lock().assurance.permit.0?;
        let start = [self.uptime_ms(monotonic_ms), now].map(|ms| ms.saturating_sub(running_ms));
        Some(start[0].abs_diff(last[0]).max(start[1].abs_diff(last[1])))
    }

    /// Notes that the anchor may vouch from now on. This takes no sync, and nor does what follows.
    pub(crate) async fn permit(&self, monotonic_ms: u64, now: UnixMs) -> Result<(), StoreError> {
        let moment = [self.uptime_ms(monotonic_ms), now];
        self.change(|it| it.assurance.permit = Permit(Some(moment))).await
    }

    /// Notes that this process still runs, if a permit is out.
    pub(crate) async fn attend(&self, monotonic_ms: u64, now: UnixMs) -> Result<(), StoreError> {
        let moment = [self.uptime_ms(monotonic_ms), now];
        self.change(|it| it.assurance.permit.0 = it.assurance.permit.0.and(Some(moment))).await
    }

    pub(crate) async fn withdraw_permit(&self) -> Result<(), StoreError> {
        self.change(|it| it.assurance.permit = Permit(None)).await
    }

    /// Puts the record in doubt as if the machine had booted when this process started, `running_ms` ago.
    ///
    /// That ends a first start, unless no process has had a life yet, and so none has said anything.
    pub(crate) async fn count_as_boot(&self, monotonic_ms: u64, running_ms: u64) -> Result<(), StoreError> {
        let start = Some(self.uptime_ms(monotonic_ms).saturating_sub(running_ms));
        self.change(|it| {
            it.assurance.since = start.max(it.assurance.since);
            if it.assurance.is_first_start && !it.assurance.needs_life {
                it.assurance.is_first_start = false;
                it.assurance.approved.earlier_end = Some(0);
            }
            it.assurance.standings.clear();
            it.assurance.rejoined_ahead = Default::default();
        })
        .await
    }
}
