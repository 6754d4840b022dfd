//! `gridsum-meter run`.

use crate::daemon::{HomeAssistant, Ratio, SampleSource, TimeSource, Timing, Topic};
use clap::value_parser;
use gridsum_cli::Log;
use gridsum_client::access::Access;
use gridsum_meter::Address;
use std::collections::HashSet;
use std::path::PathBuf;
use std::process::ExitCode;
use tokio::signal::unix::{SignalKind, signal};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    input: Input,
    /// The serial port's speed: 115200 from DSMR 4 on, 9600 before
    #[arg(long, default_value_t = 115_200, conflicts_with_all = ["tcp", "mqtt", "file", "csv", "home_assistant"])]
    baud: u32,
    /// The meter's data bits, parity and stop bits: 8n1 from DSMR 4 on, 7e1 before. Both are recognised without this
    #[arg(long, value_parser = ["8n1", "7e1"], ignore_case = true, conflicts_with_all = ["csv", "home_assistant"])]
    framing: Option<String>,
    /// Multiply the meter's figures, if it is behind transformers and shows a fraction of the energy: 40, or 200/5
    #[arg(long, default_value = "1")]
    ratio: Ratio,
    /// The topic on which the dongle publishes raw telegrams
    #[arg(long, value_name = "TOPIC", requires = "mqtt")]
    mqtt_topic: Option<String>,
    /// The name to give the broker
    #[arg(long, value_name = "NAME", requires_all = ["mqtt", "mqtt_password_file"])]
    mqtt_user: Option<String>,
    /// A file that holds that user's password
    #[arg(long, value_name = "FILE", requires = "mqtt_user")]
    mqtt_password_file: Option<PathBuf>,
    /// The certificate authority (PEM) of a broker at mqtts:// [default: the system's]
    #[arg(long, value_name = "FILE", requires = "mqtt")]
    mqtt_ca: Option<PathBuf>,
    #[command(flatten)]
    sensors: Sensors,
    /// Rows of --csv come when a register moves. An empty line must then come every 10 s or so as a sign of life, and the last row is sampled at each
    #[arg(long, conflicts_with = "file")]
    paced_by_use: bool,
    /// Whose clock places a live telegram in time. Telegrams that carry no time go by the host's
    #[arg(long, default_value = "meter", value_parser = ["meter", "host"], conflicts_with_all = ["file", "csv", "home_assistant"])]
    clock: String,
    /// How many hours the meter's winter time is ahead of UTC: 1 in most of Europe, 2 in Finland
    #[arg(long, value_name = "HOURS", default_value_t = 1, allow_negative_numbers = true)]
    #[arg(value_parser = value_parser!(i8).range(-12..=14))]
    utc_offset: i8,
    /// How far from a boundary a sample may be and still stand for it; also how far the two clocks may differ
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    tolerance: u32,
    /// Send the utility a statement after each period, through the gateways. The folder then holds every interval's registers until its statement is made
    #[arg(long, env = "GRIDSUM_BILLING")]
    billing: bool,
    /// The utility's office (https://, http:// or coap://), to send statements straight to. It implies --billing
    #[arg(long, value_name = "URL", env = "GRIDSUM_OFFICE", hide_env_values = true)]
    office: Option<String>,
    /// Use no network, and let a head-end that polls the meter carry everything. It reaches the mailboxes at a Unix socket that is made here
    #[arg(long, value_name = "SOCKET", conflicts_with_all = ["gateway", "office", "link_kbit_s", "transport"])]
    mailbox: Option<PathBuf>,
    #[command(flatten)]
    reporting: crate::Reporting,
    #[command(flatten)]
    log: Log,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Input {
    /// Read live telegrams from a serial port
    #[arg(long, value_name = "DEVICE")]
    serial: Option<PathBuf>,
    /// Read live telegrams from a TCP socket, such as ser2net's
    #[arg(long, value_name = "HOST:PORT")]
    tcp: Option<String>,
    /// Read live telegrams from an MQTT broker, where a P1 dongle publishes them. Put mqtts:// before it for TLS
    #[arg(long, value_name = "HOST[:PORT]", requires = "mqtt_topic", value_parser = parse_broker)]
    mqtt: Option<(Address, bool)>,
    /// Read a meter's sensors from the Home Assistant at this address (http:// or https://, with the port)
    #[arg(long, value_name = "URL", value_parser = parse_url)]
    #[arg(requires_all = ["home_assistant_token_file", "import_sensor", "power_sensor"])]
    home_assistant: Option<String>,
    /// Read recorded telegrams from a file, to its end
    #[arg(long)]
    file: Option<PathBuf>,
    /// Read cumulative registers from standard input, with the columns time, import_wh and export_wh
    #[arg(long)]
    csv: bool,
}

