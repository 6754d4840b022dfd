//! PostgreSQL's connection strings, in both of libpq's forms and with its variables.
//!
//! sqlx reads only URLs, and passes over each parameter that it does not know. So they are read here, and one that
//! would have `psql` check more than sqlx does is refused. An error quotes only the names in this file, since any other
//! word may be a piece of a password.

use super::tls::Tls;
use super::tunnel::Target;
use anyhow::{Context, bail, ensure};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use sqlx::postgres::PgConnectOptions;
use std::collections::BTreeMap;
use std::path::Path;

/// What becomes of a parameter.
enum Rule {
    /// sqlx is given it.
    Passed,
    /// It only tunes the connection, for which the office has its own limits.
    Ignored,
    /// The office does what these values ask, and cannot do what others would.
    Only(&'static [&'static str]),
}
use Rule::{Ignored, Only, Passed};

/// Each parameter, and the variable that gives its default.
const PARAMETERS: &[(&str, &str, Rule)] = &[
    ("host", "PGHOST", Passed),
    ("hostaddr", "PGHOSTADDR", Passed),
    ("port", "PGPORT", Passed),
    ("dbname", "PGDATABASE", Passed),
    ("user", "PGUSER", Passed),
    ("password", "PGPASSWORD", Passed),
    ("options", "", Passed),
    ("application_name", "PGAPPNAME", Passed),
    ("statement-cache-capacity", "", Passed),
    ("sslrootcert", "PGSSLROOTCERT", Passed),
    ("sslcert", "PGSSLCERT", Passed),
    ("sslkey", "PGSSLKEY", Passed),
    ("sslmode", "PGSSLMODE", Only(&SSL_MODES)),
    ("requiressl", "PGREQUIRESSL", Only(&["0", "1"])),
    ("ssl", "", Only(&["true"])),
    ("target_session_attrs", "PGTARGETSESSIONATTRS", Only(&["any", "read-write", "primary"])),
    ("channel_binding", "PGCHANNELBINDING", Only(&["disable", "prefer"])),
    ("gssencmode", "PGGSSENCMODE", Only(&["disable", "prefer"])),
    ("gssdelegation", "PGGSSDELEGATION", Only(&["0"])),
    ("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION", Only(&["TLSv1", "TLSv1.1", "TLSv1.2"])),
    ("ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION", Only(&["TLSv1.3"])),
    ("sslnegotiation", "PGSSLNEGOTIATION", Only(&["postgres"])),
    ("sslcertmode", "PGSSLCERTMODE", Only(&["allow"])),
    ("sslcompression", "PGSSLCOMPRESSION", Only(&["0"])),
    ("sslsni", "PGSSLSNI", Only(&["1"])),
    ("sslcrl", "PGSSLCRL", Only(&[])),
    ("sslcrldir", "PGSSLCRLDIR", Only(&[])),
    ("sslpassword", "", Only(&[])),
    ("require_auth", "PGREQUIREAUTH", Only(&[])),
    ("requirepeer", "PGREQUIREPEER", Only(&[])),
    ("service", "PGSERVICE", Only(&[])),
    ("passfile", "", Only(&[])),
    ("krbsrvname", "", Only(&[])),
    ("gsslib", "", Only(&[])),
    ("replication", "", Only(&[])),
    ("load_balance_hosts", "", Ignored),
    ("connect_timeout", "", Ignored),
    ("client_encoding", "", Ignored),
    ("fallback_application_name", "", Ignored),
    ("keepalives", "", Ignored),
    ("keepalives_idle", "", Ignored),
    ("keepalives_interval", "", Ignored),
    ("keepalives_count", "", Ignored),
    ("tcp_user_timeout", "", Ignored),
];
/// sqlx's other names for some.
const ALIASES: [(&str, &str); 5] = [
    ("ssl-mode", "sslmode"),
    ("ssl-root-cert", "sslrootcert"),
    ("ssl-ca", "sslrootcert"),
    ("ssl-cert", "sslcert"),
    ("ssl-key", "sslkey"),
];
/// From the weakest to the strictest.
const SSL_MODES: [&str; 6] = ["disable", "allow", "prefer", "require", "verify-ca", "verify-full"];
const DEFAULT_PORT: u16 = 5432;
const ESCAPING: &str = "In a URL, write a password's / ? & @ as %2F %3F %26 %40, or give it in PGPASSWORD";

