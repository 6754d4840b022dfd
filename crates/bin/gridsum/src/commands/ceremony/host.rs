//! `gridsum ceremony host`.

use super::patience::{Passing, Patience};
use super::{finish, plan, review, settings};
use crate::relay::Relay;
use anyhow::{Context, ensure};
use gridsum_ceremony::{Address, Exchange, Plan, Round, files};
use gridsum_http::{Server, Settings};
use gridsum_protocol::Threshold;
use serde_json::json;
use std::net::SocketAddr;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// Where operators will reach this relay
    #[arg(long, value_name = "http://HOST:7500", value_parser = super::card::parse_url)]
    url: String,
    /// How many operators take part, with those whose cards come as files: 4, 7 or 10 [default: 7, or as in the epoch before]
    #[arg(long, value_name = "N")]
    operators: Option<usize>,
    #[command(flatten)]
    terms: plan::Terms,
    /// Where to listen, behind a proxy [default: the URL's port]
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// TOML with [tls] and [limits], as a node has them. The ceremony's safety does not rest on TLS
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    step: super::Step,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let draft = args.terms.draft()?;
    let seats = Threshold::new(args.operators.unwrap_or(draft.usual_size()))?.size();
    let (exchange, invitation) = (args.step.exchange(), args.invitation()?);
    let (relay, server) = (Relay::new(exchange.clone(), &invitation, seats)?, args.bind()?);
    let url = format!("{}/{invitation}", args.url.trim_end_matches('/'));
    args.step
        .output
        .print(json!({ "url": url }), format!("Ask each operator to run: gridsum ceremony join {url}"));

    let ceremony = async {
        let make = |cards| {
            let plan = draft.plan(cards, &args.terms)?;
            ensure!(
                exchange.plan().ok().is_none_or(|made| made == plan),
                "{} holds another plan; give the same options as before, or a new --exchange",
                exchange.0.display()
            );
            exchange.put_plan(&plan, &draft.roster, &draft.earlier).map(|_| plan)
        };
        let plan = args.patience.until(async || relay.close(make)).await?;
        eprintln!("{}", review::describe(&plan, &draft.roster, draft.earlier.last())?);
        name_those_by_files(&plan, &exchange);
        // A wrong file is no reason to stop: operators must see it for themselves, and it may be replaced by hand.
        args.patience.until(async || Ok(exchange.committee(&plan).map_err(Passing)?)).await?;
        finish::conclude(&exchange, None, &args.step.output)?;
        args.patience.until(async || Ok(exchange.complete(&plan, Round::Receipts)?)).await
    };
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut outcome = Ok(());
        server.serve(relay.clone().router(), async { outcome = ceremony.await }).await?;
        outcome
    })
}

impl Args {
    /// It keeps strangers out of the seats. It is kept in the exchange folder, to be the same if the command is run again.
    fn invitation(&self) -> anyhow::Result<String> {
        let path = self.step.exchange.join("invitation");
        if !path.try_exists()? {
            files::write_public(&path, hex::encode(rand::random::<[u8; 12]>()).as_bytes())?;
        }
        std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    fn bind(&self) -> anyhow::Result<Server> {
        let settings = Settings::load(self.config.as_deref(), "GRIDSUM_RELAY_")?;
        ensure!(
            self.listen.is_some() || settings.tls.is_some() == self.url.starts_with("https"),
            "an https --url needs a --config with [tls], and an http one must have none"
        );
        let address = Address::of_url(&self.url).context("--url has no host")?;
        Server::bind(self.listen.unwrap_or(settings::local(&address)), settings)
    }
}

fn name_those_by_files(plan: &Plan, exchange: &Exchange) {
    for (operator, _) in plan.seats().filter(|(_, card)| card.commitment.is_none()) {
        let (name, folder) = (plan.name(operator), exchange.0.display());
        eprintln!("Before each of its steps, send {folder} to {name}, and copy its new file in afterwards.");
    }
}
