//! The journal: a second copy, in a file, of all that only the office knows. Restoring the database does not take it back.
//!
//! A write that belongs in it is made under the writers' lock, and only while the database is *level*: it has applied
//! every frame, and the journal has all that the database holds. The write is appended and synced, and then committed
//! with the journal's new end. So a level database holds nothing that the journal lacks, a commit that fails leaves
//! the database behind just as a restore does, and any process brings it level again by the same replay.

mod entry;
mod file;

pub(crate) use entry::Entry;

use super::Store;
use super::writer::Writer;
use anyhow::{Context, bail, ensure};
use entry::{BEFORE_ALL, Cursor};
use file::{Fault, Head, JournalFile, Position};
use gridsum_client::now_ms;
use gridsum_protocol::UnixMs;
use serde::{Deserialize, Serialize};
use std::convert::Infallible;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

const MARK: &str = "journal";
const DEFAULT_NAME: &str = "office.journal";
/// What an office that cannot read its journal through says that it cannot store.
const SCRUBBED: &str = "statements safely";
const FIRST_GENERATION: u32 = 1;
/// One transaction replays so much.
const REPLAYED_BYTES: u64 = 2 << 20;
const WATCH_PAUSE: Duration = Duration::from_secs(1);
const SCRUB_PAUSE: Duration = Duration::from_secs(24 * 3600);
const SCRUB_RETRY_PAUSE: Duration = Duration::from_secs(60);
const STEP_TIME_MAX: Duration = Duration::from_secs(600);

/// What the database knows of its journal. It is one setting, so it goes back with every restore.
#[derive(Clone, Serialize, Deserialize)]
struct Mark {
    /// Relative if it is beside an SQLite file, so that their folder can be moved or copied.
    path: PathBuf,
    generation: u32,
    applied: Position,
    /// Where to go on, while the database is being copied into a journal that is new to it.
    copied: Option<Cursor>,
    /// The file that has replaced it. The database has all of this one by then, as the other's copy may be unfinished.
    successor: Option<String>,
    /// When it was begun. A database that was restored counts generations again, so they alone order no two journals.
    #[serde(default)]
    begun_ms: UnixMs,
    /// The byte at which the daily reading has found damage. Nothing that is appended could then be restored.
    #[serde(default)]
    damaged_at: Option<u64>,
}

/// The journal of a [`Writer`] that may add to it.
pub(super) struct Appender {
    file: JournalFile,
    mark: Mark,
    entries: Vec<Entry>,
}

#[derive(Debug, thiserror::Error)]
#[error("the journal {} {fault}. If it is lost, `gridsum office new-journal FILE` writes one from the database", path.display())]
struct Unusable {
    path: PathBuf,
    fault: Fault,
}

/// How the database stands to its journal.
enum Standing {
    /// No office of this version has run on it, and none is named or lies beside it.
    NoJournal,
    /// It has never seen this journal.
    Stranger(JournalFile, Head),
    Known(JournalFile, Head, Mark),
}

impl Standing {
    fn is_level(&self) -> bool {
        match self {
            Self::NoJournal => true,
            Self::Stranger(..) => false,
            Self::Known(_, head, mark) => {
                mark.applied == head.end
                    && mark.copied.is_none()
                    && mark.successor.is_none()
                    && mark.damaged_at.is_none()
            }
        }
    }
}

impl Store {
    /// The journal of an office that starts: the one that is named, or else the database's, or else one beside the
    /// SQLite file or in `folder`. It fails if that may be on the database's disk, unless the risk is accepted.
    pub async fn place_journal(&self, folder: &Path, accepts_one_disk: bool) -> anyhow::Result<PathBuf> {
        let mark = Mark::decode(self.setting(MARK).await?)?;
        let default = self.folder.as_deref().unwrap_or(folder).join(DEFAULT_NAME);
        let path = resolved(&self.journal_path(mark.as_ref()).unwrap_or(default))?;
        let device = |path: &Path| path.metadata().map(|it| it.dev());
        let (is_apart, why) = match &self.folder {
            Some(folder) => (
                device(folder)? != device(&path).or_else(|_| device(gridsum_os::files::folder_of(&path)))?,
                "is on the database's disk",
            ),
            None => (self.journal.is_some(), "may be on PostgreSQL's disk"),
        };
        ensure!(
            is_apart || accepts_one_disk,
            "the journal {} {why}, and statements that have receipts would be lost with that. Name a file on other \
             storage with --journal, and move the journal there if it exists. For a trial, give --accept-one-disk",
            path.display()
        );
        Ok(path)
    }

