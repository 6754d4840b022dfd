//! Takes up changes to the tokens in a server's settings. No other setting changes while it runs, so no damage to the file
//! can open it to strangers.

use super::Client;
use super::worker::inherited;
use anyhow::ensure;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

/// A version counts once it has stayed the same for this long.
const PERIOD: Duration = Duration::from_secs(1);

type Clients = BTreeMap<String, Client>;
/// Each file that the settings come from, with its text. One that cannot be read has none.
type Texts = BTreeMap<PathBuf, String>;
type Load = Arc<dyn Fn(&Path) -> anyhow::Result<Clients> + Send + Sync>;

/// The file that a server's tokens came from.
#[derive(Clone)]
pub struct TokenFile {
    path: PathBuf,
    load: Load,
    /// Those of the version in use.
    texts: Texts,
}

impl TokenFile {
    /// Call this before the file is first loaded, so that no change is missed. A pipe can be read only once, and gives nothing.
    pub fn new(
        path: &Path,
        load: impl Fn(&Path) -> anyhow::Result<Clients> + Send + Sync + 'static,
    ) -> Option<Self> {
        path.is_file().then(|| Self { path: path.into(), load: Arc::new(load), texts: texts(path) })
    }

    /// Offers each sound version's clients to `take`. They follow on these `clients`.
    pub async fn follow(
        file: Option<Self>,
        mut clients: Clients,
        take: impl Fn(&Clients) -> anyhow::Result<()>,
    ) -> ! {
        let Some(mut file) = file else { match std::future::pending::<std::convert::Infallible>().await {} };
        let (mut seen, mut complaint) = (file.texts.clone(), None);
        loop {
            tokio::time::sleep(PERIOD).await;
            let (path, load, is_new) = (file.path.clone(), file.load.clone(), seen != file.texts);
            // The load lies between two readings of the texts, so it is of just those if they agree.
            let look = tokio::task::spawn_blocking(move || (is_new.then(|| load(&path)), texts(&path)));
            let Ok((loaded, texts)) = look.await else { continue };
            let is_steady = std::mem::replace(&mut seen, texts) == seen;
            let Some(loaded) = loaded.filter(|_| is_steady) else {
                complaint = None;
                continue;
            };
            match loaded.and_then(|new| {
                file.check_whole(&seen, &clients, &new).and_then(|()| take(&new)).map(|()| new)
            }) {
                Ok(new) => {
                    if new != clients {
                        tracing::info!(clients = ?new.keys(), "took up the changed tokens");
                    }
                    (file.texts, clients) = (seen.clone(), new);
                }
                Err(error) => {
                    let why = format!("{error:#}");
                    if complaint.replace(why.clone()).as_ref() != Some(&why) {
                        tracing::error!("the tokens stay as they were: {why}");
                    }
                }
            }
        }
    }

    /// Most of a file's beginnings are valid settings too, with fewer tokens.
    fn check_whole(&self, texts: &Texts, old: &Clients, new: &Clients) -> anyhow::Result<()> {
        let is_kept = |old: &Client| {
            new.values().any(|new| new.token_sha256 == old.token_sha256 && new.may_upload >= old.may_upload)
        };
        for (path, text) in texts.iter().filter(|_| !old.values().all(is_kept)) {
            ensure!(
                !self.texts.get(path).is_some_and(|old| is_cut_short(old, text)),
                "{} looks cut short; if it is whole, add a line with a comment at its end",
                path.display()
            );
        }
        Ok(())
    }
}

impl std::fmt::Debug for TokenFile {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.path.fmt(f)
    }
}

fn texts(path: &Path) -> Texts {
    let files = inherited(path).chain([path.to_owned()]);
    files.filter_map(|file| Some((file.clone(), std::fs::read_to_string(file).ok()?))).collect()
}

/// A file whose end has lost whole clients, and nothing else, is just what revoking them leaves. An empty one is
/// more likely about to be written.
fn is_cut_short(old: &str, new: &str) -> bool {
    let Some(lost) = old.strip_prefix(new) else { return old.ends_with('\n') && !new.ends_with('\n') };
    let only = |table: &toml::Table, key| table.keys().all(|it| it == key);
    let are_clients = lost.parse::<toml::Table>().is_ok_and(|lost| {
        let access = lost.get("access").and_then(toml::Value::as_table);
        only(&lost, "access") && access.is_none_or(|access| only(access, "clients"))
    });
    let is_at_a_line = new.ends_with('\n') || lost.is_empty() || lost.starts_with(['\r', '\n']);
    new.is_empty() || !(are_clients && is_at_a_line)
}

#[cfg(test)]
mod tests {
    use crate::{Settings, TokenFile, TokenHash};
    use parking_lot::Mutex;
    use std::time::Duration;

    /// The clients after each of these versions of the file, with a `+` for one that may upload.
    async fn follow(first: &str, versions: &[&str]) -> anyhow::Result<Vec<String>> {
        let (file, held) = (tempfile::NamedTempFile::new()?, Mutex::default());
        std::fs::write(&file, first)?;
        let Settings { token_file, access, .. } = Settings::load(Some(file.path()), "UNUSED_")?;
        let take = |clients: &super::Clients| {
            let name =
                |(name, it): (_, &crate::Client)| format!("{name}{}", if it.may_upload { "+" } else { "" });
            *held.lock() = clients.iter().map(name).collect::<String>();
            Ok(())
        };
        take(&access.clients)?;
        let edit = async {
            let mut outcomes = Vec::new();
            for text in versions {
                std::fs::write(&file, text)?;
                tokio::time::sleep(Duration::from_millis(3500)).await;
                outcomes.push(held.lock().clone());
            }
            Ok(outcomes)
        };
        tokio::select! { outcomes = edit => outcomes, never = TokenFile::follow(token_file, access.clients, take) => never }
    }

    fn client(name: &str) -> String {
        let hash = TokenHash::of(name.as_bytes());
        format!("\n[access.clients.{name}]\ntoken_sha256 = \"{hash}\"\nmay_upload = true\n")
    }

    #[tokio::test(start_paused = true)]
    async fn tokens_come_and_go_and_a_broken_file_changes_none() -> anyhow::Result<()> {
        let [a, b, c] = ["a", "b", "c"].map(client);
        let versions = [
            &*format!("{a}{b}"),
            &format!("{a}{c}x"),
            &format!("{b}{c}[limts]\n"),
            "",
            &b,
            &(b.clone() + &c),
            &b,
        ];
        assert_eq!(follow(&format!("[limits]\n{a}"), &versions[3..4]).await?, ["a+"]);
        assert_eq!(follow(&a, &versions).await?, ["a+b+", "a+b+", "a+b+", "a+b+", "b+", "b+c+", "b+"]);
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn a_file_that_is_cut_anywhere_but_between_its_last_clients_locks_nobody_out() -> anyhow::Result<()>
    {
        let (head, last) = (format!("# settings\n{}\n[limits]\nidle_s = 15\n", client("a")), client("b"));
        let whole = format!("{head}{last}");
        for length in 0..whole.len() {
            let is_revoked = (head.len() - 1..=head.len() + 1).contains(&length);
            let held = follow(&whole, &[&whole[..length]]).await?;
            assert_eq!(held, [if is_revoked { "a+" } else { "a+b+" }], "{:?}", &whole[..length]);
        }
        Ok(())
    }
}
