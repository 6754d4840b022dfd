//! The runtime as one process sees it: the deterministic one, with a disk, a clock and a fate of its own.

use crate::disk::Disk;
use crate::log;
use crate::network::Network;
use crate::waking::Orderly;
use commonware_runtime::deterministic::Context;
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{Clock, Error, Handle, Metrics, Name, Spawner, Supervisor, signal};
use gridsum_node::{RealDisk, WallClock};
use gridsum_protocol::UnixMs;
use parking_lot::Mutex;
use rand::{TryCryptoRng, TryRng};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::task::{Poll, Waker};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// When a run starts. Plans count from here. It is late enough for a clock to be behind.
pub(crate) const ORIGIN_MS: UnixMs = 1_000_000;

/// The true time, since the start of the run.
pub(crate) fn elapsed_ms(context: &Context) -> u64 {
    context.current().duration_since(moment(0)).unwrap_or_default().as_millis() as u64
}

/// The moment this long after the start of the run.
pub(crate) fn moment(elapsed_ms: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_millis(ORIGIN_MS + elapsed_ms)
}

pub(crate) struct Machine {
    context: Context,
    process: Arc<Process>,
}

/// What the tasks of one process share.
#[derive(Default)]
pub(crate) struct Process {
    host: usize,
    disk: Arc<Mutex<Disk>>,
    /// Only for a process that opens connections.
    network: Option<Arc<Network>>,
    skew_ms: AtomicI64,
    /// While it is frozen, the tasks that want to run.
    frozen: Mutex<Option<Vec<Waker>>>,
}

impl Process {
    pub fn new(host: usize, disk: Arc<Mutex<Disk>>) -> Self {
        Self { host, disk, ..Self::default() }
    }

    pub fn on(self, network: Arc<Network>) -> Self {
        Self { network: Some(network), ..self }
    }

    /// Stops every task where it stands, or lets them go on.
    pub fn set_frozen(&self, frozen: bool) {
        let mut waiting = self.frozen.lock();
        if frozen {
            waiting.get_or_insert_default();
        } else {
            waiting.take().into_iter().flatten().for_each(Waker::wake);
        }
    }

    pub fn set_skew(&self, skew_ms: i64) {
        self.skew_ms.store(skew_ms, Ordering::Relaxed);
    }

    fn may_run(&self, waker: &Waker) -> bool {
        self.frozen.lock().as_mut().map(|waiting| waiting.push(waker.clone())).is_none()
    }
}

impl Machine {
    pub fn new(context: Context, process: Arc<Process>) -> Self {
        Self { context, process }
    }

    pub fn disk(&self) -> &Mutex<Disk> {
        &self.process.disk
    }

    /// Which host this is, and of which network.
    pub fn place(&self) -> Option<(usize, Arc<Network>)> {
        Some((self.process.host, self.process.network.clone()?))
    }

    /// The runtime itself, which knows the true time.
    pub fn world(&self) -> &Context {
        &self.context
    }

    fn map(self, change: impl FnOnce(Context) -> Context) -> Self {
        Self { context: change(self.context), process: self.process }
    }
}

impl Supervisor for Machine {
    fn name(&self) -> Name {
        self.context.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self::new(self.context.child(label), self.process.clone())
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        self.map(|context| context.with_attribute(key, value))
    }
}

impl Spawner for Machine {
    fn shared(self, blocking: bool) -> Self {
        self.map(|context| context.shared(blocking))
    }

    fn dedicated(self) -> Self {
        self.map(Context::dedicated)
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { context, process } = self;
        context.spawn(move |context| {
            let clock = context.child("clock");
            let mut task = Box::pin(task(Self::new(context, process.clone())));
            let mut orderly = None;
            std::future::poll_fn(move |cx| {
                if !process.may_run(cx.waker()) {
                    return Poll::Pending;
                }
                log::enter(Some(process.host), || elapsed_ms(&clock));
                let orderly = orderly.get_or_insert_with(|| Orderly::new(cx.waker()));
                let poll = orderly.step(|cx| task.as_mut().poll(cx));
                log::enter(None, || elapsed_ms(&clock));
                poll
            })
        })
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.context.stop(value, timeout).await
    }

    fn stopped(&self) -> signal::Signal {
        self.context.stopped()
    }
}

/// As on a real machine, setting the clock moves the time of day and leaves the monotonic clock alone.
impl RealDisk for Machine {}

impl WallClock for Machine {
    fn wall_ms(&self) -> UnixMs {
        self.context.wall_ms().saturating_add_signed(self.process.skew_ms.load(Ordering::Relaxed))
    }
}

impl Clock for Machine {
    fn current(&self) -> SystemTime {
        self.context.current()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.context.sleep(duration)
    }

    fn sleep_until(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.context.sleep(deadline.duration_since(self.current()).unwrap_or_default())
    }
}

impl governor::clock::Clock for Machine {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Machine {}

impl Metrics for Machine {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.context.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.context.encode()
    }
}

impl TryRng for Machine {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.context.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.context.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.context.try_fill_bytes(bytes)
    }
}

impl TryCryptoRng for Machine {}
