//! Where samples come from. Reading blocks, so it has a thread of its own.

use crate::error::StationError;
use crate::mqtt::Topic;
use crate::p1::Framer;
use crate::sample::{Arrival, Event, Sampler, Timing};
use crate::table;
use serial2::SerialPort;
use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read};
use std::net::TcpStream;
use std::path::PathBuf;
use std::time::Duration;

/// Meters speak every 10 s at least. After this much silence the port or the socket is opened anew.
const SILENCE_MAX: Duration = Duration::from_secs(35);
const REOPEN_PAUSE: Duration = Duration::from_secs(1);

/// Where a meter's registers are read.
#[derive(Clone, Debug)]
pub enum Source {
    /// Live telegrams from a serial port, which is opened again whenever it fails.
    Serial {
        /// The device.
        path: PathBuf,
        /// 115,200 from DSMR 4 on, and 9,600 before.
        baud: u32,
        /// How bytes are sent.
        framing: Framing,
    },
    /// Live telegrams from `host:port`, which is dialled again whenever it fails.
    Tcp(String),
    /// Live telegrams from an MQTT broker, which is dialled again whenever it fails.
    Mqtt(Topic),
    /// Recorded telegrams, each with its own time.
    File(PathBuf),
    /// CSV on standard input.
    Csv,
}

/// Data bits, parity and stop bits.
#[derive(Clone, Copy, Debug)]
pub enum Framing {
    /// From DSMR 4 on.
    EightNoneOne,
    /// DSMR 2.2 and 3.
    SevenEvenOne,
}

impl Source {
    /// Tells of every sample, until the input ends or `tell` fails. A live source never ends.
    pub(crate) fn read(
        &self,
        timing: Timing,
        mut tell: impl FnMut(Event) -> Result<(), StationError>,
    ) -> Result<(), StationError> {
        if let Self::Csv = self {
            return table::read(io::stdin().lock(), tell);
        }
        let mut sampler = Sampler::new(timing);
        loop {
            let ending = match self.open() {
                Ok(input) => self.read_telegrams(input, &mut sampler, &mut tell)?,
                Err(error) => Err(error),
            };
            if !self.is_live() {
                return ending.map_err(|error| StationError::Input(self.to_string(), error));
            }
            let reason = ending.map_or_else(|error| error.to_string(), |()| "it was closed".into());
            tell(Event::Skipped(format!("cannot read {self}: {reason}; trying again")))?;
            std::thread::sleep(REOPEN_PAUSE);
        }
    }

    /// The inner result says how the input ended.
    fn read_telegrams(
        &self,
        input: impl Read,
        sampler: &mut Sampler,
        tell: &mut impl FnMut(Event) -> Result<(), StationError>,
    ) -> Result<io::Result<()>, StationError> {
        let mut framer = Framer::default();
        let mut handle = |telegram| {
            let arrival = self.is_live().then(Arrival::now);
            sampler.handle(telegram, arrival).map_or(Ok(()), &mut *tell)
        };
        // 7E1 is as long on the wire as 8N1, so drop the parity bit here: not every port can be set to seven bits.
        let mask =
            if matches!(self, Self::Serial { framing: Framing::SevenEvenOne, .. }) { 0x7f } else { 0xff };
        let mut any = false;
        for byte in BufReader::new(input).bytes() {
            match byte.map(|byte| framer.push(byte & mask)) {
                Ok(None) => {}
                Ok(Some(telegram)) => {
                    any = true;
                    handle(telegram)?;
                }
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut) => {
                    return Ok(Err(io::Error::other("the meter has fallen silent")));
                }
                Err(error) => return Ok(Err(error)),
            }
        }
        match framer.finish() {
            Ok(telegram) => handle(Ok(telegram)).map(Ok),
            Err(_) if any => Ok(Ok(())),
            Err(unusable) => Ok(Err(io::Error::other(unusable))),
        }
    }

    fn open(&self) -> io::Result<Box<dyn Read>> {
        match self {
            Self::Serial { path, baud, .. } => {
                let mut port = SerialPort::open(path, *baud)?;
                port.set_read_timeout(SILENCE_MAX)?;
                // What waited in the driver is of unknown age.
                port.discard_input_buffer()?;
                Ok(Box::new(port))
            }
            Self::Tcp(address) => {
                let socket = TcpStream::connect(address)?;
                socket.set_read_timeout(Some(SILENCE_MAX))?;
                Ok(Box::new(socket))
            }
            Self::Mqtt(topic) => Ok(Box::new(topic.subscribe()?)),
            Self::File(path) => Ok(Box::new(File::open(path)?)),
            Self::Csv => Ok(Box::new(io::stdin())),
        }
    }

    fn is_live(&self) -> bool {
        matches!(self, Self::Serial { .. } | Self::Tcp(_) | Self::Mqtt(_))
    }
}

impl std::fmt::Display for Source {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Serial { path, .. } | Self::File(path) => path.display().fmt(f),
            Self::Tcp(address) => address.fmt(f),
            Self::Mqtt(Topic { host, port, name, .. }) => write!(f, "{name} at {host}:{port}"),
            Self::Csv => f.write_str("standard input"),
        }
    }
}
