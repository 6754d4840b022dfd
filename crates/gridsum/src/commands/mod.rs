//! One file for each command.

mod audit;
mod ceremony;
mod certificate;
mod check;
mod demo;
mod epoch;
mod export;
mod fleet;
mod gateway;
mod history;
mod lab;
mod lab_node;
mod meter;
mod node;
mod page;
mod roster;
mod run;
mod scenario;
mod simulate;
mod status;
mod token;
mod totals;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Be a meter: make its key, send one reading, or follow a real meter's P1 port.
    Meter(meter::Args),
    /// Take one upload from each meter, batch them to the operators, and hand back receipts.
    Gateway(gateway::Args),
    /// Make a committee's keys, among operators who share no secret.
    Ceremony(ceremony::Args),
    /// Change the roster of a running committee, or print it.
    Roster(roster::Args),
    /// Hand over to the next committee: new keys, other operators, or more workers.
    Epoch(epoch::Args),
    /// Verify and print every change to the roster and the committee.
    History(history::Args),
    /// Run one aggregator, or one worker of one.
    Node(node::Args),
    /// Ask every node where it stands, and say who a late total is waiting for.
    Status(status::Args),
    /// Make a TLS certificate for a node or a gateway, and a private authority for clients to trust.
    Certificate(certificate::Args),
    /// Make a token for a gateway or a reader, and print the setting that lets it in.
    Token(token::Args),
    /// Fetch an interval's totals, verify their signatures, and print them.
    Totals(totals::Args),
    /// Check one interval from public data: signatures, lists, every listed report, and every sum.
    Audit(audit::Args),
    /// Audit one interval, and save its public data to be audited again at any later time.
    Export(export::Args),
    /// Write the control-room page, pinned to a committee, for a web server that you trust.
    Page(page::Args),
    /// Watch seven aggregators total a small town, on this machine and with no set-up.
    Demo(demo::Args),
    /// Generate a scenario: meters, their readings and behaviour, and faults.
    Scenario(scenario::Args),
    /// Play a scenario against a committee of real processes on this machine, and record what happens.
    Run(run::Args),
    /// Play a scenario's meters, or a part of them, against a lab committee that is already running.
    Fleet(fleet::Args),
    /// Prepare and observe a run on many machines.
    Lab(lab::Args),
    /// A node that skews its clock or lies, as the faults.toml beside its configuration says.
    #[command(hide = true)]
    LabNode(lab_node::Args),
    /// Judge the record of a run against each promise.
    Check(check::Args),
    /// Run the node's code on a simulated clock, network and disk, under faults and liars that a seed picks.
    Simulate(simulate::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Meter(args) => meter::run(args),
            Self::Gateway(args) => gateway::run(args),
            Self::Ceremony(args) => ceremony::run(args),
            Self::Roster(args) => roster::run(args),
            Self::Epoch(args) => epoch::run(args),
            Self::History(args) => history::run(args),
            Self::Node(args) => node::run(args),
            Self::Status(args) => status::run(args),
            Self::Certificate(args) => certificate::run(args),
            Self::Token(args) => token::run(args),
            Self::Totals(args) => totals::run(args),
            Self::Audit(args) => audit::run(args),
            Self::Export(args) => export::run(args),
            Self::Page(args) => page::run(args),
            Self::Demo(args) => demo::run(args),
            Self::Scenario(args) => scenario::run(args),
            Self::Run(args) => run::run(args),
            Self::Fleet(args) => fleet::run(args),
            Self::Lab(args) => lab::run(args),
            Self::LabNode(args) => lab_node::run(args),
            Self::Check(args) => check::run(args),
            Self::Simulate(args) => simulate::run(args),
        }
    }
}
