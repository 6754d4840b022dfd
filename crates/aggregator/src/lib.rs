//! One aggregator's part in one interval.
