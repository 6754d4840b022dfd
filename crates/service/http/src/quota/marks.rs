//! Tells how long a request may have lain unread in its socket.
//!
//! The application sets a new *mark* now and then, which stands for that moment. The listener, each connection and each
//! request hold the newest mark before which all of their bytes have been passed on. So the last byte of a body did not
//! arrive before the mark that comes with it, and a mark is dropped once all that had arrived by the next is handled.
//!
//! No sender can keep an old mark. It covers only the bytes that a socket held when the next was set, which the
//! socket's buffer bounds, and not those if their sender keeps them from being read.
//!
//! After a stall that mark is old, so bytes get a later one where the kernel proves that they came later: if their connection was
//! opened then, or one segment brought them all. Of several segments, it dates only the last.
//!
//! A sender may hang up on a server that stands still. What it had sent is handled all the same.

use super::effort::{ServerWork, TurnTimer};
use super::stream::Standing;
use gridsum_os::tcp::Arrivals;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::any::Any;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::{Pin, pin};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;

/// A connection that gets no further for this many ticks waits for its sender, and not for the machine: it is
/// refused, or its responses are not taken. Ticks are counted, and not time, since a busy machine makes fewer.
const IDLE_TICKS_MAX: u32 = 5;
const TICK: Duration = Duration::from_millis(10);
/// A connection has until this many more marks are set to read what its socket held, since its sender can fill that with
/// what is slow to parse. Marks are counted, and not time, since none is set during a pause.
const READING_MARKS_MAX: usize = 12;
/// It has longer, until this much [`Reading::effort`] has been spent too. On a machine with time to spare that comes no
/// later. The limit is for all connections together, so that no number of them, or of tokens, adds to it.
const READING_EFFORT_MAX: Duration = Duration::from_secs(3);
/// How many marks a connection may be behind. Further ones pass it by.
const MARKS_BEHIND_MAX: usize = 64;
/// How many connections the listener accepts under an old mark. That is twice what strangers may open in a second.
const ACCEPTS_MAX: usize = 4096;
/// A connection that has not been looked at for this long may have stood still, and may run again before the next mark is set.
const LOOK_PERIOD: Duration = Duration::from_millis(50);

/// Whatever the application uses to stand for a moment.
pub type Mark = Arc<dyn Any + Send + Sync>;

/// Makes the mark for a past moment, unless that is no later than the mark that it is given.
type Dating = Arc<OnceLock<Box<dyn Fn(&Mark, Instant) -> Option<Mark> + Send + Sync>>>;

/// The means to set a server's marks. Clones share it.
#[derive(Clone, Default)]
pub struct Marks {
    newest: watch::Sender<Option<Mark>>,
    /// The first mark, until the listener takes it. `None` inside means that it has.
    first: Arc<Mutex<Option<Option<Mark>>>>,
    sockets: Arc<Mutex<Vec<Weak<Mutex<Reading>>>>>,
    work: ServerWork,
    dating: Dating,
}

/// How far one socket has been read.
struct Reading {
    socket: Arc<TcpStream>,
    bytes_read: u64,
    /// The marks that it has yet to pass, oldest first.
    ahead: VecDeque<MarkAhead>,
    task: Option<Waker>,
    end: End,
    work: ServerWork,
    /// How long it has had nothing to do while it was behind a mark.
    slept: Duration,
    last_look: Look,
    /// The last mark that it was given.
    newest: Option<Weak<dyn Any + Send + Sync>>,
    dating: Dating,
}

/// What had come to a socket when it was looked at.
#[derive(Default)]
struct Look {
    at: Option<Instant>,
    bytes: u64,
    segments: u32,
}

/// The library drops every request once it reads the end of its connection, so it is told of that last.
#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    NotSeen,
    Withheld,
    Told,
}

struct MarkAhead {
    mark: Mark,
    /// What had arrived when the mark was set.
    bytes: u64,
    /// Whether the connection has read those bytes and asked for more, so that it has parsed them.
    is_reached: bool,
    /// The connection's [`Reading::effort`] when the mark was set.
    effort: Duration,
}

