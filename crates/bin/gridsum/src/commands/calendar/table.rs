//! A calendar as an operator reviews it.

use anstream::println;
use gridsum_billing::{Decimal, civil};
use gridsum_protocol::billing::Calendar;
use gridsum_protocol::wire;
use serde_json::json;

/// One character for each band.
const MARKS: &[u8; 16] = b"0123456789abcdef";

/// Each band's size, and a picture of the period in which an odd interval stands out.
pub fn print(calendar: &Calendar, mean_prices: Option<&[Decimal]>, json: bool) -> anyhow::Result<()> {
    let (dates, period) = (civil::dates(calendar, civil::whole(calendar))?, calendar.period());
    let (fingerprint, office) = (calendar.digest(), hex::encode(wire::encode(&calendar.office)));
    let size = |band| calendar.band_intervals(band);
    let price = |band: usize| mean_prices.and_then(|prices| prices.get(band));
    let bands = calendar.names.iter().enumerate();
    if json {
        let bands = bands
            .map(|(band, name)| json!({ "name": name, "intervals": size(band), "mean_price": price(band) }));
        let summary = json!({
            "fingerprint": fingerprint, "office": office, "time_zone": calendar.time_zone,
            "first_day": dates.start(), "last_day": dates.end(),
            "first_interval": period.start, "last_interval": period.end - 1, "bands": Vec::from_iter(bands),
        });
        println!("{summary}");
        return Ok(());
    }

    println!("{}\n", days(calendar)?);
    let step = calendar.intervals_per_entry() as usize;
    let day = |number| (calendar.midnight(number)..calendar.midnight(number + 1)).step_by(step);
    let marks = |number| day(number).filter_map(|interval| calendar.band(interval)).map(|band| MARKS[band]);
    println!(
        "   {:<24} {:>9} {:>7}{}",
        "band",
        "intervals",
        "on days",
        price(0).map_or("", |_| "  mean price")
    );
    for (band, name) in bands {
        let days = (0..calendar.days.len()).filter(|&n| marks(n).any(|it| it == MARKS[band])).count();
        let price = price(band).map(|price| format!("  {price:>10}")).unwrap_or_default();
        println!("{}  {name:<24} {:>9} {:>7}{price}", char::from(MARKS[band]), size(band), days);
    }
    println!();
    for number in 0..calendar.days.len() {
        let date = civil::start(calendar, calendar.midnight(number))?.strftime("%a %F").to_string();
        println!("{date}  {}", marks(number).map(char::from).collect::<String>());
    }
    println!("\nStatements go to the office with key {office}.\nFingerprint: {fingerprint}");
    Ok(())
}

/// The period, in a sentence.
pub fn days(calendar: &Calendar) -> anyhow::Result<String> {
    let (dates, zone) = (civil::dates(calendar, civil::whole(calendar))?, &calendar.time_zone);
    let (first, last) = (calendar.first, calendar.period().end - 1);
    Ok(format!("{} to {} in {zone}: intervals {first} to {last}.", dates.start(), dates.end()))
}

pub fn print_intervals(calendar: &Calendar) -> anyhow::Result<()> {
    println!("\ninterval,start,band");
    for (interval, band) in calendar.period().filter_map(|it| Some((it, calendar.band(it)?))) {
        println!(
            "{interval},{},{}",
            civil::start(calendar, interval)?.strftime("%FT%R%:z"),
            calendar.names[band]
        );
    }
    Ok(())
}
