//! The office's keys. Meters pass over a period whose key is given up, and never go back. So no key is given up by
//! being left out, but only by name.

use super::{Period, Store};
use anyhow::bail;
use gridsum_protocol::Hash;
use gridsum_protocol::billing::OfficeKeys;
use std::sync::Arc;
use tokio::sync::OnceCell;

/// Statements may still come for so many of the newest periods: a profile holds ten weeks, and some lie ahead.
const KEY_KEPT_PERIODS: usize = 16;
const KEYS: &str = "keys";
const LOST_KEYS: &str = "lost keys";
/// With a key's name, the setting that the journal has too. Its value is [`LOST`] or [`FOUND`].
const GIVEN_UP: &str = "given up key";
const LOST: &str = "lost";
const FOUND: &str = "found";

/// The keys that an office runs with, and those that it was told are lost.
#[derive(Clone)]
pub struct Keys {
    at_hand: Vec<OfficeKeys>,
    lost: Vec<Hash>,
    /// Set once the journal has both. A restored database must first catch up, which takes a running office.
    kept: Arc<OnceCell<()>>,
}

impl Store {
    /// Notes the keys that the office runs with, and the names of those that are lost. It fails if a recent period
    /// needs one that the office has had, and that is neither.
    pub async fn claim_keys(&self, keys: &[OfficeKeys], lost: &[Hash]) -> anyhow::Result<Keys> {
        let (periods, mut writer) = (self.periods().await?, self.writer().await?);
        let before = writer.get(KEYS).await?.unwrap_or_default();
        let noted = writer.get(LOST_KEYS).await?.unwrap_or_default();
        let mut lost = Vec::from_iter(noted.split(' ').flat_map(str::parse).chain(lost.iter().copied()));
        lost.sort();
        lost.dedup();
        lost.retain(|lost| keys.iter().all(|key| name(key) != *lost));
        let has_had =
            |(period, _): &(&Period, _)| before.contains(&name(&period.calendar.office).to_string());
        if let Some((_, advice)) = lacking_key(&periods, keys, &lost).find(has_had) {
            bail!(advice);
        }
        let list = |names: Vec<Hash>| Vec::from_iter(names.iter().map(Hash::to_string)).join(" ");
        writer.set(KEYS, &list(keys.iter().map(name).collect())).await?;
        writer.set(LOST_KEYS, &list(lost.clone())).await?;
        writer.commit().await?;
        Ok(Keys { at_hand: keys.into(), lost, kept: Arc::default() })
    }

    /// The recent periods whose key is neither at hand nor given up, in order, each with what to do about it.
    pub(crate) async fn keyless<'a>(
        &self,
        periods: &'a [Period],
        keys: &Keys,
    ) -> anyhow::Result<Vec<(&'a Period, String)>> {
        keys.kept.get_or_try_init(|| self.keep_keys(keys)).await?;
        let mut keyless = Vec::new();
        for (period, advice) in lacking_key(periods, &keys.at_hand, &keys.lost) {
            if self.setting(&given_up(name(&period.calendar.office))).await?.as_deref() != Some(LOST) {
                keyless.push((period, advice));
            }
        }
        Ok(keyless)
    }

    /// Gives the journal what the office was told at its start.
    async fn keep_keys(&self, keys: &Keys) -> anyhow::Result<()> {
        let mut writer = self.level_writer().await?;
        writer.claim_journal().await?;
        let found = keys.at_hand.iter().map(|key| (name(key), FOUND));
        for (key, value) in found.chain(keys.lost.iter().map(|&key| (key, LOST))) {
            if writer.get(&given_up(key)).await?.as_deref().unwrap_or(FOUND) != value {
                writer.set_for_good(&[given_up(key)], value.into()).await?;
            }
        }
        writer.commit().await
    }
}

/// The recent periods whose key is neither at hand nor lost, in order, each with what to do about it.
fn lacking_key<'a>(
    periods: &'a [Period],
    keys: &[OfficeKeys],
    lost: &[Hash],
) -> impl Iterator<Item = (&'a Period, String)> {
    let recent = periods[periods.len().saturating_sub(KEY_KEPT_PERIODS)..].iter();
    recent.filter(|it| !keys.contains(&it.calendar.office) && !lost.contains(&name(&it.calendar.office))).map(|period| {
        let advice = format!(
            "the period from {} needs a key that this office lacks; check --office-key, or give the old one as \
             --former-key. If it is lost, --lost-key {} gives up its statements",
            period.first_day,
            name(&period.calendar.office)
        );
        (period, advice)
    })
}

fn name(key: &OfficeKeys) -> Hash {
    Hash(key.signing.0)
}

fn given_up(key: Hash) -> String {
    format!("{GIVEN_UP} {key}")
}
