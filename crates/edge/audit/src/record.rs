//! An auditor's record: one signed line of JSON for each interval, in a file for each month of UTC.
//!
//! A line names its deployment and its interval, so none can be moved, and one that is taken out leaves a gap.
//! An interval gets a further line when evidence comes after its audit.

use crate::{Conclusion, Offence};
use anyhow::{Context, ensure};
use borsh::BorshSerialize;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::evidence::Culprit;
use gridsum_protocol::keys::{PublicKey, Signature, SigningKey};
use gridsum_protocol::row::utc;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Hash, Interval, UnixMs, wire};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

const VERSION: u8 = 1;
/// A line keeps so many findings, and so many offences of meters. It keeps all those of operators.
const FINDINGS_MAX: usize = 10;
const OFFENCES_MAX: usize = 1000;
/// What stands for the offences beyond that.
const MORE_OFFENCES: &str = "more meters than a line keeps";

/// What became of one interval.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    /// The interval.
    pub interval: Interval,
    /// What the audit came to.
    pub outcome: Outcome,
    /// When that was, by the auditor's clock.
    pub audited_ms: UnixMs,
    /// The digest of the signed summary, which names the totals.
    pub summary: Hash,
    /// How many reports were checked.
    pub reports: u64,
    /// The first findings, or why there was no audit.
    pub findings: Vec<String>,
    /// The offences that evidence proved.
    pub offences: Vec<String>,
}

/// What an audit came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    /// Nothing is wrong.
    Passed,
    /// Something is.
    Failed,
    /// The totals are signed, but what lies under them could not be had in time.
    Missed,
}

impl Entry {
    /// Sums up an audit.
    pub fn of(conclusion: &Conclusion, audited_ms: UnixMs) -> Self {
        let mut entry = Self {
            interval: conclusion.publication.interval(),
            outcome: if conclusion.passed() { Outcome::Passed } else { Outcome::Failed },
            audited_ms,
            summary: conclusion.publication.signed.summary.digest(),
            reports: conclusion.reports,
            findings: conclusion.findings.iter().take(FINDINGS_MAX).map(ToString::to_string).collect(),
            offences: Vec::new(),
        };
        conclusion.offences.iter().for_each(|offence| entry.add(offence));
        entry
    }

    /// Whether [`Self::add`] would change anything.
    pub fn lacks(&self, offence: &Offence) -> bool {
        self.news_of(offence).is_some()
    }

    /// Notes an offence that has been proved.
    pub fn add(&mut self, offence: &Offence) {
        self.offences.extend(self.news_of(offence));
    }

    fn news_of(&self, Offence { culprit, kind, .. }: &Offence) -> Option<String> {
        let new = |words: String| (!self.offences.contains(&words)).then_some(words);
        let words = new(format!("{culprit}: {kind}"))?;
        let is_full = matches!(culprit, Culprit::Meter(_)) && self.offences.len() >= OFFENCES_MAX;
        if is_full { new(MORE_OFFENCES.into()) } else { Some(words) }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    version: u8,
    entry: Entry,
    signature: Signature,
}

/// The folder of one auditor's record of one deployment.
pub struct Record {
    folder: PathBuf,
    auditor: PublicKey,
    /// It is the same in every epoch.
    deployment: Hash,
    schedule: Schedule,
}

/// What some files of a record hold.
#[derive(Debug, Default)]
pub struct Contents {
    /// The entries whose signatures hold, in order.
    pub entries: Vec<Entry>,
    /// How many other lines there are.
    pub unsigned_lines: usize,
}

impl Record {
    /// Reads nothing yet.
    pub fn new(folder: &Path, committee: &Committee, auditor: PublicKey) -> Self {
        let schedule = *committee.schedule();
        let deployment = (committee.terms().first_roster, schedule.first_close_ms, schedule.interval_ms);
        Self {
            folder: folder.into(),
            auditor,
            deployment: wire::digest("gridsum/1 deployment", &deployment),
            schedule,
        }
    }

