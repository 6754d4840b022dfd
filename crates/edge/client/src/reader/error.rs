//! Why a read failed.

use crate::access::cause;
use crate::server_text::printable;
use gridsum_protocol::{Interval, Operator, Slice};
use std::fmt;

/// Why there are no totals to show.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoTotals {
    /// None that verify were served.
    #[error(transparent)]
    Unanswered(#[from] Unanswered),
    /// Some were, and cannot be taken as current.
    #[error(transparent)]
    Stale(#[from] Stale),
}

/// The operators that answer have no later amendment, but are too few to show where the history ends.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it may be stale: fewer than {needed} operators {lacks}{}", errors.lines())]
pub struct Incomplete {
    /// How many it takes.
    pub needed: usize,
    /// What too few of them do.
    pub lacks: &'static str,
    /// What each operator said when asked for the next adoption.
    pub errors: Unanswered,
}

/// Why totals that verify may be out of date.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum Stale {
    #[error(
        "the newest to be had is interval {interval}, and by this machine's clock the next is {seconds} s overdue"
    )]
    Overdue { interval: Interval, seconds: u64 },
    #[error("interval {interval} is published, but has not closed by this machine's clock; set the clock")]
    Early { interval: Interval },
    #[error(
        "it takes {needed} operators to show that interval {interval} is the latest, and only {fresh} gave \
         recent totals{}", errors.lines()
    )]
    Unwitnessed { interval: Interval, fresh: usize, needed: usize, errors: Unanswered },
    #[error("too few operators answer to show that the committee of epoch {epoch} has not been replaced")]
    Epoch { epoch: u32 },
}

/// One worker gave no answer that can be believed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("operator {operator}, worker {slice}: {failure}")]
pub struct ReadError {
    /// Whose worker.
    pub operator: Operator,
    /// Which of them.
    pub slice: Slice,
    /// What went wrong.
    pub failure: Failure,
}

/// What went wrong with one request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// Down, cut off or too slow.
    #[error("no answer: {0}")]
    Unreachable(String),
    /// It took the connection and broke it off, as a crowded server does.
    #[error("no answer: {0}")]
    Cut(String),
    /// It says that it does not have this (404). It may later.
    #[error("{0}")]
    Absent(String),
    /// Any other refusal.
    #[error("HTTP {0}: {1}")]
    Refused(u16, String),
    /// It served totals of this epoch, which is before the reader's committee file, and too few others do.
    #[error(
        "they are of epoch {0}, which is before that of the committee file, and too few operators confirm them"
    )]
    Earlier(u32),
    /// It answered, and the answer is too long, malformed, or not what the committee signed.
    #[error("a wrong answer: {0}")]
    Wrong(String),
}

impl Failure {
    pub(crate) fn wrong(reason: impl fmt::Display) -> Self {
        Self::Wrong(printable(&reason.to_string()))
    }
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        match error.is_connect() || error.is_timeout() || error.is_builder() {
            true => Self::Unreachable(cause(&error)),
            false => Self::Cut(cause(&error)),
        }
    }
}

/// Every operator was asked, and none gave an answer that can be believed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct Unanswered(pub Vec<ReadError>);

impl Unanswered {
    /// Whether more operators than can be lying said that there is no such thing (yet).
    pub fn is_absent(&self) -> bool {
        self.is_witnessed(self.denials())
    }

    /// Whether more operators than can be lying said that they no longer keep it.
    pub fn is_pruned(&self) -> bool {
        self.is_witnessed(self.count(|failure| matches!(failure, Failure::Refused(410, _))))
    }

    /// Whether more operators than can be lying gave a wrong answer.
    pub fn is_wrong(&self) -> bool {
        self.is_witnessed(self.count(|failure| matches!(failure, Failure::Wrong(_))))
    }

    /// How many operators said that there is no such thing.
    pub(super) fn denials(&self) -> usize {
        self.count(|failure| matches!(failure, Failure::Absent(_)))
    }

    /// Whether so many of the operators that were asked include an honest one. Over a third of them is `f + 1` of a
    /// committee, or the one operator that a reader was told to ask.
    fn is_witnessed(&self, operators: usize) -> bool {
        3 * operators > self.0.len()
    }

    fn count(&self, is_such: impl Fn(&Failure) -> bool) -> usize {
        self.0.iter().filter(|error| is_such(&error.failure)).count()
    }

    fn lines(&self) -> String {
        self.0.iter().map(|error| format!("\n  {error}")).collect()
    }

    pub(super) fn sorted(mut errors: Vec<ReadError>) -> Self {
        errors.sort_by_key(|error| error.operator);
        Self(errors)
    }
}

impl fmt::Display for Unanswered {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "no operator gave a valid answer{}", self.lines())
    }
}
