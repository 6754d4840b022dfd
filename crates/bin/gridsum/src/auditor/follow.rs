//! `gridsum audit --follow`.

use super::late_evidence::Watched;
use super::metrics::Metrics;
use super::{HANDOVERS, Options, PUBLIC_KEY};
use crate::remote::{self, Connection};
use anyhow::Context;
use gridsum_audit::Claims;
use gridsum_audit::online::{self, Downloads, FetchError};
use gridsum_audit::record::{Entry, Outcome, Record};
use gridsum_ceremony::files::establish_key;
use gridsum_cli::{printable, println};
use gridsum_client::now_ms;
use gridsum_client::reader::{NoTotals, Reader, WAIT_MAX, Which};
use gridsum_gateway::HandoverFile;
use gridsum_os::files::{Draft, create_folder};
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Interval, UnixMs};
use std::collections::VecDeque;
use std::fs::File;
use std::io::BufWriter;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread::sleep;
use std::time::{Duration, Instant};
use tokio::runtime::{Handle, Runtime};

/// An interval that cannot be audited is given up after so many tries, once so many later ones have closed. Nodes keep
/// the reports of eight by default, so it costs no other its audit.
const TRIES: u64 = 4;

pub fn run(
    options: &Options,
    folder: &Path,
    connection: &Connection,
    json: bool,
) -> anyhow::Result<ExitCode> {
    options.log.start()?;
    let (reader, runtime) = (connection.reader()?.for_audit(), Runtime::new()?);
    let open =
        || create_folder(folder, 0o755).and_then(|()| Ok((File::open(folder)?, folder.canonicalize()?)));
    let (lock, folder) = open().with_context(|| format!("cannot use the folder {}", folder.display()))?;
    lock.try_lock()
        .with_context(|| format!("another auditor writes to {}; stop it first", folder.display()))?;
    let key_file = options.auditor_key.clone().unwrap_or_else(|| folder.with_added_extension("key"));
    let key = establish_key(&key_file, &mut rand::rng())?;
    let (record, auditor) =
        (Record::new(&folder, reader.committee(), key.public()), hex::encode(key.public().0));
    let (recent, mut metrics) = (record.resume()?, Metrics::new(now_ms())?);
    Draft::with(&folder.join(PUBLIC_KEY), 0o644, format!("{auditor}\n").as_bytes())?.replace()?;
    recent.iter().for_each(|entry| metrics.note(entry, reader.committee().schedule()));

    let (router, handle, downloads) = (metrics.router(), runtime.handle().clone(), Downloads::default());
    let watched = Watched::resume(&recent);
    let has_last_failed = recent.last().is_some_and(|last| last.outcome == Outcome::Failed);
    let handovers =
        HandoverFile::open(folder.join(HANDOVERS), &mut reader.committee_chain().as_ref().clone());
    let follower = Follower {
        handovers,
        runtime: handle,
        reader,
        downloads,
        watched,
        folder,
        record,
        key,
        metrics,
        json,
        has_last_failed,
    };
    let outcome = runtime.block_on(async {
        let admin = gridsum_http::Server::bind(options.admin_listen, Default::default());
        let admin = admin
            .context("cannot serve metrics; check --admin-listen")?
            .with_threads(std::num::NonZeroUsize::MIN);
        tracing::info!(auditor, admin = admin.url()?, "auditing every interval");
        tokio::select! {
            served = admin.serve(router, gridsum_http::stop_signal()?) => served?,
            ended = tokio::task::spawn_blocking(move || follower.run(recent)) => ended?,
        }
        anyhow::Ok(ExitCode::SUCCESS)
    });
    // An audit that is under way still uses it, and is done again at the next start.
    std::mem::forget(runtime);
    outcome
}

struct Follower {
    runtime: Handle,
    reader: Reader,
    downloads: Downloads,
    watched: Watched,
    folder: PathBuf,
    record: Record,
    handovers: HandoverFile,
    key: SigningKey,
    metrics: Metrics,
    json: bool,
    has_last_failed: bool,
}

