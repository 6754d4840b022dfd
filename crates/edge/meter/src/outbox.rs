//! The meter's memory: every reading that it has signed, and every receipt that it has earned.
//!
//! `readings/K.json` is written once, before the report leaves, and never moved or changed. So a reboot resends the
//! same bytes, and not even two processes can sign two readings for interval `K`. A reading waits for as long as
//! there is no `receipts/K.json`.

use crate::store::{self, StoreError};
use crate::{Dealer, Identity, OutOfRange, Recipient};
use gridsum_protocol::committee::{Committee, CommitteeError};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::report::Report;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Hash, Interval, UnixMs};
use serde::{Deserialize, Serialize};
use std::ops::RangeBounds;
use std::path::{Path, PathBuf};

/// One meter's readings and receipts, on disk.
pub struct Outbox {
    readings: PathBuf,
    receipts: PathBuf,
    dealer: Dealer,
    keyset: Hash,
}

impl Outbox {
    /// Opens the outbox in a meter's folder.
    pub fn open(folder: &Path, identity: &Identity, committee: &Committee) -> Result<Self, OutboxError> {
        let (readings, receipts) = (folder.join("readings"), folder.join("receipts"));
        store::create_folder(&readings)?;
        store::create_folder(&receipts)?;
        let dealer = identity.dealer(&Recipient::new(committee.terms())?);
        Ok(Self { readings, receipts, dealer, keyset: committee.keyset() })
    }

    /// Signs a reading and makes it durable. Posting the same reading again returns the first posting.
    pub fn post(&self, interval: Interval, wh: i64, now: UnixMs) -> Result<Posted, OutboxError> {
        let report = self.dealer.report(interval, wh)?.bytes().to_vec();
        let entry = Entry { wh, first_sent_ms: now, keyset: self.keyset, report };
        store::create(&file(&self.readings, interval), &entry)?;
        let stored = self.entry(interval)?;
        if stored.wh != wh {
            return Err(OutboxError::SecondReading(interval));
        }
        self.unpack(interval, stored)
    }

    /// The report that was posted for an interval.
    pub fn posted(&self, interval: Interval) -> Result<Posted, OutboxError> {
        self.unpack(interval, self.entry(interval)?)
    }

    /// The reading that was posted for an interval, in Wh.
    pub fn reading(&self, interval: Interval) -> Result<i64, OutboxError> {
        Ok(self.entry(interval)?.wh)
    }

    /// The intervals in `range` that have a reading but no receipt, oldest first.
    pub fn waiting(&self, range: impl RangeBounds<Interval>) -> Result<Vec<Interval>, StoreError> {
        let mut waiting = Vec::new();
        for entry in self.readings.read_dir().map_err(StoreError::at(&self.readings))? {
            let name = entry.map_err(StoreError::at(&self.readings))?.file_name();
            let interval = name.to_str().and_then(|name| name.strip_suffix(".json")?.parse().ok());
            waiting.extend(interval.filter(|&k| range.contains(&k) && !self.receipt_path(k).exists()));
        }
        waiting.sort_unstable();
        Ok(waiting)
    }

    /// Keeps a receipt, which the caller has verified. Its reading then no longer waits.
    pub fn keep(&self, receipt: &Receipt) -> Result<(), StoreError> {
        store::replace(&self.receipt_path(receipt.interval), receipt)
    }

    /// The receipt for an interval, if there is one.
    pub fn receipt(&self, interval: Interval) -> Result<Option<Receipt>, StoreError> {
        store::read(&self.receipt_path(interval))
    }

    /// Where an interval's receipt is kept.
    pub fn receipt_path(&self, interval: Interval) -> PathBuf {
        file(&self.receipts, interval)
    }

    fn entry(&self, interval: Interval) -> Result<Entry, OutboxError> {
        store::read(&file(&self.readings, interval))?.ok_or(OutboxError::NoReading(interval))
    }

    fn unpack(&self, interval: Interval, entry: Entry) -> Result<Posted, OutboxError> {
        let report = if entry.keyset == self.keyset {
            Report::decode(entry.report.into())
                .map_err(|_| StoreError::Damaged(file(&self.readings, interval)))?
        } else {
            // The committee changed while this waited. Only one is in charge of an interval, so at most one of
            // the two reports can count, and both hold the same reading.
            self.dealer.report(interval, entry.wh)?
        };
        Ok(Posted {
            report,
            ticket_keys: self.dealer.ticket_keys().into(),
            first_sent_ms: entry.first_sent_ms,
        })
    }
}

/// A report that is safely on disk, and may be sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Posted {
    /// The report.
    pub report: Report,
    /// What its tickets are made with, for each operator in turn.
    pub ticket_keys: Box<[TicketKey]>,
    /// When it was posted.
    pub first_sent_ms: UnixMs,
}

impl Posted {
    /// The report with its tickets.
    pub fn parcel(&self) -> Parcel {
        Parcel::new(&self.report, &self.ticket_keys)
    }
}

