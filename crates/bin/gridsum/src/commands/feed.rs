//! `gridsum feed`.

use crate::remote::{self, Connection};
use anyhow::{Context, bail, ensure};
use gridsum_areas::Areas;
use gridsum_cli::{Log, read_ca};
use gridsum_client::access::Access;
use gridsum_client::reader::{Reader, Which};
use gridsum_feed::modbus::{self, Points};
use gridsum_feed::mqtt::Broker;
use gridsum_feed::{Backlog, Feed, Options, lines, prometheus};
use gridsum_http::{Server, Settings};
use gridsum_os::files::Draft;
use gridsum_protocol::Interval;
use std::fs::File;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use url::Url;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connection: Connection,
    /// Give these areas too. FILE is CSV with the column district, any of feeder, substation, area and region, and perhaps from. It is read again when it changes
    #[arg(long, value_name = "FILE", env = "GRIDSUM_AREAS")]
    areas: Option<PathBuf>,
    /// Give each estimate its margin, unless the roster has an industrial meter there. It downloads the roster at each start
    #[arg(long, env = "GRIDSUM_HOMES_ONLY")]
    homes_only: bool,
    // It keeps a figure on the screen while a backhaul is down. It is off since that figure hides a blackout, and each start
    // downloads a week of totals. Turn it on where blackouts are seen by other means: journal/dark-districts.md.
    /// Give what is not good a further figure, which takes dark districts to have power. It downloads a week of totals at each start
    #[arg(long, env = "GRIDSUM_ASSUME_POWER_ON")]
    assume_power_on: bool,
    /// Where /metrics and /readyz are served, without TLS or tokens
    #[arg(long, value_name = "ADDRESS", env = "GRIDSUM_LISTEN", default_value = "127.0.0.1:7790")]
    listen: SocketAddr,
    /// Print one line of JSON for each interval
    #[arg(long)]
    json: bool,
    /// The folder that remembers what has gone to MQTT and to --json, so that a restart leaves no gap
    #[arg(long, value_name = "DIR", env = "GRIDSUM_STATE", default_value = "feed-state")]
    state: PathBuf,
    /// Where those two begin, if that folder does not say [default: the latest]
    #[arg(long, value_name = "K", env = "GRIDSUM_FIRST_INTERVAL")]
    first_interval: Option<Interval>,
    #[command(flatten)]
    log: Log,
    #[command(flatten)]
    mqtt: Mqtt,
    #[command(flatten)]
    modbus: Modbus,
}