/// An interval that has no line yet, and how often its audit has been tried.
struct Wanted {
    interval: Interval,
    tries: u64,
}

impl From<Interval> for Wanted {
    fn from(interval: Interval) -> Self {
        Self { interval, tries: 0 }
    }
}

enum Step {
    NotDue,
    /// Its totals cannot be had, though they are due.
    Overdue(NoTotals),
    Recorded,
}

impl Follower {
    fn run(mut self, recent: Vec<Entry>) {
        let schedule = *self.reader.committee().schedule();
        let pause = Duration::from_millis((schedule.interval_ms / 8).max(500));
        let first = || schedule.last_closed(now_ms()).unwrap_or(0).saturating_sub(TRIES);
        let holes = recent.windows(2).flat_map(|pair| pair[0].interval + 1..pair[1].interval);
        let mut passed_over = VecDeque::from_iter(holes.map(Wanted::from));
        let mut next = Wanted::from(recent.last().map_or_else(first, |last| last.interval + 1));
        let (mut has_begun, mut said) = (!recent.is_empty(), String::new());
        drop(recent);
        loop {
            self.look_again();
            // A clock that was fast at the first start may have been mended.
            if !has_begun && first() < next.interval {
                next = first().into();
            }
            // They take turns, and only one that fails costs the next interval any time.
            while let Some(mut wanted) = passed_over.pop_front() {
                if !matches!(self.step(&mut wanted, Duration::ZERO), Ok(Step::Recorded)) {
                    passed_over.push_back(wanted);
                    break;
                }
            }
            let interval = next.interval;
            let until_due = Duration::from_millis(self.due_ms(interval).saturating_sub(now_ms()));
            let error = match self.step(&mut next, self.watched.rest(WAIT_MAX.min(until_due.max(pause)))) {
                Ok(Step::Recorded) => {
                    (next, has_begun) = ((interval + 1).into(), true);
                    continue;
                }
                // Nodes prune later intervals' reports while this one waits. This machine's clock may be slow.
                Ok(Step::NotDue | Step::Overdue(_)) if self.newest_published() > Some(interval) => {
                    tracing::warn!(interval, "its totals are overdue, so later intervals are audited first");
                    passed_over.push_back(std::mem::replace(&mut next, (interval + 1).into()));
                    has_begun = true;
                    continue;
                }
                Ok(Step::NotDue) => continue,
                Ok(Step::Overdue(why)) => anyhow::Error::new(why).context("cannot fetch the totals"),
                Err(error) => error,
            };
            if std::mem::replace(&mut said, format!("{interval}: {error}")) != said {
                tracing::warn!(interval, "{}; trying again", printable(&error));
            }
            self.rest(pause);
        }
    }

    fn due_ms(&self, interval: Interval) -> UnixMs {
        *self.reader.committee_chain().freshness(interval.saturating_sub(1)).end()
    }

    /// The newest interval whose totals verify, whether or not they are fresh.
    fn newest_published(&self) -> Option<Interval> {
        self.runtime.block_on(self.reader.newest_published())
    }

    fn rest(&mut self, pause: Duration) {
        let began = Instant::now();
        while let Some(left) = pause.checked_sub(began.elapsed()) {
            sleep(self.watched.rest(left));
            self.look_again();
        }
    }

    fn look_again(&mut self) {
        if let Err(error) = self.add_late_evidence() {
            tracing::warn!("cannot record new evidence, and will try again: {}", printable(&error));
        }
    }

    /// Gives an interval a further line if more offences can be proved than at its audit.
    fn add_late_evidence(&mut self) -> anyhow::Result<()> {
        let due = self.watched.take_due();
        let proved =
            self.downloads.offences(&self.runtime, &self.reader, &due, |it| self.watched.lacks(it))?;
        for interval in due {
            let Some(recorded) = self.watched.entry(interval) else { continue };
            let mut entry = recorded.clone();
            proved.iter().filter(|it| it.interval == interval).for_each(|offence| entry.add(offence));
            if entry != *recorded {
                self.record.append(&entry, &self.key)?;
                recorded.clone_from(&entry);
                self.print(&entry);
            }
        }
        Ok(())
    }

