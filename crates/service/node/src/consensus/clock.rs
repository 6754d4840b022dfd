//! The runtime as Simplex sees it: the real one, but with a clock that moves only when the engine moves it.
//!
//! Simplex takes its timeouts once, at its start. Running its clock slower lengthens them all, at any moment, without
//! a restart that would lose the votes it has heard. It also keeps Simplex from the time of day, which can jump.

use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor, signal,
};
use parking_lot::Mutex;
use rand_core::{TryCryptoRng, TryRng};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tokio::sync::oneshot;

/// The time at which the clock starts. It is not zero, because Simplex subtracts a few timeouts from the present.
const ORIGIN: Duration = Duration::from_secs(3_600);

/// A clock that is moved by hand.
#[derive(Clone)]
pub(super) struct ManualClock(Arc<Mutex<Timers>>);

struct Timers {
    now: SystemTime,
    /// By deadline, so that they wake in the same order in every run of a simulation.
    sleepers: BTreeMap<SystemTime, Vec<oneshot::Sender<()>>>,
}

impl ManualClock {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Timers { now: UNIX_EPOCH + ORIGIN, sleepers: BTreeMap::new() })))
    }

    pub fn advance(&self, by: Duration) {
        let Timers { now, sleepers } = &mut *self.0.lock();
        *now += by;
        sleepers.retain(|deadline, sleepers| {
            // Dropping a sender wakes its sleeper. Simplex abandons a sleep at every message, so abandoned sleeps are
            // removed too.
            sleepers.retain(|sleeper| deadline > now && !sleeper.is_closed());
            !sleepers.is_empty()
        });
    }

    /// Whether anything is asleep on it.
    pub fn is_awaited(&self) -> bool {
        self.0.lock().sleepers.values().flatten().any(|sleeper| !sleeper.is_closed())
    }

    /// The same runtime, on this clock.
    pub fn drive<E>(&self, runtime: E) -> OnManualClock<E> {
        OnManualClock { runtime, clock: self.clone() }
    }
}

/// A runtime whose time is a [`ManualClock`]'s. All else is passed through.
pub(super) struct OnManualClock<E> {
    runtime: E,
    clock: ManualClock,
}

impl<E: Send + Sync + 'static> Clock for OnManualClock<E> {
    fn current(&self) -> SystemTime {
        self.clock.0.lock().now
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.sleep_until(self.current() + duration)
    }

    fn sleep_until(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<E> {
        let ((sleeper, woken), mut timers) = (oneshot::channel(), self.clock.0.lock());
        if deadline > timers.now {
            timers.sleepers.entry(deadline).or_default().push(sleeper);
        }
        async move { woken.await.unwrap_or_default() }
    }
}

impl<E> governor::clock::Clock for OnManualClock<E> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.clock.0.lock().now
    }
}

impl<E> governor::clock::ReasonablyRealtime for OnManualClock<E> {}

impl<E: Supervisor> Supervisor for OnManualClock<E> {
    fn name(&self) -> Name {
        self.runtime.name()
    }

    fn child(&self, label: &'static str) -> Self {
        self.clock.drive(self.runtime.child(label))
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        self.clock.drive(self.runtime.with_attribute(key, value))
    }
}

impl<E: Spawner> Spawner for OnManualClock<E> {
    fn shared(self, blocking: bool) -> Self {
        self.clock.drive(self.runtime.shared(blocking))
    }

    fn dedicated(self) -> Self {
        self.clock.drive(self.runtime.dedicated())
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { runtime, clock } = self;
        runtime.spawn(move |runtime| task(clock.drive(runtime)))
    }

    fn stop(self, value: i32, timeout: Option<Duration>) -> impl Future<Output = Result<(), Error>> + Send {
        self.runtime.stop(value, timeout)
    }

    fn stopped(&self) -> signal::Signal {
        self.runtime.stopped()
    }
}

impl<E: Storage> Storage for OnManualClock<E> {
    type Blob = E::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(E::Blob, u64, BlobVersion), Error> {
        self.runtime.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.runtime.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.runtime.scan(partition).await
    }
}

impl<E: Metrics> Metrics for OnManualClock<E> {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.runtime.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.runtime.encode()
    }
}

impl<E: TryRng> TryRng for OnManualClock<E> {
    type Error = E::Error;

    fn try_next_u32(&mut self) -> Result<u32, E::Error> {
        self.runtime.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, E::Error> {
        self.runtime.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), E::Error> {
        self.runtime.try_fill_bytes(bytes)
    }
}

impl<E: TryCryptoRng> TryCryptoRng for OnManualClock<E> {}
