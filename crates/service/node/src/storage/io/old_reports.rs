//! Finds the reports of wire format 3 that a data folder of format 2 still needs.
//!
//! This program cannot read those reports. If it took such a folder over, it would take them for damage, and readings
//! that were saved could be left out of their totals. So the program that stored them must finish with them first.
//!
//! The names below are those of format 2, and do not follow later formats. Nothing here writes.

use super::data_dir::list;
use anyhow::bail;
use gridsum_protocol::Interval;
use std::collections::BTreeSet;
use std::io;
use std::path::Path;

/// Refuses a folder that has such reports, and says what to do.
pub(crate) fn refuse(folder: &Path) -> anyhow::Result<()> {
    let intervals = unfinished(folder)?;
    let which = match intervals.first().zip(intervals.last()) {
        None => return Ok(()),
        Some((first, last)) if first == last => format!("interval {first}"),
        Some((first, last)) => format!("intervals {first} to {last}"),
    };
    bail!(
        "it has unfinished reports of format 3, for {which}; nothing was changed. Run the earlier gridsum on it, with \
         meters and gateways shut out, until two minutes after those totals. If the other operators have upgraded \
         already, see \"A node that was left behind\" in the changelog"
    )
}

fn unfinished(folder: &Path) -> io::Result<BTreeSet<Interval>> {
    let has_file = |path: String| folder.join(path).try_exists();
    let has_log = |path: String| list(&folder.join(path)).map(|files| !files.is_empty());
    let has_totals = |interval: Interval| has_file(format!("store/totals/{interval:016x}"));
    let mut intervals = BTreeSet::new();
    for interval in numbers(&folder.join("store"), |name| name.strip_prefix("spool-")?.parse().ok())? {
        // The write-ahead log is removed only once the totals and the list are synced. Until then either may be torn.
        let is_counted = has_totals(interval)? && !has_log(format!("store/ledger-{interval}"))?;
        let owes_stubs = has_file(format!("store/listed/{interval:016x}"))?
            && !has_file(format!("public/stubs/{interval}"))?;
        if has_log(format!("store/spool-{interval}"))? && (!is_counted || owes_stubs) {
            intervals.insert(interval);
        }
    }
    for queue in ["store/waiting", "store/unchecked"] {
        for interval in
            numbers(&folder.join(queue), |name| Some(u64::from_str_radix(name, 16).ok()? >> u16::BITS))?
        {
            if !has_totals(interval)? {
                intervals.insert(interval);
            }
        }
    }
    Ok(intervals)
}

/// The intervals that the names in a folder stand for.
fn numbers(folder: &Path, parse: fn(&str) -> Option<Interval>) -> io::Result<Vec<Interval>> {
    Ok(list(folder)?.iter().filter_map(|path| parse(path.file_name()?.to_str()?)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPOOL: &str = "store/spool-26/0000000000000000";
    const LEDGER: &str = "store/ledger-26/0000000000000000";
    const TOTALS: &str = "store/totals/000000000000001a";
    const LISTED: &str = "store/listed/000000000000001a";
    const STUBS: &str = "public/stubs/26";
    const WAITING: &str = "store/waiting/00000000001a0001";
    const UNCHECKED: &str = "store/unchecked/00000000001a0000";

    fn unfinished_with(files: &[&str]) -> Vec<Interval> {
        let folder = tempfile::tempdir().unwrap();
        for path in files.iter().map(|file| folder.path().join(file)) {
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, "").unwrap();
        }
        Vec::from_iter(unfinished(folder.path()).unwrap())
    }

    #[test]
    fn reports_are_needed_until_their_totals_list_and_stubs_are_stored() {
        let cases: [&[&str]; 6] = [
            &[SPOOL, LEDGER],
            &[SPOOL],
            &[SPOOL, LEDGER, TOTALS, LISTED, STUBS],
            &[SPOOL, TOTALS, LISTED],
            &[WAITING],
            &[UNCHECKED],
        ];
        cases.iter().for_each(|files| assert_eq!(unfinished_with(files), [26], "{files:?}"));
    }

    #[test]
    fn an_empty_round_and_what_only_waits_to_be_pruned_hold_up_no_upgrade() {
        let cases: [&[&str]; 5] = [
            &[],
            &[LEDGER],
            &[SPOOL, TOTALS],
            &[SPOOL, TOTALS, LISTED, STUBS],
            &[WAITING, UNCHECKED, TOTALS],
        ];
        cases.iter().for_each(|files| assert!(unfinished_with(files).is_empty(), "{files:?}"));
    }
}
