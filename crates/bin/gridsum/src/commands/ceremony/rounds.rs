//! `gridsum ceremony contribute` and `sign`.

use super::{Folder, Step};
use crate::exposure;
use gridsum_ceremony::CeremonyError;
use gridsum_protocol::Hash;
use serde_json::json;

#[derive(clap::Args)]
pub struct ContributeArgs {
    #[command(flatten)]
    folder: Folder,
    /// The plan's fingerprint, once the other operators have confirmed it to you themselves. Without it, the plan is only shown
    #[arg(long, value_name = "HEX")]
    fingerprint: Option<Hash>,
    #[command(flatten)]
    step: Step,
}

#[derive(clap::Args)]
pub struct SignArgs {
    #[command(flatten)]
    folder: Folder,
    #[command(flatten)]
    step: Step,
}

pub fn contribute(args: ContributeArgs) -> anyhow::Result<()> {
    let (exchange, participant) = (args.step.exchange(), args.folder.keys().participant()?);
    let plan = exchange.plan()?;
    let (me, earlier) = (participant.place(&plan)?, exchange.earlier(&plan)?);
    if let Some(previous) = earlier.last() {
        plan.draft()?.may_follow(previous).map_err(CeremonyError::from)?;
    }
    exposure::warn_of(&plan.draft()?);
    // Whoever could pass off cards of its own as other operators' would be given their secrets.
    if args.fingerprint != Some(plan.fingerprint()) {
        eprintln!("{}", super::plan::describe(&plan, &exchange.roster(&plan)?, earlier.last())?);
        return Err(CeremonyError::Unconfirmed.into());
    }
    let contribution = participant.contribute(&plan)?;
    let (path, keys) = (exchange.put_contribution(me, &contribution)?, contribution.offers.len());
    args.step.print(
        json!({ "operator": me, "keys": keys, "file": path }),
        format!("You are operator {me}, and made {keys} of the keys.\nSend {} to everyone.", path.display()),
    );
    Ok(())
}

pub fn sign(args: SignArgs) -> anyhow::Result<()> {
    let (exchange, keys) = (args.step.exchange(), args.folder.keys());
    let (participant, plan) = (keys.participant()?, exchange.plan()?);
    // Its own contribution is among those checked, and is signed for the plan that this operator confirmed.
    let (terms, secrets, assent) = participant.assent(&plan, &exchange.contributions(&plan)?)?;
    exchange.roster(&plan)?;
    exposure::warn_of(&terms);
    // The secrets are safe before anything says that this operator has them.
    let key_file = keys.keep_secrets(&terms, &secrets)?;
    let (path, count) = (exchange.put_assent(participant.place(&plan)?, &assent)?, secrets.coalitions.len());
    args.step.print(
        json!({ "secrets": count, "key_file": key_file, "file": path }),
        format!(
            "All {count} of your secrets match their public keys. They are in {}.\nSend {} to everyone.",
            key_file.display(),
            path.display()
        ),
    );
    Ok(())
}
