//! Talks to a committee over HTTP: delivers reports, and reads verified totals.
