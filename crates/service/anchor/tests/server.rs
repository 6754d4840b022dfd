//! A real anchor on loopback: its disk, its key, and strangers at its port.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

use gridsum_anchor::{Client, Edit, Item, Key, Owner, Place, Refusal, Server, Stamp, Tcp, Topic};
use gridsum_protocol::Hash;
use gridsum_protocol::keys::PublicKey;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::oneshot;

const OWNER: Owner = Owner { deployment: Hash([1; 32]), operator: PublicKey([2; 32]), slice: 0 };
const CELL: Topic = Topic::Interval(5);
const ANY_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 0);

/// Returns its address, and what stops it.
fn start(folder: &Path, listen: SocketAddr) -> (SocketAddr, impl Future<Output = ()> + use<>) {
    let server = Server::open(folder, Key::from_bytes([7; 32]), listen, Some(ANY_PORT), 16 << 20).unwrap();
    let (address, (stop, stopped)) = (server.address().unwrap(), oneshot::channel::<()>());
    let serving = tokio::spawn(server.serve(async { _ = stopped.await }));
    (address, async move {
        drop(stop);
        serving.await.unwrap().unwrap();
    })
}

fn client(address: SocketAddr, key: u8) -> Client {
    let key = Key::from_bytes([key; 32]);
    Client::new(Arc::new(Tcp::new(address.to_string(), key.clone())), key, OWNER, 0)
}

/// Why a read gets no answer.
async fn trouble(client: &Client) -> String {
    let failed = async {
        while client.trouble().is_none() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        read = client.read(CELL) => panic!("{read:?}"),
        () = failed => client.trouble().unwrap(),
    }
}

#[tokio::test]
async fn a_write_waits_for_an_anchor_that_restarts_and_finds_it_as_it_was() {
    let folder = tempfile::tempdir().unwrap();
    let (address, stop) = start(folder.path(), ANY_PORT);
    let node = client(address, 7);
    let first = node.write(CELL, Stamp::NONE, vec![1], 4).await.unwrap();
    stop.await;
    assert!(trouble(&node).await.contains("refused"));
    let (second, _stop) =
        tokio::join!(node.write(CELL, first.stamp, vec![2], 0), async { start(folder.path(), address) });
    let second = second.unwrap();
    assert!(!second.was_behind && second.about.store == first.about.store && node.trouble().is_none());
    assert_eq!(node.write(Topic::Interval(3), Stamp::NONE, vec![1], 0).await, Err(Refusal::BelowFloor));
}

#[tokio::test]
async fn an_anchor_that_restarts_has_the_same_post_and_a_copy_in_its_place_has_another() {
    let root = tempfile::tempdir().unwrap();
    let (folder, moved) = (root.path().join("anchor"), root.path().join("moved"));
    let meet = async || {
        let (address, stop) = start(&folder, ANY_PORT);
        (client(address, 7).read(CELL).await.about, stop)
    };
    let (first, stop) = meet().await;
    stop.await;
    let (second, _stop) = meet().await;
    std::fs::rename(&folder, &moved).unwrap();
    std::fs::create_dir(&folder).unwrap();
    std::fs::copy(moved.join("cells"), folder.join("cells")).unwrap();
    let (copy, _stop) = meet().await;
    assert_eq!([second.store, copy.store], [first.store; 2]);
    assert_eq!(
        [second, copy].map(|it| it.post.unwrap().ms_after(first.post.unwrap()).is_some()),
        [true, false]
    );
}

#[tokio::test]
async fn of_many_copies_that_race_one_wins() {
    let folder = tempfile::tempdir().unwrap();
    let (address, _stop) = start(folder.path(), ANY_PORT);
    let race = (0..50).map(async |copy| client(address, 7).write(CELL, Stamp::NONE, vec![copy], 0).await);
    assert_eq!(futures::future::join_all(race).await.iter().flatten().count(), 1);
}

#[tokio::test]
async fn a_damaged_anchor_says_so_until_its_operator_has_removed_the_file() {
    let folder = tempfile::tempdir().unwrap();
    let (address, stop) = start(folder.path(), ANY_PORT);
    let first = client(address, 7).write(CELL, Stamp::NONE, vec![1], 0).await.unwrap();
    stop.await;
    let mut bytes = std::fs::read(folder.path().join("cells")).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(folder.path().join("cells"), bytes).unwrap();

    let (address, _stop) = start(folder.path(), ANY_PORT);
    let second = client(address, 7).write(CELL, first.stamp, vec![2], 0).await.unwrap();
    assert!(second.was_behind && second.about.was_damaged && second.about.store != first.about.store);
    std::fs::remove_file(folder.path().join("cells.damaged")).unwrap();
    assert!(!client(address, 7).read(CELL).await.about.was_damaged);
}

