//! Fetches sensors' values by Home Assistant's REST API, <https://developers.home-assistant.io/docs/api/rest>.
//!
//! No error quotes a sensor's state, since errors are logged and a state may be a reading.

use super::HomeAssistant;
use super::telegram_times::TelegramTimes;
use gridsum_client::access::Access;
use reqwest::StatusCode;
use serde_json::Value;
use std::error::Error;
use std::io;
use std::time::Duration;
use tokio::runtime::Runtime;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A sensor's state takes about 500 bytes.
pub(super) const RESPONSE_BYTES_MAX: usize = 64 << 10;
/// No meter shows as many Wh or W. Sums of values up to this cannot overflow.
const VALUE_MAX: f64 = 1e13;

/// The units that a sensor may have, each with its worth in Wh or in W.
type Units = &'static [(&'static str, f64)];
const ENERGY_UNITS: Units = &[("Wh", 1.0), ("kWh", 1e3), ("MWh", 1e6)];
const POWER_UNITS: Units = &[("W", 1.0), ("kW", 1e3)];

/// What the sensors showed in one poll.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct SensorValues {
    /// One value for each of [`HomeAssistant::import_energy`].
    pub import_wh: Vec<u64>,
    /// One value for each of [`HomeAssistant::export_energy`].
    pub export_wh: Vec<u64>,
    /// The net power, which is negative during export.
    pub power_w: f64,
    /// The state of each sensor that gives [signs of life](HomeAssistant::alive), which may be any text.
    pub alive: Vec<String>,
}

impl SensorValues {
    /// Each energy sensor's value, those for import first.
    pub fn energy_wh(&self) -> impl Iterator<Item = u64> {
        self.import_wh.iter().chain(&self.export_wh).copied()
    }
}

/// A blocking client.
pub(crate) struct ApiClient<'a> {
    source: &'a HomeAssistant,
    client: reqwest::Client,
    token: gridsum_client::Live<String>,
    telegram_times: Option<TelegramTimes>,
    runtime: Runtime,
}

impl<'a> ApiClient<'a> {
    pub fn new(source: &'a HomeAssistant) -> io::Result<Self> {
        let token = gridsum_client::follow_secret(&source.token_file, str::trim)?;
        gridsum_client::access::bearer(&token.get()).map_err(io::Error::other)?;
        let access = Access::default();
        // A proxy might choose HTTP/2, whose connections cannot become WebSockets.
        let mut tls = access.tls().map_err(io::Error::other)?;
        tls.alpn_protocols.clear();
        let builder = access.client().map_err(io::Error::other)?.tls_backend_preconfigured(tls);
        let client = builder.timeout(REQUEST_TIMEOUT).build().map_err(io::Error::other)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(Self { source, client, token, telegram_times: None, runtime })
    }

    /// When the meter's last telegram came, if Home Assistant can say.
    pub fn last_telegram(&mut self) -> Option<String> {
        let (open, request) = (self.telegram_times.take(), self.get("websocket"));
        let ask = async {
            let mut times = match open {
                Some(times) => times,
                None => TelegramTimes::connect(request, &self.token.get(), &self.source.power).await?,
            };
            Some((times.last().await?, times))
        };
        let (last, times) =
            self.runtime.block_on(async { tokio::time::timeout(REQUEST_TIMEOUT, ask).await }).ok()??;
        self.telegram_times = Some(times);
        Some(last)
    }

    /// Does what [`Self::fetch`] does, with the time of the last telegram for the sign of life.
    pub fn fetch_with_telegram(&mut self) -> Result<SensorValues, ApiError> {
        let (last, values) = (self.last_telegram(), self.fetch(&[])?);
        Ok(SensorValues { alive: vec![last.ok_or(ApiError::WebSocket)?], ..values })
    }

    /// Fetches every sensor once. The energy comes last, so that it is at least as new as the sign of life and the power.
    pub fn fetch(&self, alive: &[String]) -> Result<SensorValues, ApiError> {
        let HomeAssistant { import_energy, export_energy, power, export_power, .. } = self.source;
        let alive = alive.iter().map(|sensor| self.state(sensor)).collect::<Result<_, _>>()?;
        let mut power_w = self.value(power, POWER_UNITS)?;
        if let Some(sensor) = export_power {
            power_w -= self.value(sensor, POWER_UNITS)?;
        }
        let all_wh = |sensors: &[String]| sensors.iter().map(|it| self.wh(it)).collect::<Result<_, _>>();
        Ok(SensorValues {
            import_wh: all_wh(import_energy)?,
            export_wh: all_wh(export_energy)?,
            power_w,
            alive,
        })
    }

