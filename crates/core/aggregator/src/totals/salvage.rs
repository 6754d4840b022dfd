//! Finding a slice's list by the published totals, when no peer supplies the decision.
//!
//! Leads may countersign without their workers, so totals can be published while one honest worker alone has a slice's
//! decision. But `f + 1` honest workers have voted for it, and each has the proposal and all that it reaches on disk. The
//! totals name the list, and so show which of a voter's proposals gives it.

use super::draft::Draft;
use crate::agreement::Agreement;
use crate::lanes::Lanes;
use crate::sync::Backfill;
use crate::{Key, Seat, Table};
use gridsum_protocol::ProposalDigest;
use gridsum_protocol::lane::{Batch, Proposal};
use gridsum_protocol::totals::Publication;
use std::collections::BTreeMap;
use std::sync::Arc;

pub(crate) struct Salvage {
    totals: Arc<Publication>,
    /// Whether each proposal that has been tried gives their list.
    tried: BTreeMap<ProposalDigest, bool>,
}

impl Salvage {
    pub fn new(totals: Arc<Publication>) -> Self {
        Self { totals, tried: BTreeMap::new() }
    }

    /// A proposal at hand that gives the published list.
    pub fn find<'a>(
        &mut self,
        (agreement, backfill): (&'a Agreement, &Backfill),
        seat: &Seat,
        lanes: &Lanes,
        table: &mut Table,
    ) -> Option<&'a Proposal> {
        let mut gives_the_list = |proposal: &Proposal| {
            let passers =
                lanes.passers_for_list(proposal.seals.iter().flat_map(Batch::sealed_heads).copied(), table);
            let certified = |key: Key| passers[key.0 as usize].len() >= seat.threshold().quorum();
            Draft::preview(&seat.roster, table, certified).matches(&self.totals, seat.me.slice)
        };
        let mut resolved =
            agreement.digests().filter_map(|it| Some((it, agreement.resolved(&it, backfill)?)));
        let found =
            resolved.find(|(digest, it)| *self.tried.entry(*digest).or_insert_with(|| gives_the_list(it)));
        found.map(|(_, proposal)| proposal)
    }
}
