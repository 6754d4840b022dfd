//! Divides whole kWh.

/// One of those among which an amount is divided.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub weight: u64,
    /// The most that it can take.
    pub room: u64,
}

/// Divides an amount by weight. Running sums are rounded, so the parts add up to it, unless there is too little room.
pub(super) fn apportion(mut amount: u64, claims: impl IntoIterator<Item = Claim>) -> Vec<u64> {
    let mut all = Vec::from_iter(claims.into_iter().map(|claim| (claim, 0)));
    loop {
        let open = Vec::from_iter(all.iter_mut().filter(|(claim, part)| *part < claim.room));
        let weights: u128 = open.iter().map(|(claim, _)| u128::from(claim.weight)).sum();
        if amount == 0 || weights == 0 {
            return all.into_iter().map(|(_, part)| part).collect();
        }
        let (whole, mut passed) = (u128::from(amount), 0);
        let until = |passed: u128| ((whole * passed + weights / 2) / weights) as u64;
        for (claim, part) in open {
            let due = until(passed + u128::from(claim.weight)) - until(passed);
            let taken = due.min(claim.room - *part);
            (*part, amount, passed) = (*part + taken, amount - taken, passed + u128::from(claim.weight));
        }
    }
}

/// The same, with no limit to any part.
pub(super) fn by_weight(amount: u64, weights: impl IntoIterator<Item = u64>) -> Vec<u64> {
    apportion(amount, weights.into_iter().map(|weight| Claim { weight, room: u64::MAX }))
}
