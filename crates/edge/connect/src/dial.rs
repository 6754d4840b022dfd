//! The one dialler for TCP. It passes over an address that is silent, as RFC 8305 describes.
//!
//! The system's own `connect` gives each of a name's addresses two minutes, and every caller gives up long before that.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::net::TcpStream;

/// How long an address has to itself, before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(250);
/// The same once it has taken the call. It is longer, so that a slow link seldom pays for two handshakes.
const GREETING_HEAD_START: Duration = Duration::from_secs(2);
/// How many of a name's addresses are tried.
const ADDRESSES_MAX: usize = 16;
const DEMOTED_MAX: usize = 64;

/// The addresses that have won a race and then failed, the latest last. A meter has a link for each request, so this is the
/// process's.
static DEMOTED: Mutex<Vec<SocketAddr>> = Mutex::new(Vec::new());

/// Has an address tried after its name's others from now on. One that greets well and serves nothing would win every race.
pub fn demote(address: SocketAddr) {
    let mut demoted = DEMOTED.lock();
    demoted.retain(|it| *it != address);
    demoted.push(address);
    if demoted.len() > DEMOTED_MAX {
        demoted.remove(0);
    }
}

/// Connects to a `host:port`, with Nagle's algorithm off.
pub async fn tcp(authority: &str) -> io::Result<TcpStream> {
    tcp_then(&resolve(authority).await?, |stream| async { Ok(stream) }).await
}

/// The same for a thread outside any runtime. The stream blocks.
pub fn tcp_blocking(authority: &str) -> io::Result<std::net::TcpStream> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let stream = runtime.block_on(async { tcp(authority).await?.into_std() })?;
    stream.set_nonblocking(false).map(|()| stream)
}

/// The address to give a library that takes no stream. Of several, it is the one that has just answered.
pub(crate) async fn winner(authority: &str) -> io::Result<SocketAddr> {
    match &resolve(authority).await?[..] {
        [only] => Ok(*only),
        several => tcp_then(several, |stream| async move { stream.peer_addr() }).await,
    }
}

/// Connects, and shakes hands by `greet`. So it also passes over an address that takes the call and then says nothing,
/// as a balancer before a dead server does, or a tunnel that drops long packets.
pub async fn tcp_then<T, G: Future<Output = io::Result<T>>>(
    addresses: &[SocketAddr],
    greet: impl Fn(TcpStream) -> G,
) -> io::Result<T> {
    let connect = |address| async move {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true).map(|()| stream)
    };
    race(addresses, tokio::time::sleep, connect, greet).await.map_err(|error| error.unwrap_or_else(nameless))
}

/// Has the kernel hold only about so many bytes that it has yet to send, and drop them if the stream is closed. Writes then show
/// how the link moves, and a stream that is given up takes no more of it.
pub fn queue_little(stream: &TcpStream, unsent_bytes: u32) -> io::Result<()> {
    socket2::SockRef::from(stream).set_tcp_notsent_lowat(unsent_bytes)?;
    stream.set_zero_linger()
}

/// [`tcp_then`] on any runtime. Of the errors, it gives a greeting's if there is one, and otherwise the first.
pub async fn race<S, T, E, P, C, G>(
    addresses: &[SocketAddr],
    sleep: impl Fn(Duration) -> P,
    connect: impl Fn(SocketAddr) -> C,
    greet: impl Fn(S) -> G,
) -> Result<T, Option<E>>
where
    P: Future<Output = ()>,
    C: Future<Output = Result<S, E>>,
    G: Future<Output = Result<T, E>>,
{
    let (mut untried, mut greetings) = (addresses.iter().copied(), FuturesUnordered::new());
    let mut calls = FuturesUnordered::from_iter(untried.next().map(&connect));
    let (mut head_start, mut is_greeting) = (Box::pin(sleep(HEAD_START)), false);
    let (mut unreached, mut rebuffed) = (None, None);
    while !calls.is_empty() || !greetings.is_empty() {
        // The order is fixed, so that a simulated run replays exactly.
        tokio::select! {
            biased;
            Some(greeted) = greetings.next() => match greeted {
                Ok(connection) => return Ok(connection),
                Err(error) => rebuffed = rebuffed.or(Some(error)),
            },
            Some(called) = calls.next(), if !is_greeting => match called {
                Ok(stream) => {
                    greetings.push(greet(stream));
                    (head_start, is_greeting) = (Box::pin(sleep(GREETING_HEAD_START)), true);
                    continue;
                }
                Err(error) => unreached = unreached.or(Some(error)),
            },
            () = &mut head_start, if untried.len() > 0 || (!calls.is_empty() && (is_greeting || rebuffed.is_some())) => {
                // A silent address must not hide why another has failed, such as for a wrong key.
                if untried.len() == 0 && greetings.is_empty() {
                    break;
                }
            }
        }
        calls.extend(untried.next().map(&connect));
        let wait = if untried.len() > 0 { HEAD_START } else { GREETING_HEAD_START };
        (head_start, is_greeting) = (Box::pin(sleep(wait)), false);
    }
    Err(rebuffed.or(unreached))
}

