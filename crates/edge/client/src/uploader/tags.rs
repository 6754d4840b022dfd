//! The operators' word that they hold a report, which a gateway passes on to its meter.

use gridsum_protocol::note::UploadTag;
use gridsum_protocol::{Operator, Threshold};
use parking_lot::Mutex;
use std::sync::Arc;

/// The tags that have come for one report. Clones share them.
#[derive(Clone, Default)]
pub struct UploadTags(Arc<Mutex<Vec<UploadTag>>>);

impl UploadTags {
    /// Puts in an operator's tag.
    pub fn set(&self, threshold: Threshold, operator: Operator, tag: UploadTag) {
        let mut tags = self.0.lock();
        tags.resize(threshold.size(), UploadTag::default());
        tags[operator.index()] = tag;
    }

    /// For each operator in turn, its tag or else zeros. It is empty while they are too few to convince the meter.
    pub fn if_enough(&self) -> Vec<UploadTag> {
        let tags = self.0.lock();
        let count = tags.iter().filter(|tag| **tag != UploadTag::default()).count();
        let are_enough = Threshold::new(tags.len()).is_ok_and(|it| count >= it.witnesses());
        if are_enough { tags.clone() } else { Vec::new() }
    }
}
