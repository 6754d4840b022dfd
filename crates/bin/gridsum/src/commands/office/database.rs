//! Which database a command uses when it is given none.
//!
//! systemd reads `office.env` for the service alone. A command that is run by hand in the service's folder reads it
//! too, or it would look for SQLite while the office writes to PostgreSQL.

use anyhow::Context;
use gridsum_office::Location;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

const LOCAL: &str = "office.sqlite";
const SERVICE_FOLDER: &str = "/var/lib/gridsum-office";
/// The unit's default. A backup from before the journal does not name it.
const SERVICE_JOURNAL: &str = "/var/lib/gridsum-office-journal/office.journal";
const SERVICE_SETTINGS: &str = "/etc/gridsum/office.env";

/// Whatever is not given comes from the service's settings, if this runs in its folder.
pub fn locate(database: Option<String>, journal: Option<PathBuf>) -> anyhow::Result<Location> {
    let settings = if database.is_none() { service_settings()? } else { String::new() };
    let database = database.as_deref().or(variable(&settings, "GRIDSUM_DATABASE")).unwrap_or(LOCAL);
    let variables =
        |name: &str| variable(&settings, name).map(Into::into).or_else(|| std::env::var(name).ok());
    let mut location = Location::parse_with(database, variables)?;
    location.journal = journal.or(variable(&settings, "GRIDSUM_JOURNAL").map(Into::into));
    Ok(location)
}

fn service_settings() -> anyhow::Result<String> {
    let folder = |path: &str| Path::new(path).canonicalize().ok();
    if folder(SERVICE_FOLDER).is_none_or(|service| Some(service) != folder(".")) {
        return Ok(String::new());
    }
    let unit = match Path::new(SERVICE_JOURNAL).exists() {
        true => format!("GRIDSUM_JOURNAL={SERVICE_JOURNAL}\n"),
        false => String::new(),
    };
    match std::fs::read_to_string(SERVICE_SETTINGS) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(unit),
        read => read.map(|settings| unit + &settings).with_context(|| {
            format!("cannot read {SERVICE_SETTINGS}, which may name the database; give --database")
        }),
    }
}

/// As systemd reads it: the last line wins, and quotes around a value are dropped.
fn variable<'a>(settings: &'a str, name: &str) -> Option<&'a str> {
    let mut assignments = settings.lines().rev().filter_map(|line| line.split_once('='));
    let value = assignments.find(|(key, _)| key.trim() == name)?.1.trim();
    let unquoted = |quote| value.strip_prefix(quote)?.strip_suffix(quote);
    Some(unquoted('"').or_else(|| unquoted('\'')).unwrap_or(value))
}

#[cfg(test)]
mod tests {
    use super::variable;

    #[test]
    fn the_services_settings_name_the_database_and_its_password() {
        assert_eq!(variable("# GRIDSUM_DATABASE=postgres://old\nPGPASSWORD=x\n", "GRIDSUM_DATABASE"), None);
        let settings =
            "GRIDSUM_DATABASE=a.db\nGRIDSUM_DATABASE=\"postgres://db/g?sslmode=require\"\nPGPASSWORD='a&'";
        assert_eq!(variable(settings, "GRIDSUM_DATABASE"), Some("postgres://db/g?sslmode=require"));
        assert_eq!(variable(settings, "PGPASSWORD"), Some("a&"));
    }
}
