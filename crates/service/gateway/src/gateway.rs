//! Admits a parcel and forwards it, whether it came in a datagram or over HTTP.

use crate::billing::Billing;
use crate::metrics::{Event, Metrics};
use crate::quotas::{QuotaKey, Quotas};
use crate::vetting::Vetting;
use crate::{Limits, ParcelFile, Uploaders};
use gridsum_client::{SignedTimes, UploadTags, Uploader, now_ms};
use gridsum_http::Counts;
use gridsum_protocol::answer::{Notice, Verdict};
use gridsum_protocol::datagram::HOLD_MS;
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::signed_time::{Challenge, FreshTimes, SignedTime};
use gridsum_protocol::status::GatewayStatus;
use gridsum_protocol::{Interval, MeterId, ReportId};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

/// How soon a parcel from the file is tried again, since its meter will not.
const RESUME_PAUSE: Duration = Duration::from_secs(1);
/// How often a request for the time looks whether the operators have answered.
const TIME_TICK: Duration = Duration::from_millis(20);

pub(crate) struct Gateway {
    pub uploaders: Uploaders,
    pub billing: Billing,
    pub limits: Limits,
    pub parcel_file: Option<Arc<ParcelFile>>,
    pub callers: Arc<Counts>,
    pub metrics: Arc<Metrics>,
    pub stopping: AtomicBool,
    quotas: Mutex<Quotas>,
    vetting: Vetting,
    /// For each meter, its last report whose signature the operators found bad. Its meter takes that for a hint and sends
    /// it again, and after the totals the list would call it late. Only an enrolled meter can get a place here.
    forged: Mutex<HashMap<MeterId, ReportId>>,
}

/// A callback for a parcel's result: its receipt, a refusal, or [`Notice::Missing`] if the uploader has given up.
pub(crate) trait OnResult: FnOnce(Result<Receipt, Notice>) + Send + 'static {}

impl<F: FnOnce(Result<Receipt, Notice>) + Send + 'static> OnResult for F {}

impl Gateway {
    pub fn new(
        uploaders: Uploaders,
        billing: Billing,
        limits: Limits,
        parcel_file: Option<ParcelFile>,
        callers: Arc<Counts>,
    ) -> Self {
        let (metrics, stopping, forged) = Default::default();
        let (quotas, vetting) = (Mutex::new(Quotas::new(Instant::now())), Vetting::new());
        Self {
            uploaders,
            billing,
            limits,
            parcel_file: parcel_file.map(Arc::new),
            callers,
            metrics,
            stopping,
            quotas,
            vetting,
            forged,
        }
    }

    /// Starts to forward a parcel, or says why not. Forwarding goes on even if the meter stops listening.
    pub fn relay(
        self: &Arc<Self>,
        parcel: Parcel,
        tags: Option<UploadTags>,
        then: impl OnResult,
    ) -> Result<(), Notice> {
        let started = self.admit(&parcel).and_then(|(uploader, quota_key)| {
            if !self.quotas.lock().take_unvetted() {
                return self.vet(uploader, parcel, quota_key, tags, then);
            }
            uploader.make_room(parcel.interval()).or(Err(Notice::Busy))?;
            self.forward(&uploader, parcel, Some(quota_key), tags, then);
            Ok(())
        });
        started.map_err(|notice| self.turn_away(notice))
    }

    /// Takes up the parcels that an earlier process has left. Their meters ask for the receipts.
    ///
    /// Each is pursued for as long as any report can be on time, since no operator may be there to correct the clock.
    pub fn resume(self: &Arc<Self>) {
        let Some(file) = &self.parcel_file else { return };
        for parcel in file.left_over() {
            let (gateway, tags) = (self.clone(), UploadTags::default());
            let kept = file.keep(&parcel, &tags);
            let schedule =
                *self.uploaders.follower.committee_chain().committee_at(parcel.interval()).schedule();
            let end = Instant::now() + Duration::from_millis(Schedule::EARLY_MS + schedule.cutoff_ms);
            tokio::spawn(async move {
                while Instant::now() < end {
                    let (reply, result) = tokio::sync::oneshot::channel();
                    let _ = gateway.relay(parcel.clone(), Some(tags.clone()), |it| drop(reply.send(it)));
                    if !result.await.unwrap_or(Err(Notice::Busy)).is_err_and(Notice::is_transient) {
                        break;
                    }
                    tokio::time::sleep(RESUME_PAUSE).await;
                }
                drop(kept);
            });
        }
    }