/// What to read from Home Assistant.
#[derive(clap::Args)]
#[group(multiple = true, requires = "home_assistant")]
struct Sensors {
    /// A file that holds a long-lived access token for Home Assistant
    #[arg(long, value_name = "FILE")]
    home_assistant_token_file: Option<PathBuf>,
    /// The sensor for all the energy taken from the grid; repeat it if the meter has one for each tariff
    #[arg(long, value_name = "ENTITY", value_parser = parse_entity)]
    import_sensor: Vec<String>,
    /// The sensor for all the energy given to the grid, if the home gives any; it may be repeated too
    #[arg(long, value_name = "ENTITY", value_parser = parse_entity)]
    export_sensor: Vec<String>,
    /// The same meter's sensor for the power taken from the grid. It tells an energy sensor that is frozen from one with nothing to count
    #[arg(long, value_name = "ENTITY", value_parser = parse_entity)]
    power_sensor: Option<String>,
    /// The sensor for the power given to the grid, unless --power-sensor shows that as negative
    #[arg(long, value_name = "ENTITY", value_parser = parse_entity)]
    export_power_sensor: Option<String>,
    /// The same meter's sensor for anything that changes every few seconds whatever the load, such as its clock or the voltage. It tells a home that uses nothing from a device that has hung. By default they are looked for by name
    #[arg(long, value_name = "ENTITY", value_parser = parse_entity)]
    alive_sensor: Option<String>,
    /// A binary sensor that is on while the home's supply is off. Such intervals get no reading, since whoever switched the home off would know it. The meter's counts of power failures are looked for by name
    #[arg(long, value_name = "ENTITY", value_parser = parse_entity)]
    outage_sensor: Option<String>,
}

impl Sensors {
    fn at(self, url: String) -> anyhow::Result<HomeAssistant> {
        let mut seen = HashSet::new();
        if let Some(twice) = self.import_sensor.iter().chain(&self.export_sensor).find(|it| !seen.insert(*it))
        {
            anyhow::bail!("{twice} is given twice, so its energy would be counted twice or cancel out");
        }
        seen.extend(self.power_sensor.iter().chain(&self.export_power_sensor));
        if let Some(alive) = self.alive_sensor.as_ref().filter(|it| seen.contains(it)) {
            anyhow::bail!(
                "{alive} follows the load, so it is no sign of life; give the meter's clock or its voltage"
            );
        }
        Ok(HomeAssistant {
            url,
            token_file: self.home_assistant_token_file.unwrap_or_default(),
            import_energy: self.import_sensor,
            export_energy: self.export_sensor,
            power: self.power_sensor.unwrap_or_default(),
            export_power: self.export_power_sensor,
            alive: self.alive_sensor,
            outage: self.outage_sensor,
        })
    }
}

