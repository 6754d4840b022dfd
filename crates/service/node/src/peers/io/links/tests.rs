use super::*;
use commonware_runtime::{Runner as _, Spawner as _, Supervisor as _, tokio as runtime};
use parking_lot::Mutex;
use std::net::Ipv4Addr;
use std::time::Instant;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

const PROMPT: [Option<Duration>; 2] = [Some(Duration::ZERO); 2];
/// Only a road with a delay leads past the [`Meddler`].
const MEDDLED: [Option<Duration>; 2] = [Some(Duration::from_millis(100)); 2];
/// No handshake and no ping is as long.
const MEDDLED_BYTES_MIN: usize = 1000;

/// Sits on both roads, and may alter the next long write that it carries.
#[derive(Default)]
struct Meddler {
    alter: Option<Alter>,
    previous: Vec<u8>,
}

/// Is given the previous long write and this one. It returns what to pass on, or `None` to cut the connection.
type Alter = fn(&[u8], &[u8]) -> Option<Vec<u8>>;

impl Meddler {
    fn pass_on(&mut self, bytes: &[u8]) -> Option<Vec<u8>> {
        if bytes.len() < MEDDLED_BYTES_MIN {
            return Some(bytes.into());
        }
        let previous = std::mem::replace(&mut self.previous, bytes.into());
        self.alter.take().map_or(Some(bytes.into()), |alter| alter(&previous, bytes))
    }
}

/// While this is held the kernel gives its port to nobody, but a listener that names the port can have it.
fn reserve_port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind((Ipv4Addr::UNSPECIFIED, 0).into()).unwrap();
    socket
}

/// Returns an address that leads to `target`, with this delay each way. With none, it hangs up on callers.
async fn road_to(target: SocketAddr, delay: Option<Duration>, meddler: Arc<Mutex<Meddler>>) -> String {
    async fn carry(
        mut from: OwnedReadHalf,
        mut to: OwnedWriteHalf,
        delay: Duration,
        meddler: Arc<Mutex<Meddler>>,
    ) {
        let mut buffer = vec![0; 1 << 16];
        loop {
            let count = from.read(&mut buffer).await.unwrap_or(0);
            sleep(delay).await;
            let Some(bytes) = meddler.lock().pass_on(&buffer[..count]) else { return };
            if count == 0 || to.write_all(&bytes).await.is_err() {
                return;
            }
        }
    }
    if delay == Some(Duration::ZERO) {
        return target.to_string();
    }
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            if let (Some(delay), Ok(far)) = (delay, TcpStream::connect(target).await) {
                let ((near_in, near_out), (far_in, far_out)) = (near.into_split(), far.into_split());
                tokio::spawn(carry(near_in, far_out, delay, meddler.clone()));
                tokio::spawn(carry(far_in, near_out, delay, meddler.clone()));
            }
        }
    });
    address
}

/// One of two workers' links.
struct End {
    peer: PublicKey,
    peers: Arc<Peers<Context>>,
    wanted: watch::Sender<BTreeMap<PublicKey, String>>,
    heard: mpsc::UnboundedReceiver<Bytes>,
    meddler: Arc<Mutex<Meddler>>,
}

impl End {
    fn is_up(&self) -> bool {
        self.peers
            .0
            .read()
            .get(&self.peer)
            .is_some_and(|peer| !peer.outlet.takes_calls() && !peer.outlet.has_hung_up())
    }

    fn send(&self, message: impl Into<Bytes>) {
        self.peers.send(&[self.peer], message.into(), false);
    }
}

async fn until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(Duration::from_millis(10)).await;
    }
}

/// Waits until each end has heard the other, and then until nothing more is on its way.
///
/// The lower key speaks first. What it says comes over the connection that both ends keep.
async fn greet([lower, higher]: &mut [End; 2]) {
    async fn one_way(from: &End, to: &mut End) {
        while timeout(Duration::from_millis(200), to.heard.recv()).await.is_err() {
            from.send("hello");
        }
        from.send("over");
        while to.heard.recv().await.unwrap() != "over" {}
    }
    one_way(lower, higher).await;
    one_way(higher, lower).await;
}

