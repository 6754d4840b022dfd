//! One conversation with the utility's office. It does not depend on how the messages are carried.

use super::{ANSWERS_MAX, Declined, IssuedStatement, Profile};
use crate::{Error, Meter, Storage};
use alloc::vec::Vec;
use gridsum_crypto::hash_secret;
use gridsum_protocol::billing::{CALENDAR_BYTES_MAX, Enquiry, PIECE_BYTES, Refusal, Request, Response};
use gridsum_protocol::billing::{Call, SMALL_PIECES, SignedCalendar, SignedCall};
use gridsum_protocol::datagram::SMALL_PIECE_BYTES;
use gridsum_protocol::{Interval, UnixMs, wire};

/// Sends the statements that lack a receipt, asks whether another is due, and if so makes and sends that too.
///
/// Send [`Self::request`] until it is answered, give the answer to [`Self::handle`], and go on until there is no
/// request left. It may be dropped at any moment. No answer can make it last more than some forty requests.
pub struct BillingSession {
    request: Option<Request>,
    /// The question whether a statement is due. It is taken from here when it is sent.
    enquiry: Option<Enquiry>,
    download: Option<Download>,
    /// Statements that end at or before this interval have already been sent in this session.
    tried_until: Interval,
    error: Option<BillingError>,
}

/// The office's signed call for a statement, and as much of the calendar that it names as has been fetched.
struct Download {
    enquiry: Enquiry,
    call: SignedCall,
    bytes: Vec<u8>,
    /// The index of the next piece.
    index: u8,
    /// Statements that end by this interval may have to make room. They are first sent once more, since the office may
    /// have lost them after its receipt.
    leaving_until: Interval,
    /// Whether the call is known to be an office's. Anyone can seal one, so until then nothing is sent for it.
    is_verified: bool,
}

impl BillingSession {
    /// `salt` differs from one session to the next, even if the clock does not. It need not be secret.
    pub fn new(meter: &mut Meter<impl Storage>, salt: &[u8]) -> Result<Self, Error> {
        // This also brings the profile up to date with the statements.
        let oldest_held = meter.answered()?.oldest_held();
        let index = Profile::index(&mut meter.store)?;
        let hash = hash_secret("gridsum/1 enquiry nonce", &[meter.config.secret.as_bytes(), salt]);
        let enquiry = index.earliest.map(|earliest| Enquiry {
            meter: meter.config.meter,
            from: earliest.max(index.cursor.answered),
            oldest_held,
            nonce: core::array::from_fn(|index| hash.0[index]),
        });
        let mut session = Self { request: None, enquiry, download: None, tried_until: 0, error: None };
        session.request = session.next_request(meter)?;
        Ok(session)
    }

    /// What to send, unless the session is over.
    pub fn request(&self) -> Option<&Request> {
        self.request.as_ref()
    }