impl Marks {
    /// Sets a mark. It notes what each socket holds now, so the server's own threads need not be on time.
    pub fn set(&self, mark: Mark) {
        let mut sockets = self.sockets.lock();
        sockets.retain(|it| it.upgrade().inspect(|reading| reading.lock().note(mark.clone())).is_some());
        self.first.lock().get_or_insert_with(|| Some(mark.clone()));
        self.newest.send_replace(Some(mark));
    }

    /// Says how to make the mark for a past moment, at which unread bytes are known to have come. `date` is also given the mark
    /// that they would have had, and returns none unless its own is later.
    pub fn date_with(&self, date: impl Fn(&Mark, Instant) -> Option<Mark> + Send + Sync + 'static) {
        self.dating.get_or_init(|| Box::new(date));
    }

    /// For the task that accepts. What waits to be accepted has the first mark.
    pub(super) fn listen(self) -> ListenerMark {
        let (newest, mark) = (self.newest.subscribe(), self.first.lock().replace(None).flatten());
        ListenerMark { marks: self, newest, mark, accepts: 0 }
    }
}

impl Reading {
    /// A clock that stands still while the connection waits for a busy machine.
    fn effort(&self) -> Duration {
        self.work.total() + self.slept
    }

    fn note(&mut self, mark: Mark) {
        let bytes = self.look();
        self.expect(mark, bytes);
        self.task.take().into_iter().for_each(Waker::wake);
    }

    /// Has it pass a mark once so many bytes are read.
    fn expect(&mut self, mark: Mark, bytes: u64) {
        if self.ahead.len() < MARKS_BEHIND_MAX {
            self.newest = Some(Arc::downgrade(&mark));
            self.ahead.push_back(MarkAhead { mark, bytes, is_reached: false, effort: self.effort() });
        }
    }

    /// Returns how many bytes have arrived. Those that are new since the last look get a mark of their own, if they can be dated.
    fn look(&mut self) -> u64 {
        // The segments are counted first, so that any which this misses came later than those that it dates.
        let arrivals = Arrivals::of(&*self.socket).ok();
        let bytes = self.bytes_read + rustix::io::ioctl_fionread(&*self.socket).unwrap_or(0);
        let segments = arrivals.as_ref().map_or(self.last_look.segments, |it| it.segments);
        let before =
            std::mem::replace(&mut self.last_look, Look { at: Some(Instant::now()), bytes, segments });
        let dated = || {
            let arrivals = arrivals.filter(|_| bytes > before.bytes.max(self.bytes_read))?;
            let came =
                arrivals.last.filter(|_| segments.wrapping_sub(before.segments) == 1).or(arrivals.opened)?;
            self.dating.get()?(&self.newest.as_ref()?.upgrade()?, came)
        };
        if let Some(mark) = dated() {
            self.expect(mark, before.bytes);
        }
        bytes
    }

    /// The newest mark that has just been passed, or given up on.
    fn pass(&mut self, is_idle: bool) -> Option<Mark> {
        let effort = self.effort();
        let next = || {
            let is_old = self.ahead.len() > READING_MARKS_MAX;
            self.ahead.pop_front_if(|it| {
                it.is_reached || is_idle || (is_old && effort >= it.effort + READING_EFFORT_MAX)
            })
        };
        std::iter::from_fn(next).last().map(|passed| passed.mark)
    }
}

/// The mark of the connections that have yet to be accepted.
pub(super) struct ListenerMark {
    marks: Marks,
    newest: watch::Receiver<Option<Mark>>,
    mark: Option<Mark>,
    /// How many have been accepted since the mark was the newest.
    accepts: usize,
}

impl ListenerMark {
    /// Takes the newest mark, unless connections wait that may be older.
    pub fn review(&mut self, listener: &TcpListener) {
        let newest = self.newest.borrow_and_update().clone();
        let is_empty =
            || poll(&mut [PollFd::new(listener, PollFlags::IN)], Some(&Timespec::default())) == Ok(0);
        if is_same(&newest, &self.mark) || self.accepts >= ACCEPTS_MAX || is_empty() {
            (self.mark, self.accepts) = (newest, 0);
        }
        self.accepts += 1;
    }

    /// Completes when there is a new mark to review.
    pub async fn changed(&mut self) {
        let _ = self.newest.changed().await;
    }

