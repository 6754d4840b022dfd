//! `gridsum gateway`.

use clap::value_parser;
use gridsum_cli::{Log, Sending, follow_ca, println};
use gridsum_client::access::Access;
use gridsum_client::uplink::{OfficeLink, Transport};
use gridsum_client::uploader::Batching;
use gridsum_client::{HandoverFollower, UploaderConfig};
use gridsum_gateway::{HandoverFile, Limits, Listeners, Mesh, ParcelFile, Uploaders};
use gridsum_http::Settings;
use gridsum_protocol::committee_chain::CommitteeChain;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

/// How long to wait for a gateway that is stopping to let go of its parcels' file.
const CLAIM_PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    sending: Sending,
    /// The operators' own certificate authorities (PEM). Each is trusted only for the operator whose card names it
    #[arg(long, value_name = "FILE", env = "GRIDSUM_CA")]
    ca: Option<PathBuf>,
    /// The token that each operator gave this gateway, in lines like `KEY = "token"`. `gridsum history` prints the keys. A number stands for that member of --committee. Changes need no restart
    #[arg(long, value_name = "FILE", env = "GRIDSUM_TOKENS")]
    tokens: Option<PathBuf>,
    /// Keep the handovers in this file. Without it, each start needs three operators of every epoch since --committee
    #[arg(long, value_name = "FILE", env = "GRIDSUM_HANDOVERS")]
    handovers: Option<PathBuf>,
    /// Where meters reach the gateway, by CoAP over UDP and by HTTP
    #[arg(long, value_name = "ADDRESS", env = "GRIDSUM_LISTEN", default_value = "[::]:7300")]
    listen: SocketAddr,
    /// The rate of a thin link that meters share, both ways together. Receipts then wait for room on it. Give each of several links with its meters' network, as in 10.1.0.0/16=150. Parcels that no operator has yet are kept beside --handovers, in FILE.parcels, or else in the working folder
    #[arg(long, value_name = "[NETWORK=]KBIT/S", env = "GRIDSUM_LINK_KBIT_S", value_delimiter = ',')]
    link_kbit_s: Vec<Mesh>,
    /// Where /metrics is served, without TLS or tokens [default: 127.0.0.1:7490, or else a free port]
    #[arg(long, value_name = "ADDRESS", env = "GRIDSUM_ADMIN_LISTEN")]
    admin_listen: Option<SocketAddr>,
    /// Relay meters' statements to the utility's office at this URL
    #[arg(long, value_name = "URL", env = "GRIDSUM_OFFICE", hide_env_values = true)]
    office: Option<String>,
    /// A file with the token that the office gave this gateway, if it takes uploads only with one
    #[arg(long, value_name = "FILE", env = "GRIDSUM_OFFICE_TOKEN_FILE", requires = "office")]
    office_token_file: Option<PathBuf>,
    /// The most reports that may wait for a final answer. Half as many receipts are kept
    #[arg(long, value_name = "N", env = "GRIDSUM_REPORTS_MAX", default_value_t = 500_000)]
    #[arg(value_parser = value_parser!(u32).range(1..=1 << 28))]
    reports_max: u32,
    /// TOML with [tls], [access] and [limits], as a node has them. GRIDSUM_GATEWAY_LIMITS__IDLE_S sets `limits.idle_s`
    #[arg(long, value_name = "FILE", env = "GRIDSUM_CONFIG")]
    config: Option<PathBuf>,
    /// How long a report waits for others to share its upload. Fuller uploads cost everyone fewer signatures
    #[arg(long, value_name = "MS", env = "GRIDSUM_LINGER_MS", default_value_t = 50)]
    linger_ms: u16,
    /// How long to pursue a report before its meter is told to ask again
    #[arg(long, value_name = "SECONDS", env = "GRIDSUM_TIMEOUT", default_value_t = 120)]
    timeout: u32,
    #[command(flatten)]
    log: Log,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.log.start()?;
    let (committee, to_office) = args.sending.load()?;
    anyhow::ensure!(
        args.tokens.is_some() || committee.has_lab_keys(),
        "operators take uploads only with a token; ask each for one, and name their file with --tokens"
    );
    let mut office = args.office.as_ref().map(|url| OfficeLink::new(url, Transport::Http, &to_office));
    if let Some(path) = &args.office_token_file {
        let token = gridsum_client::follow_secret(path, str::trim)?;
        office = office.map(|link| link?.with_token(token));
    }
    if let Some(path) = args.sending.utility_ca_file() {
        office = office.map(|link| link?.with_ca_file(path).map_err(|error| error.to_string()));
    }
    let office = office.transpose().map_err(|error| anyhow::anyhow!("cannot use --office: {error}"))?;
    let batching = Batching { linger: Duration::from_millis(args.linger_ms.into()), ..Batching::default() };
    let (relayed_reports_max, relay_patience) =
        (args.reports_max as usize, Duration::from_secs(args.timeout.into()));
    let limits = Limits {
        receipts_max: relayed_reports_max.div_ceil(2),
        patience: relay_patience,
        meshes: args.link_kbit_s,
    };
    let settings = Settings::load(args.config.as_deref(), "GRIDSUM_GATEWAY_")?;
    // Its meters know a gateway by its address, so that is what lasts across a restart.
    let host = if args.listen.ip().is_unspecified() { "any".into() } else { args.listen.ip().to_string() };
    let by_address = || format!("gateway-{}-{}", host.replace(':', "_"), args.listen.port()).into();
    let parcels = args.handovers.clone().unwrap_or_else(by_address).with_added_extension("parcels");
    let (parcel_file, _claim) = match limits.meshes.is_empty() {
        true => (Some(ParcelFile::only_left_over(parcels)), None),
        false => Some(ParcelFile::claim(parcels, CLAIM_PATIENCE)?).unzip(),
    };
    let listeners = Listeners::bind(args.listen, args.admin_listen, &settings)?;
    gridsum_gateway::runtime()?.block_on(async {
        let access = follow_ca(args.ca.as_deref())?.map(|ca_pem| Access { ca_pem, token: None });
        let tokens = args.sending.trust.follow_tokens(args.tokens.as_deref(), &committee, true)?;
        let mut committee_chain = CommitteeChain::new(committee);
        let handover_file = args.handovers.map(|path| HandoverFile::open(path, &mut committee_chain));
        let authorities_file = args.ca.filter(|path| path.is_file());
        let follower =
            HandoverFollower::new(committee_chain, &access.get())?.with_authorities_file(authorities_file);
        let config = access.map(move |access| UploaderConfig {
            batching,
            relayed_reports_max,
            relay_patience,
            access,
            tokens: tokens.clone(),
            ..UploaderConfig::default()
        });
        let first = follower.committee_chain().trusted().clone();
        let uploaders = Uploaders::new(follower, handover_file, config);
        uploaders.to(&first).map_err(anyhow::Error::msg)?;
        let stop = gridsum_http::stop_signal()?;
        println!("listening on {}", listeners.url()?);
        tracing::info!(admin = listeners.admin_url()?, "serving metrics");
        gridsum_gateway::serve(listeners, uploaders, office, limits, parcel_file, stop).await?;
        Ok(ExitCode::SUCCESS)
    })
}
