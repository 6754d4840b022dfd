//! What the commands that change the roster or the committee have in common: seeing a change adopted.

use crate::remote::Connection;
use gridsum_cli::eprintln;
use gridsum_client::reader::Reader;
use gridsum_protocol::amendment::Overlap;
use gridsum_protocol::history::{Adoption, History};
use gridsum_protocol::row::utc;
use serde_json::json;
use std::process::ExitCode;
use std::time::{Duration, Instant};

pub const POLL_PAUSE: Duration = Duration::from_millis(500);
/// How long the other operators are given to adopt what one of them has.
pub const SPREAD_PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Waiting {
    #[command(flatten)]
    pub connection: Connection,
    /// How long to wait for the committee to adopt it [default: with seven operators, four intervals and a minute, and for a handover that again and a notice]
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u32>,
    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,
    /// What the default patience is longer by.
    #[arg(skip)]
    delay_ms: u64,
}

impl Waiting {
    /// By default it outlasts the interval under way, and one in which each liar leads.
    pub fn patience(&self, reader: &Reader) -> Duration {
        let intervals = reader.committee().threshold().faults() as u64 + 2;
        let usual_ms =
            reader.committee().schedule().interval_ms.saturating_mul(intervals) + 60_000 + self.delay_ms;
        Duration::from_millis(self.wait.map_or(usual_ms, |seconds| u64::from(seconds) * 1000))
    }

    /// Prepares to wait for a second change, which cannot come until after a delay. `--wait` is for both together.
    pub fn go_on(&mut self, waited: Duration, delay_ms: u64) {
        self.wait = self.wait.map(|seconds| seconds.saturating_sub(waited.as_secs() as u32));
        self.delay_ms = delay_ms;
    }

    /// Extends the history until it is as wanted. Returns whether that came in time.
    pub async fn until(
        &self,
        reader: &Reader,
        history: &mut History,
        is_done: impl Fn(&History) -> bool,
    ) -> bool {
        let (start, mut asked) = (Instant::now(), reader.clone());
        while !is_done(history) {
            if start.elapsed() >= self.patience(reader) {
                return false;
            }
            tokio::time::sleep(POLL_PAUSE).await;
            // A handover may have passed meanwhile, to a committee that is not running yet.
            for committee in [reader.follow().await, reader.clone()] {
                let known = history.adoptions().len();
                committee.grow(history).await;
                if history.adoptions().len() > known {
                    asked = committee;
                    break;
                }
            }
        }
        // Otherwise the next command might ask only those who are a moment behind.
        let last = history.adoptions().len().saturating_sub(1);
        if tokio::time::timeout(SPREAD_PATIENCE, asked.await_spread(last)).await.is_err() {
            eprintln!("Few operators have the change so far, so `gridsum history` may not show it yet.");
        }
        true
    }

    /// Says when a change was adopted, and from when it holds.
    pub fn report(&self, history: &History, adoption: &Adoption) {
        let (interval, from) = (adoption.interval(), history.holds_from(adoption));
        if self.json {
            let digest = adoption.proof.summary.amendment;
            println!("{}", json!({ "digest": digest, "adopted_in": interval, "holds_from": from }));
        } else {
            println!(
                "Adopted in interval {interval}. It holds from interval {from}, which starts at {}.",
                utc(history.committee_chain().trusted().schedule().start(from))
            );
            if adoption.amendments.iter().any(|it| it.overlap() != Overlap::None) {
                println!("The former keys and classes count too, for a notice from then.");
            }
        }
    }
}

pub fn refused(why: &dyn std::fmt::Display) -> anyhow::Result<ExitCode> {
    eprintln!("refused: {why}");
    Ok(ExitCode::FAILURE)
}
