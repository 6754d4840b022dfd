//! The file `power-failures.json`, by which a failure that the meter counts while this program restarts is noticed.

use gridsum_meter::Meter;
use gridsum_meter::home::{Home, HomeError, Records, store};
use gridsum_protocol::UnixMs;
use serde::{Deserialize, Serialize};
use std::borrow::BorrowMut;

const NAME: &str = "power-failures.json";

/// How many power failures a meter has counted, and how many long ones, if it says.
pub(crate) type Counts = [Option<u64>; 2];

#[derive(Serialize, Deserialize)]
struct Stored {
    counts: Counts,
}

/// Whether a count that was known has changed.
pub(crate) fn differ(known: Counts, counts: Counts) -> bool {
    known.into_iter().zip(counts).any(|(known, count)| known.zip(count).is_some_and(|(a, b)| a != b))
}

/// Tells the meter of an interruption unless the stored counts are the same, and only then stores these.
pub(crate) fn note<M: BorrowMut<Meter<Records>>>(
    home: &Home<M>,
    counts: Counts,
    now: UnixMs,
) -> Result<(), HomeError> {
    let path = home.folder().join(NAME);
    let stored = store::read::<Stored>(&path);
    // A count that is away for now may come back higher.
    let known = stored.as_ref().ok().and_then(Option::as_ref).map_or([None; 2], |it| it.counts);
    let counts = [0, 1].map(|index| counts[index].or(known[index]));
    let has_failed = match stored {
        Ok(Some(stored)) if stored.counts == counts => return Ok(()),
        Ok(stored) => stored.is_some_and(|stored| differ(stored.counts, counts)),
        Err(_) => true,
    };
    if has_failed {
        home.with(|meter| meter.interrupt(now))?;
    }
    if let Err(error) = store::replace(&path, &Stored { counts }) {
        tracing::warn!(
            "cannot keep the count of power failures, so a restart may cost its interval: {error}"
        );
    }
    Ok(())
}
