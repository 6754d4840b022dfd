//! Reading billing calendars, and handing them in.

use super::body::Body;
use super::{Failure, ReadError, Reader, SPREAD_PATIENCE, Unanswered, WorkerSource};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use gridsum_protocol::billing::{Approval, Backing, CALENDAR_BYTES_MAX, Calendar, SignedCalendar};
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::{Interval, Operator, wire};
use std::time::Duration;

/// How many calendars that do not verify are skipped. Those from before the trusted committee cannot be verified, and
/// this allows for twenty years of weekly ones.
const SKIPS_MAX: usize = 1040;
const POLL_PAUSE: Duration = Duration::from_millis(250);
/// A version, a key and a signature.
const CONSENT_BYTES: usize = 1 + 32 + 64;

impl Reader {
    /// The calendars whose periods end after the start of `from`, in order. Each verifies under some epoch's committee.
    ///
    /// It takes a quorum's answers together, so it misses none that a quorum have been handed.
    pub async fn calendars(&self, from: Interval) -> Result<Vec<SignedCalendar>, Unanswered> {
        let mut running: FuturesUnordered<_> = self.sources(0).map(|source| source.calendars(from)).collect();
        let (mut all, mut errors) = (Vec::new(), Vec::new());
        let mut needed = self.committee.threshold().quorum().min(running.len());
        while needed > 0 {
            match running.next().await {
                Some(Ok(calendars)) => {
                    all.extend(calendars);
                    needed -= 1;
                }
                Some(Err(error)) => errors.push(error),
                None => return Err(Unanswered::sorted(errors)),
            }
        }
        // A calendar may have been signed again after a handover. Meters need the copy that the newest committee
        // signed.
        let is_outdated = |signed: &SignedCalendar| signed.verify(self.committee_chain.newest()).is_err();
        all.sort_by_cached_key(|signed| {
            (signed.calendar.first, signed.calendar.digest(), is_outdated(signed))
        });
        all.dedup_by(|later, earlier| later.calendar == earlier.calendar);
        Ok(all)
    }

    /// Whether a quorum serve all of these within a short while. Then no later call of [`Self::calendars`] lacks one.
    pub async fn have_spread(&self, calendars: &[SignedCalendar]) -> bool {
        let has_all = |served: Vec<SignedCalendar>| {
            calendars.iter().all(|wanted| served.iter().any(|it| it.calendar == wanted.calendar))
        };
        let served = |source: WorkerSource| async move {
            while !source.clone().calendars(0).await.is_ok_and(has_all) {
                tokio::time::sleep(POLL_PAUSE).await;
            }
        };
        let running: FuturesUnordered<_> = self.sources(0).map(served).collect();
        let quorum = running.take(self.committee.threshold().quorum()).count();
        tokio::time::timeout(SPREAD_PATIENCE, quorum).await.is_ok()
    }

    /// Hands a calendar to every operator, and returns why any did not take it. It is an error unless a quorum did.
    pub async fn publish_calendar(
        &self,
        signed: &SignedCalendar,
        utility: &SigningKey,
    ) -> Result<Unanswered, Unanswered> {
        Ok(self.post_calendar("calendars", signed, utility, |_, _| Ok(())).await?.1)
    }

    /// Asks every operator whether it would sign a calendar, which binds none. It returns their consents, and is an error
    /// unless a quorum gave one.
    pub async fn try_calendar(
        &self,
        calendar: &Calendar,
        utility: &SigningKey,
    ) -> Result<Vec<Approval>, Unanswered> {
        let read = |operator, bytes: &[u8]| {
            let consent: Approval = wire::decode_versioned(bytes).map_err(Failure::wrong)?;
            let is_own = self.committee.member(operator).is_some_and(|it| it.key == consent.key);
            let holds = is_own && Backing::Consent.is(calendar, &consent);
            holds.then_some(consent).ok_or_else(|| Failure::wrong("its consent lacks its signature"))
        };
        let asked = SignedCalendar::ask(calendar.clone(), utility);
        Ok(self.post_calendar("calendars?dry_run=true", &asked, utility, read).await?.0)
    }

    /// Waits until so many operators serve a calendar that any quorum includes one, and returns the last one's copy.
    pub async fn await_calendar(&self, calendar: &Calendar) -> Option<SignedCalendar> {
        let holds = |it: &SignedCalendar| {
            it.calendar == *calendar && it.verify(self.committee_chain.newest()).is_ok()
        };
        let served = |source: WorkerSource| async move {
            loop {
                let all = source.clone().calendars(calendar.first).await.unwrap_or_default();
                if let Some(signed) = all.into_iter().find(holds) {
                    return signed;
                }
                tokio::time::sleep(POLL_PAUSE).await;
            }
        };
        let running: FuturesUnordered<_> = self.sources(0).map(served).collect();
        running.take(self.committee.threshold().witnesses()).collect::<Vec<_>>().await.pop()
    }

    async fn post_calendar<T>(
        &self,
        path: &str,
        signed: &SignedCalendar,
        utility: &SigningKey,
        read: impl Fn(Operator, &[u8]) -> Result<T, Failure> + Copy,
    ) -> Result<(Vec<T>, Unanswered), Unanswered> {
        let post = |source: WorkerSource| async move {
            let post = async {
                let request = source.post(path, utility)?.body(wire::encode_versioned(signed));
                let body = Body::open(request, Duration::ZERO, CONSENT_BYTES).await?;
                read(source.operator(), &body.all().await?)
            };
            source.blame(post).await
        };
        let (mut answers, mut errors) = (Vec::new(), Vec::new());
        for outcome in futures::future::join_all(self.sources(0).map(post)).await {
            outcome.map_or_else(|error| errors.push(error), |answer| answers.push(answer));
        }
        let (needed, errors) =
            (self.committee.threshold().quorum().min(self.operators.len()), Unanswered::sorted(errors));
        if answers.len() >= needed { Ok((answers, errors)) } else { Err(errors) }
    }
}

impl WorkerSource {
    async fn calendars(self, mut from: Interval) -> Result<Vec<SignedCalendar>, ReadError> {
        let read = async {
            let (mut calendars, mut skips) = (Vec::new(), 0..SKIPS_MAX);
            loop {
                let request = self.get(&format!("calendars?from={from}"))?;
                let body = match Body::open(request, Duration::ZERO, CALENDAR_BYTES_MAX).await {
                    Err(Failure::Absent(_)) => return Ok(calendars),
                    body => body?,
                };
                let signed: SignedCalendar =
                    wire::decode_versioned(&body.all().await?).map_err(Failure::wrong)?;
                if signed.calendar.period().end <= from {
                    return Err(Failure::wrong("it is an earlier calendar"));
                }
                from = signed.calendar.period().end;
                match self
                    .reader
                    .committee_chain
                    .epochs()
                    .rev()
                    .any(|(_, committee)| signed.verify(committee).is_ok())
                {
                    true => calendars.push(signed),
                    false
                        if self.reader.committee_chain.trusted().terms().epoch > 0
                            && skips.next().is_some() => {}
                    false => return Err(Failure::wrong("the calendar lacks its signatures")),
                }
            }
        };
        self.blame(read).await
    }
}