#[tokio::test]
async fn a_wrong_key_and_a_wrong_port_are_named() {
    let folder = tempfile::tempdir().unwrap();
    let (address, _stop) = start(folder.path(), ANY_PORT);
    assert!(trouble(&client(address, 8)).await.starts_with("it has another key"));

    let other = TcpListener::bind(ANY_PORT).await.unwrap();
    let node = client(other.local_addr().unwrap(), 7);
    let greet = async {
        let (mut stream, _) = other.accept().await.unwrap();
        stream.write_all(b"SSH-2.0-OpenSSH_9.2p1\r\n").await.map(|()| stream)
    };
    assert_eq!(tokio::join!(trouble(&node), greet).0, "something else listens there");
}

#[tokio::test]
async fn silent_strangers_push_out_only_each_other() {
    let folder = tempfile::tempdir().unwrap();
    let (address, _stop) = start(folder.path(), ANY_PORT);
    let (node, mut strangers) = (client(address, 7), Vec::new());
    let first = node.write(CELL, Stamp::NONE, vec![1], 0).await.unwrap();
    for _ in 0..300 {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.read_exact(&mut [0; 32]).await.unwrap();
        strangers.push(stream);
    }
    let closed = tokio::time::timeout(Duration::from_secs(10), strangers[0].read(&mut [0])).await;
    assert_eq!(closed.unwrap().unwrap(), 0);
    assert!(client(address, 7).write(CELL, first.stamp, vec![2], 0).await.is_ok());
    assert_eq!(node.read(CELL).await.cell.version, 2);
}

/// The first connection takes the request and never answers, as after a cut in the network.
#[tokio::test]
async fn a_dead_connection_does_not_hold_up_a_write_until_it_times_out() {
    let folder = tempfile::tempdir().unwrap();
    let ((address, _stop), proxy) =
        (start(folder.path(), ANY_PORT), TcpListener::bind(ANY_PORT).await.unwrap());
    let node = client(proxy.local_addr().unwrap(), 7);
    tokio::spawn(async move {
        let _dead = proxy.accept().await.unwrap();
        while let Ok((mut near, _)) = proxy.accept().await {
            let _ = tokio::io::copy_bidirectional(&mut near, &mut TcpStream::connect(address).await.unwrap())
                .await;
        }
    });
    node.write(CELL, Stamp::NONE, vec![1], 0).await.unwrap();
    let errors = node.metrics().into_iter().find(|it| it.name() == "gridsum_anchor_errors_total").unwrap();
    assert_eq!(errors.get_metric()[0].get_counter().get_value(), 0.0);
}

/// A link to the anchor on which all connections share 10 KB a second. Returns its address, and how much it has carried.
fn thin_link(anchor: SocketAddr) -> (SocketAddr, Arc<AtomicUsize>) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(2_000).and_then(|()| socket.bind(ANY_PORT)).unwrap();
    let (proxy, carried) = (socket.listen(64).unwrap(), Arc::new(AtomicUsize::new(0)));
    let (ends, wire) =
        ((proxy.local_addr().unwrap(), carried.clone()), Arc::new(tokio::sync::Mutex::new(())));
    tokio::spawn(async move {
        while let Ok((near, _)) = proxy.accept().await {
            let (mut from_node, mut to_node) = near.into_split();
            let (mut from_anchor, mut to_anchor) = TcpStream::connect(anchor).await.unwrap().into_split();
            let (wire, carried, mut packet) = (wire.clone(), carried.clone(), [0; 1_000]);
            tokio::spawn(async move { tokio::io::copy(&mut from_anchor, &mut to_node).await });
            tokio::spawn(async move {
                while let Ok(length @ 1..) = from_node.read(&mut packet).await {
                    let _wire = wire.lock().await;
                    tokio::time::sleep(Duration::from_micros(100 * length as u64)).await;
                    carried.fetch_add(length, SeqCst);
                    let _ = to_anchor.write_all(&packet[..length]).await;
                }
            });
        }
    });
    ends
}

