//! What a message between peers would cost at full scale.

use gridsum_aggregator::message::Message;
use gridsum_node::net::Envelope;
use gridsum_protocol::lane::BATCH_ENTRIES_MAX;

/// So much of a message is headers and signatures, which do not grow with the meters.
const FIXED_BYTES: u64 = 320;
/// The same for each further batch in it.
const BATCH_BYTES: u64 = 120;
/// What the round's thread takes to check a batch's signature, and for each of its entries.
const BATCH_NS: u64 = 60_000;
const ENTRY_NS: u64 = 200;

pub(super) struct Cost {
    pub kind: &'static str,
    pub bytes: u64,
    pub thread_us: u64,
}

impl Cost {
    pub fn of(bytes: &[u8], scale: u64) -> Self {
        let (kind, entries) = match Envelope::decode(bytes) {
            Ok(Envelope::Round(_, Message::Compact(compact))) => ("lanes", vec![compact.passes.len()]),
            Ok(Envelope::Round(_, Message::Batches(batches))) => {
                ("runs", batches.iter().map(|batch| batch.body.entries()).collect())
            }
            Ok(Envelope::Round(_, Message::Ids { .. })) => ("ids", Vec::new()),
            Ok(Envelope::Round(_, Message::Reports { .. })) => ("reports", Vec::new()),
            Ok(Envelope::Round(_, Message::Fetch { .. } | Message::WantIds { .. })) => ("other", Vec::new()),
            _ => return Self { kind: "other", bytes: bytes.len() as u64, thread_us: 0 },
        };
        // A liar that fills a batch in miniature could do no more at full scale.
        let scale = if entries.contains(&BATCH_ENTRIES_MAX) { 1 } else { scale };
        let (length, batches) = (bytes.len() as u64, entries.len() as u64);
        let fixed = length.min(if kind == "lanes" { FIXED_BYTES } else { 16 + BATCH_BYTES * batches });
        let thread_ns = batches * BATCH_NS + entries.iter().sum::<usize>() as u64 * scale * ENTRY_NS;
        Self { kind, bytes: fixed + (length - fixed) * scale, thread_us: thread_ns / 1000 }
    }
}