/// The parameters of one connection.
pub(super) struct Connection(BTreeMap<&'static str, String>);

impl Connection {
    /// `None` if the text has neither form.
    pub fn parse(text: &str, variable: impl Fn(&str) -> Option<String>) -> anyhow::Result<Option<Self>> {
        let first_word = text.split('=').next().filter(|_| text.contains('=')).map(str::trim_end);
        let pairs = match after_scheme(text) {
            Some(rest) => url_pairs(rest)?,
            None if first_word.and_then(known).is_some() => keyword_pairs(text)?,
            None => return Ok(None),
        };
        let defaults = PARAMETERS.iter().filter(|it| !it.1.is_empty());
        let mut values = BTreeMap::from_iter(defaults.filter_map(|it| Some((it.0, variable(it.1)?))));
        for (name, value) in pairs {
            let name = known(&name).with_context(|| {
                format!("it has a parameter that PostgreSQL's own clients lack. {ESCAPING}")
            })?;
            values.insert(name, value);
        }
        values.retain(|_, value| !value.is_empty());
        let mut connection = Self(values);
        connection.check()?;
        connection.settle_tls(variable("HOME").as_deref().map(Path::new))?;
        Ok(Some(connection))
    }

    /// Whether a standby will not do.
    pub fn needs_primary(&self) -> bool {
        self.get("target_session_attrs").is_some_and(|it| it != "any")
    }

    /// Whether it is reached by TLS under authorities of the user's own.
    pub fn has_own_authorities(&self) -> bool {
        self.get("sslmode") == Some("verify-full")
            && self.get("sslrootcert").is_some()
            && !self.get("host").is_some_and(|it| it.starts_with('/'))
    }

    /// Whether its host is a name, and one of that name's addresses could hide another. `localhost` refuses at once.
    pub async fn has_several_addresses(&self) -> bool {
        let is_name =
            |host: &&str| !host.starts_with('/') && *host != "localhost" && self.get("hostaddr").is_none();
        let Some(host) = self.get("host").filter(is_name) else { return false };
        gridsum_client::dial::resolve(&format!("{host}:0")).await.is_ok_and(|found| found.len() > 1)
    }

    /// The server, for a tunnel.
    pub fn target(&self) -> anyhow::Result<Target> {
        let own = |name| self.get(name).map(String::from);
        let name = own("host").or(own("hostaddr")).unwrap_or("localhost".into());
        let port = self.get("port").and_then(|it| it.parse().ok()).unwrap_or(DEFAULT_PORT);
        let address = (own("hostaddr").unwrap_or(name.clone()), port);
        // Without a host, sqlx looks for a socket.
        let options: PgConnectOptions = self.url(None).parse()?;
        let folder = options.get_socket().cloned().unwrap_or(options.get_host().into());
        let folder = Some(folder).filter(|it| it.is_absolute() && !self.has_own_authorities());
        let (mode, identity) = (options.get_ssl_mode(), ["sslcert", "sslkey"].map(own));
        Ok(Target { name, address, folder, tls: Tls { mode, authorities: own("sslrootcert"), identity } })
    }

    /// The same in the form that sqlx reads, by way of the socket in a tunnel's folder if there is one.
    pub fn url(&self, tunnel: Option<&Path>) -> String {
        let passed = PARAMETERS.iter().filter(|it| matches!(it.2, Passed) || it.0 == "sslmode");
        let pair = |name| Some(format!("{name}={}", utf8_percent_encode(self.get(name)?, NON_ALPHANUMERIC)));
        // A socket goes by this name in ~/.pgpass.
        let host = if self.get("host").is_some_and(|it| it.starts_with('/')) { "localhost" } else { "" };
        let detour = tunnel.map(|it| {
            format!("host={}&sslmode=disable", utf8_percent_encode(&it.to_string_lossy(), NON_ALPHANUMERIC))
        });
        format!(
            "postgres://{host}/?{}",
            Vec::from_iter(passed.filter_map(|it| pair(it.0)).chain(detour)).join("&")
        )
    }

    fn check(&self) -> anyhow::Result<()> {
        ensure!(
            ["host", "hostaddr", "port"].iter().all(|name| self.get(name).is_none_or(|it| !it.contains(','))),
            "the office takes no list of hosts; give one name or address that follows the primary"
        );
        ensure!(
            self.get("port").is_none_or(|it| it.parse::<u16>().is_ok()),
            "its port is no number. {ESCAPING}"
        );
        // After a wrong separator, or a value that was left empty, the server would repeat it as part of a name.
        for (name, value) in self.0.iter().filter(|it| *it.0 != "password") {
            ensure!(
                !["password=", "pwd=", "://"].iter().any(|it| value.to_lowercase().contains(it)),
                "it has a password or a URL inside its {name}; look for an empty value, or a wrong separator"
            );
        }
        for (name, variable, rule) in PARAMETERS {
            if let (Only(allowed), Some(value)) = (rule, self.get(name))
                && !allowed.contains(&value)
            {
                let variable = if variable.is_empty() { String::new() } else { format!(" (or {variable})") };
                let values = if allowed.is_empty() {
                    String::new()
                } else {
                    format!(", or use {}", allowed.join(", "))
                };
                bail!("the office cannot do what its {name}{variable} asks; leave that out{values}");
            }
        }
        Ok(())
    }

    /// Makes `sslmode` at least as strict in sqlx as all these parameters are in libpq.
    fn settle_tls(&mut self, home: Option<&Path>) -> anyhow::Result<()> {
        let own = |name| home.map(|home| home.join(".postgresql").join(name)).filter(|path| path.exists());
        let rank = |mode: &str| SSL_MODES.iter().position(|it| *it == mode);
        let is_system = self.get("sslrootcert") == Some("system");
        self.0.retain(|name, _| !is_system || *name != "sslrootcert");
        if let Some(path) = own("root.crt").filter(|_| !is_system) {
            self.0.entry("sslrootcert").or_insert(path.display().to_string());
        }
        let mut mode = self.get("sslmode").unwrap_or("prefer");
        if self.get("requiressl") == Some("1") && rank(mode) < rank("require") {
            mode = "require";
        }
        // `ssl=true` is JDBC's, where it checks the name too, unless a mode is given.
        if self.get("ssl").is_some() && rank(mode) < rank("require") {
            mode = "verify-full";
        }
        // With an authority, libpq takes `require` for `verify-ca`. sqlx trusts the public authorities as well, so
        // without the check of the name it would take any web site's certificate.
        if is_system || mode == "verify-ca" || (mode == "require" && self.get("sslrootcert").is_some()) {
            mode = "verify-full";
        }
        ensure!(
            mode != "verify-full" || own("root.crl").is_none(),
            "the office cannot check the revocations in ~/.postgresql/root.crl"
        );
        self.0.insert("sslmode", mode.to_owned());
        Ok(())
    }

    fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }
}

