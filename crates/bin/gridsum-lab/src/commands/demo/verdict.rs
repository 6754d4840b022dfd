//! What a round's totals come to, in words.

/// Each total is given as its signed Wh, unless it was refused, and its true Wh, if that is known. None is wrong.
pub fn of_totals(totals: impl IntoIterator<Item = (Option<i64>, Option<i64>)>) -> String {
    let (mut exact, mut refused, mut unknown) = (0, 0, 0);
    for total in totals {
        match total {
            (None, _) => refused += 1,
            (Some(_), None) => unknown += 1,
            (Some(_), Some(_)) => exact += 1,
        }
    }
    if exact + unknown == 0 {
        return "EVERY TOTAL REFUSED".to_owned();
    }
    let others = [(refused, "refused"), (unknown, "not compared")].into_iter().filter(|it| it.0 > 0);
    others.fold(format!("{exact} totals exact"), |words, (count, kind)| format!("{words}, {count} {kind}"))
}

#[cfg(test)]
mod tests {
    use super::of_totals;

    #[test]
    fn only_a_total_that_was_published_and_compared_is_called_exact() {
        let (exact, refused, unknown) = ((Some(7), Some(7)), (None, Some(0)), (Some(7), None));
        assert_eq!(of_totals([refused; 5]), "EVERY TOTAL REFUSED");
        assert_eq!(of_totals([exact; 5]), "5 totals exact");
        assert_eq!(of_totals([exact, refused, unknown, exact]), "2 totals exact, 1 refused, 1 not compared");
    }
}
