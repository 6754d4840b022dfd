//! What a meter's P1 port says.

use gridsum_meter_cli::daemon::p1::{Framer, Telegram};

pub fn run(input: &[u8]) {
    let mut framer = Framer::default();
    let framed: Vec<_> = input.iter().filter_map(|&byte| framer.push(byte)).collect();
    for telegram in framed.into_iter().chain([framer.finish(), Telegram::parse(input)]).flatten() {
        let _ = telegram.time.map(|time| [i8::MIN, 1, i8::MAX].map(|offset| time.instant(offset)));
    }
}

/// They carry no checksum, as the oldest meters' do not, so that changes to them get past it.
pub fn seeds() -> Vec<Vec<u8>> {
    let registers = [
        "0-0:1.0.0(261025023000S) 0-0:96.1.1(4B38) 1-0:1.8.1(000004.426*kWh) 1-0:1.8.2(000002.399*kWh) \
         1-0:2.8.1(000002.444*kWh) 1-0:2.8.2(000000.000*kWh) 0-1:24.2.1(170102161005W)(00000.107*m3)",
        "1-0:1.8.0(30*Wh) 1-0:1.8.1(10*Wh) 1-0:1.8.2(20*Wh) 1-0:2.8.0(1.25*MWh)",
        "1-0:1.8.0*255(00032549.5061662*kWh) 1-0:1.8.0*01(00030000.0*kWh)",
    ];
    let telegram =
        |lines: &str| format!("/ABC5 test\r\n\r\n{}\r\n!\r\n", lines.replace(' ', "\r\n")).into_bytes();
    registers.map(telegram).into()
}
