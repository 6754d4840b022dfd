//! `gridsum roster consent`.

use super::draft::Exchange;
use super::review::Review;
use crate::amending::{Adoption, refused};
use crate::commands::ceremony::Folder;
use anyhow::Context;
use gridsum_protocol::Hash;
use gridsum_protocol::amendment::{Amendment, Change, Warrant};
use gridsum_protocol::committee::CommitteeError;
use serde_json::json;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: Folder,
    /// Your copy of the folder that holds the draft and the other operators' signatures
    #[arg(long, value_name = "DIR")]
    exchange: PathBuf,
    /// The fingerprint that your own `gridsum roster review` printed
    #[arg(long, value_name = "HEX")]
    fingerprint: Hash,
    #[command(flatten)]
    adoption: Adoption,
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let exchange = Exchange(args.exchange);
    let draft =
        exchange.draft()?.context("there is no draft; `gridsum roster review --exchange` makes one")?;
    if draft.digest() != args.fingerprint {
        return refused(&"the draft has another fingerprint than the one that you reviewed; review it again");
    }
    let (reader, history, first) = super::fetch(&args.adoption.connection).await?;
    if let Some(adopted) = history.amendments().rfind(|amendment| amendment.consent() == Some(&draft)) {
        return args.adoption.report(&history, adopted);
    }
    if let Err(refusal) = Review::of(&draft, &history, &first) {
        return refused(&refusal);
    }

    let (committee, key) = (history.charter().newest(), args.folder.keys().identity()?);
    let me = committee.operator_of(&key.public()).ok_or(CommitteeError::Stranger)?;
    let path = exchange.put_signature(&draft.sign(me, &key))?;
    let (signatures, needed) = (exchange.signatures(&draft, committee), committee.threshold().quorum());
    let count = signatures.len();
    if count < needed {
        if args.adoption.json {
            println!("{}", json!({ "signatures": count, "needed": needed, "file": path }));
        } else {
            println!("Signed: that makes {count} of {needed}. Send {} to the others.", path.display());
        }
        return Ok(ExitCode::SUCCESS);
    }
    let consent =
        Amendment::new(history.next_place(), Change::Consent(draft), Warrant::Operators(signatures));
    args.adoption.pursue(&reader, history, &[consent]).await
}