#[derive(Serialize, Deserialize)]
struct Entry {
    wh: i64,
    first_sent_ms: UnixMs,
    keyset: Hash,
    /// Kept, though it could be made again, because another version of the program might make other bytes.
    #[serde(with = "hex")]
    report: Vec<u8>,
}

fn file(folder: &Path, interval: Interval) -> PathBuf {
    folder.join(format!("{interval}.json"))
}

/// Why the outbox refuses, or fails.
#[derive(Debug, thiserror::Error)]
pub enum OutboxError {
    /// Signing it would put the first reading at risk.
    #[error("this meter has already signed a different reading for interval {0}, and will not sign a second")]
    SecondReading(Interval),
    /// The class does not allow it.
    #[error(transparent)]
    OutOfRange(#[from] OutOfRange),
    /// Nothing was posted.
    #[error("this meter has no reading for interval {0}")]
    NoReading(Interval),
    /// The committee's keys are unusable.
    #[error(transparent)]
    Committee(#[from] CommitteeError),
    /// The disk failed.
    #[error(transparent)]
    Store(#[from] StoreError),
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MeterSecret;
    use gridsum_protocol::Threshold;
    use gridsum_protocol::rehearsal::Rehearsal;
    use gridsum_protocol::roster::Class;

    struct Home {
        folder: tempfile::TempDir,
        committee: Committee,
    }

    impl Home {
        fn new() -> Self {
            let folder = tempfile::tempdir().unwrap();
            let secret = MeterSecret::random(&mut rand::rng());
            let identity = Identity { meter: 7, district: "North".into(), class: Class::Household, secret };
            identity.establish(folder.path()).unwrap();
            Self { folder, committee: committee() }
        }

        fn boot(&self) -> Outbox {
            let folder = self.folder.path();
            Outbox::open(folder, &Identity::load(folder).unwrap(), &self.committee).unwrap()
        }
    }

    fn committee() -> Committee {
        let nowhere = |_, _| Default::default();
        Rehearsal::new(Threshold::new(4).unwrap(), 1, Hash::default(), nowhere, &mut rand::rng())
            .sign()
            .unwrap()
    }

    #[test]
    fn a_reboot_resends_the_same_bytes_with_the_first_time() {
        let home = Home::new();
        let first = home.boot().post(3, -120, 1000).unwrap();
        assert_eq!(home.boot().waiting(..).unwrap(), [3]);
        assert_eq!(home.boot().posted(3).unwrap(), first);
        assert_eq!(home.boot().post(3, -120, 9000).unwrap(), first);
    }

    #[test]
    fn a_receipt_ends_the_wait_but_not_the_refusal_of_a_second_reading() {
        let home = Home::new();
        let report = home.boot().post(3, 100, 0).unwrap().report.id();
        let receipt = Receipt { epoch: 0, meter: 7, interval: 3, report, placements: Vec::new() };
        home.boot().keep(&receipt).unwrap();
        let outbox = home.boot();
        assert_eq!((outbox.waiting(..).unwrap(), outbox.receipt(3).unwrap()), (vec![], Some(receipt)));
        assert!(matches!(outbox.post(3, 101, 0), Err(OutboxError::SecondReading(3))));
    }

    #[test]
    fn a_reading_outside_the_class_leaves_no_trace() {
        let home = Home::new();
        assert!(matches!(home.boot().post(3, 32_768, 0), Err(OutboxError::OutOfRange(_))));
        assert!(home.boot().post(3, 32_767, 0).is_ok());
    }

    #[test]
    fn of_many_racing_readings_one_is_signed() {
        let home = &Home::new();
        let won = std::thread::scope(|scope| {
            let racers: Vec<_> = (0..8).map(|wh| scope.spawn(move || home.boot().post(3, wh, 0))).collect();
            racers.into_iter().filter_map(|racer| racer.join().unwrap().ok()).count()
        });
        assert_eq!(won, 1);
    }

    #[test]
    fn a_damaged_entry_blocks_its_interval_and_no_other() {
        let home = Home::new();
        let outbox = home.boot();
        std::fs::write(home.folder.path().join("readings/3.json"), "{\"version\": 2, \"wh").unwrap();
        std::fs::write(home.folder.path().join("readings/9.json.Abc.draft"), "half of a write").unwrap();
        assert!(matches!(outbox.post(3, 1, 0), Err(OutboxError::Store(StoreError::Damaged(_)))));
        assert!(outbox.post(4, 1, 0).is_ok());
        assert_eq!(outbox.waiting(4..).unwrap(), [4]);
    }

    #[test]
    fn a_waiting_reading_is_dealt_anew_to_a_new_committee() {
        let mut home = Home::new();
        let before = home.boot().post(3, 100, 1000).unwrap();
        home.committee = committee();
        let after = home.boot().posted(3).unwrap();
        assert!(after.report != before.report && after.first_sent_ms == 1000);
        assert!(matches!(home.boot().post(3, 101, 0), Err(OutboxError::SecondReading(3))));
    }
}
