//! `gridsum ceremony finish`.

use super::anchor::{self, AnchorChoice};
use super::{FIRST_COMMITTEE, FIRST_ROSTER, Folder, Output, settings};
use anyhow::Context;
use gridsum_ceremony::{Exchange, Plan, files};
use gridsum_protocol::committee::Committee;
use serde_json::json;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The operator's own folder. Anyone who is not an operator leaves it out
    #[arg(long, value_name = "DIR", env = "GRIDSUM_OPERATOR_DIR")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    anchor: AnchorChoice,
    #[command(flatten)]
    step: super::Step,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let folder = args.dir.map(|dir| Folder { dir });
    folder.iter().try_for_each(|folder| args.anchor.note(folder))?;
    conclude(&args.step.exchange(), folder.as_ref(), &args.step.output)
}

/// Makes the committee file, and says what to do next.
pub fn conclude(exchange: &Exchange, folder: Option<&Folder>, output: &Output) -> anyhow::Result<()> {
    let plan = exchange.plan()?;
    let committee = exchange.committee(&plan)?;
    let (path, fingerprint) = (exchange.put_committee(&committee)?, committee.fingerprint());
    let configs = folder.map(|folder| install(folder, exchange, &plan, &committee)).transpose()?;
    let configs = configs.unwrap_or_default();
    let mut text = format!("The committee file is {}, with fingerprint {fingerprint}.", path.display());
    let is_https = committee.terms().members.iter().any(|m| m.workers[0].url.starts_with("https"));
    if is_https && configs.iter().any(|config| !settings::gives(config, "tls")) {
        text += "\nFor an https URL the node needs a [tls] table and a certificate; `gridsum certificate` makes both.";
    }
    if let Some(first) =
        configs.first().filter(|first| plan.epoch == 0 && !settings::gives(first, "register"))
    {
        text += &format!(
            "\nUntil {} names your `register`, each change of the roster waits for you.",
            first.display()
        );
    }
    if configs.is_empty() && plan.epoch == 0 {
        text += "\nMeters need that file. Readers and gateways also need the ca.pem of each operator that is its own authority.";
    }
    if let Some(file) = exchange.put_for_meters(&plan)? {
        text += &format!(
            "\nUntil the handover, give new meters {}. With the other they would lose readings.",
            file.display()
        );
    }
    if let Some(step) = folder.filter(|_| !configs.is_empty()).and_then(anchor::next_step) {
        text += &format!("\n{step}");
    }
    let check = |config: &PathBuf| {
        format!("\nStart the node and its mirror after: gridsum node --check --config {}", config.display())
    };
    text.extend(configs.iter().map(check));
    if plan.epoch > 0 {
        text += "\nNodes that are running need no restart. They sign for the handover, and `gridsum epoch wait` shows it adopted.\n";
        text += crate::commands::backup::ADVICE;
    }
    let json = json!({ "epoch": plan.epoch, "fingerprint": fingerprint, "file": path, "configs": configs });
    output.print(json, text);
    Ok(())
}

/// Makes an operator's folder ready for its nodes, and returns the configuration files that are new.
fn install(
    folder: &Folder,
    exchange: &Exchange,
    plan: &Plan,
    committee: &Committee,
) -> anyhow::Result<Vec<PathBuf>> {
    let (keys, dir) = (folder.keys(), &folder.dir);
    let me = committee.identify(&keys.secrets(committee)?)?;
    let earlier = exchange.earlier(plan)?;
    let is_new = folder.is_new();
    if is_new {
        files::write_roster(&dir.join(FIRST_ROSTER), &exchange.roster(plan)?)?;
        let first = earlier.first().unwrap_or(committee);
        files::write_public(&dir.join(FIRST_COMMITTEE), first.to_toml().as_bytes())?;
    }
    earlier.last().map(|outgoing| keys.note_outgoing(outgoing)).transpose()?;
    keys.approve(committee)?;
    // A later ceremony may be under way already.
    if keys.participant().is_ok_and(|participant| participant.place(plan).is_ok()) {
        keys.end_ceremony()?;
    }
    let workers = &committee.member(me).context("not a member")?.workers;
    settings::provide(dir, workers, settings::INSTALLED.as_ref(), is_new)
}