pub fn run(mut args: Args) -> anyhow::Result<ExitCode> {
    args.log.start()?;
    let source = match args.input {
        Input { serial: Some(path), .. } => SampleSource::Serial { path, baud: args.baud },
        Input { tcp: Some(address), .. } => SampleSource::Tcp(address),
        Input { mqtt: Some((Address { host, port }, has_tls)), .. } => {
            anyhow::ensure!(
                has_tls || args.mqtt_ca.is_none(),
                "--mqtt-ca needs a broker that begins with mqtts://"
            );
            let access = Access {
                ca_pem: args.mqtt_ca.as_deref().map(gridsum_cli::read_ca).transpose()?,
                token: None,
            };
            let tls = has_tls.then(|| access.tls()).transpose()?.map(|mut tls| {
                tls.alpn_protocols.clear();
                tls.into()
            });
            let (name, login) =
                (args.mqtt_topic.unwrap_or_default(), args.mqtt_user.zip(args.mqtt_password_file));
            SampleSource::Mqtt(Topic { host, port, name, login, tls })
        }
        Input { home_assistant: Some(url), .. } => SampleSource::HomeAssistant(args.sensors.at(url)?),
        Input { file: Some(path), .. } => SampleSource::File(path),
        Input { .. } => SampleSource::Csv { is_paced_by_use: args.paced_by_use },
    };
    anyhow::ensure!(
        !args.paced_by_use || source.has_signs(),
        "telegrams that come when a value changes would show the home's load, and can give no sign of life; have the \
         dongle pass them on at a steady pace, and leave out --paced-by-use"
    );
    let timing = Timing {
        clock: if args.clock == "host" { TimeSource::Host } else { TimeSource::Meter },
        winter_offset_hours: args.utc_offset,
        tolerance_ms: u64::from(args.tolerance) * 1000,
    };
    if args.mailbox.is_some() {
        // The head-end stands for a gateway, and nothing is sent to this name.
        (args.reporting.gateway, args.reporting.no_direct) = (vec!["coap://head-end.invalid".into()], true);
    }
    let bills = args.billing || args.office.is_some();
    anyhow::ensure!(
        !bills || args.office.is_some() || !args.reporting.gateway.is_empty(),
        "--billing needs a way to the utility: give --gateway, --office or --mailbox"
    );
    let daemon = args.reporting.daemon(args.office, |config| {
        config.has_ratio = args.ratio != Ratio::default();
        config.has_repeats = source.has_repeats();
        config.vouches_for_clock = source.is_recording();
        (config.tolerance_ms, config.boot, config.bills) = (timing.tolerance_ms, source.boot(), bills)
    })?;
    let mut worst = 0;
    crate::runtime()?.block_on(async {
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let daemon = match &args.mailbox {
            Some(path) => daemon.polled_at(path)?,
            None => daemon,
        };
        tracing::info!("reading {source}");
        tokio::select! {
            ended = daemon.run(source, timing, args.ratio, |outcome| worst = worst.max(args.reporting.announce(&outcome))) => ended?,
            // Whatever is on its way is in the outbox, and the next run sends it again.
            _ = interrupt.recv() => return Ok(ExitCode::SUCCESS),
            _ = terminate.recv() => return Ok(ExitCode::SUCCESS),
        }
        Ok(worst.into())
    })
}

fn parse_url(text: &str) -> Result<String, &'static str> {
    let is_url = text.starts_with("http://") || text.starts_with("https://");
    if is_url { Ok(text.into()) } else { Err("expected an address that starts with http:// or https://") }
}

fn parse_entity(text: &str) -> Result<String, &'static str> {
    let is_plain = |it: char| it.is_ascii_lowercase() || it.is_ascii_digit() || "._".contains(it);
    let is_entity = text.contains('.') && text.chars().all(is_plain);
    if is_entity { Ok(text.into()) } else { Err("expected an entity id, such as sensor.energy_import") }
}

/// The broker's address, and whether it speaks TLS.
fn parse_broker(text: &str) -> Result<(Address, bool), &'static str> {
    let (authority, has_tls) = match text.split_once("://") {
        None => (text, false),
        Some((scheme @ ("mqtt" | "mqtts"), rest)) => (rest.trim_end_matches('/'), scheme == "mqtts"),
        Some(_) => return Err("expected mqtt:// or mqtts:// before the host, or nothing"),
    };
    let address = Address::from_authority(authority, if has_tls { 8883 } else { 1883 });
    Ok((address.ok_or("expected a host, or host:port")?, has_tls))
}
