//! Where samples come from. Reading blocks, so it has a thread of its own.

use crate::daemon::backlog::{Age, SignBacklog, TelegramBacklog};
use crate::daemon::clock::{self, ClockReading};
use crate::daemon::csv;
use crate::daemon::error::DaemonError;
use crate::daemon::home_assistant::HomeAssistant;
use crate::daemon::lateness::{Arrivals, tolerance_in_force};
use crate::daemon::lull::{self, LULL, UntilLull};
use crate::daemon::mqtt::Topic;
use crate::daemon::p1::{Framer, Telegram, Unusable};
use crate::daemon::sample::{Sampler, SourceEvent, Timing};
use serial2::SerialPort;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// Meters speak every 10 s at least. After this much silence the port or the socket is opened anew.
const SILENCE_MAX: Duration = Duration::from_secs(35);
/// A telegram that has stalled for so long is over. That leaves TCP time to send a lost piece again.
const LULL_AFTER: Duration = Duration::from_secs(5);
/// Data that has come for so long, and made no telegram, is complained of.
const HELD_MAX: Duration = Duration::from_secs(20);
/// Fewer bytes may be a dongle's padding after a telegram, or the start of the next.
const HELD_BYTES_MIN: usize = 8;
const REOPEN_PAUSE: Duration = Duration::from_secs(1);

/// Where a meter's registers are read.
#[derive(Clone, Debug)]
pub enum SampleSource {
    /// Live telegrams from a serial port, which is opened again whenever it fails.
    Serial {
        /// The device.
        path: PathBuf,
        /// 115,200 from DSMR 4 on, and 9,600 before.
        baud: u32,
    },
    /// Live telegrams from `host:port`, which is dialled again whenever it fails.
    Tcp(String),
    /// Live telegrams from an MQTT broker, which is dialled again whenever it fails.
    Mqtt(Topic),
    /// The sensors of a Home Assistant, which are polled.
    HomeAssistant(HomeAssistant),
    /// Recorded telegrams, each with its own time.
    File(PathBuf),
    /// CSV on standard input.
    Csv {
        /// Whether rows come when a register moves, with signs of life between them at a fixed pace.
        is_paced_by_use: bool,
    },
}

/// Why no more is read from an input.
pub(crate) enum InputEnd {
    Closed,
    Failed(io::Error),
    /// Telegrams may be waiting in it: see [`TelegramBacklog`].
    Behind,
}

impl SampleSource {
    /// What to give as [`gridsum_meter::Config::boot`]. A recording's own times stand for the uptime, across boots too.
    pub fn boot(&self) -> Option<u64> {
        if matches!(self, Self::File(_)) { Some(0) } else { clock::boot() }
    }

    /// Whether it is sampled at its signs of life.
    pub fn has_signs(&self) -> bool {
        matches!(self, Self::HomeAssistant(_) | Self::Csv { is_paced_by_use: true })
    }

    /// What to give as [`gridsum_meter::Config::has_repeats`]. Any script's rows may follow the load unannounced.
    pub fn has_repeats(&self) -> bool {
        matches!(self, Self::HomeAssistant(_) | Self::Csv { .. })
    }

    /// What to give as [`gridsum_meter::Config::vouches_for_clock`]. Nobody can confirm a recording's times afterwards.
    pub fn is_recording(&self) -> bool {
        let is_from_file = || std::fs::metadata("/dev/stdin").is_ok_and(|it| it.is_file());
        matches!(self, Self::File(_)) || (matches!(self, Self::Csv { .. }) && is_from_file())
    }

