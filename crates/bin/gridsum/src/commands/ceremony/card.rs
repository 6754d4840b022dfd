//! `gridsum ceremony card`.

use anyhow::ensure;
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: super::Folder,
    /// The operator's name, for people to read
    #[arg(long)]
    name: String,
    /// Where meters and readers will reach the node. Repeat it for each worker, if there are several
    #[arg(long, value_name = "https://HOST:PORT", required = true, value_parser = parse_url)]
    url: Vec<String>,
    /// Where other operators will reach the node. One for each --url
    #[arg(long, value_name = "HOST:PORT", required = true, value_parser = parse_address)]
    peer_address: Vec<String>,
    #[command(flatten)]
    step: super::Step,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    ensure!((1..=100).contains(&args.name.len()), "--name must be 1 to 100 bytes long");
    ensure!(args.url.len() == args.peer_address.len(), "give one --peer-address for each --url");
    let participant = args.folder.keys().begin_ceremony(&mut rand::rng())?;
    let card = participant.card(args.name, args.peer_address.into_iter().zip(args.url));
    let (path, key) = (args.step.exchange().put_card(&card)?, hex::encode(card.member.key.0));
    args.step.print(
        json!({ "key": key, "file": path }),
        format!("Your public key is {key}.\nSend {} to the utility.", path.display()),
    );
    Ok(())
}

fn parse_url(text: &str) -> Result<String, &'static str> {
    let host = text.strip_prefix("https://").or(text.strip_prefix("http://"));
    host.filter(|host| !host.is_empty()).map(|_| text.into()).ok_or("expected https://HOST:PORT")
}

fn parse_address(text: &str) -> Result<String, &'static str> {
    let parts = text.rsplit_once(':').filter(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
    parts.filter(|_| !text.contains('/')).map(|_| text.into()).ok_or("expected HOST:PORT")
}
