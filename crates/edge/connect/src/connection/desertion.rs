//! Leaves a connection that has fallen silent while it was in use, once the server answers on another.
//!
//! Silence alone proves nothing. A node that stands still answers at no address, and must keep what lies in its sockets. A full
//! link answers late at all of them. So a question without a body is asked on a fresh socket, and first of the address in use.

use super::{CONNECT_TIMEOUT, Connection, Dialer, is_served};
use crate::dial;
use futures::FutureExt;
use http::{Method, Request, header};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// An address is in doubt once a request has waited this long, and no other has been answered meanwhile.
const STALL: Duration = Duration::from_secs(4);
/// How long the address in use has the question to itself.
const HEAD_START: Duration = Duration::from_secs(2);
/// An address may live while a connection to it is dead, as when a NAT forgets. It has this much longer to bring any byte.
const LAST_CHANCE: Duration = Duration::from_secs(8);
/// A link that is very full looks the same, so it is made to repeat its requests no more often than this.
const REPEAT_PAUSE: Duration = Duration::from_secs(300);
/// A request that its server may hold draws one question at most, and this late, since a whole fleet waits in an overload.
const HELD_STALL: Duration = Duration::from_secs(10);

impl Connection {
    /// Runs beside a request, and ends if its address is deserted.
    pub(super) async fn desertion(&self, request: &Request<()>) {
        let doubt = async {
            let (stall, rounds) = if self.http1.dialer.is_held { (HELD_STALL, 1) } else { (STALL, u32::MAX) };
            for round in 0..rounds {
                let answers = self.record.answers.load(Relaxed);
                sleep(stall * (1 << round.min(4))).await;
                if self.record.answers.load(Relaxed) == answers && !self.record.is_doubted.swap(true, Relaxed)
                {
                    // The next caller needs the outcome, even if this one gives up.
                    tokio::spawn(self.clone().inquire(request.clone(), answers));
                }
            }
        };
        tokio::select! {
            _ = self.record.deserted.wait() => {}
            () = doubt.then(|()| std::future::pending()) => {}
        }
    }

    async fn inquire(self, mut question: Request<()>, answers: u64) {
        let (dialer, own) = (&self.http1.dialer, [self.http1.address]);
        *question.method_mut() = Method::GET;
        question.headers_mut().remove(header::CONTENT_LENGTH);
        let mut others = dialer.addresses().await.unwrap_or_default();
        others.retain(|it| *it != own[0]);
        let is_outdone = !others.is_empty()
            && tokio::select! {
                biased;
                Ok(()) = dialer.ask(&own, &question) => false,
                answer = sleep(HEAD_START).then(|()| dialer.ask(&others, &question)) => answer.is_ok(),
            };
        let (record, heard) = (&self.record, self.record.heard.load(Relaxed));
        let is_unanswered = || record.answers.load(Relaxed) == answers;
        if is_outdone && is_unanswered() {
            dial::demote(own[0]);
        } else if dialer.is_held {
            return;
        } else {
            sleep(LAST_CHANCE).await;
            let is_dead = || is_unanswered() && record.heard.load(Relaxed) == heard;
            let may_leave =
                self.is_deserted() || dialer.deserted.lock().is_none_or(|it| it.1.elapsed() > REPEAT_PAUSE);
            if !(may_leave && is_dead() && dialer.ask(&own, &question).await.is_ok() && is_dead()) {
                return record.is_doubted.store(false, Relaxed);
            }
        }
        if !self.is_deserted() {
            *dialer.deserted.lock() = Some((own[0], Instant::now()));
        }
        let _ = record.deserted.set(());
    }

    /// Whether this or another connection of its dialler has found its address silent since it was opened.
    pub(super) fn is_deserted(&self) -> bool {
        let (deserted, pool) = (*self.http1.dialer.deserted.lock(), &self.http1);
        self.record.deserted.initialized()
            || deserted.is_some_and(|it| it.0 == pool.address && it.1 >= pool.opened)
    }
}

impl Dialer {
    /// Succeeds if a server answers at one of these. A proxy may greet well and have none behind it.
    async fn ask(&self, addresses: &[SocketAddr], question: &Request<()>) -> io::Result<()> {
        let ask = |socket| async {
            let response = self.greet(socket, true).await?.send_in_either(question.clone(), &[]).await;
            if is_served(&response) { Ok(()) } else { Err(ErrorKind::HostUnreachable.into()) }
        };
        timeout(CONNECT_TIMEOUT, dial::tcp_then(addresses, ask)).await?
    }
}
