//! What a worker may say after a restart, so that one which has forgotten something never contradicts itself.
//!
//! | part | knows |
//! |---|---|
//! | `participation` | what the worker has taken part in. This record lies outside the data folder |
//! | `lives` | from the peers, whether another machine has served in its name |
//! | `anchoring`, `tail` | what its anchor remembers, and whether that can stand in for a peer's word |
//! | `sitting_out` | from these, which intervals it must stay out of |
//! | `absence` | what it tells peers in those |
//! | `stance` | whether it has voted for a change or abstained |
//! | `clock` | whether the wall clock can be believed |

pub(crate) mod absence;
pub(crate) mod anchoring;
pub(crate) mod clock;
pub(crate) mod io;
pub(crate) mod lives;
pub(crate) mod participation;
pub(crate) mod sitting_out;
pub(crate) mod stance;
pub(crate) mod tail;

pub use anchoring::{FirstAnchor, Unfollowable};
pub use clock::CLOCK_STEP_MS_MAX;
