//! One file for each command.

mod anchor;
mod audit;
mod backup;
mod calendar;
mod ceremony;
mod certificate;
mod districts;
mod epoch;
mod export;
mod feed;
mod force_seal;
mod gateway;
mod history;
mod key;
mod mesh;
mod mirror;
mod node;
mod office;
mod page;
mod rejoin;
mod roster;
mod status;
mod token;
mod totals;

use std::process::ExitCode;

// In the order of `--help`: for readers, for operators, and for the utility.
/// The commands of `gridsum`.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Fetch totals, verify them, and print them: an interval's, a range's, or sums by hour, day or month.
    Totals(totals::Args),
    /// Give each verified total to a control room as it comes: by Prometheus, MQTT, Modbus TCP or JSON.
    Feed(Box<feed::Args>),
    /// Check one interval from public data, or each as it comes: every report and every sum.
    Audit(audit::Args),
    /// Audit one interval, and save its data to be audited again later.
    Export(export::Args),
    /// Verify and print every change to the roster and the committee.
    History(history::Args),
    /// Write the control-room page, for a web server that you trust.
    Page(page::Args),

    /// Make a committee's keys, among operators who share no secret.
    Ceremony(ceremony::Args),
    /// Run one aggregator, or one worker of one.
    Node(node::Args),
    /// Serve what a node has published, from a process that holds no key.
    Mirror(mirror::Args),
    /// Remember what your node has said, on a second machine, so that no copy of the node says otherwise.
    Anchor(anchor::Args),
    /// Ask every node where it stands, and who holds up a late total.
    Status(status::Args),
    /// Make your node seal an overdue interval, at the risk of readings that are not yet saved.
    ForceSeal(force_seal::Args),
    /// Make a node that has lost its disk take part in an interval that it sits out. This is a last resort.
    Rejoin(rejoin::Args),
    /// Write an encrypted backup of your node's keys and settings.
    Backup(backup::Args),
    /// Put a node's keys and settings back from a backup.
    Restore(backup::RestoreArgs),
    /// Make a TLS certificate, and a private authority for clients.
    Certificate(certificate::Args),
    /// Make a token for a gateway or a reader.
    Token(token::Args),
    /// Batch meters' reports to the operators, and hand back receipts.
    Gateway(gateway::Args),

    /// Make the utility's key or its office's, and print the public half. Or make an anchor's.
    Key(key::Args),
    /// Join a network's transformers into districts, and write the roster's column and the tree of areas.
    Districts(districts::Args),
    /// Say which window and cutoff fit a link that meters share.
    Mesh(mesh::Args),
    /// Change the roster of a running committee, or print it.
    Roster(roster::Args),
    /// Hand over to the next committee: new keys, operators or workers.
    Epoch(epoch::Args),
    /// Review, approve or propose the bands in which periods are billed.
    Calendar(calendar::Args),
    /// Collect totals and statements, write invoices, and reconcile them.
    Office(office::Args),
}

impl Command {
    /// Does what the command line asks.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        self.run_with(|_, _| Ok(()))
    }

    /// The same, but before a node serves, `equip` is given the file of its settings, and may change what was read.
    pub fn run_with(self, equip: node::Equip) -> anyhow::Result<ExitCode> {
        match self {
            Self::Totals(args) => totals::run(args),
            Self::Feed(args) => feed::run(*args),
            Self::Audit(args) => audit::run(args),
            Self::Export(args) => export::run(args),
            Self::History(args) => history::run(args),
            Self::Page(args) => page::run(args),
            Self::Ceremony(args) => ceremony::run(args),
            Self::Node(args) => node::run(args, equip),
            Self::Mirror(args) => mirror::run(args),
            Self::Anchor(args) => anchor::run(args),
            Self::Status(args) => status::run(args),
            Self::ForceSeal(args) => force_seal::run(args),
            Self::Rejoin(args) => rejoin::run(args),
            Self::Backup(args) => backup::run(args),
            Self::Restore(args) => backup::restore(args),
            Self::Certificate(args) => certificate::run(args),
            Self::Token(args) => token::run(args),
            Self::Gateway(args) => gateway::run(args),
            Self::Key(args) => key::run(args),
            Self::Districts(args) => districts::run(args),
            Self::Mesh(args) => mesh::run(args),
            Self::Roster(args) => roster::run(args),
            Self::Epoch(args) => epoch::run(args),
            Self::Calendar(args) => calendar::run(args),
            Self::Office(args) => office::run(args),
        }
    }
}
