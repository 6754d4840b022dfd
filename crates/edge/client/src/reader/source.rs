//! Reading from one worker.

use super::body::Body;
use super::{Failure, ReadError, Reader, Which};
use crate::server_text::printable;
use borsh::BorshDeserialize;
use futures::TryFutureExt;
use gridsum_protocol::committee::{Member, Worker};
use gridsum_protocol::evidence::{Accusation, Evidence};
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::list::{Counts, List, Listed, Page, Part, page_count};
use gridsum_protocol::roster::{DISTRICT_NAME_MAX, DISTRICTS_MAX, Enrolment};
use gridsum_protocol::slice_roster::{ScanError, check_file};
use gridsum_protocol::status::Status;
use gridsum_protocol::stub::{RUN_MARK, RunReader, Stub};
use gridsum_protocol::totals::{Publication, SignedTotal, Statement};
use gridsum_protocol::utility_token;
use gridsum_protocol::{Hash, Interval, Operator, Slice};
use reqwest::header::AUTHORIZATION;
use std::io::{self, BufReader, Read, Seek, Write};
use std::time::Duration;

/// The longest that a worker holds a request for totals that are not published yet.
pub const WAIT_MAX: Duration = Duration::from_secs(30);

const SMALL_BYTES_MAX: usize = 256 << 10;
const EVIDENCE_BYTES_MAX: usize = 64 << 20;
/// What the districts' names and sizes take in a roster, at most.
const NAMES_BYTES_MAX: usize = (DISTRICTS_MAX + 1) * (DISTRICT_NAME_MAX + 8);
const COUNTS_BYTES_MAX: usize = 12 * DISTRICTS_MAX;

/// One worker of one operator.
#[derive(Clone, Debug)]
pub struct WorkerSource {
    pub(super) reader: Reader,
    pub(super) operator: Operator,
    pub(super) slice: Slice,
}

impl WorkerSource {
    /// Whose worker this is.
    pub fn operator(&self) -> Operator {
        self.operator
    }

    /// What the worker says of its own state. Nothing in it can be verified.
    pub async fn status(&self) -> Result<Status, ReadError> {
        self.blame(async {
            let mut status: Status =
                Body::open(self.get("status")?, Duration::ZERO, SMALL_BYTES_MAX).await?.json().await?;
            if (status.operator, status.worker) != (self.operator, self.slice) {
                return Err(Failure::wrong(format!("it says that it is operator {}'s", status.operator)));
            }
            status.version = printable(&status.version);
            status.trouble = status.trouble.as_deref().map(printable);
            Ok(status)
        })
        .await
    }

    /// One district's total, or with `None` the system's.
    pub async fn total(&self, which: Which, district: Option<&str>) -> Result<SignedTotal, ReadError> {
        self.blame(async {
            let total = self.unverified_total(which, district).await?;
            total.verify(self.reader.signers_of(&total.signed.summary).await?).map_err(Failure::wrong)?;
            check_interval(which, total.signed.summary.interval)?;
            self.reader
                .check_cover(total.signed.summary.interval, |rule| rule.check_alone(&total.statement))?;
            if total.statement.district.as_deref() != district {
                return Err(Failure::wrong("it is another district's total"));
            }
            Ok(total)
        })
        .await
    }

    pub(super) async fn unverified_total(
        &self,
        which: Which,
        district: Option<&str>,
    ) -> Result<SignedTotal, Failure> {
        let request = self.get(&format!("intervals/{which}/total"))?.query(&[("district", district)]);
        Body::open(request, Duration::ZERO, SMALL_BYTES_MAX).await?.json().await
    }

    /// This worker's part of each district's list, in the order of a verified publication's statements.
    pub async fn list(&self, publication: &Publication) -> Result<Vec<Vec<Listed>>, ReadError> {
        self.blame(async {
            let counts = match publication.slice_part(self.slice) {
                Some(whole) => self.counts(publication.interval(), whole).await?,
                None => publication.districts().iter().map(|statement| self.part(statement).count).collect(),
            };
            let request = self.get(&format!("intervals/{}/entries", publication.interval()))?;
            let length = self.listed(publication) * Listed::BYTES;
            let bytes = Body::open(request, Duration::ZERO, length).await?.all().await?;
            let (mut rest, mut list) = (&bytes[..], List::default());
            for count in counts {
                list.push((0..count).map_while(|_| Listed::deserialize(&mut rest).ok()).collect());
            }
            if list.matches(publication, self.slice) {
                return Ok(list.into_entries());
            }
            let mut districts = publication.districts().iter().zip(list.districts());
            match districts.find(|(statement, (part, _))| self.part(statement) != *part) {
                _ if publication.slice_part(self.slice).is_some() => {
                    Err(Failure::wrong("the list is not the one that was signed"))
                }
                Some((statement, _)) => Err(not_signed(statement)),
                // A statement lacks its part, which is for the audit to find, and no fault of this worker's.
                None => Ok(list.into_entries()),
            }
        })
        .await
    }

