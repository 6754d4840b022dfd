//! The settings of a worker, which its node and its mirror both read.
//!
//! A file may name another as `inherit`, and has each of that one's settings that it does not give itself. So an
//! operator sets a token or a certificate once, for all of its workers.

use super::{apply, parse, read, variables};
use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use std::path::{Path, PathBuf};
use toml::{Table, Value};

const PREFIX: &str = "GRIDSUM_NODE_";
const INHERIT: &str = "inherit";
/// What no two workers can share.
const OWN: [&str; 6] = ["worker", "data_dir", "listen", "upload_listen", "peer_listen", "admin_listen"];
/// The settings that name files. An inherited one starts at the folder of the file that gave it.
const PATHS: [&str; 8] = [
    "committee",
    "roster",
    "key_file",
    "register",
    "spot_prices",
    "tls.certificate",
    "tls.key",
    "anchor.key_file",
];
const ANCESTORS_MAX: usize = 8;

/// Reads a worker's file and those that it inherits from, under the environment.
pub fn load_worker<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let text = read(path)?;
    let load = || {
        let mut settings: Table = parse(&text)?;
        // A further worker's file may take the first's name on a machine of its own, and then has no base.
        let base = settings.get(INHERIT).and_then(Value::as_str);
        let sources = if base.is_some_and(|name| path.with_file_name("").join(name) == path) {
            settings.remove(INHERIT);
            vec!["nothing to inherit".into()]
        } else {
            inherit(&mut settings, path)?.iter().map(|file| format!("what it inherits from {file}")).collect()
        };
        apply(settings, &text, sources, PREFIX, variables())
    };
    load().with_context(|| format!("cannot use {}", path.display()))
}

/// The files that these settings inherit from, as far as they can be read. None is read before the next is asked for.
pub fn inherited(path: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let base = |path: &Path| {
        let table: Table = read(path).ok()?.parse().ok()?;
        Some(path.with_file_name("").join(table.get(INHERIT)?.as_str()?)).filter(|base| base != path)
    };
    (0..ANCESTORS_MAX).scan(path.to_owned(), move |file, _| base(file).inspect(|base| file.clone_from(base)))
}

/// Fills in what the settings from this file inherit, and returns the names of the files that it came from.
fn inherit(settings: &mut Table, path: &Path) -> anyhow::Result<Vec<String>> {
    let (mut ancestors, mut path) = (Vec::new(), std::path::absolute(path)?);
    let mut next = settings.get(INHERIT).cloned();
    while let Some(name) = next {
        ensure!(ancestors.len() < ANCESTORS_MAX, "`{INHERIT}` goes in a circle");
        path = path.with_file_name("").join(name.as_str().context("`inherit` must name a file")?);
        let mut base: Table = parse(&read(&path)?).with_context(|| format!("in {}", path.display()))?;
        next = base.remove(INHERIT);
        base.retain(|key, _| !OWN.contains(&key));
        anchor(&mut base, &path.with_file_name(""));
        fill(settings, base);
        ancestors.push(path.display().to_string());
    }
    Ok(ancestors)
}

fn anchor(settings: &mut Table, folder: &Path) {
    for name in PATHS {
        let value = match name.split_once('.') {
            Some((table, key)) => settings.get_mut(table).and_then(|table| table.get_mut(key)),
            None => settings.get_mut(name),
        };
        if let Some(Value::String(file)) = value
            && !file.contains("://")
        {
            *file = folder.join(&*file).to_string_lossy().into_owned();
        }
    }
}

fn fill(settings: &mut Table, base: Table) {
    for (key, inherited) in base {
        match (settings.get_mut(&key), inherited) {
            (Some(Value::Table(own)), Value::Table(inherited)) => fill(own, inherited),
            (Some(_), _) => {}
            (None, inherited) => drop(settings.insert(key, inherited)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_has_what_it_inherits_but_for_its_own_settings_and_addresses() -> anyhow::Result<()> {
        let root = tempfile::tempdir()?;
        std::fs::create_dir(root.path().join("etc"))?;
        for (name, text) in [
            ("etc/first.toml", "register = 'https://a.example/r'\nthreads = 1"),
            (
                "etc/node.toml",
                "inherit = 'first.toml'\nadmin_listen = 'x'\nthreads = 2\ntls.key = 'k'\naccess.clients.a.n = 1",
            ),
            ("node-1.toml", "inherit = 'etc/node.toml'\nworker = 1\naccess.clients.b.n = 2"),
        ] {
            std::fs::write(root.path().join(name), text)?;
        }
        let expected = format!(
            "inherit = 'etc/node.toml'\nworker = 1\nthreads = 2\nregister = 'https://a.example/r'\n\
             tls.key = '{}/etc/k'\naccess.clients = {{ a.n = 1, b.n = 2 }}",
            root.path().display()
        );
        assert_eq!(load_worker::<Table>(&root.path().join("node-1.toml"))?, expected.parse()?);
        Ok(())
    }

    #[test]
    fn a_file_that_has_taken_the_name_of_the_one_it_inherits_from_stands_alone() -> anyhow::Result<()> {
        let root = tempfile::tempdir()?;
        let path = root.path().join("node.toml");
        std::fs::write(&path, "inherit = 'node.toml'\nworker = 1")?;
        assert_eq!(load_worker::<Table>(&path)?, "worker = 1".parse()?);
        Ok(())
    }

    #[test]
    fn errors_name_the_inherited_file() -> anyhow::Result<()> {
        let root = tempfile::tempdir()?;
        let [own, base] = ["own.toml", "base.toml"].map(|name| root.path().join(name));
        std::fs::write(&own, "inherit = 'base.toml'")?;
        let error = || load_worker::<Table>(&own).err().map(|error| format!("{error:#}")).unwrap_or_default();
        assert!(error().contains("base.toml"), "{}", error());
        for (text, said) in [("threads =", "base.toml"), ("inherit = 'own.toml'", "circle")] {
            std::fs::write(&base, text)?;
            assert!(error().contains(said), "{}", error());
        }
        Ok(())
    }
}
