//! Which meters the log's warnings are about. The log must not name meters, so the database does.
//!
//! Anyone can have a statement refused. So no answer waits for a notice, and each kind has its own room.

use super::{Store, signed};
use gridsum_client::now_ms;
use gridsum_protocol::MeterId;
use gridsum_protocol::row::utc;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// It is apart from the schema, so that a backup which lacks it can be restored.
pub(super) const TABLE: &str = "CREATE TABLE IF NOT EXISTS meter_notices
    (notice TEXT NOT NULL, meter BIGINT NOT NULL, first_day TEXT NOT NULL, last_seen_utc TEXT NOT NULL,
     serial BIGINT NOT NULL, PRIMARY KEY (notice, meter, first_day))";
/// The table keeps the newest so many of each kind.
const KEPT_MAX: i64 = 10_000;
/// So many of each kind wait for the next write. Further ones are dropped.
const WAITING_MAX: usize = 1_000;
const WRITE_PAUSE: Duration = Duration::from_secs(1);
const WRITE_TIME_MAX: Duration = Duration::from_secs(60);

/// By what is wrong, each meter with the first day of the period in question.
type ByKind = BTreeMap<String, BTreeSet<(MeterId, String)>>;

/// Those that wait to be written. It is `None` while no task is there to write them.
#[derive(Clone, Default)]
pub(super) struct Notices(Arc<Mutex<Option<ByKind>>>);

impl Notices {
    fn lock(&self) -> MutexGuard<'_, Option<ByKind>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// All that wait. If there are none, the caller's task must end.
    fn take(&self) -> Option<ByKind> {
        let mut waiting = self.lock();
        let taken = waiting.take().filter(|it| !it.is_empty())?;
        *waiting = Some(ByKind::new());
        Some(taken)
    }
}

impl Store {
    /// Has `meter_notices` say this of a meter soon. `notice` must be one of a few fixed texts.
    pub(crate) fn add_notice(&self, notice: &str, meter: MeterId, first_day: Option<jiff::civil::Date>) {
        let mut waiting = self.notices.lock();
        if waiting.is_none() {
            tokio::spawn(self.clone().keep_notices());
        }
        let meters = waiting.get_or_insert_default().entry(notice.into()).or_default();
        if meters.len() < WAITING_MAX {
            meters.insert((meter, first_day.map(|day| day.to_string()).unwrap_or_default()));
        }
    }

    async fn keep_notices(self) {
        while let Some(notices) = self.notices.take() {
            if let Err(error) = self.within(WRITE_TIME_MAX, self.write_notices(notices)).await {
                tracing::warn!("the table meter_notices lacks the meters of the last warnings: {error:#}");
            }
            tokio::time::sleep(WRITE_PAUSE).await;
        }
    }

    async fn write_notices(&self, notices: ByKind) -> anyhow::Result<()> {
        let (mut writer, now) = (self.writer().await?, utc(now_ms()).to_string());
        for (notice, meters) in notices {
            let sql = "SELECT COALESCE(MAX(serial), 0) FROM meter_notices WHERE notice = $1";
            let last: i64 = sqlx::query_scalar(sql).bind(&notice).fetch_one(writer.sql()).await?;
            let rows =
                Vec::from_iter(meters.into_iter().zip(1..).map(|(it, at)| (it, last.saturating_add(at))));
            let columns = "notice, meter, first_day, last_seen_utc, serial";
            let conflict = "(notice, meter, first_day) DO UPDATE
                            SET last_seen_utc = excluded.last_seen_utc, serial = excluded.serial";
            writer
                .insert_or(conflict, "meter_notices", columns, &rows, |query, ((meter, day), serial)| {
                    query
                        .bind(notice.clone())
                        .bind(signed(*meter))
                        .bind(day.clone())
                        .bind(now.clone())
                        .bind(*serial)
                })
                .await?;
            let sql = "DELETE FROM meter_notices WHERE notice = $1 AND serial <=
                       (SELECT serial FROM meter_notices WHERE notice = $1 ORDER BY serial DESC LIMIT 1 OFFSET $2)";
            sqlx::query(sql).bind(&notice).bind(KEPT_MAX).execute(writer.sql()).await?;
        }
        writer.commit().await
    }
}