    /// Makes the request shorter, for a path that drops long datagrams: a calendar's first piece is a small one, and a statement
    /// is packed. An answer to the longer request is still taken.
    pub fn ask_for_less(&mut self, meter: &mut Meter<impl Storage>) -> Result<(), Error> {
        match &mut self.request {
            Some(Request::Piece { index: index @ 0, .. }) => *index = SMALL_PIECES,
            Some(Request::Statement(sealed)) => {
                let answers = meter.answers()?;
                if let Some(packed) = answers
                    .iter()
                    .find(|it| it.until == self.tried_until)
                    .and_then(|it| meter.seal_as(it, true))
                {
                    *sealed = packed;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// The last thing that went wrong. Another way to the office may do better.
    pub fn error(&self) -> Option<BillingError> {
        self.error
    }

    /// Takes the answer to the request.
    pub fn handle(
        &mut self,
        meter: &mut Meter<impl Storage>,
        now: UnixMs,
        response: Response,
    ) -> Result<(), Error> {
        let Some(request) = self.request.take() else { return Ok(()) };
        if let Err(error) = self.take(meter, now, request, response) {
            (self.error, self.download) = (Some(error), None);
        }
        self.request = self.next_request(meter)?;
        Ok(())
    }

    fn take(
        &mut self,
        meter: &mut Meter<impl Storage>,
        now: UnixMs,
        request: Request,
        response: Response,
    ) -> Result<(), BillingError> {
        match (request, response) {
            (Request::Enquiry(_), Response::Wait) => {}
            (Request::Enquiry(enquiry), Response::Call(sealed)) => {
                let call = sealed.open(&meter.exchange_secret()).ok_or(BillingError::Forged)?;
                // An office that has lost statements calls again. Their calendar is not fetched a second time, since
                // its signatures may not have outlasted a handover.
                let mut answered = meter.answered().map_err(Declined::from)?;
                match answered.forget_receipts(call.call.calendar) {
                    Some(office) if call.verify(&enquiry, &office) => {
                        meter.keep(&answered).map_err(Declined::from)?;
                        self.tried_until = 0;
                    }
                    Some(_) => return Err(BillingError::Forged),
                    None => {
                        let excess =
                            (answered.answers.len() + call.call.moves.len() + 1).saturating_sub(ANSWERS_MAX);
                        let leaving = answered.answers.iter().filter(|it| it.receipt.is_some()).take(excess);
                        let leaving_until = leaving.last().map_or(0, |it| it.until);
                        let is_verified = leaving_until > 0
                            && answered.answers.last().is_some_and(|it| call.verify(&enquiry, &it.office));
                        self.download = Some(Download {
                            enquiry,
                            call,
                            bytes: Vec::new(),
                            index: 0,
                            leaving_until,
                            is_verified,
                        });
                        self.tried_until = if is_verified { 0 } else { self.tried_until };
                    }
                }
            }
            (Request::Piece { index, .. }, Response::Piece { count, bytes }) => {
                let mut download = self.download.take().ok_or(BillingError::Forged)?;
                // A long first piece is a late answer to an earlier try.
                let index = if index == SMALL_PIECES && bytes.len() > SMALL_PIECE_BYTES { 0 } else { index };
                let size = if index < SMALL_PIECES { PIECE_BYTES } else { SMALL_PIECE_BYTES };
                let (number, bytes_max) =
                    (index % SMALL_PIECES, (usize::from(count) * size).min(CALENDAR_BYTES_MAX));
                let is_last = number + 1 == count;
                let fits = bytes.len() == size || (is_last && bytes.len() < size);
                if !fits || number >= count || download.bytes.len() + bytes.len() > bytes_max {
                    return Err(BillingError::Forged);
                }
                download
                    .bytes
                    .try_reserve_exact(bytes_max - download.bytes.len())
                    .or(Err(BillingError::Forged))?;
                download.bytes.extend_from_slice(&bytes);
                download.index = if is_last { 0 } else { index + 1 };
                if is_last {
                    let signed = download.finish()?;
                    // The office lacks a period that this meter is past, and of which it holds nothing.
                    if signed.calendar.period().end <= download.enquiry.from {
                        return Ok(());
                    }
                    meter.verify_calendar(now, &signed).map_err(Declined::from)?;
                    self.tried_until = 0;
                    // Only the calendar could vouch for a new office key. It is fetched again after the old statements
                    // have been sent, since a small meter has no room for both.
                    if download.leaving_until > 0 && !download.is_verified {
                        self.download = Some(Download { is_verified: true, ..download });
                        return Ok(());
                    }
                    let Call { moves, household_from, .. } = download.call.call;
                    if !meter.answered().map_err(Declined::from)?.has_room(&signed.calendar, moves.len() + 1)
                    {
                        return Err(Declined::Full.into());
                    }
                    meter.storage().keep_calendar(&signed).map_err(Declined::from)?;
                    return Ok(meter.answer_verified(now, &signed.calendar, &moves, household_from)?);
                }
                self.download = Some(download);
            }
            (Request::Statement(sealed), Response::Receipt(receipt)) => {
                let mut answered = meter.answered().map_err(Declined::from)?;
                let answer = answered.answers.iter_mut().find(|answer| answer.until == self.tried_until);
                let holds = |it: &IssuedStatement, sealed| receipt.verify(&sealed, &it.office);
                answer
                    .filter(|it| {
                        holds(it, sealed) || meter.seal(it).is_some_and(|unpacked| holds(it, unpacked))
                    })
                    .ok_or(BillingError::Forged)?
                    .receipt = Some(receipt);
                meter.keep(&answered).map_err(Declined::from)?;
            }
            // An office that can no longer take an old statement must still get the new ones.
            (Request::Statement(_), Response::Refused(_)) if self.download.is_some() => {}
            (_, Response::Wait) => return Err(BillingError::Busy),
            (_, Response::Refused(refusal)) => return Err(BillingError::Refused(refusal)),
            _ => return Err(BillingError::Forged),
        }
        Ok(())
    }

    fn next_request(&mut self, meter: &mut Meter<impl Storage>) -> Result<Option<Request>, Error> {
        let leaving_until =
            self.download.as_ref().map(|it| if it.is_verified { it.leaving_until } else { 0 });
        if let Some(Download { call, index, .. }) = &self.download
            && leaving_until <= Some(self.tried_until)
        {
            return Ok(Some(Request::Piece { calendar: call.call.calendar, index: *index }));
        }
        let answers = meter.answers()?;
        let mut untried = answers.iter().filter(|it| it.until > self.tried_until);
        let Some(answer) = untried.find(|it| it.receipt.is_none() || leaving_until.is_some()) else {
            return Ok(self.enquiry.take().map(Request::Enquiry));
        };
        self.tried_until = answer.until;
        Ok(meter.seal(answer).map(Request::Statement))
    }
}

impl Download {
    /// Takes out the calendar, if its office has signed the call. Its own signatures are still to be checked.
    fn finish(&mut self) -> Result<SignedCalendar, BillingError> {
        let (enquiry, call, bytes) = (self.enquiry, &self.call, core::mem::take(&mut self.bytes));
        let signed: SignedCalendar = wire::decode_versioned(&bytes).or(Err(BillingError::Forged))?;
        drop(bytes);
        if signed.calendar.digest() != call.call.calendar || !call.verify(&enquiry, &signed.calendar.office) {
            return Err(BillingError::Forged);
        }
        Ok(signed)
    }
}

/// Why part of a billing session failed. The next session tries it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BillingError {
    /// No answer came. The session does not keep time, so this is reported by whatever carries it.
    #[error("no answer came")]
    Silence,
    /// The office said to wait, or a gateway said so in its name.
    #[error("the office is busy")]
    Busy,
    /// The office refused the request, or a gateway did so in its name.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// It is damaged, or somebody on the way made it up.
    #[error("an answer is not the office's")]
    Forged,
    /// The office asked for something that the meter will not give, or not yet.
    #[error("no statement is made: {0}")]
    Declined(#[from] Declined),
}
