//! When `office run` was last seen, so that other processes can tell that nothing new is being stored.

use super::Store;
use crate::follow::WRITE_TIME_MAX;
use gridsum_client::now_ms;
use gridsum_protocol::UnixMs;
use std::convert::Infallible;
use std::time::Duration;

const SETTING: &str = "heartbeat";
const PAUSE: Duration = Duration::from_secs(20);

impl Store {
    /// Notes the time for ever. The office's other writes report it if the database fails.
    pub async fn keep_heartbeat(self) -> Infallible {
        loop {
            let beat = async {
                let mut writer = self.writer().await?;
                writer.set(SETTING, &now_ms().to_string()).await?;
                writer.commit().await
            };
            let _ = self.within(WRITE_TIME_MAX, beat).await;
            tokio::time::sleep(PAUSE).await;
        }
    }

    pub(crate) async fn last_heartbeat(&self) -> anyhow::Result<Option<UnixMs>> {
        Ok(self.setting(SETTING).await?.map(|it| it.parse()).transpose()?)
    }
}
