//! A node's two HTTP sockets: one for uploads, and one for its operator.

use super::admin;
use crate::Config;
use crate::ingress::Stamp;
use crate::ingress::io::lead_tokens::LeadTokens;
use crate::server::node::Node;
use anyhow::Context;
use gridsum_http::{Application, Counts, QuotaServer, TokenFile};
use gridsum_protocol::utility_token;
use std::net::Ipv4Addr;
use std::num::NonZeroUsize;
use std::sync::Arc;

/// The most threads that take uploads. More would only cost memory, as an upload takes a few microseconds for each report.
const THREADS_MAX: NonZeroUsize = NonZeroUsize::new(8).unwrap();
/// In the data folder: the addresses from which gateways and the utility have shown their tokens.
const ADDRESS_FILE: &str = "addresses";

pub(crate) struct Listeners {
    uploads: QuotaServer,
    admin: QuotaServer,
    lead_tokens: Arc<LeadTokens>,
    config: Config,
}

impl Listeners {
    pub fn bind(config: &Config, threads: NonZeroUsize) -> anyhow::Result<Self> {
        let uploads = config.bind(config.upload_address()).context("cannot serve on `upload_listen`")?;
        if config.tls.is_none() && !config.upload_address().ip().is_loopback() {
            tracing::warn!("serving without TLS: tokens, and who reports when, can be overheard; set [tls]");
        }
        let admin = match config.admin_listen {
            Some(address) => QuotaServer::bind_private(address),
            // Several operators may share a machine in a trial, and none should fail over a port it never chose.
            None => QuotaServer::bind_private(config.admin_address())
                .or_else(|_| QuotaServer::bind_private((Ipv4Addr::LOCALHOST, 0).into())),
        };
        let admin = admin.context("cannot serve on `admin_listen`")?;
        tracing::info!(uploads = uploads.url(), admin = admin.url(), "listening");
        let lead_tokens = LeadTokens::new(config)?;
        let uploads = lead_tokens.attach(uploads).with_address_file(config.data_dir.join(ADDRESS_FILE));
        Ok(Self {
            uploads: uploads.with_threads(threads.min(THREADS_MAX)),
            admin,
            lead_tokens,
            config: config.clone(),
        })
    }

    /// The figures of the listener for uploads.
    pub fn callers(&self) -> Arc<Counts> {
        self.uploads.counts()
    }

    /// `unread` is a stamp that covers the uploads which already wait in the socket.
    pub async fn serve(
        self,
        node: Arc<Node>,
        unread: Stamp,
        stop: impl Future<Output = ()>,
    ) -> std::io::Result<()> {
        crate::ingress::io::last_seconds::date_marks(&node.worker, &self.uploads.marks());
        self.uploads.marks().set(Arc::new(unread));
        crate::ingress::io::last_seconds::start(
            &node.worker,
            self.uploads.precedence(),
            self.uploads.marks(),
        )?;
        let stop = async {
            stop.await;
            tracing::info!("stopping");
        };
        let application = |router| {
            let (name, node) = (node.name.clone(), node.clone());
            Application { router, name, is_utility: Box::new(move |token| is_utility(&node, token)) }
        };
        let (asked, tokens) = (node.clone(), self.uploads.tokens());
        let change = |clients: &_| self.lead_tokens.change(&tokens, clients);
        let uploads = self
            .uploads
            .with_open_answer(Box::new(move |url| crate::ingress::io::http::open_time(&asked, url)));
        tokio::select! {
            served = uploads.serve(application(super::router(node.clone())), stop) => served,
            served = self.admin.serve(application(admin::router(node.clone())), std::future::pending()) => served,
            never = crate::calendars::exchange::run(node.clone()) => never,
            never = self.lead_tokens.run(&node.worker.tokens) => never,
            never = TokenFile::follow(self.config.token_file, self.config.access.clients, change) => never,
            never = crate::server::monitor::run(node.clone()) => never,
        }
    }
}

/// A utility whose key was lost is known by its new one from the moment that the next committee is announced.
fn is_utility(node: &Node, token: &[u8]) -> bool {
    let history = node.worker.membership.configuration().history;
    utility_token::verify(token, &history.committee_chain().last_fixed().terms().utility, &node.operator_key)
}