    pub fn state(&self, sensor: &str) -> Result<String, ApiError> {
        let entity = self.runtime.block_on(self.entity(sensor))?;
        let state = entity["state"].as_str().filter(|state| !matches!(*state, "unavailable" | "unknown"));
        state.map(str::to_owned).ok_or_else(|| ApiError::Unavailable(sensor.into()))
    }

    /// Whether a sensor is out of reach for now. One whose state is `unknown` may be one that the meter does not have.
    pub fn is_down(&self, sensor: &str) -> bool {
        self.runtime.block_on(self.entity(sensor)).is_ok_and(|entity| entity["state"] == "unavailable")
    }

    fn wh(&self, sensor: &str) -> Result<u64, ApiError> {
        let wh = self.value(sensor, ENERGY_UNITS)?.round() as i64;
        wh.try_into().map_err(|_| ApiError::Negative(sensor.into()))
    }

    fn value(&self, sensor: &str, units: Units) -> Result<f64, ApiError> {
        let entity = self.runtime.block_on(self.entity(sensor))?;
        let number = entity["state"].as_str().and_then(|state| state.parse::<f64>().ok());
        let number = number.ok_or_else(|| ApiError::Unavailable(sensor.into()))?;
        let unit = units.iter().find(|(name, _)| entity["attributes"]["unit_of_measurement"] == *name);
        let Some((_, worth)) = unit else {
            let names: Vec<_> = units.iter().map(|(name, _)| *name).collect();
            return Err(ApiError::Unit(sensor.into(), names.join(" or ")));
        };
        let value = number * worth;
        if value.abs() <= VALUE_MAX { Ok(value) } else { Err(ApiError::Unavailable(sensor.into())) }
    }

    fn get(&self, path: &str) -> reqwest::RequestBuilder {
        self.client
            .get(format!("{}/api/{path}", self.source.url.trim_end_matches('/')))
            .bearer_auth(self.token.get())
    }

    async fn entity(&self, sensor: &str) -> Result<Value, ApiError> {
        let mut response = self.get(&format!("states/{sensor}")).send().await?;
        match response.status() {
            StatusCode::OK => {}
            StatusCode::UNAUTHORIZED => return Err(ApiError::Token),
            StatusCode::NOT_FOUND => return Err(ApiError::NoSuchSensor(sensor.into())),
            status => return Err(ApiError::Status(status)),
        }
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await? {
            body.extend_from_slice(&chunk);
            if body.len() > RESPONSE_BYTES_MAX {
                return Err(ApiError::NotHomeAssistant);
            }
        }
        serde_json::from_slice(&body).or(Err(ApiError::NotHomeAssistant))
    }
}

/// Why a poll brought no values.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum ApiError {
    #[error("{0}; unless Home Assistant is restarting, check the IP address, the port, and http or https")]
    Connection(String),
    #[error(
        "it refuses the token; make a long-lived access token on your profile's page, and put it in the token's file"
    )]
    Token,
    #[error("it has no {0}; look the entity id up under Developer tools, States")]
    NoSuchSensor(String),
    #[error(
        "its WebSocket API no longer says when the last telegram came; if that goes on, give --alive-sensor"
    )]
    WebSocket,
    #[error("it answers {0}")]
    Status(StatusCode),
    #[error("its answer is not a sensor's state; give Home Assistant's address, with no path")]
    NotHomeAssistant,
    #[error(
        "{0} is unavailable, or shows no number; check the meter's integration, or leave out a sensor that has never counted"
    )]
    Unavailable(String),
    #[error("{0} must be in {1}; check which sensor was given for what")]
    Unit(String, String),
    #[error("{0} is negative; give separate sensors for import and for export, which only rise")]
    Negative(String),
    #[error("{0} is neither on nor off; give a binary sensor that is on while the supply is off")]
    NotBinary(String),
}

impl From<reqwest::Error> for ApiError {
    /// Only the innermost cause says what went wrong, such as that the connection was refused.
    fn from(error: reqwest::Error) -> Self {
        let causes = std::iter::successors(Some(&error as &dyn Error), |&cause| cause.source());
        Self::Connection(causes.last().unwrap_or(&error).to_string())
    }
}