    /// Tells of every sample, until the input ends or `tell` fails. A live source never ends.
    pub(crate) fn read(
        &self,
        timing: Timing,
        interval_ms: u64,
        mut tell: impl FnMut(SourceEvent) -> Result<(), DaemonError>,
    ) -> Result<(), DaemonError> {
        match self {
            Self::Csv { is_paced_by_use } => {
                let signs = is_paced_by_use.then(|| SignBacklog::new(interval_ms, timing.tolerance_ms));
                return csv::read_rows(io::stdin().lock(), signs, ClockReading::now, tell);
            }
            Self::HomeAssistant(sensors) => return sensors.read(interval_ms, timing.tolerance_ms, tell),
            Self::Serial { .. } | Self::Tcp(_) | Self::Mqtt(_) | Self::File(_) => {}
        }
        let mut sampler = Sampler::new(timing);
        sampler.arrivals = Arrivals::new(tolerance_in_force(interval_ms, timing.tolerance_ms));
        loop {
            let backlog = TelegramBacklog::new(ClockReading::now().uptime_ms, timing.tolerance_ms);
            let ending = match self.open() {
                Ok(input) => {
                    self.read_telegrams(input, backlog, ClockReading::now, &mut sampler, &mut tell)?
                }
                Err(error) => InputEnd::Failed(error),
            };
            let reason = match ending {
                InputEnd::Behind => continue,
                InputEnd::Closed if !self.is_live() => return Ok(()),
                InputEnd::Failed(error) if !self.is_live() => {
                    return Err(DaemonError::Input(self.to_string(), error));
                }
                InputEnd::Closed => "it was closed".into(),
                InputEnd::Failed(error) => error.to_string(),
            };
            tell(SourceEvent::Skipped(format!("cannot read {self}: {reason}; trying again")))?;
            std::thread::sleep(REOPEN_PAUSE);
        }
    }

    pub(crate) fn read_telegrams(
        &self,
        input: impl Read,
        mut backlog: TelegramBacklog,
        mut now: impl FnMut() -> ClockReading,
        sampler: &mut Sampler,
        tell: &mut impl FnMut(SourceEvent) -> Result<(), DaemonError>,
    ) -> Result<InputEnd, DaemonError> {
        let mut framer = Framer::default();
        let mut handle = |telegram: Result<Telegram, _>| {
            let arrival = self.is_live().then(&mut now);
            let untimed =
                arrival.filter(|_| telegram.as_ref().is_ok_and(|it| sampler.own_time(it).is_none()));
            let late =
                untimed.and_then(|it| sampler.arrivals.note(it.uptime_ms, backlog.age_ms(it.uptime_ms)));
            let age = match (&telegram, arrival) {
                _ if untimed.is_some_and(|arrival| backlog.has_waited(arrival)) => Age::Stale,
                (Ok(telegram), Some(arrival)) => backlog.arrive(arrival.uptime_ms, telegram.period_ms),
                // The next telegram may have begun already.
                (Err(Unusable::CutShort), _) | (_, None) => Age::Fresh,
                (Err(_), Some(arrival)) => backlog.arrive_damaged(arrival.uptime_ms),
            };
            let known = sampler.power_failures();
            let [before, after] =
                sampler.interruptions(&telegram).map(|is_due| is_due.then_some(SourceEvent::Interrupted));
            // A recording has all its own counts, and may be played again.
            let counts = Some(sampler.power_failures()).filter(|counts| self.is_live() && *counts != known);
            let power = telegram.as_ref().ok().and_then(|it| it.power_w).map(SourceEvent::Power);
            let event = match age {
                Age::Stale => {
                    Some(SourceEvent::Skipped("a telegram came so late that its age is unknown".into()))
                }
                _ => sampler.handle(telegram, arrival),
            };
            [before, counts.map(SourceEvent::PowerFailures), late, power, event, after]
                .into_iter()
                .flatten()
                .try_for_each(&mut *tell)
                .map(|()| age)
        };
        let (mut any, mut held_since) = (false, None);
        for byte in BufReader::new(input).bytes() {
            match byte.map(|byte| framer.push(byte)) {
                Ok(None) if framer.held() < HELD_BYTES_MIN => held_since = None,
                Ok(None) => {
                    if held_since.get_or_insert_with(Instant::now).elapsed() >= HELD_MAX {
                        held_since = None;
                        handle(Err(Unusable::Only(framer.trouble().into())))?;
                    }
                }
                Ok(Some(telegram)) => {
                    any = true;
                    if handle(telegram)? != Age::Fresh {
                        return Ok(InputEnd::Behind);
                    }
                }
                Err(error) if error.kind() == LULL => {
                    if framer.held() >= HELD_BYTES_MIN {
                        handle(framer.finish())?;
                    }
                    return Ok(InputEnd::Behind);
                }
                Err(error) if lull::is_timeout(&error) => {
                    return Ok(InputEnd::Failed(match framer.held() < HELD_BYTES_MIN {
                        true => io::Error::other("the meter has fallen silent"),
                        false => io::Error::other(Unusable::Only(framer.trouble().into())),
                    }));
                }
                Err(error) => return Ok(InputEnd::Failed(error)),
            }
        }
        match framer.finish() {
            Ok(telegram) => handle(Ok(telegram)).map(|_| InputEnd::Closed),
            Err(_) if any => Ok(InputEnd::Closed),
            Err(unusable) => Ok(InputEnd::Failed(io::Error::other(unusable))),
        }
    }

