use super::*;

fn unchecked(lines: &str) -> String {
    format!("/ABC5 test\r\n\r\n{}\r\n!\r\n", lines.replace(' ', "\r\n"))
}

fn checked(lines: &str) -> String {
    let body = unchecked(lines).trim_end().to_owned();
    format!("{body}{:04X}\r\n", crc::Crc::<u16>::new(&crc::CRC_16_ARC).checksum(body.as_bytes()))
}

fn energy(text: &str) -> Result<(u64, u64), Unusable> {
    Framer::first(text.as_bytes()).map(|telegram| (telegram.import_wh, telegram.export_wh))
}

const DUTCH: &str = "1-3:0.2.8(50) 0-0:1.0.0(261025023000S) 0-0:96.1.1(4B38) 1-0:1.8.1(000004.426*kWh) \
    1-0:1.8.2(000002.399*kWh) 1-0:2.8.1(000002.444*kWh) 1-0:2.8.2(000000.000*kWh) 0-1:96.1.0(99) \
    0-1:24.2.1(170102161005W)(00000.107*m3/h)";

#[test]
fn each_countrys_registers_are_added_up_rightly() {
    let cases = [
        (DUTCH, (6825, 2444)),
        // Sweden and Luxembourg: totals alone, beside reactive energy.
        (
            "1-0:1.8.0(00006678.394*kWh) 1-0:2.8.0(00000000.010*kWh) 1-0:3.8.0(00000021.988*kvarh)",
            (6_678_394, 10),
        ),
        // Austria and Hungary: the total beside its tariffs, which must not count twice.
        ("1-0:1.8.0(30*Wh) 1-0:1.8.1(10*Wh) 1-0:1.8.2(20*Wh) 1-0:2.8.0(5*Wh) 1-0:15.8.0(35*Wh)", (30, 5)),
        ("1-0:1.8.1(1*kWh) 1-0:1.8.2(1*kWh) 1-0:1.8.3(1*kWh) 1-0:1.8.4(1.5*kWh)", (4500, 0)),
        // Germany: a suffix, fractions of a Wh, last year's total, and no export.
        ("1-0:1.8.0*255(00032549.5061662*kWh) 1-0:1.8.0*01(00030000.0*kWh)", (32_549_506, 0)),
        ("1-1:1.8.1(0.0006*kWh) 1-1:1.8.2(0.0006*kWh) 2.8.0(1.25*MWh)", (1, 1_250_000)),
    ];
    for (lines, expected) in cases {
        assert_eq!(energy(&checked(lines)), Ok(expected), "{lines}");
    }
}

#[test]
fn doubtful_registers_are_refused() {
    let value = || Unusable::Value("1.8.0".into());
    let cases = [
        ("1-0:1.8.0(12.5)", value()),
        ("1-0:1.8.0(12.5*kW)", value()),
        ("1-0:1.8.0(-12.5*kWh)", value()),
        ("1-0:1.8.0(1e3*kWh)", value()),
        ("1-0:1.8.0(99999999999999999999999*kWh)", value()),
        ("1-0:1.8.0(1*kWh) 1-0:1.8.0(2*kWh)", Unusable::Twice("1.8.0".into())),
        ("1-0:1.8.2(1*kWh)", Unusable::MissingTariff),
        ("1-0:1.8.1(1*kWh) 1-0:2.8.1(1*kWh) 1-0:2.8.2(1*kWh)", Unusable::MissingTariff),
        ("0-1:24.2.1(170102161005W)(00000.107*m3)", Unusable::NoImport),
        (DUTCH, Unusable::NoChecksum),
    ];
    for (lines, expected) in cases {
        assert_eq!(energy(&unchecked(lines)), Err(expected), "{lines}");
    }
    assert_eq!(Framer::first(b"\xdb\x08SAGg\x82\x01"), Err(Unusable::Encrypted));
    assert_eq!(Framer::first(b""), Err(Unusable::NoTelegram));
}

#[test]
fn no_flipped_bit_and_no_cut_gives_other_numbers() {
    let good = checked(DUTCH).into_bytes();
    let expected = Framer::first(&good).unwrap();
    for position in 0..good.len() {
        assert!(Framer::first(&good[..position]).ok().is_none_or(|read| read == expected));
        for bit in 0..8 {
            let mut damaged = good.clone();
            damaged[position] ^= 1 << bit;
            assert!(Framer::first(&damaged).ok().is_none_or(|read| read == expected), "{position}/{bit}");
        }
    }
}

#[test]
fn the_stream_recovers_after_noise_and_half_telegrams() {
    let good = checked(DUTCH);
    let stream =
        [&good[70..], &good, &good[..100], &good, &"\0".repeat(20_000), &good.replace('\r', "")].concat();
    let mut framer = Framer::default();
    let results: Vec<_> = stream.bytes().filter_map(|byte| Some(framer.push(byte)?.err())).collect();
    assert_eq!(results, [None, Some(Unusable::CutShort), None, Some(Unusable::NoTelegram), None]);
}

#[test]
fn the_repeated_hour_in_autumn_is_two_hours() {
    let utc = |text| LocalTime::parse(text)?.instant(1).map(|instant| instant.to_string());
    assert_eq!(utc("261025023000S").unwrap(), "2026-10-25T00:30:00Z");
    assert_eq!(utc("261025023000W").unwrap(), "2026-10-25T01:30:00Z");
    assert_eq!([utc("261025023000"), utc("261325023000W"), utc("26102502300é")], [None, None, None]);
}
