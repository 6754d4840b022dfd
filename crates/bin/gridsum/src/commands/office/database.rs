//! Which database a command uses when it is given none.
//!
//! systemd reads `office.env` for the service alone. A command that is run by hand in the service's folder reads it
//! too, or it would look for SQLite while the office writes to PostgreSQL.

use anyhow::Context;
use std::io::ErrorKind;
use std::path::Path;

const LOCAL: &str = "office.sqlite";
const SERVICE_FOLDER: &str = "/var/lib/gridsum-office";
const SERVICE_SETTINGS: &str = "/etc/gridsum/office.env";

/// A file or a URL.
pub fn default() -> anyhow::Result<String> {
    let folder = |path: &str| Path::new(path).canonicalize().ok();
    if folder(SERVICE_FOLDER).is_none_or(|service| Some(service) != folder(".")) {
        return Ok(LOCAL.into());
    }
    let settings = match std::fs::read_to_string(SERVICE_SETTINGS) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        read => read.with_context(|| {
            format!("cannot read {SERVICE_SETTINGS}, which may name the database; give --database")
        })?,
    };
    Ok(named_in(&settings))
}

fn named_in(settings: &str) -> String {
    let location = variable(settings, "GRIDSUM_DATABASE").unwrap_or(LOCAL);
    let Some(password) = variable(settings, "PGPASSWORD").filter(|_| location.contains("://")) else {
        return location.into();
    };
    let escaped = String::from_iter(password.bytes().map(|byte| format!("%{byte:02x}")));
    format!("{location}{}password={escaped}", if location.contains('?') { '&' } else { '?' })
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
    use super::named_in;

    #[test]
    fn the_services_settings_name_the_database_and_its_password() {
        assert_eq!(named_in("# GRIDSUM_DATABASE=postgres://old\nPGPASSWORD=x\n"), "office.sqlite");
        let settings =
            "GRIDSUM_DATABASE=a.db\nGRIDSUM_DATABASE=\"postgres://db/g?sslmode=require\"\nPGPASSWORD='a&'";
        assert_eq!(named_in(settings), "postgres://db/g?sslmode=require&password=%61%26");
    }
}