    /// Whether there is no such journal, and the database has never had one. So it is at a first start, and in a
    /// restore that lacks its journal.
    pub async fn would_begin(&self, journal: &Path) -> anyhow::Result<bool> {
        Ok(self.writer().await?.get(MARK).await?.is_none() && !journal.exists())
    }

    /// Readies the journal that [`Self::place_journal`] gave, and makes it if it [would begin](Self::would_begin).
    pub async fn with_journal(mut self, path: PathBuf) -> anyhow::Result<Self> {
        let (deployment, mut writer) = (self.deployment().await?.parse()?, self.writer().await?);
        if writer.get(MARK).await?.is_none() && !path.exists() {
            let made = JournalFile::create(&path, deployment, FIRST_GENERATION, now_ms());
            made.with_context(|| format!("cannot create the journal {}; check --journal", path.display()))?;
            tracing::info!(journal = %path.display(), "began a journal");
        }
        (self.journal, writer.store.journal) = (Some(path.clone()), Some(path.clone()));
        match writer.standing().await? {
            Standing::Stranger(file, head) => writer.adopt(&file, head).await?,
            Standing::Known(file, _, mark) => {
                on_disk(&file, move |file| file.read(mark.applied, 0)).await?;
                writer.mark(&Mark { path: self.shortened(&path), ..mark }).await?;
            }
            Standing::NoJournal => {}
        }
        writer.commit().await?;
        Ok(self)
    }

