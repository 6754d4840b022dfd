//! Fetching no more than the districts that are to be printed, each by its own proof.
//!
//! What comes from here is verified, but may have only those districts' statements, and so cannot be verified again.

use futures::{Stream, StreamExt, stream};
use gridsum_client::reader::{NoTotals, Reader, Which};
use gridsum_protocol::Interval;
use gridsum_protocol::totals::Publication;
use gridsum_sheet::composed;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

/// For more districts than this, whole intervals are fetched. A proof is as long as ten statements.
const DISTRICTS_MAX: usize = 32;
/// So many intervals' proofs are held at a time.
const BLOCK_INTERVALS: usize = 3000;
/// So many whole intervals are asked for at once, which hides the round trips.
const IN_FLIGHT: usize = 8;

/// As [`Reader::publication`], with at least these districts. With none named, it has all.
pub async fn one(
    reader: &Reader,
    names: &[String],
    which: Which,
    wait: Duration,
) -> Result<Publication, NoTotals> {
    if (1..=DISTRICTS_MAX).contains(&names.len()) {
        let interval = reader.published(which, wait).await?;
        if let Some(totals) = proved(reader, names, interval..interval + 1).await.remove(&interval) {
            return Ok(totals);
        }
    }
    reader.publication(which, wait).await
}

/// The same for each of these intervals.
pub fn each<'a>(
    reader: &'a Reader,
    names: &'a [String],
    intervals: Range<Interval>,
) -> impl Stream<Item = (Interval, Result<Publication, NoTotals>)> + 'a {
    let end = intervals.end;
    let of_block = move |start: Interval| async move {
        let block = start..end.min(start + BLOCK_INTERVALS as Interval);
        let mut proved = proved(reader, names, block.clone()).await;
        stream::iter(block.map(move |interval| (interval, proved.remove(&interval))))
    };
    let or_whole = move |(interval, proved)| async move {
        match proved {
            Some(totals) => (interval, Ok(totals)),
            None => (interval, reader.publication(Which::Interval(interval), Duration::ZERO).await),
        }
    };
    stream::iter(intervals.step_by(BLOCK_INTERVALS))
        .then(of_block)
        .flatten()
        .map(or_whole)
        .buffered(IN_FLIGHT)
}

/// Those of the intervals for which each of the districts is proved, or proved not to exist.
async fn proved(
    reader: &Reader,
    names: &[String],
    intervals: Range<Interval>,
) -> BTreeMap<Interval, Publication> {
    if !(1..=DISTRICTS_MAX).contains(&names.len()) {
        return BTreeMap::new();
    }
    let (mut by_name, mut last) = (BTreeMap::new(), None);
    for name in BTreeSet::from_iter(names) {
        by_name.insert(name.clone(), reader.excerpts(name, intervals.clone()).await);
    }
    // A name that is nowhere is mistyped, or has its accents in another form. One whole interval shows which.
    let nowhere =
        by_name.iter().filter(|(_, found)| !found.is_empty() && found.values().all(|it| it.1.is_none()));
    let mut spellings = BTreeSet::from_iter(nowhere.map(|(name, _)| composed(name).to_string()));
    if !spellings.is_empty() {
        let newest =
            by_name.values().flat_map(|found| found.keys()).max().copied().unwrap_or(intervals.start);
        last = reader.publication(Which::Interval(newest), Duration::ZERO).await.ok();
        let known = last.iter().flat_map(Publication::districts).flat_map(|it| &it.district);
        spellings.extend(Vec::from_iter(known.filter(|it| spellings.contains(&*composed(it))).cloned()));
    }
    spellings.retain(|name| !by_name.contains_key(name));
    for name in spellings {
        by_name.insert(name.clone(), reader.excerpts(&name, intervals.clone()).await);
    }
    let join = |interval| {
        let proofs = by_name.values_mut().map(|found| found.remove(&interval)).collect::<Option<Vec<_>>>()?;
        let signed = proofs.first()?.0.clone();
        let agree = proofs.iter().all(|(other, _)| other.summary == signed.summary);
        agree.then(|| Publication { signed, statements: proofs.into_iter().filter_map(|it| it.1).collect() })
    };
    intervals.filter_map(join).chain(last).map(|totals| (totals.interval(), totals)).collect()
}
