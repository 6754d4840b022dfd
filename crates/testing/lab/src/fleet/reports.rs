//! Making every report before time zero. One takes far longer than a burst has for it.

use crate::cache::Cache;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use gridsum_fixtures::{BATCH_METERS, Flaw, Maker, Reading, Signed};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::report::Report;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Hash, OperatorSet, wire};
use rayon::prelude::*;
use std::fs::{self, File};
use std::io::Write;

/// Each reading's report.
pub(super) fn prepare(
    readings: &[Reading],
    maker: &Maker,
    cache: Option<(&Cache, &str)>,
) -> Result<Vec<Signed>> {
    let Some((cache, kind)) = cache else {
        return split(make(readings, maker)?, readings.len());
    };
    let path = cache.entry(kind, digest(readings, maker)?, |draft| {
        let mut file = File::create(draft)?;
        make(readings, maker)?.iter().try_for_each(|run| file.write_all(run))?;
        Ok(file.sync_all()?)
    })?;
    let read = || split(vec![fs::read(&path)?], readings.len());
    read().with_context(|| format!("cannot use {}; delete it", path.display()))
}

/// Returns runs of reports, each behind a length and its meter's ticket keys.
fn make(readings: &[Reading], maker: &Maker) -> Result<Vec<Vec<u8>>> {
    tracing::info!("making {} reports, each with its proof", readings.len());
    let run = readings.len().div_ceil(4 * rayon::current_num_threads()).clamp(1, BATCH_METERS);
    readings.par_chunks(run).map(|readings| maker.run(readings)).collect()
}

fn split(runs: Vec<Vec<u8>>, count: usize) -> Result<Vec<Signed>> {
    let mut reports = Vec::with_capacity(count);
    for mut run in runs.into_iter().map(Bytes::from) {
        while let Some(&length) = run.first_chunk() {
            let end = 2 + usize::from(u16::from_le_bytes(length));
            ensure!(end <= run.len(), "a report is cut short");
            reports.push(run.split_to(end).slice(2..));
        }
    }
    ensure!(reports.len() == count, "there are {} reports, not {count}", reports.len());
    let read = |bytes: Bytes| {
        let mut rest = &bytes[..];
        let keys: Box<[TicketKey]> = wire::take(&mut rest)?;
        Ok(Signed { parcel: Parcel::new(&Report::decode(bytes.slice_ref(rest))?, &keys), keys })
    };
    reports.into_par_iter().map(read).collect()
}

/// Names the reports. It covers a real one, so a change to how reports are made cannot leave stale ones in use.
fn digest(readings: &[Reading], maker: &Maker) -> Result<Hash> {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&maker.run(&readings[..readings.len().min(1)])?);
    for &Reading { meter, class, interval, wh, flaw } in readings {
        let flaw = match flaw {
            Flaw::None => (0u8, OperatorSet::default()),
            Flaw::BadShare(victims) => (1, victims),
            Flaw::Forged => (2, OperatorSet::default()),
            Flaw::BadProof => (3, OperatorSet::default()),
            Flaw::BadSignature => (4, OperatorSet::default()),
            Flaw::Aimed(dupes) => (5, dupes),
        };
        hasher.update(&wire::encode(&(meter, class, interval, wh, flaw)));
    }
    Ok(Hash(hasher.finalize().into()))
}
