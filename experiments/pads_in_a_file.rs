//! What it costs to keep two million meters' pads in a file, and not in the process: `rustc --edition 2021 -O pads_in_a_file.rs`.
//!
//! Its argument names the file, which it makes, and removes at the end. Linux on x86 only.

use std::fs::{self, OpenOptions};
use std::hint::black_box;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::time::Instant;

const METERS: u64 = 2_000_000;
/// Fifteen pads and a checksum.
const ROW: usize = 256;
const O_DIRECT: i32 = 0o40000;

#[repr(align(4096))]
struct Page([u8; 4096]);

fn main() -> std::io::Result<()> {
    let path = std::env::args().nth(1).expect("a file to make");
    let pads = Vec::from_iter((0..METERS as usize * ROW).map(|byte| (byte % 251) as u8));
    fs::write(&path, &pads)?;
    let cached = OpenOptions::new().read(true).open(&path)?;
    cached.sync_all()?;
    let direct = OpenOptions::new().read(true).custom_flags(O_DIRECT).open(&path)?;
    for _ in 0..3 {
        time("in the process", 1, METERS, |at, page| {
            page.0[..ROW].copy_from_slice(&pads[at as usize..][..ROW])
        });
        time("in the page cache", 1, METERS, |at, page| {
            cached.read_exact_at(&mut page.0[..ROW], at).unwrap()
        });
        time("on the disk", 8, 5_000, |at, page| direct.read_exact_at(&mut page.0, at & !4095).unwrap());
    }
    fs::remove_file(path)
}

fn time(name: &str, threads: u64, each: u64, read: impl Fn(u64, &mut Page) + Sync) {
    let (began, read) = (Instant::now(), &read);
    std::thread::scope(|scope| {
        for thread in 0..threads {
            scope.spawn(move || {
                let mut page = Page([0; 4096]);
                for turn in thread * each..(thread + 1) * each {
                    read(turn * 1_236_067 % METERS * ROW as u64, black_box(&mut page));
                }
            });
        }
    });
    let each_us = began.elapsed().as_secs_f64() * 1e6 / (threads * each) as f64;
    println!("{name}, {threads} at a time: {each_us:.2} µs a meter");
}
