//! A Modbus TCP server that can only be read. Each figure is a *point* of eight registers, high word first:
//!
//! | registers | hold |
//! |---|---|
//! | 0, 1 | kW, as a 32-bit float. NaN if there is no value. |
//! | 2 | the quality |
//! | 3 | the coverage, in hundredths of a percent |
//! | 4, 5 | the interval's end, in seconds since 1970 |
//! | 6, 7 | the interval's number |
//!
//! What nobody has signed is at the same address of the point's *twin*, the unit that is 128 away:
//!
//! | registers | hold |
//! |---|---|
//! | 0 to 5 | the estimate, its margin, and the load if the power is on. Each is kW as a float, or NaN. |
//! | 6 | the quality |
//! | 7 | how many dark districts it lacks |

mod points;

pub use points::Points;

use crate::figure::Figure;
use crate::{Feed, Snapshot};
use gridsum_client::now_ms;
use socket2::{SockRef, TcpKeepalive};
use std::future::{Ready, ready};
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_modbus::server::Service;
use tokio_modbus::server::tcp::Server;
use tokio_modbus::{ExceptionCode, Request, Response, SlaveRequest};

const POINT_REGISTERS: u16 = 8;
/// The bit in which a unit and its twin differ.
const TWIN: u8 = 128;
/// The protocol's own limit.
const READ_REGISTERS_MAX: u16 = 125;
const CONNECTIONS_MAX: usize = 256;
/// A master that has lost its power must not keep its place.
const KEEPALIVE: Duration = Duration::from_secs(30);

/// Answers for good.
pub async fn serve(listener: TcpListener, feed: Feed, points: Points) -> anyhow::Result<()> {
    let (server, points, places) =
        (Server::new(listener), Arc::new(points), Arc::new(Semaphore::new(CONNECTIONS_MAX)));
    let admit = |stream: TcpStream, _| {
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE);
        let tuned = stream.set_nodelay(true).and(SockRef::from(&stream).set_tcp_keepalive(&keepalive));
        let place = tuned.ok().and_then(|()| places.clone().try_acquire_owned().ok());
        ready(Ok(
            place.map(|_place| (Connection { feed: feed.clone(), points: points.clone(), _place }, stream))
        ))
    };
    let answer = async {
        loop {
            if let Err(error) =
                server.serve(&admit, |error| tracing::debug!("a Modbus master is gone: {error}")).await
            {
                tracing::warn!("cannot accept a Modbus master: {error}");
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        ended = answer => ended,
        ended = check_points(feed.clone(), &points) => ended,
    }
}

/// Warns when points name no figure, since those are stale.
async fn check_points(mut feed: Feed, points: &Points) -> anyhow::Result<()> {
    if let Some((unit, address)) = points.twins().next() {
        tracing::warn!(
            unit,
            address,
            "--points has a point where another's estimate would be; give it another unit"
        );
    }
    let mut known = Vec::new();
    loop {
        let snapshot = feed.newest.borrow_and_update().clone();
        let lacking = snapshot.map_or(Vec::new(), |it| points.lacking_in(&it));
        if let Some((level, such_as)) = lacking.first().filter(|_| lacking != known) {
            tracing::warn!(points = lacking.len(), %level, ?such_as, "--points names figures that the feed lacks");
        }
        known = lacking;
        feed.newest.changed().await?;
    }
}

struct Connection {
    feed: Feed,
    points: Arc<Points>,
    _place: OwnedSemaphorePermit,
}

impl Service for Connection {
    type Request = SlaveRequest<'static>;
    type Response = Response;
    type Exception = ExceptionCode;
    type Future = Ready<Result<Response, ExceptionCode>>;

    fn call(&self, SlaveRequest { slave: unit, request }: Self::Request) -> Self::Future {
        ready(match request {
            Request::ReadInputRegisters(first, count) => {
                self.read(unit, first, count).map(Response::ReadInputRegisters)
            }
            Request::ReadHoldingRegisters(first, count) => {
                self.read(unit, first, count).map(Response::ReadHoldingRegisters)
            }
            _ => Err(ExceptionCode::IllegalFunction),
        })
    }
}

impl Connection {
    /// All registers of one answer are of one interval.
    fn read(&self, unit: u8, first: u16, count: u16) -> Result<Vec<u16>, ExceptionCode> {
        if !(1..=READ_REGISTERS_MAX).contains(&count) {
            return Err(ExceptionCode::IllegalDataValue);
        }
        let (snapshot, now) = (self.feed.current(), now_ms());
        let register = |offset| {
            let address = first.checked_add(offset)?;
            let point = |unit| self.points.at(unit, address - address % POINT_REGISTERS);
            let (is_twin, (level, name)) = (point(unit).is_none(), point(unit).or(point(unit ^ TWIN))?);
            let figure = snapshot.as_ref().filter(|it| it.is_fresh(now)).and_then(|it| it.find(*level, name));
            let all = if is_twin { twin_registers(figure) } else { registers(snapshot.as_deref(), figure) };
            Some(all[usize::from(address % POINT_REGISTERS)])
        };
        (0..count).map(register).collect::<Option<_>>().ok_or(ExceptionCode::IllegalDataAddress)
    }
}

fn registers(snapshot: Option<&Snapshot>, figure: Option<&Figure>) -> [u16; POINT_REGISTERS as usize] {
    let (quality, coverage) =
        figure.map_or((0, 0), |it| (it.quality as u16, (10_000.0 * it.coverage).round() as u16));
    let (end, interval) =
        snapshot.map_or((0, 0), |it| (it.times.end_utc.as_second() as u32, it.times.interval as u32));
    let [kw, end, interval] = [float(figure.and_then(|it| it.kw)), end, interval].map(words);
    [kw[0], kw[1], quality, coverage, end[0], end[1], interval[0], interval[1]]
}

fn twin_registers(figure: Option<&Figure>) -> [u16; POINT_REGISTERS as usize] {
    let (it, quality, dark) =
        figure.map_or_else(Default::default, |it| (it.unsigned, it.quality as u16, it.dark_districts));
    let [kw, margin, powered] =
        [it.estimate_kw, it.estimate_margin_kw, it.if_powered_kw].map(float).map(words);
    [kw[0], kw[1], margin[0], margin[1], powered[0], powered[1], quality, dark.try_into().unwrap_or(u16::MAX)]
}

fn float(kw: Option<f64>) -> u32 {
    kw.map_or(f32::NAN, |kw| kw as f32).to_bits()
}

fn words(value: u32) -> [u16; 2] {
    [(value >> 16) as u16, value as u16]
}