    /// Verifies the files that these intervals are in, and returns their entries.
    pub fn read(&self, intervals: Range<Interval>) -> anyhow::Result<Contents> {
        let wanted = self.file_of(intervals.start)..=self.file_of(intervals.end.saturating_sub(1));
        let mut contents = self.read_files(self.files()?.iter().filter(|file| wanted.contains(*file)))?;
        contents.entries.retain(|entry| intervals.contains(&entry.interval));
        Ok(contents)
    }

    /// The entries of the last two months, for an auditor that goes on. A line that a crash has cut short is taken off.
    pub fn resume(&self) -> anyhow::Result<Vec<Entry>> {
        let files = self.files()?;
        if let Some(last) = files.last() {
            let mend = || {
                File::options().write(true).open(last)?.set_len(whole_lines(&fs::read(last)?).len() as u64)
            };
            mend().with_context(|| format!("cannot write {}", last.display()))?;
        }
        let Contents { entries, unsigned_lines } = self.read_files(files.iter().rev().take(2))?;
        ensure!(
            unsigned_lines == 0 || !entries.is_empty(),
            "the record in {} is of another auditor or deployment; check --committee, or give another folder",
            self.folder.display()
        );
        Ok(entries)
    }

    /// Adds a line, and returns once it is on disk. After a failure the file is as it was.
    pub fn append(&self, entry: &Entry, key: &SigningKey) -> anyhow::Result<()> {
        let line = Line { version: VERSION, entry: entry.clone(), signature: key.sign(&self.digest(entry)) };
        let (path, text) = (self.file_of(entry.interval), serde_json::to_string(&line)? + "\n");
        let append = || {
            let mut file = File::options().create(true).append(true).open(&path)?;
            let length = file.metadata()?.len();
            File::open(&self.folder)?.sync_all()?;
            let written = file.write_all(text.as_bytes()).and_then(|()| file.sync_data());
            written.or_else(|error| file.set_len(length).and(Err(error)))
        };
        append().with_context(|| format!("cannot write {}", path.display()))
    }

    fn read_files<'a>(&self, files: impl Iterator<Item = &'a PathBuf>) -> anyhow::Result<Contents> {
        let mut contents = Contents::default();
        for file in files {
            let bytes = fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
            let holds = |it: &Line| {
                it.version == VERSION && self.auditor.verify(&self.digest(&it.entry), &it.signature)
            };
            for text in
                whole_lines(&bytes).split(|byte| *byte == b'\n').filter(|it| !it.trim_ascii().is_empty())
            {
                match serde_json::from_slice(text).ok().filter(holds) {
                    Some(line) => contents.entries.push(line.entry),
                    None => contents.unsigned_lines += 1,
                }
            }
        }
        // Of two lines for one interval, one that has found a fault stands, with the offences of both.
        contents
            .entries
            .sort_by_key(|it| (it.interval, it.outcome != Outcome::Failed, it.outcome != Outcome::Passed));
        contents.entries.dedup_by(|other, kept| {
            if other.interval == kept.interval {
                other.offences.retain(|offence| !kept.offences.contains(offence));
                kept.offences.append(&mut other.offences);
            }
            other.interval == kept.interval
        });
        Ok(contents)
    }

    fn files(&self) -> anyhow::Result<Vec<PathBuf>> {
        let listed: io::Result<Vec<_>> =
            self.folder.read_dir().and_then(|all| all.map(|it| Ok(it?.path())).collect());
        let mut files = listed.with_context(|| format!("cannot read {}", self.folder.display()))?;
        files.retain(|file| file.extension().is_some_and(|it| it == "jsonl"));
        files.sort();
        Ok(files)
    }

    fn file_of(&self, interval: Interval) -> PathBuf {
        self.folder.join(utc(self.schedule.start(interval)).strftime("%Y-%m.jsonl").to_string())
    }

    fn digest(&self, entry: &Entry) -> Hash {
        wire::digest("gridsum/1 audit record", &(self.deployment, entry))
    }
}

fn whole_lines(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.iter().rposition(|byte| *byte == b'\n').map_or(0, |last| last + 1)]
}
