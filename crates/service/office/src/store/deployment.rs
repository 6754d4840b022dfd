//! Ties the database and its journal to one deployment, so that a wrong URL or committee file cannot mix two.
//!
//! Calendars name a deployment by its first roster. Two ceremonies may start from the same, so its first committee counts too.

use super::{Entry, Store, Writer};
use anyhow::{Context, ensure};
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Hash, wire};

const FOREIGN: &str = "the database belongs to another deployment; check --database and --committee. \
                       After a new first ceremony, the office needs a new database and a new journal";
const FIRST: &str = "first committee";
/// The same, once the journal has it.
const JOURNALS_FIRST: &str = "first committee of the journal";
/// The committee that was last found to descend from it.
const TRUSTED: &str = "trusted committee";

impl Store {
    /// Ties the database to a first roster.
    pub async fn claim(&self, deployment: Hash) -> anyhow::Result<()> {
        let (mut writer, deployment) = (self.writer().await?, deployment.to_string());
        ensure!(writer.get("deployment").await?.is_none_or(|claimed| claimed == deployment), FOREIGN);
        writer.set("deployment", &deployment).await?;
        writer.commit().await
    }

    /// Ties it to the `first` committee from which the `trusted` one descends. Only operators can tell which that is, so
    /// it is awaited only if the trusted one is new.
    pub async fn claim_committee(
        &self,
        trusted: Hash,
        first: impl Future<Output = Hash>,
    ) -> anyhow::Result<()> {
        if self.setting(TRUSTED).await? == Some(trusted.to_string()) {
            return Ok(());
        }
        let (first, mut writer) = (first.await.to_string(), self.writer().await?);
        let claimed = match writer.get(FIRST).await? {
            None => {
                let query =
                    sqlx::query_scalar("SELECT publication FROM publications WHERE interval_number = 0");
                let stored: Option<Vec<u8>> = query.fetch_optional(writer.sql()).await?;
                let stored = stored.as_deref().map(wire::decode_versioned::<Publication>).transpose();
                stored
                    .context("the first stored totals are damaged; restore a backup")?
                    .map(|it| it.signed.summary.committee.to_string())
            }
            claimed => claimed,
        };
        ensure!(claimed.is_none_or(|claimed| claimed == first), FOREIGN);
        writer.set(FIRST, &first).await?;
        writer.set(TRUSTED, &trusted.to_string()).await?;
        writer.commit().await
    }

    /// The first roster that it is tied to.
    pub(crate) async fn deployment(&self) -> anyhow::Result<String> {
        self.setting("deployment").await?.context("no office has run on this database")
    }
}

impl Writer {
    /// The entry that ties a journal to the first committee, if that is known. The caller must record it.
    pub(super) async fn journals_claim(&mut self) -> anyhow::Result<Option<Entry>> {
        let Some(value) = self.get(FIRST).await? else { return Ok(None) };
        self.set(JOURNALS_FIRST, &value).await?;
        Ok(Some(Entry::Settings { names: vec![JOURNALS_FIRST.into()], value }))
    }

    /// Records that entry, unless the journal has it.
    pub(super) async fn claim_journal(&mut self) -> anyhow::Result<()> {
        if self.get(JOURNALS_FIRST).await?.is_none()
            && let Some(entry) = self.journals_claim().await?
        {
            self.record(entry);
        }
        Ok(())
    }

    /// Fails if a setting from a journal ties that to another first committee.
    pub(super) async fn check_journals_claim(&mut self, name: &str, value: &str) -> anyhow::Result<()> {
        ensure!(
            name != JOURNALS_FIRST || self.get(FIRST).await?.is_none_or(|first| first == value),
            "the journal belongs to another deployment; check --journal and --committee, and start again with an empty database"
        );
        Ok(())
    }
}
