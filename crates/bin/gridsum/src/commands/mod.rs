//! One file for each command.

mod audit;
mod ceremony;
mod certificate;
mod check;
mod demo;
mod epoch;
mod export;
mod fleet;
mod flood;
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
mod siege;
mod simulate;
mod status;
mod token;
mod totals;

use std::process::ExitCode;

// In the order of `--help`: for a newcomer, for senders, for readers, for operators, and the lab.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Watch seven aggregators total a small town, on this machine.
    Demo(demo::Args),

    /// Be a meter: make its key, send a reading, or follow a P1 port.
    Meter(meter::Args),
    /// Batch meters' reports to the operators, and hand back receipts.
    Gateway(gateway::Args),

    /// Fetch an interval's totals, verify them, and print them.
    Totals(totals::Args),
    /// Check one interval from public data: every report and every sum.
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
    /// Ask every node where it stands, and who holds up a late total.
    Status(status::Args),
    /// Make a TLS certificate, and a private authority for clients.
    Certificate(certificate::Args),
    /// Make a token for a gateway or a reader.
    Token(token::Args),
    /// Change the roster of a running committee, or print it.
    Roster(roster::Args),
    /// Hand over to the next committee: new keys, operators or workers.
    Epoch(epoch::Args),

    /// Lab: generate meters, their readings and behaviour, and faults.
    Scenario(scenario::Args),
    /// Lab: play a scenario against real processes, and record it.
    Run(run::Args),
    /// Lab: judge the record of a run against each promise.
    Check(check::Args),
    /// Lab: prepare and observe a run on many machines.
    Lab(lab::Args),
    /// Lab: play a scenario's meters against a running lab committee.
    Fleet(fleet::Args),
    /// Lab: run the node's code in a simulated world, from a seed.
    Simulate(simulate::Args),
    /// A node that skews its clock or lies, as the faults.toml beside its configuration says.
    #[command(hide = true)]
    LabNode(lab_node::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Demo(args) => demo::run(args),
            Self::Meter(args) => meter::run(args),
            Self::Gateway(args) => gateway::run(args),
            Self::Totals(args) => totals::run(args),
            Self::Audit(args) => audit::run(args),
            Self::Export(args) => export::run(args),
            Self::History(args) => history::run(args),
            Self::Page(args) => page::run(args),
            Self::Ceremony(args) => ceremony::run(args),
            Self::Node(args) => node::run(args),
            Self::Status(args) => status::run(args),
            Self::Certificate(args) => certificate::run(args),
            Self::Token(args) => token::run(args),
            Self::Roster(args) => roster::run(args),
            Self::Epoch(args) => epoch::run(args),
            Self::Scenario(args) => scenario::run(args),
            Self::Run(args) => run::run(args),
            Self::Check(args) => check::run(args),
            Self::Lab(args) => lab::run(args),
            Self::Fleet(args) => fleet::run(args),
            Self::Simulate(args) => simulate::run(args),
            Self::LabNode(args) => lab_node::run(args),
        }
    }
}