    /// It is zero for an interval that has not opened. A fast clock lets such parcels in, and no receipt must wait for them.
    pub fn until_cutoff(&self, interval: Interval) -> Duration {
        let schedule = *self.uploaders.follower.committee_chain().committee_at(interval).schedule();
        let now = self.uploaders.correct_time(now_ms());
        let is_open = schedule.last_opened(now) >= Some(interval);
        Duration::from_millis(if is_open { schedule.cutoff(interval).saturating_sub(now) } else { 0 })
    }

    /// The times of the committee that is in charge of the newest interval, which is the one that meters ask.
    pub fn signed_times(&self) -> Option<SignedTimes> {
        Some(self.uploaders.to(&self.uploaders.committee_in_charge()).ok()?.signed_times())
    }

    /// Those of the announced committee, without which no meter deals to it. They go after the others.
    pub fn successors_times(&self) -> Option<SignedTimes> {
        let chain = self.uploaders.follower.committee_chain();
        Some(self.uploaders.to(chain.announced()?.1).ok()?.signed_times())
    }

    /// Both committees' times, for which it waits as long as a datagram would.
    pub async fn await_times(&self) -> Option<(Vec<SignedTime>, Vec<SignedTime>)> {
        let end = Instant::now() + Duration::from_millis(HOLD_MS);
        loop {
            let (times, successors) = (self.signed_times()?, self.successors_times());
            if times.is_fresh || Instant::now() >= end {
                return Some((times.latest, successors.map(|it| it.latest).unwrap_or_default()));
            }
            tokio::time::sleep(TIME_TICK).await;
        }
    }

    /// Has a meter's nonce signed with the time, in an answer of at most `room` bytes. `reply` is dropped if it is turned away.
    pub fn fresh_times(
        &self,
        Challenge { epoch, nonce }: Challenge,
        room: usize,
        reply: impl FnOnce(FreshTimes) + Send + 'static,
    ) {
        let chain = self.uploaders.follower.committee_chain();
        let named = [chain.newest()]
            .into_iter()
            .chain(chain.announced().map(|it| it.1))
            .find(|it| it.terms().epoch == epoch);
        let committee = named.cloned().unwrap_or_else(|| self.uploaders.committee_in_charge());
        if let Ok(uploader) = self.uploaders.to(&committee) {
            uploader.fresh_times(nonce, room, reply);
        }
    }

    pub fn status(&self) -> GatewayStatus {
        let uploader = self.uploaders.in_use();
        GatewayStatus {
            version: env!("CARGO_PKG_VERSION").into(),
            now_ms: now_ms(),
            unreachable: uploader.iter().flat_map(Uploader::troubles).map(|(operator, _)| operator).collect(),
            congested: uploader.as_ref().is_some_and(Uploader::is_congested),
            dropped: self.callers.dropped(),
            certificate_expires_ms: self.callers.certificate_expiry(),
        }
    }

