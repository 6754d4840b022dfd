//! Brings a database of an earlier version to the present schema, whichever command opens it first.

use super::Store;
use super::writer::Writer;
use anyhow::{Context, bail};

pub(super) const SCHEMA_VERSION: &str = "7";

impl Store {
    /// All steps are one transaction, so an upgrade that is cut short has changed nothing.
    pub(super) async fn upgraded(self) -> anyhow::Result<Self> {
        if version(&self.pool).await? == SCHEMA_VERSION {
            return Ok(self);
        }
        let mut writer = self.writer().await?;
        let mut version = version(writer.sql()).await?;
        while version != SCHEMA_VERSION {
            version = writer.upgrade_from(&version).await?.into();
        }
        writer.set("schema", SCHEMA_VERSION).await?;
        writer.commit().await?;
        Ok(self)
    }
}

impl Writer {
    /// Takes one step, and returns the version that it has reached.
    async fn upgrade_from(&mut self, version: &str) -> anyhow::Result<&'static str> {
        match version {
            "6" => Ok(sqlx::raw_sql(super::silences::SCHEMA).execute(self.sql()).await.map(|_| "7")?),
            "5" => self.upgrade_from_5().await.map(|()| "6"),
            "2" => self.upgrade_from_2().await.map(|()| "5"),
            _ => bail!("the database has schema {version}, which this version of gridsum does not know"),
        }
    }

    async fn upgrade_from_5(&mut self) -> anyhow::Result<()> {
        // An earlier office that still runs knows no journal. Now it can store no statement, and gives no receipt.
        let rename = "ALTER TABLE statements RENAME COLUMN checksum TO row_checksum";
        sqlx::raw_sql(rename).execute(self.sql()).await?;
        // It may have the first two already.
        for table in [super::SUPERSEDED, super::notices::TABLE, crate::displays::TABLE] {
            let sql = table.replace("BYTEA", self.store.engine.blob());
            sqlx::raw_sql(sqlx::AssertSqlSafe(sql)).execute(self.sql()).await?;
        }
        Ok(())
    }
}

/// Earlier versions have no checksum here.
async fn version(executor: impl sqlx::Executor<'_, Database = sqlx::Any>) -> anyhow::Result<String> {
    let query = sqlx::query_scalar("SELECT value FROM settings WHERE name = 'schema'");
    query.fetch_one(executor).await.context("no office has run on this database")
}