fn known(name: &str) -> Option<&'static str> {
    let name = ALIASES.iter().find(|it| it.0 == name).map_or(name, |it| it.1);
    PARAMETERS.iter().map(|it| it.0).find(|it| *it == name)
}

/// JDBC and SQLAlchemy only add their drivers' names to the scheme.
fn after_scheme(text: &str) -> Option<&str> {
    let (scheme, rest) = text.split_once("://")?;
    let scheme = scheme.to_ascii_lowercase();
    matches!(scheme.trim_start_matches("jdbc:").split('+').next()?, "postgres" | "postgresql").then_some(rest)
}

/// Reads `user:password@host:port/dbname?name=value&...`, of which each part may be left out.
fn url_pairs(text: &str) -> anyhow::Result<Vec<(String, String)>> {
    let (text, query) = text.split_once('?').unwrap_or((text, ""));
    let (authority, dbname) = text.split_once('/').unwrap_or((text, ""));
    ensure!(!dbname.contains('@'), "its database's name has an @. {ESCAPING}");
    let (credentials, address) = authority.rsplit_once('@').unwrap_or(("", authority));
    let (user, password) = credentials.split_once(':').unwrap_or((credentials, ""));
    let (host, port) = address.rsplit_once(':').filter(|it| !it.1.contains(']')).unwrap_or((address, ""));
    let host = host.trim_matches(['[', ']']);
    let mut pairs =
        vec![("user", user), ("password", password), ("host", host), ("port", port), ("dbname", dbname)];
    pairs.retain(|(_, value)| !value.is_empty());
    for pair in query.split('&').filter(|it| !it.is_empty()) {
        pairs.push(
            pair.split_once('=').with_context(|| format!("a parameter of it has no value. {ESCAPING}"))?,
        );
    }
    let decode = |(name, value): (&str, &str)| {
        let value = if name == "options" { value.replace('+', " ") } else { value.into() };
        Ok((name.into(), percent_decode_str(&value).decode_utf8().ok().context("it is not UTF-8")?.into()))
    };
    pairs.into_iter().map(decode).collect()
}

