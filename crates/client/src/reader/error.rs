//! Why a read failed.

use crate::words::printable;
use gridsum_protocol::{Operator, Slice};
use std::fmt;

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
    /// It says that it does not have this (404). It may later.
    #[error("{0}")]
    Absent(String),
    /// Any other refusal.
    #[error("HTTP {0}: {1}")]
    Refused(u16, String),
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
        let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
        Self::Unreachable(causes.last().map(ToString::to_string).unwrap_or_default())
    }
}

/// Every operator was asked, and none gave an answer that can be believed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct Unanswered(pub Vec<ReadError>);

impl Unanswered {
    /// Whether some operator said that there is no such thing (yet), as opposed to all being out of reach.
    pub fn is_absent(&self) -> bool {
        self.0.iter().any(|error| matches!(error.failure, Failure::Absent(_)))
    }

    /// Whether every operator that answered at all gave a wrong answer.
    pub fn is_wrong(&self) -> bool {
        let mut answers =
            self.0.iter().filter(|error| !matches!(error.failure, Failure::Unreachable(_))).peekable();
        answers.peek().is_some() && answers.all(|error| matches!(error.failure, Failure::Wrong(_)))
    }

    pub(super) fn sorted(mut errors: Vec<ReadError>) -> Self {
        errors.sort_by_key(|error| error.operator);
        Self(errors)
    }
}

impl fmt::Display for Unanswered {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("no operator gave a valid answer")?;
        self.0.iter().try_for_each(|error| write!(f, "\n  {error}"))
    }
}
