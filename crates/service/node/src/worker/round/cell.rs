//! Keeps a round's cell at the anchor level with its disk, and opens the [`Gate`] as far as the anchor has answered.

use crate::Runtime;
use crate::gate::Gate;
use crate::worker::Services;
use gridsum_anchor::{Client, Refusal, Stamp, Start, Topic};
use gridsum_protocol::{Interval, wire};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::oneshot;

/// How often a cell that has not changed is written again, so that an anchor that has lost it is filled.
const IDLE: Duration = Duration::from_secs(10);

/// The error with which a round ends if its anchor says no.
#[derive(Debug, thiserror::Error)]
pub(in crate::worker) enum Refused {
    #[error("its anchor knows more than its disk: the machine was restored, or a copy of it has run")]
    Ahead,
    #[error("its anchor refuses it: {0}")]
    Write(Refusal),
}

/// On what ground a round first writes its cell.
pub(in crate::worker) enum Ground {
    /// Its disk accounts for what the cell holds.
    Disk,
    /// Its operator has accepted the risk of whatever it has forgotten.
    Rejoined,
    /// It has followed the heads that the cell held at this stamp. The writer says when.
    Followed(Stamp, oneshot::Receiver<()>),
}

pub(in crate::worker) struct CellWriter<E: Runtime> {
    pub services: Arc<Services<E>>,
    pub client: Client,
    pub interval: Interval,
    pub gate: Arc<Gate>,
    /// The start of the anchor that took the first write, and so found nothing forgotten.
    pub start: Arc<OnceLock<Start>>,
    /// Whether the worker has written enough before this round that an anchor cannot be blank.
    pub has_history: bool,
}

impl<E: Runtime> CellWriter<E> {
    /// Ends only if the interval must be sat out.
    pub async fn run(self, context: E, ground: Ground) -> Result<(), Refused> {
        let (services, topic) = (&self.services, Topic::Interval(self.interval));
        let has_rejoined = matches!(ground, Ground::Rejoined);
        let mut from = match ground {
            Ground::Disk => self.read(self.has_history).await?,
            Ground::Rejoined => self.client.read(topic).await.cell.stamp(),
            Ground::Followed(stamp, followed) => match followed.await {
                Ok(()) => stamp,
                Err(_) => return Ok(()),
            },
        };
        loop {
            tokio::select! {
                biased;
                () = self.gate.changed() => {}
                () = context.sleep(IDLE) => {}
            }
            let ((mark, cell), began_ms) = (self.gate.cell(), services.monotonic_ms());
            let content = wire::encode_versioned(&cell);
            from = match self.client.write(topic, from, content, services.participation.floor()).await {
                Ok(written) => {
                    services.outbox.disk.note_anchor(services.monotonic_ms().saturating_sub(began_ms));
                    self.start.get_or_init(|| written.about.start(services.now()));
                    self.gate.open_to(mark);
                    written.stamp
                }
                // That may be the last write of a process that has since died, which this disk accounts for. A clone's
                // it never will, so two clones do not take turns.
                Err(Refusal::Changed) => self.read(false).await?,
                // No write can lower a floor, and the interval would otherwise hold up all later ones for good.
                Err(Refusal::BelowFloor) if has_rejoined => {
                    self.gate.open_to(mark);
                    from
                }
                Err(refusal) => return Err(Refused::Write(refusal)),
            };
        }
    }

    /// The stamp of the cell, if the disk accounts for it. An answer may be stale, and then the write from it is refused.
    async fn read(&self, expects_history: bool) -> Result<Stamp, Refused> {
        let read = self.client.read(Topic::Interval(self.interval)).await;
        if read.cell.version == 0 {
            if expects_history && read.floor == 0 {
                self.client.note_behind();
            }
        } else if !wire::decode_versioned(&read.cell.content).is_ok_and(|cell| self.gate.take_over(&cell)) {
            self.client.note_ahead();
            return Err(Refused::Ahead);
        }
        Ok(read.cell.stamp())
    }
}