    /// One page of this worker's part of the list under a verified statement.
    pub async fn page(
        &self,
        interval: Interval,
        statement: &Statement,
        index: u32,
    ) -> Result<Page, ReadError> {
        self.blame(async {
            let request = self.get(&format!("intervals/{interval}/list?page={index}"))?;
            let request = request.query(&[("district", &statement.district)]);
            let page: Page = Body::open(request, Duration::ZERO, SMALL_BYTES_MAX).await?.json().await?;
            let (part, first) = match statement.list.is_empty() {
                true => self.place_in_slice(interval, statement, index).await?,
                false => (self.part(statement), 0),
            };
            let signed = page.index as usize == first + index as usize && part.holds(&page);
            if signed { Ok(page) } else { Err(not_signed(statement)) }
        })
        .await
    }

    /// The roster with this digest, in the temporary `file`. `meters_max` bounds the download. The inner error is that
    /// file's, and no fault of the worker.
    pub async fn roster_file<F: Read + Write + Seek>(
        &self,
        digest: Hash,
        meters_max: usize,
        mut file: io::Result<F>,
    ) -> Result<io::Result<F>, ReadError> {
        let download = async {
            let mut body = self.roster_body(digest, meters_max).await?;
            while let Ok(output) = &mut file
                && let Some(chunk) = body.chunk().await?
            {
                file = output.write_all(&chunk).and(file);
            }
            let checked = file.and_then(|mut file| {
                file.rewind().map(|()| (check_file(BufReader::new(&mut file), digest), file))
            });
            match checked {
                Ok((Ok(()), file)) => Ok(Ok(file)),
                Ok((Err(ScanError::Io(error)), _)) | Err(error) => Ok(Err(error)),
                Ok((Err(_), _)) => Err(Failure::wrong("it is another roster")),
            }
        };
        self.blame(download).await
    }

    /// The stubs of the reports on this worker's list. Matching them to the list is the auditor's job.
    pub async fn stubs(&self, publication: &Publication) -> Result<Stubs, ReadError> {
        self.blame(async {
            let request = self.get(&format!("intervals/{}/stubs", publication.interval()))?;
            let bytes_max = RUN_MARK.len() + self.listed(publication) * Stub::BYTES;
            let body = Body::open(request, Duration::ZERO, bytes_max).await?;
            Ok(Stubs { source: self.clone(), body, run: RunReader::default() })
        })
        .await
    }

    /// The accusations that this worker holds about one interval, or about the recent ones.
    /// [`Evidence::verify`] says which are true.
    pub async fn evidence(&self, about: Option<Interval>) -> Result<Vec<Evidence>, ReadError> {
        self.blame(async {
            let body = Body::open(
                self.get("evidence")?.query(&[("interval", about)]),
                Duration::ZERO,
                EVIDENCE_BYTES_MAX,
            )
            .await?;
            let accusations: Vec<Accusation> = body.json().await?;
            Ok(accusations.into_iter().map(|accusation| accusation.0).collect())
        })
        .await
    }

    /// An error in this worker's name.
    pub fn error(&self, failure: Failure) -> ReadError {
        ReadError { operator: self.operator, slice: self.slice, failure }
    }

    pub(super) fn get(&self, path: &str) -> Result<reqwest::RequestBuilder, Failure> {
        let (member, worker) = self.card()?;
        let own =
            self.reader.tokens.get().get(&member.key).map(|token| crate::access::bearer(token)).transpose();
        let own = own.map_err(|error| Failure::Unreachable(error.to_string()))?;
        let token = own.as_ref().or(self.reader.common_token.as_ref());
        let token = token.filter(|_| !self.reader.is_given_up(member, &worker.url));
        let token = token.map(|token| (AUTHORIZATION, token.clone()));
        let url = format!("{}/v1/{path}", worker.url.trim_end_matches('/'));
        Ok(self.client(member)?.get(url).headers(token.into_iter().collect()))
    }

