//! Reading the power, which only serves to check the registers. So one that cannot be read spoils no telegram.

/// Far more than any meter measures, and far less than overflows.
const W_MAX: f64 = 1e12;

/// Import less export, or else the meter's own net figure. `value` finds a line by its code.
pub(super) fn net_w<'a>(value: impl Fn(&str) -> Option<&'a str>) -> Option<i64> {
    match value("1.7.0") {
        Some(import) => Some(watts(import)? - value("2.7.0").map_or(Some(0), watts)?),
        None => watts(value("16.7.0")?),
    }
}

/// Reads `01.320*kW`.
fn watts(value: &str) -> Option<i64> {
    let (number, unit) = value.split_once('*')?;
    let (_, worth) = [("W", 1.0), ("kW", 1e3)].into_iter().find(|it| unit.eq_ignore_ascii_case(it.0))?;
    let watts = number.parse::<f64>().ok()? * worth;
    (watts.abs() <= W_MAX).then_some(watts.round() as i64)
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_power_is_import_less_export_or_is_not_known() {
        for (lines, expected) in [
            (&[("1.7.0", "0001.320*kW")][..], Some(1320)),
            (&[("1.7.0", "00.100*kW"), ("2.7.0", "000000350*W")], Some(-250)),
            (&[("16.7.0", "-000012.40*W")], Some(-12)),
            (&[("1.7.0", "00.100*kW"), ("2.7.0", "")], None),
            (&[("1.7.0", "nan*kW")], None),
            (&[], None),
        ] {
            let value = |code: &str| lines.iter().find(|it| it.0 == code).map(|it| it.1);
            assert_eq!(super::net_w(value), expected, "{lines:?}");
        }
    }
}