    /// Takes a connection that has just been accepted.
    pub fn track(&self, socket: TcpStream) -> MarkedSocket {
        let socket = Arc::new(socket);
        let mut reading = Reading {
            socket: socket.clone(),
            bytes_read: 0,
            ahead: VecDeque::new(),
            task: None,
            end: End::NotSeen,
            work: self.marks.work.clone(),
            slept: Duration::ZERO,
            last_look: Look::default(),
            newest: self.mark.as_ref().map(Arc::downgrade),
            dating: self.marks.dating.clone(),
        };
        let mut sockets = self.marks.sockets.lock();
        let newest = self.newest.borrow().clone();
        if !is_same(&newest, &self.mark) {
            newest.into_iter().for_each(|mark| reading.note(mark));
        }
        let reading = Arc::new(Mutex::new(reading));
        // A server whose application sets no marks has nothing to note.
        sockets.extend(self.mark.is_some().then(|| Arc::downgrade(&reading)));
        MarkedSocket { socket, reading, first: self.mark.clone() }
    }
}

fn is_same(one: &Option<Mark>, other: &Option<Mark>) -> bool {
    one.as_ref().zip(other.as_ref()).is_none_or(|(one, other)| Arc::ptr_eq(one, other))
}

/// A socket that stops at each mark, until what came before has been parsed.
pub(super) struct MarkedSocket {
    socket: Arc<TcpStream>,
    reading: Arc<Mutex<Reading>>,
    first: Option<Mark>,
}

impl MarkedSocket {
    pub fn set_nodelay(&self, nodelay: bool) -> io::Result<()> {
        self.socket.set_nodelay(nodelay)
    }

    /// Runs the connection that `serve` makes of this socket, and keeps its mark in `standing`.
    pub async fn serve<F: Future<Output = ()>>(mut self, standing: &Standing, serve: impl FnOnce(Self) -> F) {
        let current = &standing.mark;
        current.send_replace(self.first.take());
        let _ended = Unmark(current);
        let reading = self.reading.clone();
        let mut connection = pin!(serve(self));
        let (mut tick, mut idle_ticks, mut progress) = (None, 0, (0, 0));
        let mut timer = TurnTimer::new(reading.lock().work.clone());
        let mut turn = |context: &mut Context<'_>, slept: Duration| {
            let outcome = connection.as_mut().poll(context);
            let mut reading = reading.lock();
            reading.task = Some(context.waker().clone());
            // A tick would have woken it, so any longer sleep was the machine's doing.
            if tick.is_some() {
                reading.slept += slept.min(TICK);
            }
            let is_behind = !reading.ahead.is_empty() || reading.end == End::Withheld;
            // One record of TLS can take many turns to parse, in which nothing is read from the socket.
            let now = (reading.bytes_read, standing.bytes_parsed.load(Relaxed));
            let has_moved = std::mem::replace(&mut progress, now) != now
                || reading.ahead.front().is_some_and(|next| next.is_reached);
            if has_moved || !is_behind {
                (tick, idle_ticks) = (None, 0);
            }
            while is_behind
                && tick.get_or_insert_with(|| Box::pin(sleep(TICK))).as_mut().poll(context).is_ready()
            {
                (tick, idle_ticks) = (None, idle_ticks + 1);
            }
            let is_idle = idle_ticks >= IDLE_TICKS_MAX;
            if let Some(mark) = reading.pass(is_idle) {
                current.send_replace(Some(mark));
                context.waker().wake_by_ref();
            }
            // Each request follows the mark until its handler returns.
            if reading.end == End::Withheld && (is_idle || current.receiver_count() == 0) {
                reading.end = End::Told;
                context.waker().wake_by_ref();
            }
            outcome
        };
        poll_fn(|context| timer.turn(context, &mut turn)).await;
    }

    /// Tries something on the socket until it is done, or must wait for `is_ready`.
    fn attempt(
        &self,
        context: &mut Context<'_>,
        is_ready: fn(&TcpStream, &mut Context<'_>) -> Poll<io::Result<()>>,
        mut act: impl FnMut(&TcpStream) -> io::Result<usize>,
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(is_ready(&self.socket, context))?;
            match act(&self.socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                outcome => return Poll::Ready(outcome),
            }
        }
    }

    /// Bytes for a sender that has hung up count as written, so that the connection lasts until all of it is read.
    fn write(&self, context: &mut Context<'_>, slices: &[io::IoSlice<'_>]) -> Poll<io::Result<usize>> {
        let write = |socket: &TcpStream| socket.try_write_vectored(slices);
        self.attempt(context, TcpStream::poll_write_ready, write).map(|outcome| match outcome {
            Err(error) if matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::ConnectionReset) => {
                Ok(slices.iter().map(|slice| slice.len()).sum())
            }
            outcome => outcome,
        })
    }
}

