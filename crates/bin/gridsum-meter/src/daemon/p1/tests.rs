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

fn said(lines: &str) -> Result<Telegram, Unusable> {
    Framer::first(checked(&format!("{lines} 1-0:1.8.0(1*kWh)")).as_bytes())
}

fn stream(bytes: &[u8]) -> Vec<Result<u64, Unusable>> {
    let mut framer = Framer::default();
    bytes.iter().filter_map(|&byte| Some(framer.push(byte)?.map(|it| it.import_wh))).collect()
}

/// Bytes that look random.
fn noise(seed: u8) -> Vec<u8> {
    (0..20)
        .flat_map(|block| gridsum_meter::Sample::device_of(&format!("{seed} {block}")).to_le_bytes())
        .collect()
}

#[test]
fn a_breaker_is_read_in_numbers_and_in_words_under_both_codes() {
    for code in ["96.3.10", "96.50.68"] {
        let is_off = |state| said(&format!("0-0:{code}({state})")).map(|it| it.is_switched_off);
        assert_eq!(["1", "01", "ON", "On", "connected", ""].map(is_off), [const { Ok(false) }; 6]);
        assert_eq!(["0", "02", "OFF", "off", "Disconnected"].map(is_off), [const { Ok(true) }; 5]);
        assert_eq!(is_off("KI"), Err(Unusable::Breaker("KI".into())));
    }
    assert!(said("0-0:96.3.10(1) 0-0:96.50.68(OFF)").unwrap().is_switched_off);
    assert!(!said("0-0:96.3.10(1) 0-1:96.3.10(0)").unwrap().is_switched_off, "that is a relay");
}

#[test]
fn a_swap_shows_in_whichever_id_changes() {
    let serial = |lines: &str| said(lines).unwrap().serial.unwrap();
    for same in ["0-0:96.1.0(ER23)", "0-0:96.1.1(00000000)", "0-0:96.1.1(4E2F41)", "0-0:96.1.0(12345678)"] {
        for code in ["0-0:42.0.0", "1-0:0.0.0", "C.1.0"] {
            assert_ne!(
                serial(&format!("{same} {code}(ISK7001)")),
                serial(&format!("{same} {code}(ISK7002)"))
            );
        }
    }
    // An error that comes and goes is no swap, and a serial number with another prefix is no second id.
    assert_eq!(serial("0-0:96.1.0(ER23) 0-0:42.0.0(ISK7001)"), "ISK7001");
    assert_eq!(serial("0-0:42.0.0(ABC1030301234567) 0-0:96.1.0(9901234567)"), "9901234567");
}

#[test]
fn last_months_figures_are_left_out_wherever_they_stand() {
    let (now, past) =
        ("1-0:1.8.0(3*kWh) 1-0:2.8.0(2*kWh)", "0-0:1.0.0(260201000000T) 1-0:1.8.0(1*kWh) 1-0:2.8.0(1*kWh)");
    for block in [
        format!("0-0:98.1.0 ( {past} )"),
        format!("0-0:98.1.0( {past})"),
        format!("0-0:98.1.0({past} )"),
        "0-0:98.1.0(260201000000W)(1*kWh) (1*kWh)".into(),
    ] {
        for lines in [format!("{now} {block}"), format!("{block} {now}")] {
            assert_eq!(energy(&checked(&lines)), Ok((3000, 2000)), "{lines}");
        }
    }
    assert_eq!(energy(&checked(&format!("{now} 0-0:98.1.0 ( {past}"))), Ok((3000, 2000)));
    assert_eq!(energy(&checked(&format!("1-0:1.8.0(3*kWh) 0-0:98.1.0 ( {past}"))), Err(Unusable::OpenBlock));
}