    /// Writes a journal from the database, in place of one that is lost. It replaces no file.
    pub async fn new_journal(mut self, path: &Path) -> anyhow::Result<()> {
        // A journal that can still be read may have what the database lacks.
        let has_old = is_usable(self.level().await.map(drop))? && self.setting(MARK).await?.is_some();
        let (path, deployment) = (resolved(path)?, self.deployment().await?.parse()?);
        let old = Mark::decode(self.setting(MARK).await?)?;
        let (generation, begun_ms) = old.map_or((0, 0), |mark| (mark.generation, mark.begun_ms));
        match JournalFile::create(&path, deployment, generation + 1, now_ms().max(begun_ms + 1)) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                bail!("{} exists; move it away, and keep it", path.display())
            }
            made => made.with_context(|| format!("cannot create the journal {}", path.display()))?,
        }
        if has_old {
            // Older backups name the old journal, and must not take it for whole.
            let (mut writer, successor) = (self.level().await?, path.display().to_string());
            writer.record(Entry::Replaced(successor.clone()));
            if let Some(appender) = &mut writer.appender {
                appender.mark.successor = Some(successor);
            }
            if !is_usable(writer.commit().await)? {
                std::fs::remove_file(&path)?;
                bail!(
                    "the old journal cannot be marked as replaced, so a restored backup would take it for whole; \
                     make it writable, or move it away or unmount it for good, and run this again"
                );
            }
        }
        self.journal = Some(path);
        self.catch_up().await
    }

    /// Fails, and says why, unless the database is level with its journal. It replays nothing.
    pub async fn check_journal(&self) -> anyhow::Result<()> {
        if self.seems_level().await {
            return Ok(());
        }
        let standing = self.writer().await?.standing().await?;
        let is_level = standing.is_level();
        if let Standing::Known(file, _, mark) = standing {
            on_disk(&file, move |file| file.read(mark.applied, 0)).await?;
            mark.check_sound(&file)?;
        }
        ensure!(is_level, "the database and its journal are not level yet; a running office makes them so");
        Ok(())
    }

    /// Brings the database level with its journal, or fails. Whatever is billed, or told to a meter, comes after this.
    pub(crate) async fn catch_up(&self) -> anyhow::Result<()> {
        if self.seems_level().await { Ok(()) } else { self.level_writer().await.map(drop) }
    }

    /// Keeps the database level, though it goes back while no meter asks.
    pub async fn watch_journal(self) -> Infallible {
        let mut trouble = None;
        loop {
            let now =
                self.within(STEP_TIME_MAX, self.catch_up()).await.err().map(|error| format!("{error:#}"));
            match (&now, &trouble) {
                (Some(why), before) if before.as_ref() != Some(why) => tracing::warn!("{why}; meters wait"),
                (None, Some(_)) => tracing::info!("the database is level with its journal"),
                _ => {}
            }
            trouble = now;
            tokio::time::sleep(WATCH_PAUSE).await;
        }
    }

    /// Reads the whole journal each day. Damage in what has been applied would else show only when a restore needs it.
    pub async fn scrub_journal(self) -> Infallible {
        loop {
            let outcome = self.scrub().await;
            if let Err(error) = &outcome {
                tracing::error!("{error:#}");
            }
            tokio::time::sleep(if outcome.is_ok() { SCRUB_PAUSE } else { SCRUB_RETRY_PAUSE }).await;
        }
    }

    /// The database keeps what it finds, so that every process stops adding to a damaged journal.
    async fn scrub(&self) -> anyhow::Result<()> {
        let file = JournalFile(self.journal.clone().unwrap_or_default());
        let Head { start: mut at, end, begun_ms, .. } = on_disk(&file, JournalFile::head).await?;
        let read = async {
            while at.is_before(end) {
                (_, at) = on_disk(&file, move |file| file.read(at, REPLAYED_BYTES)).await?;
            }
            anyhow::Ok(())
        };
        let outcome = read.await;
        let damaged_at = match outcome.as_ref().map_err(|error| error.downcast_ref()) {
            Ok(()) => None,
            Err(Some(&Unusable { fault: Fault::Damaged(at), .. })) => Some(at),
            Err(_) => return self.note(SCRUBBED, outcome),
        };
        let mut writer = self.note(SCRUBBED, self.writer().await)?;
        let mark = Mark::decode(writer.get(MARK).await?)?;
        if let Some(mark) = mark.filter(|it| it.begun_ms == begun_ms && it.damaged_at != damaged_at) {
            writer.mark(&Mark { damaged_at, ..mark }).await?;
            self.note(SCRUBBED, writer.commit().await)?;
        }
        outcome
    }

    /// A writer on a level database, which may [record](Writer::record) entries.
    pub(crate) async fn level_writer(&self) -> anyhow::Result<Writer> {
        let writer = self.level().await?;
        writer.appender.iter().try_for_each(|it| it.mark.check_sound(&it.file))?;
        Ok(writer)
    }

    /// The same, though an earlier part of the journal is damaged.
    async fn level(&self) -> anyhow::Result<Writer> {
        loop {
            let mut writer = self.writer().await?;
            match writer.standing().await? {
                Standing::NoJournal => return Ok(writer),
                Standing::Stranger(file, head) => writer.adopt(&file, head).await?,
                Standing::Known(file, head, mark) if mark.applied != head.end => {
                    let read = move |file: &JournalFile| file.read(mark.applied, REPLAYED_BYTES);
                    let (frames, applied) = on_disk(&file, read).await?;
                    let successor = writer.replay(&frames).await?;
                    writer.mark(&Mark { applied, successor, ..mark }).await?;
                }
                Standing::Known(file, _, mark @ Mark { copied: Some(cursor), .. }) => {
                    let (entries, copied) = writer.copy(cursor, mark.generation > FIRST_GENERATION).await?;
                    let mark = Mark { copied, ..mark };
                    writer.mark(&mark).await?;
                    writer.appender = Some(Appender { file, mark, entries });
                }
                Standing::Known(file, _, mark) => {
                    writer.appender = Some(Appender { file, mark, entries: Vec::new() });
                    return Ok(writer);
                }
            }
            writer.commit().await?;
        }
    }

    /// A look without the lock. While another process commits, it says no.
    async fn seems_level(&self) -> bool {
        let look = async {
            self.check_unreplaced()?;
            let mark = Mark::decode(self.setting(MARK).await?)?;
            let Some(path) = self.journal_path(mark.as_ref()) else { return Ok(true) };
            let file = JournalFile(path);
            let head = on_disk(&file, JournalFile::head).await?;
            anyhow::Ok(mark.is_some_and(|mark| Standing::Known(file, head, mark).is_level()))
        };
        look.await.unwrap_or(false)
    }

    fn journal_path(&self, mark: Option<&Mark>) -> Option<PathBuf> {
        let stored = || Some(self.folder.as_deref().unwrap_or(Path::new("")).join(&mark?.path));
        // A backup from before the journal names none.
        let beside = || Some(self.folder.as_ref()?.join(DEFAULT_NAME)).filter(|path| path.exists());
        self.journal.clone().or_else(stored).or_else(beside)
    }

    fn shortened(&self, path: &Path) -> PathBuf {
        let name = path.file_name().filter(|_| path.parent() == self.folder.as_deref());
        name.map_or(path.into(), PathBuf::from)
    }
}