/// Links two workers, and runs a test on them. The delays are on the way to the lower key, and then to the higher.
fn with_link(delays: [Option<Duration>; 2], test: impl AsyncFnOnce([End; 2])) {
    let folder = tempfile::tempdir().unwrap();
    let runner = runtime::Runner::new(runtime::Config::new().with_storage_directory(folder.path()));
    runner.start(async |context| {
        let (context, mut keys) =
            (Context::new(context), [1, 2].map(|seed| SigningKey::from_seed(&[seed; 32])));
        keys.sort_by_key(SigningKey::public);
        let reserved = [reserve_port(), reserve_port()];
        let address = |socket: &TcpSocket| (Ipv4Addr::LOCALHOST, socket.local_addr().unwrap().port()).into();
        let ports = reserved.each_ref().map(address);
        let meddler = Arc::<Mutex<Meddler>>::default();
        let road = |to: usize| road_to(ports[to], delays[to], meddler.clone());
        let roads = [road(0).await, road(1).await];
        let mut ends = [0, 1].map(|me: usize| {
            let (links, peer) = (Links::open(&context, &keys[me], ports[me]).unwrap(), keys[1 - me].public());
            let (wanted, list) = watch::channel([(peer, roads[1 - me].clone())].into());
            let (peers, (hear, heard)) = (links.peers.clone(), mpsc::unbounded_channel());
            let deliver = move |from, bytes| {
                assert_eq!(from, peer);
                let _ = hear.send(bytes);
            };
            context
                .child("links")
                .spawn(|context| links.run(context, list, |_, it| Some(it.clone()), deliver));
            End { peer, peers, wanted, heard, meddler: meddler.clone() }
        });
        timeout(Duration::from_secs(120), greet(&mut ends)).await.expect("the link never formed");
        timeout(Duration::from_secs(120), test(ends)).await.expect("the test never ended");
    });
}

#[test]
fn two_workers_that_start_together_on_a_slow_link_connect() {
    with_link([Some(Duration::from_millis(1100)); 2], async |ends| assert!(ends.iter().all(End::is_up)));
}

#[test]
fn two_workers_that_are_two_seconds_apart_connect() {
    with_link([Some(Duration::from_secs(2)); 2], async |ends| assert!(ends.iter().all(End::is_up)));
}

#[test]
fn either_may_be_the_one_that_cannot_be_dialled() {
    for delays in [[None, Some(Duration::ZERO)], [Some(Duration::ZERO), None]] {
        with_link(delays, async |ends| assert!(ends.iter().all(End::is_up)));
    }
}

#[test]
fn a_burst_of_messages_of_every_size_comes_whole_and_in_order() {
    with_link(PROMPT, async |[from, mut to]| {
        let lengths = (0..1000).chain(4000..4200).chain([MESSAGE_BYTES_MAX, 1]);
        let messages =
            Vec::from_iter(lengths.map(|length| Bytes::from_iter((0..length).map(|at| (at + length) as u8))));
        from.send(vec![0; MESSAGE_BYTES_MAX + 1]);
        messages.iter().for_each(|message| from.send(message.clone()));
        for message in messages {
            assert!(to.heard.recv().await.unwrap() == message, "one of {} bytes", message.len());
        }
    });
}

#[test]
fn a_flood_of_empty_messages_is_read_no_faster_than_the_limit() {
    with_link(PROMPT, async |[from, mut to]| {
        let began = Instant::now();
        for _ in 0..link::READ_RECORDS_PER_S * 3 / 1000 {
            (0..1000).for_each(|_| from.send(""));
            for _ in 0..1000 {
                to.heard.recv().await.unwrap();
            }
        }
        assert!(began.elapsed() >= Duration::from_millis(1990));
    });
}

#[test]
fn a_worker_that_is_no_longer_a_peer_is_hung_up_on_and_kept_out() {
    with_link(PROMPT, async |mut ends| {
        let has_hung_up = |end: &End| end.peers.has_hung_up(&end.peer);
        assert!(!has_hung_up(&ends[1]));
        let list = ends[0].wanted.send_replace(BTreeMap::new());
        until(|| has_hung_up(&ends[1])).await;
        assert!(timeout(Duration::from_secs(2), until(|| ends[1].is_up())).await.is_err());
        ends[0].wanted.send_replace(list);
        greet(&mut ends).await;
        assert!(!has_hung_up(&ends[1]));
    });
}

