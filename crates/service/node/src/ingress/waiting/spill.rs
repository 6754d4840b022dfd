//! Where unchecked reports go when they come faster than their meters' pads are derived, and doubtful ones once their
//! meters cannot send them again.
//!
//! Anyone can send these, so they get only the room that no round needs. They are read back as their pads come, and each
//! file is removed once it has been checked.

use super::{WaitingReport, file_interval, file_name};
use crate::Runtime;
use crate::storage::{IntervalStore, StoreError};
use gridsum_protocol::Interval;

/// The reports in one file.
pub(super) const FILE_REPORTS: usize = 16_384;
/// The most files, over all intervals. That is what a link of a gigabit brings in 50 s, in which eight cores derive the
/// pads of two million meters.
const FILES_MAX: usize = 512;

pub(super) struct Spill<E> {
    files: IntervalStore<E>,
    /// The file that is being checked, with those of its reports that have not been.
    open: Option<(u64, std::vec::IntoIter<WaitingReport>)>,
}

impl<E: Runtime> Spill<E> {
    /// Finds what an earlier run has left, and returns the intervals that it is for.
    pub async fn open(context: E, folder: &'static str) -> Result<(Self, Vec<Interval>), StoreError> {
        let files = IntervalStore::open(context, folder).await?;
        let names = files.scan().await?;
        for torn in names.iter().filter(|name| !files.has(**name)) {
            files.remove(*torn).await?;
        }
        Ok((Self { files, open: None }, names.into_iter().map(file_interval).collect()))
    }

    pub fn has(&self, interval: Interval) -> bool {
        self.names(interval).is_some()
    }

    pub fn is_full(&self) -> bool {
        self.files.index(|names| names.len() >= FILES_MAX)
    }

    /// Adds a file, and returns whether there was a name for it.
    pub async fn put(&self, interval: Interval, reports: &Vec<WaitingReport>) -> Result<bool, StoreError> {
        let name =
            self.names(interval).map_or(file_name(interval, 0), |(_, newest)| newest.saturating_add(1));
        if file_interval(name) != interval {
            return Ok(false);
        }
        if let Err(error) = self.files.put(name, reports).await {
            let _ = self.files.remove(name).await;
            return Err(error);
        }
        Ok(true)
    }

    /// Hands over the reports of an interval's oldest file, until `take` says that it wants no more. Returns whether
    /// there was a file, and more are still wanted.
    pub async fn take(
        &mut self,
        interval: Interval,
        mut take: impl FnMut(WaitingReport) -> bool,
    ) -> Result<bool, StoreError> {
        let Some((oldest, _)) = self.names(interval) else { return Ok(false) };
        let mut reports = match self.open.take() {
            Some((name, reports)) if name == oldest => reports,
            _ => self.files.get::<Vec<_>>(oldest).await?.unwrap_or_default().into_iter(),
        };
        let wants_more = reports.all(&mut take);
        match reports.len() {
            0 => self.files.remove(oldest).await?,
            _ => self.open = Some((oldest, reports)),
        }
        Ok(wants_more)
    }

    /// Removes all of an interval's files.
    pub async fn clear(&mut self, interval: Interval) -> Result<(), StoreError> {
        self.open.take_if(|(name, _)| file_interval(*name) == interval);
        self.files.remove_if(|name| file_interval(name) == interval).await
    }

    /// The names of an interval's oldest and newest files.
    fn names(&self, interval: Interval) -> Option<(u64, u64)> {
        self.files.index(|names| {
            let names = names.range(file_name(interval, 0)..=file_name(interval, u16::MAX));
            names.clone().next().copied().zip(names.last().copied())
        })
    }
}
