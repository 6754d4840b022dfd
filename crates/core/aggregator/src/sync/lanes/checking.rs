//! Checking long batches on other threads: putting their ids back, hashing them and verifying their signatures.
//!
//! This only spares the round's thread, and decides nothing. A batch that a job cannot check, or that waits too long for a core,
//! is checked by the round like any other. So are all from the cutoff on, when a queue for the cores would delay the totals.

use super::LaneContext;
use super::waiting::WaitingBatches;
use crate::lanes::CheckedBatch;
use crate::message::RUN_BATCHES_MAX;
use crate::reports::FirstIds;
use crate::{Context, Table, Uptime};
use gridsum_protocol::Operator;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::compact::Form;
use gridsum_protocol::lane::{Head, Scope};
use std::collections::VecDeque;

/// How far one author's waiting batches have been checked. A lane has one job at a time.
#[derive(Default)]
pub(super) struct Checking {
    job: JobState,
    /// What the last job has checked, oldest first.
    checked: VecDeque<CheckedBatch>,
    /// The batches before this position have been in a job, and get no second one.
    tried: u32,
}

/// Each time is when the lane began to wait.
#[derive(Clone, Copy, Default)]
enum JobState {
    #[default]
    None,
    Due(Uptime),
    Running(Uptime),
}

impl Checking {
    /// The checked batch that extends this head, if there is one.
    pub fn take(&mut self, head: Head) -> Option<CheckedBatch> {
        std::iter::from_fn(|| self.checked.pop_front()).find(|batch| batch.previous() == head)
    }

    /// Whether the lane's next batch is left to a job for now.
    pub fn leaves_to_job(&mut self, form: &Form, lx: &LaneContext) -> bool {
        if !lx.state.is_admitting {
            return false;
        }
        match self.job {
            JobState::Due(since) | JobState::Running(since) => lx.cx.now() < since + lx.cx.tuning.status_ms,
            JobState::None if form.entries() >= lx.cx.tuning.long_entries && form.place().1 >= self.tried => {
                self.job = JobState::Due(lx.cx.now());
                true
            }
            JobState::None => false,
        }
    }

    /// The job that is due, if any. It takes as many batches as could be followed at once.
    pub fn next_job(
        &mut self,
        (author, head): (Operator, Head),
        waiting: &WaitingBatches,
        table: &Table,
        cx: &Context,
    ) -> Option<BatchChecks> {
        let JobState::Due(since) = self.job else { return None };
        let (mut forms, mut entries) = (Vec::new(), 0);
        while entries < cx.tuning.lead_entries as usize
            && forms.len() < RUN_BATCHES_MAX
            && let Some(form) = waiting.get(head.batches + forms.len() as u32)
        {
            entries += form.entries();
            forms.push(form.clone());
        }
        self.tried = head.batches + forms.len() as u32;
        self.job = if forms.is_empty() { JobState::None } else { JobState::Running(since) };
        let (ids, meters, slots) = (table.first_ids().clone(), table.meters(), table.slots());
        (!forms.is_empty()).then_some(BatchChecks {
            scope: cx.scope,
            author,
            head,
            forms,
            ids,
            meters,
            slots,
            afar: table.afar(),
        })
    }

    pub fn finish(&mut self, checked: Vec<CheckedBatch>) {
        (self.job, self.checked) = (JobState::None, checked.into());
    }
}

/// Batches that should extend a lane from `head`, one after another.
pub(crate) struct BatchChecks {
    scope: Scope,
    pub author: Operator,
    head: Head,
    forms: Vec<Form>,
    ids: FirstIds,
    meters: usize,
    slots: usize,
    afar: usize,
}

impl BatchChecks {
    /// Checks them, up to the first that lacks an id or is wrong in any way.
    pub fn run(&self, committee: &Committee) -> Vec<CheckedBatch> {
        let mut head = self.head;
        let check = |form: &Form| {
            if let Form::Compact(compact) = form {
                self.ids.prefetch(compact.slots());
            }
            let batch = form
                .reconstruct(|slot| self.ids.get(slot).into_iter())
                .filter(|it| it.gaps.is_empty())?
                .batch;
            if (batch.author, batch.previous) != (self.author, head)
                || !batch.is_well_formed_for(committee.threshold(), self.meters, self.slots, self.afar)
            {
                return None;
            }
            head = batch.head(&self.scope);
            committee.signed_by(batch.author, &head.digest, &batch.signature).then_some(())?;
            CheckedBatch::new(head, &batch, |entry| self.ids.get(entry.slot) == Some(entry.id))
        };
        self.forms.iter().map_while(check).collect()
    }
}
