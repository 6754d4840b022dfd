//! Keeps a round's cell at the anchor level with its disk, and opens the [`Gate`] as far as the anchor has answered.

use super::gate::Gate;
use crate::Runtime;
use crate::recovery::tail::TailKey;
use crate::storage::StoreError;
use crate::worker::services::Services;
use gridsum_aggregator::Anchored;
use gridsum_anchor::{Client, Refusal, Stamp, Start, StoreId, Topic};
use gridsum_protocol::{Interval, wire};
use parking_lot::Mutex;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::oneshot;

/// How often a cell that has not changed is written again, so that an anchor that has lost it is filled.
const IDLE: Duration = Duration::from_secs(10);
/// A first write that takes longer is repeated at once, since its answer may not show when the anchor started.
const PROMPT_MS: u64 = 1_000;

/// When the anchor seems to have started, by its first answer to a round's writes and by its latest.
///
/// An answer that is read late looks like a resumed anchor's. But each write names the one before, so an anchor that is
/// whole at any of them was whole at the first, when it found nothing forgotten.
pub(crate) type Starts = Mutex<Option<[Start; 2]>>;

/// The error with which a round ends if its anchor says no.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Refused {
    #[error("its anchor knows more than its disk: the machine was restored, or a copy of it has run")]
    Ahead,
    #[error("its anchor refuses it: {0}")]
    Write(Refusal),
}

/// On what ground a round first writes its cell.
pub(crate) enum Ground {
    /// Its disk accounts for what the cell holds.
    Disk,
    /// Its operator has accepted the risk of whatever it has forgotten.
    Rejoined,
    /// It has followed the heads that the cell held at this stamp. The writer says when.
    Followed(Stamp, oneshot::Receiver<()>),
}

pub(crate) struct CellWriter<E: Runtime> {
    pub services: Arc<Services<E>>,
    pub client: Client,
    pub interval: Interval,
    pub gate: Arc<Gate>,
    pub key: TailKey,
    pub starts: Arc<Starts>,
    /// The store that took the round's first write, and so found nothing forgotten.
    pub store: Arc<OnceLock<StoreId>>,
    /// Whether the worker has written enough before this round that an anchor cannot be blank.
    pub has_history: bool,
}

impl<E: Runtime> CellWriter<E> {
    /// Ends only if the interval must be sat out, or the record cannot be written.
    pub async fn run(self, context: E, ground: Ground) -> anyhow::Result<()> {
        let (services, topic) = (&self.services, Topic::Interval(self.interval));
        let has_rejoined = matches!(ground, Ground::Rejoined);
        let mut is_recovering = matches!(ground, Ground::Followed(..));
        let mut from = match ground {
            Ground::Disk => self.read(self.has_history).await?,
            Ground::Rejoined => self.client.read(topic).await.cell.stamp(),
            Ground::Followed(stamp, followed) => match followed.await {
                Ok(()) => stamp,
                Err(_) => return Ok(()),
            },
        };
        let (mut is_chained, mut idle) = (true, IDLE);
        loop {
            tokio::select! {
                biased;
                () = self.gate.changed() => {}
                () = context.sleep(std::mem::replace(&mut idle, IDLE)) => {}
            }
            let ((mark, cell, parcel), began_ms) = (self.gate.cell(), services.monotonic_ms());
            let (content, floor) = (wire::encode_versioned(&cell), services.participation.floor());
            from = match self
                .client
                .write_with_tail(topic, from, content, floor, self.key.seal(&parcel))
                .await
            {
                Ok(written) => {
                    let took_ms = services.monotonic_ms().saturating_sub(began_ms);
                    services.outbox.disk.note_anchor(took_ms);
                    if self.store.get().is_none() && took_ms > PROMPT_MS {
                        idle = Duration::ZERO;
                    }
                    is_chained &= *self.store.get_or_init(|| written.about.store) == written.about.store
                        && !written.was_behind;
                    if is_chained {
                        let start = written.about.start(services.now());
                        self.starts.lock().get_or_insert([start; 2])[1] = start;
                    }
                    if std::mem::take(&mut is_recovering) {
                        self.end_recovery(&cell).await?;
                    }
                    self.gate.open_to(mark);
                    self.gate.note_taken(parcel);
                    written.stamp
                }
                // That may be the last write of a process that has since died, which this disk accounts for. A clone's
                // it never will, so two clones do not take turns. Or the anchor has an old disk, and is filled at once.
                Err(Refusal::Changed) => {
                    let held = self.read(false).await?;
                    if held.version < from.version {
                        (is_chained, idle) = (false, Duration::ZERO);
                    }
                    held
                }
                // No write can lower a floor, and the interval would otherwise hold up all later ones for good.
                Err(Refusal::BelowFloor) if has_rejoined => {
                    self.gate.open_to(mark);
                    self.gate.note_taken(parcel);
                    from
                }
                Err(refusal) => return Err(Refused::Write(refusal).into()),
            };
        }
    }

    /// Makes the recovered log the record's own. Until the anchor has taken it, a restart or a refusal must begin the recovery again.
    async fn end_recovery(&self, cell: &Anchored) -> Result<(), StoreError> {
        let record = &self.services.participation;
        record.adopt_log(self.interval, cell.votes.iter().map(|vote| vote.id).collect()).await?;
        record.note(self.interval, cell.entries, 0).await?;
        self.services.anchor.end_lapse(self.interval);
        Ok(())
    }

    /// The stamp of the cell, if the disk accounts for it. An answer may be stale, and then the write from it is refused.
    async fn read(&self, expects_history: bool) -> Result<Stamp, Refused> {
        let read = self.client.read(Topic::Interval(self.interval)).await;
        if read.cell.version == 0 {
            if expects_history && read.floor == 0 && self.lacks_last_finished().await {
                self.client.note_behind();
            }
        } else if !wire::decode_versioned(&read.cell.content).is_ok_and(|cell| self.gate.take_over(&cell)) {
            self.client.note_ahead();
            return Err(Refused::Ahead);
        }
        Ok(read.cell.stamp())
    }

    /// Whether the anchor has nothing of the interval before the record's floor. Its own floor only follows with a later write.
    async fn lacks_last_finished(&self) -> bool {
        let read =
            self.client.read(Topic::Interval(self.services.participation.floor().saturating_sub(1))).await;
        read.cell.version == 0 && read.floor == 0
    }
}