    fn open(&self) -> io::Result<Box<dyn Read>> {
        match self {
            Self::Serial { path, baud } => {
                let mut port = SerialPort::open(path, *baud)?;
                // What waited in the driver is of unknown age.
                port.discard_input_buffer()?;
                Ok(Box::new(UntilLull::new(SILENCE_MAX, LULL_AFTER, move |buffer, patience| {
                    port.set_read_timeout(patience)?;
                    port.read(buffer)
                })))
            }
            Self::Tcp(address) => {
                let mut socket = gridsum_client::dial::tcp_blocking(address)?;
                Ok(Box::new(UntilLull::new(SILENCE_MAX, LULL_AFTER, move |buffer, patience| {
                    socket.set_read_timeout(Some(patience))?;
                    socket.read(buffer)
                })))
            }
            Self::Mqtt(topic) => Ok(Box::new(topic.subscribe()?)),
            Self::File(path) => Ok(Box::new(File::open(path)?)),
            Self::Csv { .. } | Self::HomeAssistant(_) => Err(io::Error::other("it sends no telegrams")),
        }
    }

    fn is_live(&self) -> bool {
        matches!(self, Self::Serial { .. } | Self::Tcp(_) | Self::Mqtt(_))
    }
}

impl std::fmt::Display for SampleSource {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Serial { path, .. } | Self::File(path) => path.display().fmt(f),
            Self::Tcp(address) => address.fmt(f),
            Self::Mqtt(Topic { host, port, name, .. }) => write!(f, "{name} at {host}:{port}"),
            Self::HomeAssistant(sensors) => write!(f, "Home Assistant at {}", sensors.url),
            Self::Csv { .. } => f.write_str("standard input"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::daemon::TimeSource;

    /// How many samples come of ten telegrams, without times or checksums, that arrive so many seconds apart.
    fn samples(gap_s: u64) -> usize {
        let text = "/ISk5 old\r\n\r\n0-0:96.1.1(42)\r\n1-0:1.8.1(1*kWh)\r\n!\r\n".repeat(10);
        let timing = Timing { clock: TimeSource::Meter, winter_offset_hours: 1, tolerance_ms: 30_000 };
        let (mut uptime_ms, mut samples) = (0, 0);
        let now = || {
            uptime_ms += gap_s * 1000;
            ClockReading { now_ms: uptime_ms, uptime_ms, ..ClockReading::default() }
        };
        let mut tell = |event| {
            samples += usize::from(matches!(event, SourceEvent::Sample(..)));
            Ok(())
        };
        let (source, backlog) =
            (SampleSource::Tcp(String::new()), TelegramBacklog::new(0, timing.tolerance_ms));
        source.read_telegrams(text.as_bytes(), backlog, now, &mut Sampler::new(timing), &mut tell).unwrap();
        samples
    }

    /// Were they taken, two that were measured ten seconds apart would make an interval's reading.
    #[test]
    fn telegrams_that_are_let_through_one_in_each_interval_give_no_samples() {
        assert_eq!([10, 900].map(samples), [8, 0]);
    }

    /// What comes of one telegram that arrives at this uptime, and whether the input is then opened anew.
    fn one(telegram: impl Read, uptime_ms: u64, resumed_ms: u64) -> (Vec<SourceEvent>, bool) {
        let timing = Timing { clock: TimeSource::Host, winter_offset_hours: 1, tolerance_ms: 30_000 };
        let (now, mut told) =
            (|| ClockReading { uptime_ms, resumed_ms, ..ClockReading::default() }, Vec::new());
        let mut tell = |event| {
            told.push(event);
            Ok(())
        };
        let (source, backlog) = (SampleSource::Tcp(String::new()), TelegramBacklog::new(0, 30_000));
        let end = source.read_telegrams(telegram, backlog, now, &mut Sampler::new(timing), &mut tell);
        (told, matches!(end, Ok(InputEnd::Behind)))
    }

    #[test]
    fn a_telegram_that_has_waited_through_a_short_pause_is_not_dated_by_its_arrival() {
        let telegram = crate::daemon::load_tests::telegram(1, 0);
        let has_sample = |(told, _): (Vec<_>, _)| told.iter().any(|it| matches!(it, SourceEvent::Sample(..)));
        assert_eq!(
            [0, 20_000].map(|resumed_ms| has_sample(one(telegram.as_bytes(), 20_000, resumed_ms))),
            [true, false]
        );
    }

    /// A dongle sends half a telegram after 30 s, and a whole one after 60 s. Reading in between times out.
    #[test]
    fn half_a_telegram_from_a_slow_socket_does_not_make_the_next_stale() {
        let (sound, uptime_ms) = (crate::daemon::load_tests::telegram(1, 0), std::cell::Cell::new(0));
        let mut coming = [(30_000, &sound[..20]), (60_100, &sound[..])].into_iter().peekable();
        let mut read_within = |buffer: &mut [u8], patience: Duration| {
            let until_ms = uptime_ms.get() + patience.as_millis() as u64;
            let next = coming.next_if(|(at_ms, _)| *at_ms <= until_ms);
            uptime_ms.set(next.map_or(until_ms, |(at_ms, _)| at_ms));
            next.ok_or(io::ErrorKind::WouldBlock)?.1.as_bytes().read(buffer)
        };
        let timing = Timing { clock: TimeSource::Host, winter_offset_hours: 1, tolerance_ms: 30_000 };
        let (source, mut sampler, mut samples) = (SampleSource::Tcp(String::new()), Sampler::new(timing), 0);
        let mut tell = |event| {
            samples += usize::from(matches!(event, SourceEvent::Sample(..)));
            Ok(())
        };
        while uptime_ms.get() < 60_100 {
            let input = UntilLull::new(SILENCE_MAX, LULL_AFTER, &mut read_within).taken_for_slow();
            let now = || ClockReading { uptime_ms: uptime_ms.get(), ..ClockReading::default() };
            let backlog = TelegramBacklog::new(uptime_ms.get(), timing.tolerance_ms);
            source.read_telegrams(input, backlog, now, &mut sampler, &mut tell).unwrap();
        }
        assert_eq!(samples, 1);
    }

    /// The same on a real socket, which stays open, and with the real waits. The pause is well over a slow dongle's.
    #[test]
    fn a_slow_socket_that_is_opened_as_a_source_ends_in_a_lull_after_half_a_telegram() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut input = SampleSource::Tcp(listener.local_addr().unwrap().to_string()).open().unwrap();
        let (dongle, _) = listener.accept().unwrap();
        let mut read = Vec::new();
        let ended = std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(Duration::from_secs(20));
                io::Write::write_all(&mut &dongle, b"/ABC5\r\n").unwrap();
            });
            input.read_to_end(&mut read)
        });
        assert_eq!((ended.unwrap_err().kind(), &read[..]), (LULL, &b"/ABC5\r\n"[..]));
    }

    #[test]
    fn nor_does_one_that_the_next_follows_at_once() {
        let sound = crate::daemon::load_tests::telegram(1, 0);
        let (told, _) = one(format!("{}{sound}", &sound[..20]).as_bytes(), 20_000, 0);
        assert!(told.iter().any(|it| matches!(it, SourceEvent::Sample(..))));
    }

    #[test]
    fn a_slow_dongles_damaged_telegram_does_not_make_the_next_stale() {
        let damaged = crate::daemon::load_tests::telegram(1, 0).replace("(1*", "(2*");
        assert_eq!([10_000, 30_000].map(|uptime_ms| one(damaged.as_bytes(), uptime_ms, 0).1), [false, true]);
    }
}
