//! Prints the unit in which CPU is counted: the microseconds of one `ed25519-dalek` verification with every core busy.
//!
//! A core that has the chip to itself runs faster than it does under load, which would flatter the unit.

use cpu_time::ThreadTime;
use ed25519_dalek::{Signer, SigningKey, Verifier};
use std::hint::black_box;
use std::thread;
use std::time::{Duration, Instant};

fn main() {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let until = Instant::now() + Duration::from_secs(2);
    let threads: Vec<_> = (0..cores).map(|_| thread::spawn(move || verify(until))).collect();
    let sum: f64 = threads.into_iter().map(|thread| thread.join().expect("the signature is good")).sum();
    println!("{:.2}", sum / cores as f64);
}

/// Verifies one signature over and over, and returns the microseconds of CPU that each time took.
fn verify(until: Instant) -> f64 {
    let (key, message) = (SigningKey::from_bytes(&[3; 32]), [1; 32]);
    let (signature, key) = (key.sign(&message), key.verifying_key());
    let (start, mut count) = (ThreadTime::now(), 0u32);
    while count == 0 || Instant::now() < until {
        assert!(key.verify(black_box(&message), &signature).is_ok());
        count += 1;
    }
    start.elapsed().as_secs_f64() * 1e6 / f64::from(count)
}
