//! Where the database is. The text that names it may hold a password anywhere, so no error quotes it unless it is a path.

use super::libpq;
use super::tunnel::{CANNOT_CONNECT, Tunnel};
use anyhow::{Context, anyhow, ensure};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// Connection strings of all kinds have one of these, and so has a variable that was not expanded.
const NOT_IN_NAMES: &[char] = &['=', ':', '@', ';', '$'];

/// A database that is still to be opened.
pub struct Location {
    pub(super) database: Database,
    /// The journal, in place of the one that the database names.
    pub journal: Option<PathBuf>,
}

pub(super) enum Database {
    Sqlite(PathBuf),
    Postgres(libpq::Connection),
}

impl Location {
    /// Reads the path of an SQLite file, or one of PostgreSQL's connection strings.
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        Self::parse_with(text, |name| std::env::var(name).ok())
    }

    /// The same, where `variable` gives those like `PGPASSWORD`.
    pub fn parse_with(text: &str, variable: impl Fn(&str) -> Option<String>) -> anyhow::Result<Self> {
        let path = Path::new(text);
        let is_plain = |part: &Path| !part.to_string_lossy().contains(NOT_IN_NAMES);
        let folder = gridsum_os::files::folder_of(path);
        let is_file_name = path.file_name().is_some_and(|name| is_plain(name.as_ref()))
            && !text.trim().is_empty()
            && (is_plain(folder) || folder.is_dir());
        let database = match libpq::Connection::parse(text.trim(), variable)
            .context("cannot use --database")?
        {
            Some(connection) => Database::Postgres(connection),
            None => {
                ensure!(
                    is_file_name || path.is_file(),
                    "--database must be the path of an SQLite file with none of = : @ ; $ in its name, a URL that \
                     starts with postgres://, or pairs like host=db dbname=gridsum"
                );
                Database::Sqlite(path.into())
            }
        };
        Ok(Self { database, journal: None })
    }
}

impl Database {
    /// What errors call it.
    pub fn name(&self) -> String {
        match self {
            Self::Sqlite(path) if !path.to_string_lossy().contains(NOT_IN_NAMES) => {
                path.display().to_string()
            }
            Self::Sqlite(_) => "in that file".into(),
            Self::Postgres(_) => "on PostgreSQL".into(),
        }
    }

    /// Why it could not be opened. PostgreSQL's own words would repeat the names that it was given.
    pub fn explain(&self, error: sqlx::Error) -> anyhow::Error {
        let code = error.as_database_error().and_then(|it| it.code()).map(String::from);
        match code.as_deref().filter(|_| matches!(self, Self::Postgres(_))) {
            None | Some(CANNOT_CONNECT) => error.into(),
            Some("28P01") => anyhow!("the server does not take this user with this password"),
            Some("28000") => {
                anyhow!("the server has no such user, or its pg_hba.conf does not let that in this way")
            }
            Some("3D000") => anyhow!("the server has no such database"),
            Some(code) => anyhow!("the server refuses the connection with SQLSTATE {code}; read its log"),
        }
    }

    /// Opens the tunnel that it needs, if any. `failure` is that of a try without one.
    pub async fn tunnel(&self, failure: Option<&sqlx::Error>) -> anyhow::Result<Option<Tunnel>> {
        match self {
            Self::Postgres(connection)
                if connection.has_own_authorities()
                    || failure.is_some_and(refuses_startup)
                    || connection.has_several_addresses().await =>
            {
                Tunnel::open(connection.target()?).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// What sqlx is given, and the folder of an SQLite file.
    pub fn url(&self, tunnel: Option<&Tunnel>) -> anyhow::Result<(String, Option<PathBuf>)> {
        let path = match self {
            Self::Postgres(connection) => return Ok((connection.url(tunnel.map(Tunnel::folder)), None)),
            Self::Sqlite(path) => path,
        };
        let path = path.canonicalize().with_context(|| {
            format!(
                "there is no database {}; name the office's with --database or GRIDSUM_DATABASE, or run this in its folder",
                self.name()
            )
        })?;
        let escape = |&byte: &u8| if byte == b'/' { "/".into() } else { format!("%{byte:02x}") };
        let url = format!("sqlite://{}", path.as_os_str().as_bytes().iter().map(escape).collect::<String>());
        Ok((url, path.parent().map(Into::into)))
    }
}

/// Whether this may be a pool's answer to a setting that it does not know: a breach of the protocol, or hanging up.
fn refuses_startup(error: &sqlx::Error) -> bool {
    matches!(error, sqlx::Error::Io(it) if it.kind() == std::io::ErrorKind::UnexpectedEof)
        || error.as_database_error().and_then(|it| it.code()).is_some_and(|code| code == "08P01")
}
