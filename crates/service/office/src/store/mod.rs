//! The office's database: SQLite or PostgreSQL, with the same SQL for both.
//!
//! Each write is one transaction, under a lock that all processes share, and looks at what is stored before it adds
//! anything. So any write may be cut short, repeated, or raced by a second office.

mod clock;
mod deployment;
mod enrolments;
mod failures;
mod falls;
mod heartbeat;
mod holes;
mod journal;
mod keys;
mod libpq;
mod location;
mod meters;
mod notices;
mod periods;
mod schema_2;
mod silences;
mod statements;
mod tls;
mod totals;
mod tunnel;
mod upgrade;
mod warnings;
mod writer;

pub use clock::Clock;
pub(crate) use enrolments::{Assessment, Enrolments, overlap};
pub(crate) use journal::Entry;
pub use keys::Keys;
pub use location::Location;
pub use periods::{Period, Progress};
pub use silences::Silent;
pub(crate) use silences::without;
pub(crate) use statements::Stated;
pub(crate) use writer::Writer;

use anyhow::{Context, ensure};
use borsh::BorshSerialize;
use gridsum_protocol::{MeterId, wire};
use location::Database;
use sqlx::any::AnyPoolOptions;
use sqlx::{AnyPool, AssertSqlSafe, Connection, Executor};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

/// For statements that were taken before the office knew that their key had been replaced. They are only evidence.
/// It is apart from the schema, so that a backup which lacks it can be restored.
const SUPERSEDED: &str = "CREATE TABLE IF NOT EXISTS superseded_statements
                          (period BIGINT NOT NULL, meter BIGINT NOT NULL, statement BYTEA NOT NULL)";
const CONNECTIONS_MAX: u32 = 8;
/// A connection to PostgreSQL that is given back, and does not answer within this time, is closed.
const RELEASE_TIME_MAX: Duration = Duration::from_secs(5);

/// A handle to the database. Clones share their connections.
#[derive(Clone)]
pub struct Store {
    pool: AnyPool,
    engine: Engine,
    /// On SQLite, writers of this process queue here, and not in its lock, which they would have to poll.
    turn: Arc<tokio::sync::Mutex<()>>,
    /// That of an SQLite file.
    folder: Option<PathBuf>,
    /// An SQLite file, and which one had that name when it was opened.
    file: Option<(PathBuf, Option<(u64, u64)>)>,
    /// The journal, if it is not left to the database to name it.
    journal: Option<PathBuf>,
    failures: failures::Failures,
    notices: notices::Notices,
    _tunnel: Option<Arc<tunnel::Tunnel>>,
}

impl Location {
    /// Opens the database, and makes its file and its tables if there are none.
    pub async fn create(&self) -> anyhow::Result<Store> {
        if let Database::Sqlite(path) = &self.database {
            // Statements are personal data. SQLite gives its other files the mode of this one.
            match std::fs::File::options().write(true).create_new(true).mode(0o600).open(path) {
                Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => {}
                made => drop(
                    made.with_context(|| format!("cannot create the database {}", self.database.name()))?,
                ),
            }
        }
        let store = Store::connect(self).await?;
        let mut writer = store.writer().await?;
        if sqlx::query(store.engine.find_settings()).fetch_optional(writer.sql()).await?.is_none() {
            let schema = include_str!("schema.sql").replace("BYTEA", store.engine.blob());
            writer.sql().execute(AssertSqlSafe(schema)).await.context("cannot create the office's tables")?;
            writer.sql().execute(crate::displays::TABLE).await?;
            writer.sql().execute(silences::SCHEMA).await?;
            writer.set("schema", upgrade::SCHEMA_VERSION).await?;
        }
        writer.sql().execute(AssertSqlSafe(SUPERSEDED.replace("BYTEA", store.engine.blob()))).await?;
        writer.sql().execute(notices::TABLE).await?;
        writer.commit().await?;
        let store = store.upgraded().await?;
        let mut writer = store.writer().await?;
        writer.sql().execute(AssertSqlSafe(store.engine.index_of_falls())).await?;
        writer.commit().await.map(|()| store)
    }

    /// Opens a database that an office has made.
    pub async fn open(&self) -> anyhow::Result<Store> {
        Store::connect(self).await?.upgraded().await
    }
}

impl Store {
    /// Opens a database that an office has made, by the text of its [`Location`].
    pub async fn open(location: &str) -> anyhow::Result<Self> {
        Location::parse(location)?.open().await
    }

    /// Gives up on PostgreSQL after so long. If its machine fails without a reset, nothing else ends the wait.
    pub(crate) async fn within<T>(
        &self,
        limit: Duration,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        match self.engine {
            Engine::Sqlite => work.await,
            Engine::Postgres => {
                tokio::time::timeout(limit, work).await.context("the database does not answer")?
            }
        }
    }

    /// For queries of the views.
    pub fn pool(&self) -> &AnyPool {
        &self.pool
    }

