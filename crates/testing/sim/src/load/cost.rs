//! What a message between peers would cost at full scale.

use gridsum_aggregator::message::Message;
use gridsum_node::peers::Envelope;
use gridsum_protocol::compact::Form;
use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Batch, Body};

/// What a batch takes besides its entries.
const BATCH_BYTES: u64 = 120;
/// A compact pass, with its part of the parities.
const PASS_BYTES: f64 = 5.4;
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
        let other = |kind, scale| Self { kind, bytes: bytes.len() as u64 * scale, thread_us: 0 };
        let Ok(Envelope::Round(_, message)) = Envelope::decode(bytes) else { return other("other", 1) };
        match message {
            Message::Compact(compact) => Self::of_batches("lanes", [Form::Compact(compact)], scale),
            Message::Batches(whole) => Self::of_batches("lanes", whole.into_iter().map(Form::Whole), scale),
            Message::Run { batches, .. } => Self::of_batches("runs", batches, scale),
            Message::Ids { .. } => other("ids", scale),
            Message::Reports { .. } => other("reports", scale),
            Message::Fetch { .. } | Message::WantIds { .. } => other("other", scale),
            _ => other("other", 1),
        }
    }

    fn of_batches(kind: &'static str, forms: impl IntoIterator<Item = Form>, scale: u64) -> Self {
        let (mut bytes, mut thread_ns) = (0, 0);
        for form in forms {
            let (passes, scale) = match &form {
                Form::Compact(compact) => (compact.passes.len(), scale),
                // A liar that fills a batch in miniature could do no more at full scale.
                Form::Whole(_) if form.entries() == BATCH_ENTRIES_MAX => (0, 1),
                Form::Whole(Batch { body: Body::Attested { .. }, .. }) => (0, scale),
                Form::Whole(_) => (0, 1),
            };
            let variable = (form.bytes() - size_of::<u32>() * passes) as f64 + PASS_BYTES * passes as f64;
            bytes += BATCH_BYTES + (variable * scale as f64) as u64;
            thread_ns += BATCH_NS + form.entries() as u64 * scale * ENTRY_NS;
        }
        Self { kind, bytes, thread_us: thread_ns / 1000 }
    }
}