    /// Checks a parcel's epoch and interval, and returns the uploader for it and the quota that it counts against.
    fn admit(&self, parcel: &Parcel) -> Result<(Uploader, QuotaKey), Notice> {
        let (chain, interval, epoch) =
            (self.uploaders.follower.committee_chain(), parcel.interval(), parcel.epoch());
        let mut committees = [chain.committee_at(interval)].into_iter().chain(chain.successor_at(interval));
        let committee = committees.find(|it| it.terms().epoch == epoch).ok_or(Notice::WrongEpoch)?;
        let (uploader, schedule) =
            (self.uploaders.to(committee).or(Err(Notice::Busy))?, *committee.schedule());
        if self.forged.lock().get(&parcel.meter()) == Some(&parcel.id()) {
            return Err(Notice::BadSignature);
        }
        // After a step of the clock, a parcel is too early or too old only if it is so both with the step and without.
        let (earliest, latest) = gridsum_os::clock::plausible_ms().into_inner();
        let (earliest, latest) =
            (self.uploaders.correct_time(earliest), latest.max(self.uploaders.correct_time(latest)));
        let Some(newest) = schedule.last_opened(latest).filter(|newest| interval <= *newest) else {
            // It may be this clock that is behind. If so, that is known when the meter tries again.
            self.uploaders.ask_time();
            return Err(Notice::Future);
        };
        let is_old = Some(interval) < schedule.last_opened(earliest) && earliest > schedule.cutoff(interval);
        let mut quotas = self.quotas.lock();
        quotas.renew(Instant::now(), [schedule.last_opened(earliest).unwrap_or(0), newest]);
        if is_old && !quotas.take_old() {
            return Err(Notice::Busy);
        }
        Ok((uploader, QuotaKey { meter: parcel.meter(), epoch, interval: (!is_old).then_some(interval) }))
    }

    fn vet(
        self: &Arc<Self>,
        uploader: Uploader,
        parcel: Parcel,
        quota_key: QuotaKey,
        tags: Option<UploadTags>,
        then: impl OnResult,
    ) -> Result<(), Notice> {
        let (gateway, onward) = (self.clone(), uploader.clone());
        let go_on = move |vetted: Result<Parcel, Notice>| match vetted {
            Ok(parcel) if gateway.has_place(&onward, parcel.interval(), quota_key) => {
                gateway.forward(&onward, parcel, None, tags, then)
            }
            other => then(Err(gateway.turn_away(other.err().unwrap_or(Notice::Busy)))),
        };
        self.vetting.submit(&uploader, parcel, Box::new(go_on)).inspect(|()| self.metrics.note(Event::Vetted))
    }

    /// Takes room in the uploader, and then one forward from the meter's quota. In that order, a parcel for which there
    /// is no room does not use up the quota.
    fn has_place(&self, uploader: &Uploader, interval: Interval, quota_key: QuotaKey) -> bool {
        uploader.make_room(interval).is_ok() && self.quotas.lock().take_forward(quota_key)
    }

    /// Hands a parcel to the uploader. `trusted` is set if it has not been vetted, and is to be refunded if it is
    /// saved.
    fn forward(
        self: &Arc<Self>,
        uploader: &Uploader,
        parcel: Parcel,
        trusted: Option<QuotaKey>,
        tags: Option<UploadTags>,
        then: impl OnResult,
    ) {
        let (gateway, threshold) = (self.clone(), uploader.committee().threshold());
        self.metrics.note(Event::Relayed);
        let (meter, id) = (parcel.meter(), parcel.id());
        uploader.relay_with_tags(parcel, tags, move |delivery| {
            let accusers = delivery.notices.refusals().filter(|notice| *notice == Notice::BadSignature);
            if accusers.count() >= threshold.witnesses() {
                gateway.forged.lock().insert(meter, id);
            }
            if let Some(quota_key) = trusted.filter(|_| delivery.outcome == Some(Verdict::Saved)) {
                gateway.quotas.lock().refund_unvetted(quota_key);
            }
            let (event, result) = match (delivery.receipt(), delivery.notices.certain_refusal(threshold)) {
                (Some(receipt), _) => (Event::Receipt, Ok(receipt)),
                (None, Some(refusal)) => (Event::Refused, Err(refusal)),
                (None, None) => (Event::GivenUp, Err(Notice::Missing)),
            };
            gateway.metrics.note(event);
            then(result);
        });
    }

    fn turn_away(&self, notice: Notice) -> Notice {
        self.metrics.note(if notice == Notice::Busy { Event::Busy } else { Event::Screened });
        notice
    }
}