    async fn connect(Location { database, journal }: &Location) -> anyhow::Result<Self> {
        sqlx::any::install_default_drivers();
        let unopened = || format!("cannot open the database {}; check --database", database.name());
        let mut tunnel = database.tunnel(None).await.with_context(unopened)?;
        let (url, folder) = database.url(tunnel.as_ref())?;
        let engine = if matches!(database, Database::Sqlite(_)) { Engine::Sqlite } else { Engine::Postgres };
        let file = match database {
            Database::Sqlite(path) => Some((path.clone(), identity(path))),
            Database::Postgres(_) => None,
        };
        let options = AnyPoolOptions::new().max_connections(CONNECTIONS_MAX);
        let options = options.acquire_timeout(Duration::from_secs(20)).after_connect(move |connection, _| {
            Box::pin(async move { connection.execute(engine.session()).await.map(drop) })
        });
        // The pool's own check has no time limit, so each silent connection would keep its place for ever.
        let options = options.after_release(move |connection, _| {
            Box::pin(async move {
                if engine == Engine::Postgres {
                    let answer = tokio::time::timeout(RELEASE_TIME_MAX, connection.ping()).await;
                    answer.map_err(std::io::Error::from)??;
                }
                Ok(true)
            })
        });
        let mut pool = options.clone().connect(&url).await;
        if let (Err(error), None) = (&pool, &tunnel) {
            tunnel = database.tunnel(Some(error)).await.with_context(unopened)?;
            if tunnel.is_some() {
                pool = options.connect(&database.url(tunnel.as_ref())?.0).await;
            }
        }
        let pool = pool.map_err(|error| database.explain(error)).with_context(unopened)?;
        if matches!(database, Database::Postgres(connection) if connection.needs_primary()) {
            let is_read_only = sqlx::query_scalar::<_, String>("SHOW transaction_read_only").fetch_one(&pool);
            ensure!(
                is_read_only.await? == "off",
                "the server takes no writes, and target_session_attrs asks for one that does"
            );
        }
        Ok(Self {
            pool,
            engine,
            folder,
            file,
            journal: journal.clone(),
            turn: Arc::default(),
            failures: Default::default(),
            notices: Default::default(),
            _tunnel: tunnel.map(Arc::new),
        })
    }

    /// It differs after any restore. On PostgreSQL it does after a restart too.
    pub(crate) async fn identity(&self) -> anyhow::Result<String> {
        let sql = "SELECT concat_ws(' ', pg_postmaster_start_time(), oid, 'settings'::regclass::oid)
                   FROM pg_database WHERE datname = current_database()";
        match &self.file {
            Some(file) => Ok(format!("{file:?}")),
            None => Ok(sqlx::query_scalar(sql).fetch_one(&self.pool).await?),
        }
    }

    /// Fails if a restore has put another file in the database's place. Its connections may then be to either.
    pub(crate) fn check_unreplaced(&self) -> anyhow::Result<()> {
        ensure!(
            self.file.as_ref().is_none_or(|(path, opened)| identity(path) == *opened),
            "the database's file was moved or replaced while it was open; start again"
        );
        Ok(())
    }

    async fn setting(&self, name: &str) -> anyhow::Result<Option<String>> {
        writer::setting(&self.pool, name).await
    }
}

/// All that differs between the two.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Engine {
    Sqlite,
    Postgres,
}

impl Engine {
    /// A receipt follows a commit, so a commit must wait for the disk and any standby, whatever the defaults are.
    /// The server does not notice that a client has given up on a lock, so it ends such a wait itself.
    fn session(self) -> &'static str {
        match self {
            Self::Sqlite => {
                "PRAGMA busy_timeout = 120000; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
                 PRAGMA cache_size = -65536; PRAGMA wal_autocheckpoint = 32768; PRAGMA journal_size_limit = 134217728"
            }
            Self::Postgres => {
                "SET idle_in_transaction_session_timeout = '2min'; SET lock_timeout = '2min';
                 SET client_min_messages = warning"
            }
        }
    }

    /// Starts a transaction that has the one lock for writing. A pool before PostgreSQL may give it another session, so
    /// it sets what its commit rests on itself.
    fn begin(self) -> &'static str {
        match self {
            Self::Sqlite => "BEGIN IMMEDIATE",
            Self::Postgres => "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL client_min_messages = warning;
                 SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') <> 'remote_apply';
                 SELECT pg_advisory_xact_lock(7400)",
        }
    }

    fn find_settings(self) -> &'static str {
        match self {
            Self::Sqlite => "SELECT 1 FROM sqlite_schema WHERE name = 'settings'",
            Self::Postgres => "SELECT 1 WHERE to_regclass('settings') IS NOT NULL",
        }
    }

    fn blob(self) -> &'static str {
        if self == Self::Sqlite { "BLOB" } else { "BYTEA" }
    }

    /// SQLite takes `$1` too, but finds each such name by a linear search.
    fn placeholder(self, number: usize) -> String {
        if self == Self::Sqlite { "?".into() } else { format!("${number}") }
    }
}

fn identity(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|it| (it.dev(), it.ino()))
}

/// SQL has no unsigned numbers. A meter's number of 2^63 or more is stored with the same bits, and so is negative.
pub(crate) fn signed(meter: MeterId) -> i64 {
    meter.cast_signed()
}

/// Stored beside what must not change unnoticed, since the database may have no checksums of its own.
pub(crate) fn checksum(row: &impl BorshSerialize) -> i64 {
    let hash = wire::digest("gridsum/1 stored row", row).0;
    i64::from_le_bytes(std::array::from_fn(|index| hash[index]))
}

/// For `IN (...)`. Numbers are safe to write into SQL, and neither engine limits how many.
pub(crate) fn list(numbers: impl IntoIterator<Item = u64>) -> String {
    let numbers = Vec::from_iter(numbers.into_iter().map(|number| signed(number).to_string()));
    if numbers.is_empty() { "NULL".into() } else { numbers.join(",") }
}

/// A district's name may hold any character, and PostgreSQL's text any but one.
fn storable(name: &str) -> String {
    name.replace('\0', "\u{fffd}")
}