    /// Adds an interval to the record, if it can.
    fn step(&mut self, wanted: &mut Wanted, patience: Duration) -> anyhow::Result<Step> {
        let (interval, tries) = (wanted.interval, &mut wanted.tries);
        let due_ms = self.due_ms(interval);
        let fetch = remote::wait_for(&mut self.reader, Which::Interval(interval), patience);
        let publication = match self.runtime.block_on(fetch) {
            Ok(publication) => publication,
            Err(why) => return Ok(if now_ms() <= due_ms { Step::NotDue } else { Step::Overdue(why) }),
        };
        let behind =
            self.reader.committee().schedule().last_closed(now_ms()).unwrap_or(0).saturating_sub(interval);
        let missed = |why: String| Entry {
            interval,
            outcome: Outcome::Missed,
            audited_ms: now_ms(),
            summary: publication.signed.summary.digest(),
            reports: 0,
            findings: vec![why],
            offences: Vec::new(),
        };
        *tries += 1;
        // After a long absence, the list of each pruned interval would be fetched in vain.
        let entry = if behind > TRIES
            && self.runtime.block_on(online::are_reports_pruned(&self.reader, &publication))
        {
            missed("the operators no longer keep its reports".into())
        } else {
            match self.downloads.audit(&self.runtime, &self.reader, &publication, Claims::default(), None) {
                Ok(fetched) => Entry::of(&fetched.audit.conclude(), now_ms()),
                Err(error @ FetchError::Unanswered(..)) if behind.min(*tries) >= TRIES => {
                    missed(error.to_string())
                }
                Err(error) => return Err(error.into()),
            }
        };
        self.record.append(&entry, &self.key)?;
        if let Err(error) = self.handovers.keep(self.reader.committee_chain()) {
            tracing::warn!(%error, "cannot keep the handovers, so a report may go by an earlier cutoff");
        }
        self.metrics.note(&entry, self.reader.committee().schedule());
        // A bundle can take half a gigabyte, so a run of failures gets one.
        let has_proof = std::mem::replace(&mut self.has_last_failed, entry.outcome == Outcome::Failed);
        if self.has_last_failed && !has_proof {
            let path = self.folder.join(format!("{interval}.bundle"));
            match self.export(&publication, &path) {
                Ok(()) => tracing::error!(interval, "the audit has failed; {} is the proof", path.display()),
                Err(why) => tracing::error!(
                    interval,
                    "the audit has failed; run `gridsum export`: {}",
                    printable(&why)
                ),
            }
        }
        self.print(&entry);
        self.watched.begin(entry);
        Ok(Step::Recorded)
    }

    fn export(&mut self, publication: &Publication, path: &Path) -> anyhow::Result<()> {
        let mut file = Draft::new(path, 0o644)?;
        let (runtime, reader) = (&self.runtime, &self.reader);
        self.downloads.audit(
            runtime,
            reader,
            publication,
            Claims::default(),
            Some(&mut BufWriter::new(&mut file)),
        )?;
        Ok(file.replace()?)
    }

    fn print(&self, entry: &Entry) {
        let (Entry { interval, reports, .. }, findings) = (entry, entry.findings.join("; "));
        match entry.outcome {
            _ if self.json => return println!("{}", serde_json::json!(entry)),
            Outcome::Passed => println!("Interval {interval} passed the audit, with {reports} reports."),
            Outcome::Failed => println!("Interval {interval} FAILED the audit: {findings}."),
            Outcome::Missed => println!("Interval {interval} was NOT AUDITED: {findings}."),
        }
        entry.offences.iter().for_each(|offence| println!("  Evidence against {offence}."));
    }
}
