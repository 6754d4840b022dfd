//! One worker's folder: its config, its keys and its data, and what the lab and a lab node tell each other.

use crate::provisions::Provisions;
use crate::scenario::Fault;
use anyhow::{Context, Result};
use gridsum_adversary::Score;
use gridsum_anchor::Key;
use gridsum_node::Participation;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::{Operator, Slice};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

const FAULTS: &str = "faults.toml";
const LIES: &str = "lies.log";
const SEED: &str = "seed";

/// The folder that holds a worker's `node.toml`.
#[derive(Clone, Debug)]
pub struct NodeFolder(PathBuf);

/// Where a worker listens, and whom it reaches by another way than the committee file's.
#[derive(Clone, Debug)]
pub struct Addresses {
    /// For meters and readers.
    pub listen: SocketAddr,
    /// For gateways and the utility.
    pub upload_listen: SocketAddr,
    /// For its peers.
    pub peer_listen: SocketAddr,
    /// The proxies that lead to some peers.
    pub detours: Vec<((Operator, Slice), SocketAddr)>,
}

#[derive(Serialize, Deserialize)]
struct FaultsFile {
    fault: Vec<Fault>,
}

impl NodeFolder {
    /// The folder at this path, which need not exist yet.
    pub fn at(path: &Path) -> io::Result<Self> {
        std::path::absolute(path).map(Self)
    }

    /// Its path.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// What to give `gridsum node --config`.
    pub fn config(&self) -> PathBuf {
        self.0.join("node.toml")
    }

    /// While this file exists, a lab node verifies nothing.
    pub fn overload(&self) -> PathBuf {
        self.path().join("overload")
    }

    /// The node's data folder.
    pub fn data(&self) -> PathBuf {
        self.0.join("data")
    }

    /// What to give the node as `RUNTIME_DIRECTORY`. It stands for the machine's memory.
    pub fn memory(&self) -> PathBuf {
        self.0.join("run")
    }

    /// Adds an anchor to the settings that [`Self::fill`] wrote. Its key is `anchor.key`, in this folder.
    pub fn set_anchor(&self, address: &str, key: &Key) -> Result<()> {
        let key_file = self.0.join("anchor.key");
        let _ = fs::remove_file(&key_file);
        key.write(&key_file)?;
        let table = toml::toml! {
            [anchor]
            address = address
            key_file = "anchor.key"
        };
        Ok(write!(File::options().append(true).open(self.config())?, "\n{table}")?)
    }

    /// Makes the worker sure that it has never taken part in any interval, and the anchor that is its child too.
    pub fn forget(&self, committee: &Committee, slice: Slice) -> Result<()> {
        let _ = fs::remove_dir_all(crate::anchor::child_folder(&self.config()));
        Participation::begin(
            &Participation::path(&self.0.join("operator.key"), committee, slice),
            &self.memory(),
        )
    }

    /// Writes all that the worker needs, and removes what an earlier run left.
    pub fn fill(
        &self,
        provisions: &Provisions,
        committee: &Committee,
        worker: (Operator, Slice),
        addresses: Addresses,
        threads: Option<usize>,
    ) -> Result<()> {
        let fill = || {
            if self.config().exists() && self.data().exists() {
                fs::remove_dir_all(self.data())?;
            }
            provisions.install(committee, worker, &self.0.join("roster"), &self.data())?;
            fs::write(self.config(), config(committee, worker.1, &addresses, threads).to_string())?;
            fs::write(self.0.join("committee.toml"), committee.to_toml())?;
            let secrets = provisions.keys.operators()[worker.0.index()].to_toml();
            let mut private = File::options();
            private.write(true).create(true).truncate(true).mode(0o600);
            private.open(self.0.join("operator.key"))?.write_all(secrets.as_bytes())?;
            self.forget(committee, worker.1)?;
            self.reset_faults(provisions.keys.seed)
        };
        fill().with_context(|| format!("cannot prepare {}", self.0.display()))
    }

    /// Writes what a lab node needs beyond an ordinary one: its seed, no faults, and no score.
    pub fn reset_faults(&self, seed: u64) -> Result<()> {
        fs::write(self.0.join(LIES), "")?;
        fs::write(self.0.join(SEED), seed.to_string())?;
        self.write_faults(&[])
    }

    /// Replaces the faults that a lab node follows. It never sees half a file.
    pub fn write_faults(&self, faults: &[Fault]) -> Result<()> {
        let draft = self.0.join(FAULTS).with_extension("new");
        fs::write(&draft, toml::to_string(&FaultsFile { fault: faults.to_vec() })?)?;
        Ok(fs::rename(draft, self.0.join(FAULTS))?)
    }

    /// Reads what [`Self::write_faults`] wrote.
    pub fn read_faults(&self) -> Result<Vec<Fault>> {
        let path = self.0.join(FAULTS);
        let read = || anyhow::Ok(toml::from_str::<FaultsFile>(&fs::read_to_string(&path)?)?.fault);
        read().with_context(|| path.display().to_string())
    }

    /// The seed of every key, from which a liar has its accomplices'.
    pub fn read_seed(&self) -> Result<u64> {
        let path = self.0.join(SEED);
        let read = || anyhow::Ok(fs::read_to_string(&path)?.parse()?);
        read().with_context(|| path.display().to_string())
    }

    /// Adds to the score of the `lie` fault at this position. The score outlives the process.
    pub fn add_score(&self, fault: usize, Score { sent, heard }: Score) -> io::Result<()> {
        let mut log = File::options().append(true).open(self.0.join(LIES))?;
        log.write_all(format!("{fault} {sent} {heard}\n").as_bytes())
    }

    /// The sum of what [`Self::add_score`] was told.
    pub fn score(&self, fault: usize) -> Score {
        let (log, prefix) = (fs::read_to_string(self.0.join(LIES)).unwrap_or_default(), format!("{fault} "));
        let score = |line: &str| {
            let (sent, heard) = line.strip_prefix(&prefix)?.split_once(' ')?;
            Some(Score { sent: sent.parse().ok()?, heard: heard.parse().ok()? })
        };
        log.lines().filter_map(score).sum()
    }
}

/// Only what the lab has an opinion on, so that all else is the node's default.
fn config(committee: &Committee, slice: Slice, addresses: &Addresses, threads: Option<usize>) -> toml::Table {
    let detour = |&((operator, slice), proxy): &(_, SocketAddr)| {
        Some((committee.worker(operator, slice)?.peer_address.clone(), proxy.to_string().into()))
    };
    let overrides: toml::Table = addresses.detours.iter().filter_map(detour).collect();
    let (worker, listen, peer_listen) =
        (i64::from(slice), addresses.listen.to_string(), addresses.peer_listen.to_string());
    let upload_listen = addresses.upload_listen.to_string();
    let mut config = toml::toml! {
        committee = "committee.toml"
        allow_lab_keys = true
        roster = "roster"
        key_file = "operator.key"
        data_dir = "data"
        worker = worker
        listen = listen
        upload_listen = upload_listen
        peer_listen = peer_listen
        forwarded = true
        peer_overrides = overrides
    };
    let token_sha256 =
        gridsum_http::TokenHash::of(gridsum_protocol::rehearsal::LAB_TOKEN.as_bytes()).to_string();
    config.extend(toml::toml! {
        [access.clients.lab]
        token_sha256 = token_sha256
        may_upload = true
    });
    config.extend(threads.map(|threads| ("threads".to_owned(), (threads as i64).into())));
    config
}