impl Writer {
    /// Has the commit add this to the journal. Only a [level writer](Store::level_writer) does so.
    pub fn record(&mut self, entry: Entry) {
        if let Some(appender) = &mut self.appender {
            appender.entries.push(entry);
        }
    }

    /// Sets some settings to one value, here and in the journal.
    pub async fn set_for_good(&mut self, names: &[String], value: String) -> anyhow::Result<()> {
        for name in names {
            self.set(name, &value).await?;
        }
        self.record(Entry::Settings { names: names.into(), value });
        Ok(())
    }

    /// The last step before a commit.
    pub(super) async fn append(&mut self) -> anyhow::Result<()> {
        let Some(Appender { file, mark, entries }) = self.appender.take().filter(|it| !it.entries.is_empty())
        else {
            return Ok(());
        };
        let frame = borsh::to_vec(&entries)?;
        let applied = on_disk(&file, move |file| file.append(mark.applied, &frame)).await?;
        self.mark(&Mark { applied, ..mark }).await
    }

    async fn standing(&mut self) -> anyhow::Result<Standing> {
        let mark = Mark::decode(self.get(MARK).await?)?;
        let Some(path) = self.store.journal_path(mark.as_ref()) else { return Ok(Standing::NoJournal) };
        let file = JournalFile(path);
        let head = on_disk(&file, JournalFile::head).await?;
        if self.get("deployment").await? != Some(head.deployment.to_string()) {
            bail!(Unusable { path: file.0, fault: Fault::OtherDeployment });
        }
        Ok(match mark.filter(|mark| mark.generation >= head.generation || mark.begun_ms > head.begun_ms) {
            Some(Mark { successor: Some(path), .. }) => {
                bail!(Unusable { path: file.0, fault: Fault::Replaced(path) })
            }
            Some(mark) => Standing::Known(file, head, mark),
            None => Standing::Stranger(file, head),
        })
    }

    /// The database is to replay all of this journal, and then to be copied into it.
    async fn adopt(&mut self, file: &JournalFile, head: Head) -> anyhow::Result<()> {
        let copied = (self.has_entries().await? || head.end == head.start).then_some(BEFORE_ALL);
        let path = self.store.shortened(&resolved(&file.0)?);
        let Head { generation, start: applied, begun_ms, .. } = head;
        self.mark(&Mark { path, generation, applied, copied, successor: None, begun_ms, damaged_at: None })
            .await
    }

    async fn mark(&mut self, mark: &Mark) -> anyhow::Result<()> {
        self.set(MARK, &serde_json::to_string(mark)?).await
    }
}

impl Mark {
    fn check_sound(&self, file: &JournalFile) -> Result<(), Unusable> {
        self.damaged_at.map_or(Ok(()), |at| Err(Unusable { path: file.0.clone(), fault: Fault::Damaged(at) }))
    }

    fn decode(setting: Option<String>) -> anyhow::Result<Option<Self>> {
        Ok(setting.as_deref().map(serde_json::from_str).transpose()?)
    }
}

/// Whether something worked, or else failed for a fault of the journal. Any other failure is passed on.
fn is_usable(outcome: anyhow::Result<()>) -> anyhow::Result<bool> {
    match outcome {
        Err(error) if error.is::<Unusable>() => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

async fn on_disk<T: Send + 'static>(
    file: &JournalFile,
    work: impl FnOnce(&JournalFile) -> Result<T, Fault> + Send + 'static,
) -> anyhow::Result<T> {
    let file = file.clone();
    let work = move || work(&file).map_err(|fault| Unusable { path: file.0, fault });
    Ok(tokio::task::spawn_blocking(work).await??)
}

/// The same file from any folder. A folder that is missing is not made, since its volume may not be mounted.
fn resolved(path: &Path) -> anyhow::Result<PathBuf> {
    let folder = gridsum_os::files::folder_of(path).canonicalize().ok();
    let whole = folder.zip(path.file_name()).map(|(folder, name)| folder.join(name));
    whole.with_context(|| {
        format!(
            "the folder of the journal {} is missing; mount its volume, or check --journal",
            path.display()
        )
    })
}