/// Reads `name=value name = 'a value' ...`, in which a backslash makes the next character plain.
fn keyword_pairs(mut text: &str) -> anyhow::Result<Vec<(String, String)>> {
    let mut pairs = Vec::new();
    while !text.is_empty() {
        let (name, rest) =
            text.split_once('=').context("a word of it has no =; put a value with spaces in ' '")?;
        let (is_quoted, mut value) = (rest.trim_start().starts_with('\''), String::new());
        let mut rest = rest.trim_start()[usize::from(is_quoted)..].chars();
        loop {
            match rest.next() {
                None if is_quoted => bail!("a quote in it is not closed"),
                None => break,
                Some('\\') => value.extend(rest.next()),
                Some(end) if (is_quoted && end == '\'') || (!is_quoted && end.is_whitespace()) => break,
                Some(other) => value.push(other),
            }
        }
        // It is how .NET's strings look from here, and the server would repeat the password as part of a name.
        ensure!(
            name.trim() == "password" || !value.contains(';'),
            "its pairs must have spaces between them, and no ;"
        );
        pairs.push((name.trim().into(), value));
        text = rest.as_str().trim_start();
    }
    Ok(pairs)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What sqlx is given, or the error.
    fn read(text: &str, variables: &[(&str, &str)]) -> String {
        let variable = |name: &str| variables.iter().find(|it| it.0 == name).map(|it| it.1.to_owned());
        match Connection::parse(text, variable) {
            Ok(connection) => percent_decode_str(&connection.unwrap().url(None)).decode_utf8_lossy().into(),
            Err(error) => error.to_string(),
        }
    }

    #[test]
    fn each_form_gives_the_same_connection() {
        for text in [
            "postgres://u:a%20'+b@db:5433/x",
            "POSTGRESQL+psycopg://u@db:5433/x?password=a%20%27+b&connect_timeout=5",
            "jdbc:postgresql://db:5433/x?user=u&password=a%20'%2Bb",
            r"host=db port = 5433  dbname='x' user=u password='a \'+b'",
            r"password=a\ '+b host=db dbname=x",
        ] {
            let url = read(text, &[("PGPORT", "5433"), ("PGUSER", "u"), ("PGHOST", "other")]);
            assert_eq!(url, "postgres:///?host=db&port=5433&dbname=x&user=u&password=a '+b&sslmode=prefer");
        }
        assert_eq!(read("postgres://[::1]:1", &[]), "postgres:///?host=::1&port=1&sslmode=prefer");
    }

    #[test]
    fn no_parameter_or_variable_asks_for_more_than_is_done() {
        for (query, mode) in [
            ("requiressl=1", "require"),
            ("requiressl=1&sslmode=verify-full", "verify-full"),
            ("ssl=true", "verify-full"),
            ("sslmode=require&sslrootcert=ca.pem", "verify-full"),
            ("sslmode=verify-ca", "verify-full"),
            ("sslrootcert=system", "verify-full"),
            ("ssl-mode=disable&channel_binding=prefer", "disable"),
        ] {
            assert!(
                read(&format!("postgres://db?{query}"), &[]).ends_with(&format!("sslmode={mode}")),
                "{query}"
            );
        }
        assert!(read("host=db", &[("PGREQUIRESSL", "1")]).ends_with("sslmode=require"));
        for (name, variable, _) in PARAMETERS.iter().filter(|it| matches!(it.2, Only(_))) {
            assert!(read(&format!("host=db {name}=other"), &[]).contains(&format!("what its {name}")));
            assert!(variable.is_empty() || read("host=db", &[(variable, "other")]).contains(variable));
        }
    }
}
