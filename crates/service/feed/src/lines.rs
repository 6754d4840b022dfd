//! One line of JSON for each interval, on standard output.

use crate::Backlog;
use std::io::ErrorKind;
use tokio::io::AsyncWriteExt;

/// Ends when its reader does.
pub async fn print(mut backlog: Backlog) -> anyhow::Result<()> {
    backlog.begin().await?;
    let mut out = tokio::io::stdout();
    loop {
        let snapshot = backlog.next().await?;
        let line = serde_json::to_string(&*snapshot)? + "\n";
        match out.write_all(line.as_bytes()).await.and(out.flush().await) {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
            written => written?,
        }
        backlog.strike(snapshot.times.interval);
    }
}
