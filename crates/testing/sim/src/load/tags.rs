//! Tags that mislead as often as they do at full scale.
//!
//! A compact pass has for its tag the bits that its slot leaves over. A small city has longer tags, and fewer meters that
//! could fit one by chance, so its batches would never be misread.

use super::METERS;
use bytes::Bytes;
use gridsum_aggregator::message::Message;
use gridsum_node::peers::Envelope;
use gridsum_protocol::compact::{CompactBatch, Form};

/// Cuts the tags in a message, so that the wrong reports of this city fit as many as those of the whole deployment do.
pub(super) fn shorten(bytes: Bytes, scale: u64) -> Bytes {
    let bits = (METERS as u32).leading_zeros().saturating_sub(scale.ilog2());
    let cut = |compact: &mut CompactBatch| {
        let mask = u32::MAX >> bits;
        compact.passes.iter_mut().for_each(|pass| *pass &= compact.slot_mask | !mask);
        compact.slot_mask = mask;
    };
    let Ok(Envelope::Round(interval, mut message)) = Envelope::decode(&bytes) else { return bytes };
    match &mut message {
        Message::Compact(compact) => cut(compact),
        Message::Run { batches, .. } => {
            for form in batches {
                if let Form::Compact(compact) = form {
                    cut(compact);
                }
            }
        }
        _ => return bytes,
    }
    Envelope::Round(interval, message).encode()
}
