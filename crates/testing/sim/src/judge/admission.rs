//! What workers do with datagrams, and with copies that their meters never signed.

use super::wire::own_batches;
use super::{Judge, Rule};
use crate::log;
use crate::meters::Origin;
use gridsum_aggregator::message::Message;
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::coap;
use gridsum_protocol::compact::Form;
use gridsum_protocol::datagram::Response;
use gridsum_protocol::lane::{Batch, Body};
use gridsum_protocol::report::Report;
use gridsum_protocol::{Operator, ReportId};

impl Judge {
    /// Takes a response as it leaves a host, since a verdict binds whether or not it arrives.
    pub fn hear_datagram(&self, host: usize, to: Origin, bytes: &[u8]) {
        let operator = self.plan.hosts[host].operator;
        if bytes.len() > to.request_bytes {
            let detail = format!("it answered {} bytes with {}", to.request_bytes, bytes.len());
            self.blame(operator, Rule::Answer, detail);
        }
        match coap::read_response(bytes) {
            Some((_, Response::Verdict(signed))) => {
                self.hear(operator, to.pick.interval, to.pick, signed.verdict)
            }
            Some((_, Response::Receipt(receipt))) => {
                log::count("relays.receipts", 1);
                receipt
                    .verdicts()
                    .for_each(|(by, verdict)| self.hear(by, to.pick.interval, to.pick, verdict));
            }
            Some((_, Response::ShortReceipt(short))) => {
                log::count("relays.receipts", 1);
                for ack in short.acks {
                    self.hear(ack.operator, to.pick.interval, to.pick, Verdict::Saved);
                }
            }
            Some((_, Response::Note(note))) => {
                log::count("relays.notes", 1);
                let signed = &self.stock.report(to.pick).signed;
                for (by, key) in self.plan.threshold.operators().zip(signed.keys.iter()) {
                    if note.tag(by) == Some(key.saved_tag(&signed.parcel.id())) {
                        self.hear(by, to.pick.interval, to.pick, Verdict::Saved);
                    }
                }
            }
            Some((_, Response::Notice { .. })) => log::count("datagrams.notices", 1),
            _ => log::count("datagrams.hints", 1),
        }
    }

    /// An operator that follows the protocol neither serves an unsigned copy nor names one in its lane.
    ///
    /// Short batches name no pass, but a pass of an unsigned copy cannot settle, or else shows on the list.
    pub(super) fn require_signed(&self, operator: Operator, message: &Message) {
        let (deed, ids): (_, Vec<ReportId>) = match message {
            Message::Reports { reports, .. } => (
                "served",
                reports.iter().filter_map(|bytes| Some(Report::decode(bytes.clone()).ok()?.id())).collect(),
            ),
            _ => {
                let entries = own_batches(operator, message).flat_map(|form| match form {
                    Form::Whole(Batch { body: Body::Attested { passes, fails }, .. }) => {
                        [passes, fails].concat()
                    }
                    Form::Whole(_) => Vec::new(),
                    Form::Compact(compact) => compact.fails,
                });
                ("judged", entries.map(|entry| entry.id).collect())
            }
        };
        if let Some(pick) = ids.iter().find_map(|id| self.unsigned.get(id)) {
            self.fail(Rule::Unsigned, format!("operator {operator} {deed} {pick:?}"));
        }
    }
}