#[test]
fn holleys_checksum_is_taken_but_not_between_others() {
    let body = unchecked("1-0:1.8.0(3*kWh)").replace("kWh", "kWh ").trim_end().to_owned();
    let holley =
        format!("{body}{:04X}\r\n", crc::Crc::<u16>::new(&crc::CRC_16_IBM_SDLC).checksum(body.as_bytes()));
    assert_eq!(stream(holley.repeat(2).as_bytes()), [Ok(3000), Ok(3000)]);
    let swapped = stream([checked(DUTCH), holley.repeat(2)].concat().as_bytes());
    assert!(matches!(swapped[..], [Ok(6825), Err(Unusable::Checksum { .. }), Ok(3000)]));
}

#[test]
fn a_telegram_may_end_in_any_way_and_keep_its_parity_bits() {
    let telegram = |wh| checked(&format!("1-3:0.2.8(50) 1-0:1.8.0({wh}*Wh)"));
    let short = (0..).find(|&wh| telegram(wh).contains("!00")).unwrap();
    let texts =
        [(1, telegram(1)), (short, telegram(short).replace("!00", "!")), (1, unchecked("1.8.0(1*Wh)"))];
    let with_parity =
        |text: &str| Vec::from_iter(text.bytes().map(|it| it | (it.count_ones() as u8 % 2) << 7));
    for ((wh, text), end) in
        texts.iter().flat_map(|it| ["", "\r", "\n", "\0", "\r\0", "\r\n\0"].map(|end| (it, end)))
    {
        for line_end in ["\r\n", "\n", "\r", "\r\r\n"] {
            let text = text.trim_end().replace("\r\n", line_end) + end;
            for mut message in [with_parity(&text), text.clone().into_bytes()] {
                assert_eq!(stream(&message.repeat(2)).first(), Some(&Ok(*wh)), "{text:?}");
                if Framer::lacks_last_line_break(&message) {
                    message.extend(b"\r\n");
                }
                assert_eq!(stream(&message), [Ok(*wh)], "{text:?}");
            }
        }
    }
    let whole = telegram(1);
    assert!((0..whole.len()).all(|cut| !Framer::lacks_last_line_break(&whole.as_bytes()[..cut])));
}

#[test]
fn no_telegram_with_parity_bits_is_believed_with_one_bit_flipped() {
    let text = unchecked("1.8.0(1*Wh) 0-0:96.3.10(1)");
    let sound = Vec::from_iter(text.bytes().map(|it| it | (it.count_ones() as u8 % 2) << 7));
    assert!(Framer::first(&sound).is_ok_and(|it| !it.is_switched_off));
    for bit in 0..8 * text.trim_end().len() {
        let mut noisy = sound.clone();
        noisy[bit / 8] ^= 1 << (bit % 8);
        assert!(Framer::first(&noisy).is_err_and(|it| !matches!(it, Unusable::Breaker(_))), "bit {bit}");
    }
}

#[test]
fn what_comes_in_the_place_of_telegrams_is_named() {
    for seed in 0..50 {
        let after = |start: &[u8]| [start, &noise(seed)].concat();
        let polish = after(b"/ABC5G35\r\n\r\n\0\x82\x02\x30");
        assert_eq!(Framer::first(&polish), Err(Unusable::Encrypted));
        assert_eq!(stream(&polish.repeat(2))[0], Err(Unusable::Encrypted));
        assert_eq!(Framer::first(&after(b"\x7e\xa0\xdb\x08ABC")), Err(Unusable::Encrypted));
        assert_eq!(Framer::first(&after(b"\x7e\xa2\x43")), Err(Unusable::Binary));
    }
    assert_eq!(Framer::first(br#"{"energy":1.5}"#), Err(Unusable::Json));
    assert_eq!(Framer::first(br#"{"raw":"/ABC5\r\n","rssi":1}"#), Err(Unusable::Json));
    assert_eq!(
        Framer::first(&[b"/ABC5\r\n0-0:96.13.0(", &[0xff; 900][..]].concat()),
        Err(Unusable::CutShort)
    );
}
