//! `gridsum-meter request` and `gridsum-meter response`, between which any CoAP client can carry a reading.

use anyhow::{Context, ensure};
use gridsum_cli::Trust;
use gridsum_client::now_ms;
use gridsum_client::uplink::coap_url;
use gridsum_meter::Error;
use gridsum_meter::exchange::counter_at;
use gridsum_meter::home::{Home, HomeError};
use gridsum_protocol::answer::{Notice, Verdict};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::committee_chain::Handover;
use gridsum_protocol::datagram::{Credential, Request, Response, Subject, poll_digest};
use gridsum_protocol::label::Label;
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::{Interval, Operator, wire};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

#[derive(clap::Args)]
struct Reading {
    #[command(flatten)]
    folder: crate::Folder,
    #[command(flatten)]
    trust: Trust,
    /// The interval's number
    #[arg(long, value_name = "K")]
    interval: Interval,
    /// A file in which a head-end leaves handovers, which are followed first. It need not exist
    #[arg(long, value_name = "FILE")]
    handovers: Option<PathBuf>,
    #[command(flatten)]
    keeping: crate::Keeping,
}

impl Reading {
    fn open(&self) -> anyhow::Result<(Arc<Committee>, Home)> {
        let committee = self.trust.committee()?;
        let home = Home::open(&self.folder.dir, committee.into(), |it| it.keep_ms = self.keeping.keep_ms())?;
        // The clock may be wrong, so ages go by the uptime and the intervals.
        crate::daemon::age(&home)?;
        home.prune(0)?;
        if let Some(file) = &self.handovers {
            follow(&home, file)?;
        }
        Ok((home.peek(|meter| meter.committee_at(self.interval).clone()), home))
    }
}

