//! The ticket keys of seats that a worker has dropped.
//!
//! Where lists are private, a meter learns that its reading was not counted only by showing a good ticket. And a meter on
//! a thin link asks for its verdict only after a notice that its key authenticates. So the keys are kept for as long as the lists. They open no reading, and are good for no later interval.

use crate::storage::io::state_file::StateFile;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_aggregator::Seat;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Hash, Interval, MeterId, wire};
use parking_lot::RwLock;
use std::collections::BTreeMap;
use std::fs;
use std::ops::Bound::{Excluded, Unbounded};
use std::path::Path;

const FOLDER: &str = "tickets";

/// By the first interval for which they were no longer good.
#[derive(Default)]
pub(crate) struct RetiredTickets(RwLock<BTreeMap<Interval, Keys>>);

/// Those that one seat had, and the next lacks.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Keys {
    epoch: u32,
    /// In order of meter.
    by_meter: Vec<(MeterId, TicketKey)>,
}

impl Keys {
    pub fn of(seat: &Seat, next: Option<&Seat>) -> Self {
        let key_in = |seat: &Seat, meter| seat.keyring.ticket_key(seat.roster.slot(meter)?);
        let all = seat.former.as_deref().into_iter().chain([seat]).flat_map(|seat| {
            let rows = seat.roster.meters().iter().zip(0..);
            rows.filter_map(|(row, slot)| Some((row.meter, seat.keyring.ticket_key(slot)?)))
        });
        let ended = all.filter(|(meter, key)| next.and_then(|next| key_in(next, *meter)) != Some(*key));
        let mut by_meter = Vec::from_iter(ended);
        by_meter.sort_unstable_by_key(|(meter, _)| *meter);
        by_meter.shrink_to_fit();
        Self { epoch: seat.committee.terms().epoch, by_meter }
    }

    fn of_meter(&self, meter: MeterId) -> impl Iterator<Item = TicketKey> {
        let from = &self.by_meter[self.by_meter.partition_point(|(it, _)| *it < meter)..];
        from.iter().take_while(move |(it, _)| *it == meter).map(|(_, key)| *key)
    }

    fn checksum(&self, until: Interval) -> Hash {
        wire::digest("gridsum/1 retired tickets", &(until, self))
    }
}

impl RetiredTickets {
    /// One of a meter's keys that was good in this interval, or later in its epoch.
    pub fn find(
        &self,
        (epoch, interval): (u32, Interval),
        meter: MeterId,
        fits: impl Fn(&TicketKey) -> bool,
    ) -> Option<TicketKey> {
        let all = self.0.read();
        let later = all.range((Excluded(interval), Unbounded)).map(|(_, keys)| keys);
        later.take_while(|keys| keys.epoch == epoch).find_map(|keys| keys.of_meter(meter).find(&fits))
    }

    /// They are used even if they cannot be written.
    pub fn keep(&self, data_dir: &Path, until: Interval, keys: Keys) -> std::io::Result<()> {
        // After a restart, a seat may be dropped again before it has all its pads.
        if keys.by_meter.len() <= self.0.read().get(&until).map_or(0, |kept| kept.by_meter.len()) {
            return Ok(());
        }
        let (folder, bytes) = (data_dir.join(FOLDER), wire::encode_versioned(&(keys.checksum(until), &keys)));
        self.0.write().insert(until, keys);
        fs::create_dir_all(&folder)?;
        StateFile(&folder.join(until.to_string())).replace(&bytes)
    }

    /// Takes those that are on disk, and removes any file that is damaged.
    pub fn load(&self, data_dir: &Path) -> std::io::Result<()> {
        for path in crate::storage::io::data_dir::list(&data_dir.join(FOLDER))? {
            let until = path.file_name().and_then(|name| name.to_str()?.parse().ok());
            let read = wire::decode_versioned::<(Hash, Keys)>(&fs::read(&path)?).ok();
            match until.zip(read).filter(|(until, (checksum, keys))| keys.checksum(*until) == *checksum) {
                Some((until, (_, keys))) => drop(self.0.write().insert(until, keys)),
                None => fs::remove_file(path)?,
            }
        }
        Ok(())
    }

    /// Erases the oldest, once the list of their last interval is gone.
    pub fn prune(&self, data_dir: &Path, is_pruned: impl Fn(Interval) -> bool) -> anyhow::Result<()> {
        let oldest = self.0.read().keys().next().copied();
        let Some(until) = oldest.filter(|until| is_pruned(until.saturating_sub(1))) else { return Ok(()) };
        self.0.write().remove(&until);
        gridsum_ceremony::files::erase(&data_dir.join(FOLDER).join(until.to_string()))
    }
}