#[test]
fn a_live_peer_whose_connection_is_cut_on_the_way_has_not_hung_up() {
    with_link(MEDDLED, async |ends| {
        ends[0].meddler.lock().alter = Some(|_, _| None);
        ends[0].send(vec![0; MEDDLED_BYTES_MIN]);
        until(|| !ends[1].is_up()).await;
        assert!(!ends[1].peers.has_hung_up(&ends[1].peer));
    });
}

#[test]
fn a_message_that_is_changed_replayed_or_skipped_on_the_way_ends_the_connection_unheard() {
    /// The sealed length before a message.
    const HEADER: usize = 20;
    let alterations: [Alter; 4] = [
        |_, it| Some([&it[..500], &[!it[500]], &it[501..]].concat()),
        |previous, _| Some(previous.into()),
        |previous, it| Some([&it[..HEADER], &previous[HEADER..]].concat()),
        |_, _| Some(Vec::new()),
    ];
    with_link(MEDDLED, async |mut ends| {
        // One length for each cipher.
        for (alter, length) in alterations.into_iter().flat_map(|it| [(it, MEDDLED_BYTES_MIN), (it, 5000)]) {
            ends[0].send(vec![1; length]);
            assert_eq!(ends[1].heard.recv().await.unwrap(), vec![1; length]);
            ends[0].meddler.lock().alter = Some(alter);
            ends[0].send(vec![2; length]);
            until(|| !ends[1].is_up() || !ends[1].heard.is_empty()).await;
            assert!(ends[1].heard.is_empty());
            greet(&mut ends).await;
        }
    });
}

#[test]
fn one_damaged_message_costs_a_peer_nothing_and_much_junk_costs_it_its_link_for_a_while() {
    with_link(PROMPT, async |mut ends| {
        ends[0].peers.note_junk(&ends[0].peer, MESSAGE_BYTES_MAX);
        for message in ["first", "second"] {
            ends[1].send(message);
            assert_eq!(ends[0].heard.recv().await.unwrap(), message);
        }
        let began = Instant::now();
        ends[0].peers.note_junk(&ends[0].peer, 3 * MESSAGE_BYTES_MAX);
        until(|| ends[0].peers.has_hung_up(&ends[0].peer)).await;
        greet(&mut ends).await;
        assert!(began.elapsed() >= Duration::from_secs(3));
    });
}

/// Prints the processor time of both ends together, for one of sixteen messages that are sent at once.
#[test]
#[ignore = "a benchmark"]
fn what_a_message_costs_on_a_link_and_on_bare_tcp() {
    const AT_ONCE: u32 = 16;
    async fn time(name: &str, mut carry: impl AsyncFnMut(Bytes)) {
        let cpu = || Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime));
        for (length, count) in [(300, 5_000), (40_000, 1_000), (2_000_000, 20)] {
            let (message, before) = (Bytes::from(vec![0; length]), cpu().unwrap());
            for _ in 0..count {
                carry(message.clone()).await;
            }
            println!("{name}, {length} bytes: {:?}", (cpu().unwrap() - before) / count / AT_ONCE);
        }
    }
    with_link(PROMPT, async |[from, mut to]| {
        let carry = async |message: Bytes| {
            (0..AT_ONCE).for_each(|_| from.send(message.clone()));
            for _ in 0..AT_ONCE {
                to.heard.recv().await.unwrap();
            }
        };
        time("link", carry).await;
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut far, mut buffer) = (listener.accept().await.unwrap().0, vec![0; MESSAGE_BYTES_MAX]);
        near.set_nodelay(true).unwrap();
        let carry = async |message: Bytes| {
            for _ in 0..AT_ONCE {
                tokio::try_join!(near.write_all(&message), far.read_exact(&mut buffer[..message.len()]))
                    .unwrap();
            }
        };
        time("TCP", carry).await;
    });
}