/// Follows the handovers in a file, which has their encodings one after another. Those that the meter has no use for are
/// passed over, since one file serves a whole fleet, and a bad one must not hold up the reading.
fn follow(home: &Home, file: &Path) -> anyhow::Result<()> {
    let bytes = match std::fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        bytes => bytes.with_context(|| format!("cannot read {}", file.display()))?,
    };
    let rest = &mut &bytes[..];
    while !rest.is_empty() {
        let Ok(handover) = wire::take::<Handover>(rest) else {
            eprintln!("{} is damaged, or holds something else than handovers", file.display());
            break;
        };
        let epoch = handover.committee.terms.epoch;
        let is_predecessor = handover.adoption.summary.epoch == epoch;
        let followed =
            home.with(|meter| match (is_predecessor, i64::from(epoch) - i64::from(meter.epoch())) {
                (false, 1) => meter.adopt(handover),
                (true, -1) if meter.may_be_early() => meter.adopt_predecessor(now_ms(), handover),
                _ => Ok(()),
            });
        match followed {
            Err(HomeError::Meter(Error::Committee)) => {
                eprintln!("{}: the proof of epoch {epoch} does not verify", file.display());
            }
            followed => followed?,
        }
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct RequestArgs {
    #[command(flatten)]
    reading: Reading,
    /// The interval's net energy in Wh. Without it, the request is a poll about the reading that was signed before
    #[arg(long, allow_negative_numbers = true)]
    wh: Option<i64>,
    /// The operator that it is for, whose CoAP address is then printed. Without it, the request is for a gateway
    #[arg(long, value_name = "NUMBER")]
    operator: Option<u8>,
    /// Ask that operator to relay the report to the others, and to bring back the whole receipt
    #[arg(long, requires = "operator")]
    relay: bool,
    /// Where to write the payload
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub fn request(RequestArgs { reading, wh, operator, relay, out }: RequestArgs) -> anyhow::Result<ExitCode> {
    let ((committee, home), interval, now) = (reading.open()?, reading.interval, now_ms());
    let posted = home.with(|meter| {
        wh.map_or(Ok(()), |wh| meter.post(now, interval, wh))?;
        meter.report(interval)
    })?;
    let (parcel, is_poll) = (posted.parcel(), wh.is_none());
    let payload = match operator.map(Operator) {
        None if is_poll => Request::parcel_poll(&parcel.digest(), committee.threshold()),
        None => Request::parcel(&parcel),
        Some(operator) => {
            let worker = committee.worker(operator, committee.slice_of(parcel.meter()));
            let worker = worker.with_context(|| format!("the committee has no operator {operator}"))?;
            println!("{}", coap_url(&worker.url)?);
            let counter = counter_at(committee.schedule(), interval, now);
            let ticketed = if is_poll { poll_digest(interval, &parcel.id()) } else { parcel.id().into() };
            let (keys, threshold) = (&posted.ticket_keys, committee.threshold());
            let credential =
                Credential { counter, ticket: keys[operator.index()].ticket(&ticketed, counter) };
            match (relay, is_poll) {
                (true, true) => Request::relay_poll((&parcel).into(), keys, operator, counter, threshold),
                (true, false) => Request::envelope(&parcel, keys, operator, counter),
                (false, true) => Request::poll(credential, Subject::from(&parcel)),
                (false, false) => Request::report(credential, parcel.report()),
            }
        }
    };
    std::fs::write(&out, payload).with_context(|| format!("cannot write {}", out.display()))?;
    Ok(ExitCode::SUCCESS)
}

#[derive(clap::Args)]
pub struct ResponseArgs {
    #[command(flatten)]
    reading: Reading,
    /// Files that each hold the payload of one response
    #[arg(required = true)]
    files: Vec<PathBuf>,
}

pub fn response(ResponseArgs { reading, files }: ResponseArgs) -> anyhow::Result<ExitCode> {
    let (committee, home) = reading.open()?;
    let subject @ Subject { interval, meter, .. } =
        Subject::from(&home.with(|meter| meter.report(reading.interval))?.report);
    let mut receipt = Receipt::new(committee.terms().epoch, subject, Vec::new());
    for file in &files {
        match verify(file, &committee, subject) {
            Ok(verified) => {
                for (operator, verdict) in verified.verdicts() {
                    println!("{}: {}, signed by operator {operator}", file.display(), name(verdict));
                }
                receipt.placements.extend(verified.placements);
                receipt.short = receipt.short.or(verified.short);
            }
            Err(error) => println!("{}: {error:#}", file.display()),
        }
    }
    let Ok(verdict) = receipt.verify(&committee) else {
        if receipt.verdicts().next().is_none() && is_of_wrong_class(&files, &committee) {
            home.follow_class(interval, false)?;
        }
        println!(
            "meter {}, interval {interval}: none (too few verdicts so far). It stays in the outbox.",
            Label(meter)
        );
        return Ok(3.into());
    };
    home.keep(now_ms(), &receipt)?;
    let path = home.receipt_path(interval);
    println!("meter {}, interval {interval}: {}. Receipt: {}", Label(meter), name(verdict), path.display());
    Ok(u8::from(verdict != Verdict::Saved).into())
}

/// Whether a gateway says so, or `f + 1` operators do. Nothing proves it, but whoever carries the responses could keep the
/// meter out in any case.
fn is_of_wrong_class(files: &[PathBuf], committee: &Committee) -> bool {
    let responses =
        Vec::from_iter(files.iter().filter_map(|it| wire::decode_datagram(&std::fs::read(it).ok()?).ok()));
    let is_refusal = |it: &&Response| {
        matches!(
            it,
            Response::Notice { notice: Notice::WrongClass, .. }
                | Response::Hint { notice: Notice::WrongClass, .. }
        )
    };
    matches!(responses[..], [Response::Hint { notice: Notice::WrongClass, .. }])
        || responses.iter().filter(is_refusal).count() >= committee.threshold().witnesses()
}

/// The signed verdicts in a response. Which operator it is from shows in whose key it verifies under.
fn verify(file: &Path, committee: &Committee, subject: Subject) -> anyhow::Result<Receipt> {
    let mut found = Receipt::new(committee.terms().epoch, subject, Vec::new());
    match wire::decode_datagram(&std::fs::read(file)?)? {
        Response::Verdict(it) => {
            found.placements.extend(committee.threshold().operators().map(|by| it.clone().into_placement(by)))
        }
        Response::Receipt(receipt) => found.placements = receipt.placements,
        Response::ShortReceipt(short) => found.short = Some(short),
        Response::Billing(_) => anyhow::bail!("it is about billing, and not about a report"),
        Response::Notice { notice: Notice::WrongEpoch, .. }
        | Response::Hint { notice: Notice::WrongEpoch, .. } => {
            anyhow::bail!(
                "no verdict: the report is for another epoch; give --handovers, and make the request again"
            )
        }
        Response::Notice { notice, wait_ms, .. } | Response::Hint { notice, wait_ms } => {
            anyhow::bail!("no verdict: {notice} (wait {wait_ms} ms)")
        }
        Response::Note(_) | Response::Holders(_) | Response::Custody(_) => {
            anyhow::bail!("no verdict: it is a note; a relay poll brings the receipt")
        }
        Response::Times(_) | Response::FreshTimes(_) | Response::JoinedTimes(_) => {
            anyhow::bail!("no verdict: it tells the time")
        }
        Response::Piece { .. } => anyhow::bail!("no verdict: it is a piece of a handover"),
    }
    found.placements.retain(|placement| placement.verify(committee, subject).is_ok());
    found.short.take_if(|short| short.verify(committee, subject).is_err());
    ensure!(found.verdicts().next().is_some(), "no operator of this committee signed it for this report");
    Ok(found)
}

fn name(verdict: Verdict) -> &'static str {
    crate::explain(verdict).0
}