/// The addresses of a `host:port`, in the order in which to try them: the system's, but with the families in turn.
///
/// An IPv6 address may be in brackets. Its zone may follow `%`, or `%25` as RFC 6874 has it.
pub async fn resolve(authority: &str) -> io::Result<Vec<SocketAddr>> {
    if let Some(address) = authority.parse().ok().filter(|_| !authority.contains("%25")) {
        return Ok(vec![address]);
    }
    let parts = authority.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?)));
    let (host, port) =
        parts.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, "it is not host:port"))?;
    let (host, mut found, mut failure) = (host.trim_matches(['[', ']']), Vec::new(), nameless());
    // `%253` can mean either of two interfaces.
    for host in
        [host].into_iter().chain(host.contains("%25").then(|| host.replacen("%25", "%", 1)).as_deref())
    {
        match tokio::net::lookup_host((host, port)).await {
            Ok(addresses) => found.extend(addresses),
            Err(error) => failure = error,
        }
    }
    if found.is_empty() { Err(failure) } else { Ok(in_turn(found)) }
}

/// Leaves out repeats, puts the families in turn and the demoted last, and keeps the first few.
pub fn in_turn(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut ranked: Vec<(usize, SocketAddr)> = Vec::new();
    for address in addresses {
        if ranked.iter().all(|&(_, known)| known != address) {
            ranked.push((ranked.iter().filter(|(_, it)| it.is_ipv4() == address.is_ipv4()).count(), address));
        }
    }
    let demoted = DEMOTED.lock();
    ranked.sort_by_key(|(rank, address)| (demoted.iter().position(|it| it == address), *rank));
    ranked.into_iter().map(|(_, address)| address).take(ADDRESSES_MAX).collect()
}

fn nameless() -> io::Error {
    io::Error::other("its name has no address")
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;
    use tokio::time::{Instant, sleep};

    /// Each letter is an address: `s`ilent, `r`efusing, `m`ute once it has taken the call, with a `w`rong key, `f`ar but
    /// good, or `g`ood. Returns the outcome, after how many milliseconds, and how many were greeted.
    async fn play(kinds: &str) -> (Result<char, Option<char>>, u128, usize) {
        let addresses = Vec::from_iter(kinds.bytes().map(|kind| SocketAddr::from(([0; 4], kind.into()))));
        let (began, greeted, for_ever) = (Instant::now(), Cell::new(0), Duration::from_secs(120));
        let step = async |kind: char, hangs: char, fails: char| {
            match kind {
                'f' => sleep(Duration::from_millis(600)).await,
                _ if kind == hangs => sleep(for_ever).await,
                _ => {}
            }
            if kind == hangs || kind == fails { Err(kind) } else { Ok(kind) }
        };
        let greet = |kind| {
            greeted.set(greeted.get() + 1);
            step(kind, 'm', 'w')
        };
        let outcome = race(&addresses, sleep, |to| step(char::from(to.port() as u8), 's', 'r'), greet).await;
        (outcome, began.elapsed().as_millis(), greeted.get())
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_that_is_silent_at_any_step_gives_way_to_the_next() {
        for (kinds, expected) in [
            ("gg", (Ok('g'), 0, 1)),
            ("rwg", (Ok('g'), 0, 2)),
            ("sssg", (Ok('g'), 750, 1)),
            ("mg", (Ok('g'), 2_000, 2)),
            ("smsg", (Ok('g'), 2_500, 2)),
            ("ff", (Ok('f'), 1_200, 1)),
            ("fm", (Ok('f'), 2_850, 2)),
            ("sw", (Err(Some('w')), 2_250, 1)),
            ("rw", (Err(Some('w')), 0, 1)),
            ("rs", (Err(Some('r')), 120_000, 0)),
            ("", (Err(None), 0, 0)),
        ] {
            assert_eq!(play(kinds).await, expected, "{kinds}");
        }
    }

    #[test]
    fn a_family_with_many_addresses_does_not_crowd_out_the_other() {
        let (six, four) = (|port| SocketAddr::from(([0; 16], port)), SocketAddr::from(([0; 4], 1)));
        let order = in_turn([1, 1].into_iter().chain(2..40).map(six).chain([four]).collect());
        assert_eq!(order[..3], [six(1), four, six(2)]);
    }

    #[tokio::test]
    async fn a_zone_is_understood_however_it_is_written() {
        for zone in ["%1", "%lo", "%25lo", "%251"] {
            let found = resolve(&format!("[fe80::20{zone}]:7300")).await.unwrap();
            assert!(found.contains(&"[fe80::20%1]:7300".parse().unwrap()), "{zone}");
        }
    }
}