    /// An upload of the utility's, which goes to the node itself.
    pub(super) fn post(&self, path: &str, utility: &SigningKey) -> Result<reqwest::RequestBuilder, Failure> {
        let (member, worker) = self.card()?;
        let token =
            crate::access::bearer(&utility_token::make(utility, &member.key)).map_err(Failure::wrong)?;
        let url = format!("{}/v1/{path}", worker.upload_url.trim_end_matches('/'));
        Ok(self.client(member)?.post(url).header(AUTHORIZATION, token))
    }

    fn client(&self, member: &Member) -> Result<reqwest::Client, Failure> {
        self.reader.http.trusting(self.reader.authority(member))
    }

    fn card(&self) -> Result<(&Member, &Worker), Failure> {
        let committee = self.reader.committee();
        let card = committee.member(self.operator).zip(committee.worker(self.operator, self.slice));
        // A reader may have a later file just because operators have moved.
        let moved = |(member, _): (&Member, _)| {
            let later = self.reader.later_cards().flatten().find(|it| it.key == member.key)?;
            Some((later, later.workers.get(usize::from(self.slice))?))
        };
        let card = card.filter(|_| self.reader.is_earlier(committee.terms().epoch)).and_then(moved).or(card);
        card.ok_or_else(|| Failure::Unreachable("the committee has no such worker".into()))
    }

    pub(super) async fn blame<T>(
        &self,
        read: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, ReadError> {
        read.await.map_err(|failure| self.error(failure))
    }

    async fn roster_body(&self, digest: Hash, meters_max: usize) -> Result<Body, Failure> {
        let bytes_max = meters_max.saturating_mul(Enrolment::BYTES).saturating_add(NAMES_BYTES_MAX);
        Body::open(self.get(&format!("rosters/{digest}"))?, Duration::ZERO, bytes_max).await
    }

    fn part(&self, statement: &Statement) -> Part {
        statement.list.get(usize::from(self.slice)).copied().unwrap_or_default()
    }

    fn listed(&self, publication: &Publication) -> usize {
        publication.listed_max(self.slice)
    }

    /// How many entries each district has in the list that `whole` stands for.
    async fn counts(&self, interval: Interval, whole: Part) -> Result<Vec<u32>, Failure> {
        let request = self.get(&format!("intervals/{interval}/counts"))?;
        let counts: Counts = Body::open(request, Duration::ZERO, COUNTS_BYTES_MAX).await?.json().await?;
        let is_signed = whole.holds_counts(&counts);
        is_signed
            .then_some(counts.counts)
            .ok_or_else(|| Failure::wrong("the counts are not the ones that were signed"))
    }

    /// This slice's part in the system's statement, and how many of its pages precede a district that has page `index`.
    async fn place_in_slice(
        &self,
        interval: Interval,
        statement: &Statement,
        index: u32,
    ) -> Result<(Part, usize), Failure> {
        let total = |district| self.total(Which::Interval(interval), district).map_err(|error| error.failure);
        let (system, own) = futures::try_join!(total(None), total(statement.district.as_deref()))?;
        let whole = self.part(&system.statement);
        match self.counts(interval, whole).await?.split_at_checked(own.position as usize) {
            Some((before, [count, ..])) if (index as usize) < page_count(&[*count]) => {
                Ok((whole, page_count(before)))
            }
            _ => Err(not_signed(statement)),
        }
    }
}

pub(super) fn check_interval(which: Which, given: Interval) -> Result<(), Failure> {
    match which {
        Which::Interval(wanted) if wanted != given => {
            Err(Failure::Wrong(format!("it is for interval {given}, not {wanted}")))
        }
        _ => Ok(()),
    }
}

fn not_signed(statement: &Statement) -> Failure {
    let district = statement.district.as_deref().unwrap_or_default();
    Failure::Wrong(format!("the list of district {district:?} is not the one that was signed"))
}

/// Stubs as they arrive, in no order.
#[derive(Debug)]
pub struct Stubs {
    source: WorkerSource,
    body: Body,
    run: RunReader,
}

impl Stubs {
    /// The next few, or `None` after the last.
    pub async fn next(&mut self) -> Result<Option<Vec<Stub>>, ReadError> {
        let error = |failure| self.source.error(failure);
        let stubs = match self.body.chunk().await.map_err(error)? {
            Some(chunk) => self.run.push(&chunk).map(Some),
            None => self.run.finish().map(|()| None),
        };
        stubs.map_err(|malformed| error(Failure::wrong(malformed)))
    }
}