/// Does some work, unless the link carries so many bytes first.
async fn within<T>(bytes: usize, carried: &AtomicUsize, work: impl Future<Output = T>) -> T {
    let (limit, mut work) = (carried.load(SeqCst) + bytes, std::pin::pin!(work));
    loop {
        if let Ok(done) = tokio::time::timeout(Duration::from_millis(100), &mut work).await {
            return done;
        }
        assert!(carried.load(SeqCst) < limit, "the link has carried {bytes} bytes meanwhile");
    }
}

/// It takes longer than a try that stands still is given. A busy machine may cause one copy, which is allowed for.
#[tokio::test]
async fn a_long_write_arrives_over_a_thin_link() {
    const BYTES: usize = 210_000;
    let folder = tempfile::tempdir().unwrap();
    let (address, _stop) = start(folder.path(), ANY_PORT);
    let (address, carried) = thin_link(address);
    let (node, pieces) = (client(address, 7), vec![(Place { track: 0, number: 0 }, vec![1; BYTES])]);
    let write = node.write_with_tail(CELL, Stamp::NONE, vec![1], 0, Edit { floors: Vec::new(), pieces });
    within(5 * BYTES / 2, &carried, write).await.unwrap();
}

#[tokio::test]
async fn copies_for_the_shelf_arrive_over_a_thin_link() {
    const BYTES: usize = 110_000;
    let folder = tempfile::tempdir().unwrap();
    let (address, _stop) = start(folder.path(), ANY_PORT);
    let (address, carried) = thin_link(address);
    let (node, bytes) = (client(address, 7), vec![1; BYTES]);
    let copies =
        async { tokio::join!(node.shelve(Item::List(1), &bytes), node.shelve(Item::Stubs(1), &bytes)) };
    assert_eq!(within(5 * BYTES, &carried, copies).await, (true, true));
}

#[test]
fn a_key_file_may_be_saved_by_any_editor_and_a_wrong_one_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("anchor.key");
    let refusal = || Key::read(&path).unwrap_err().to_string();
    assert!(refusal().contains("gridsum key anchor"));
    Key::establish(&path).unwrap();
    let text = std::fs::read_to_string(&path).unwrap();
    Key::establish(&path).unwrap();
    assert_eq!(std::fs::read_to_string(&path).unwrap(), text);

    std::fs::write(&path, format!("\u{feff} {}\r\n\r\n", text.trim())).unwrap();
    Key::read(&path).unwrap();
    for mode in [0o644, 0o640, 0o620] {
        std::fs::set_permissions(&path, std::fs::Permissions::from_mode(mode)).unwrap();
        assert!(refusal().contains("chmod 600"));
    }
    std::fs::set_permissions(&path, std::fs::Permissions::from_mode(0o600)).unwrap();
    std::fs::write(&path, &text[..70]).unwrap();
    assert!(refusal().contains("is not an anchor's key") && !refusal().contains(&text[15..40]));
}

#[tokio::test]
async fn the_shelf_outlasts_a_restart_and_drops_what_is_damaged_or_too_large_with_no_harm_to_the_cells() {
    let folder = tempfile::tempdir().unwrap();
    let (address, stop) = start(folder.path(), ANY_PORT);
    let (node, list) = (client(address, 7), Vec::from_iter((0..1_000_000u32).map(|it| (it % 251) as u8)));
    assert!(node.shelve(Item::List(5), &list).await);
    assert!(!node.shelve(Item::List(6), &vec![0; 13 << 20]).await);
    stop.await;
    let (_, _stop) = start(folder.path(), address);
    assert_eq!(node.shelved().await, [Item::List(5)]);
    assert!(node.fetch(Item::List(5)).await.as_ref() == Some(&list));

    let shelf = folder.path().join("shelf");
    std::fs::write(shelf.read_dir().unwrap().next().unwrap().unwrap().path(), vec![0; list.len()]).unwrap();
    assert_eq!((node.fetch(Item::List(5)).await, node.shelved().await), (None, vec![]));

    std::fs::remove_dir(&shelf).unwrap();
    std::fs::write(&shelf, "no folder").unwrap();
    assert!(!node.shelve(Item::List(5), &list).await);
    node.write(CELL, Stamp::NONE, vec![1], 4).await.unwrap();
    std::fs::remove_file(&shelf).unwrap();
    assert!(node.shelve(Item::List(5), &list).await && node.fetch(Item::List(5)).await == Some(list));
}