#[derive(clap::Args)]
#[command(next_help_heading = "MQTT")]
struct Mqtt {
    /// Publish to this broker, as in mqtt://host or mqtts://user@host:8883. It must speak MQTT 5
    #[arg(long = "mqtt", value_name = "URL", env = "GRIDSUM_MQTT", hide_env_values = true)]
    url: Option<String>,
    /// The file that holds that user's password
    #[arg(long, value_name = "FILE", env = "GRIDSUM_MQTT_PASSWORD_FILE", requires = "url")]
    mqtt_password_file: Option<PathBuf>,
    /// The broker's certificate authority (PEM) [default: the system's]
    #[arg(long, value_name = "FILE", env = "GRIDSUM_MQTT_CA", requires = "url")]
    mqtt_ca: Option<PathBuf>,
    /// What every topic begins with
    #[arg(long, value_name = "TOPIC", env = "GRIDSUM_MQTT_PREFIX", default_value = "gridsum")]
    mqtt_prefix: String,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Modbus TCP")]
struct Modbus {
    /// Serve Modbus TCP here, as in 10.0.0.5:502. Anyone who reaches it can read it
    #[arg(long = "modbus", value_name = "ADDRESS", env = "GRIDSUM_MODBUS", requires = "points")]
    address: Option<SocketAddr>,
    /// Which figure is at which address: CSV with the columns unit, address, level and name
    #[arg(long, value_name = "FILE", env = "GRIDSUM_POINTS")]
    points: Option<PathBuf>,
    /// Make that file, or add the figures that it lacks, and stop. No address changes
    #[arg(long, requires = "points")]
    write_points: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (reader, runtime) = (args.connection.reader()?, tokio::runtime::Runtime::new()?);
    if let Some(path) = args.modbus.points.as_ref().filter(|_| args.modbus.write_points) {
        let areas = args
            .areas
            .map(|path| Areas::read(File::open(path)?))
            .transpose()
            .context("cannot use --areas")?;
        return runtime.block_on(write_points(reader, &areas.unwrap_or_default(), path));
    }
    args.log.start()?;
    let served = runtime.block_on(serve(args, reader));
    // A write to a pipe that nobody reads would never end.
    runtime.shutdown_background();
    served.map(|()| ExitCode::SUCCESS)
}

async fn serve(args: Args, reader: Reader) -> anyhow::Result<()> {
    let options =
        Options { areas: args.areas, homes_only: args.homes_only, assume_power_on: args.assume_power_on };
    let ((feed, follower), mut tasks, mut broker_is_up) = (Feed::new(reader, options)?, JoinSet::new(), None);
    let backlog = |output| Backlog::open(&feed, &args.state, output, args.first_interval);
    let broker = args.mqtt.broker()?;
    if let Some(broker) = broker.clone() {
        let is_up = watch::Sender::new(false);
        broker_is_up = Some(is_up.subscribe());
        tasks.spawn(broker.publish(feed.clone(), backlog("mqtt")?, is_up));
    }
    if args.json {
        tasks.spawn(lines::print(backlog("lines")?));
    }
    if let Some((address, path)) = args.modbus.address.zip(args.modbus.points) {
        let points = File::open(&path).context("--write-points makes it").and_then(Points::read);
        let points = points.with_context(|| format!("cannot use {}", path.display()))?;
        let listener = gridsum_http::listen(address)
            .and_then(TcpListener::from_std)
            .context("cannot serve Modbus; check --modbus")?;
        tracing::info!(address = %listener.local_addr()?, "serving Modbus");
        tasks.spawn(modbus::serve(listener, feed.clone(), points));
    }
    let server =
        Server::bind(args.listen, Settings::default()).context("cannot serve metrics; check --listen")?;
    tracing::info!(url = %server.url()?, "serving metrics");
    let router = prometheus::router(feed.clone(), broker_is_up);
    let served = server.with_threads(NonZeroUsize::MIN).serve(router, gridsum_http::stop_signal()?);
    tasks.spawn(follower);
    let ended = tokio::select! {
        served = served => served.map_err(Into::into),
        Some(ended) = tasks.join_next() => ended.unwrap_or_else(|panic| Err(panic.into())),
    };
    tasks.shutdown().await;
    if let Some(broker) = broker {
        broker.withdraw(&feed).await;
    }
    ended
}

impl Mqtt {
    fn broker(self) -> anyhow::Result<Option<Broker>> {
        const FORM: &str = "--mqtt must be like mqtt://host:1883 or mqtts://user@host:8883";
        let Some(url) = self.url.as_deref().map(Url::parse).transpose().context(FORM)? else {
            return Ok(None);
        };
        ensure!(
            url.password().is_none(),
            "others can see a command line, so give the password by --mqtt-password-file"
        );
        ensure!(url.path().len() <= 1, "{FORM}; give a topic by --mqtt-prefix");
        let access = Access { ca_pem: self.mqtt_ca.as_deref().map(read_ca).transpose()?, token: None };
        let (port, tls) = match url.scheme() {
            "mqtts" => (8883, Some(access.tls()?)),
            "mqtt" if access.ca_pem.is_some() => bail!("--mqtt-ca needs a URL that begins with mqtts://"),
            "mqtt" => (1883, None),
            _ => bail!(FORM),
        };
        let read =
            |path: PathBuf| gridsum_client::follow_secret(&path, |it| it.trim_end_matches(['\r', '\n']));
        let password = self.mqtt_password_file.map(read).transpose()?;
        let user = percent_encoding::percent_decode_str(url.username()).decode_utf8().context(FORM)?;
        ensure!(password.is_none() || !user.is_empty(), "a password needs a user, as in mqtts://user@host");
        let password = password.unwrap_or_default();
        Ok(Some(Broker {
            host: url.host_str().context(FORM)?.trim_matches(['[', ']']).into(),
            port: url.port().unwrap_or(port),
            tls,
            login: (!user.is_empty()).then(|| (user.into(), password)),
            prefix: self.mqtt_prefix,
        }))
    }
}

async fn write_points(mut reader: Reader, areas: &Areas, path: &Path) -> anyhow::Result<ExitCode> {
    let publication = remote::wait_for(&mut reader, Which::Latest, Duration::ZERO).await;
    let publication = publication.context("cannot get the latest totals, which name the districts")?;
    let write = || {
        let mut points = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Points::default(),
            file => Points::read(file?)?,
        };
        let added = points.extend(&publication, areas)?;
        let mut draft = Draft::new(path, 0o666)?;
        points.write(&mut draft)?;
        anyhow::Ok(draft.replace().map(|()| added)?)
    };
    let added = write().with_context(|| format!("cannot update {}", path.display()))?;
    println!("Added {added} point(s) to {}.", path.display());
    Ok(ExitCode::SUCCESS)
}