/// Drops a connection's mark when it ends, since its requests may outlive it.
struct Unmark<'a>(&'a watch::Sender<Option<Mark>>);

impl Drop for Unmark<'_> {
    fn drop(&mut self) {
        self.0.send_replace(None);
    }
}

impl AsFd for MarkedSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl AsyncRead for MarkedSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut reading = self.reading.lock();
        if reading.last_look.at.is_none_or(|at| at.elapsed() >= LOOK_PERIOD) {
            reading.look();
        }
        let (bytes_read, mut room) = (reading.bytes_read, buffer.remaining());
        if let Some(next) = reading.ahead.front_mut() {
            next.is_reached = next.bytes <= bytes_read;
            if next.is_reached {
                // `serve` passes the mark, and wakes the task again.
                return Poll::Pending;
            }
            room = room.min(usize::try_from(next.bytes - bytes_read).unwrap_or(room));
        }
        let read = |socket: &TcpStream| socket.try_read(buffer.initialize_unfilled_to(room));
        let outcome = ready!(self.attempt(context, TcpStream::poll_read_ready, read));
        if room > 0 && matches!(outcome, Ok(0) | Err(_)) && reading.end != End::Told {
            // `serve` wakes the task again.
            reading.end = End::Withheld;
            return Poll::Pending;
        }
        let length = outcome?;
        buffer.advance(length);
        reading.bytes_read += length as u64;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MarkedSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.write(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.write(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(socket2::SockRef::from(&*self.socket).shutdown(std::net::Shutdown::Write))
    }
}

/// A request's mark. Clones share it, so that it is held only once.
#[derive(Clone)]
pub(super) struct RequestMark {
    connection: watch::Receiver<Option<Mark>>,
    mark: Arc<Mutex<Option<Mark>>>,
}

impl RequestMark {
    /// For a request that its connection is parsing now.
    pub fn new(connection: &watch::Sender<Option<Mark>>) -> Self {
        Self { connection: connection.subscribe(), mark: Arc::new(Mutex::new(connection.borrow().clone())) }
    }

    /// Waits for a whole body, and returns it with its mark. `body` must take all that its connection has handed over
    /// whenever it is polled. The request holds no mark afterwards.
    ///
    /// `passing` is told of each mark that it gives up before then, and of the next.
    pub async fn follow<T>(
        &self,
        body: impl Future<Output = T>,
        passing: impl Fn(&Mark, Option<&Mark>),
    ) -> (T, Option<Mark>) {
        let (mut mark, mut connection, mut body) =
            (self.mark.lock().take(), self.connection.clone(), pin!(body));
        loop {
            // The mark is read before the body is tried, so that all from before it is in the body by then.
            let newest = connection.borrow_and_update().clone();
            match futures::poll!(tokio::task::coop::unconstrained(body.as_mut())) {
                Poll::Ready(body) => return (body, mark),
                Poll::Pending => {}
            }
            if let Some(old) = std::mem::replace(&mut mark, newest)
                && !mark.as_ref().is_some_and(|new| Arc::ptr_eq(&old, new))
            {
                passing(&old, mark.as_ref());
            }
            // The body has this task's waker, and the connection gets it too. Either ends the wait.
            let mut is_woken = false;
            let woken =
                poll_fn(
                    |_| if std::mem::replace(&mut is_woken, true) { Poll::Ready(()) } else { Poll::Pending },
                );
            tokio::select! {
                Ok(()) = connection.changed() => {}
                () = woken => {}
            }
        }
    }
}
