//! `gridsum epoch`.

use super::ceremony::Folder;
use crate::amending::{Waiting, refused};
use crate::exposure;
use gridsum_ceremony::files::read_committee;
use gridsum_protocol::Hash;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::history::History;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Anyone: wait until the committee has announced the one that a new ceremony has made, and a notice later adopted it.
    Wait {
        /// The next epoch's committee file
        next: PathBuf,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// An operator that is leaving: let your node sign for the next committee. Its own members need not.
    Approve {
        /// The next epoch's committee file
        next: PathBuf,
        /// Its fingerprint, as its members have confirmed it to you themselves
        #[arg(long, value_name = "HEX")]
        fingerprint: Hash,
        #[command(flatten)]
        folder: Folder,
    },
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    match args.command {
        Command::Wait { next, waiting } => {
            tokio::runtime::Runtime::new()?.block_on(wait(&read_committee(&next)?, waiting))
        }
        Command::Approve { next, fingerprint, folder } => {
            folder.refuse_root()?;
            let (committee, keys) = (read_committee(&next)?, folder.keys());
            exposure::warn_of(committee.terms());
            if committee.fingerprint() != fingerprint {
                eprintln!("refused: {} has another fingerprint", next.display());
                return Ok(ExitCode::FAILURE);
            }
            keys.identity()?;
            println!("Approved. To take that back, remove {}.", keys.approve(&committee)?.display());
            Ok(ExitCode::SUCCESS)
        }
    }
}

async fn wait(next: &Committee, mut waiting: Waiting) -> anyhow::Result<ExitCode> {
    // An adoption proves itself, so the wait goes on while too few operators are up to show that a history is complete.
    let (reader, mut history) = waiting.connection.empty_history().await?;
    reader.grow(&mut history).await;
    let is_before = |it: &Committee| it.terms().epoch.checked_add(1) == Some(next.terms().epoch);
    if let Some((_, previous)) = history.committee_chain().epochs().find(|(_, it)| is_before(it))
        && let Err(error) = next.terms().may_follow(previous)
    {
        return refused(&format!(
            "no node can hand over to this committee, so hold the ceremony again: {error}"
        ));
    }
    eprintln!("Waiting for a quorum to sign for it, and to adopt it with an interval's totals.");
    let (epoch, began) = (next.terms().epoch, Instant::now());
    let handover = |history: &History| history.committee_chain().handover(epoch).cloned();
    anyhow::ensure!(
        waiting
            .until(&reader, &mut history, |it| it.committee_chain().last_fixed().terms().epoch >= epoch)
            .await,
        "it is not adopted yet, and still may be. An operator's node signs once it has approved the committee, \
         and each newcomer and each of its own workers in that committee is running and has derived the new pads"
    );
    if history.committee_chain().announcement(epoch).is_some_and(|it| it.committee.terms == *next.terms()) {
        let notice_ms = next.schedule().interval_ms.saturating_mul(next.terms().notice_intervals);
        eprintln!(
            "It is announced, for good. The operators hand over once meters have had a notice to hear of that."
        );
        waiting.go_on(began.elapsed(), notice_ms);
        anyhow::ensure!(
            waiting.until(&reader, &mut history, |history| handover(history).is_some()).await,
            "it is announced, and the handover is not adopted yet. A node signs for that once it has been up for a whole \
             notice since the announcement"
        );
    }
    let ours = handover(&history).filter(|handover| handover.committee.terms == *next.terms());
    let Some(adoption) =
        history.adoptions().iter().rfind(|it| ours.iter().any(|ours| ours.adoption == it.proof))
    else {
        return refused(&"another committee was adopted in its place");
    };
    waiting.report(&history, adoption);
    Ok(ExitCode::SUCCESS)
}
