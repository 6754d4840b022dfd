//! Writes each target's first inputs to `corpus/`, and runs them once.

use gridsum_fuzz::*;
use std::fs;
use std::path::Path;

fn main() -> std::io::Result<()> {
    write("billing", billing::seeds(), billing::run)?;
    write("datagrams", datagrams::seeds(), datagrams::run)?;
    write("disk", disk::seeds(), disk::run)?;
    write("envelopes", envelopes::seeds(), envelopes::run)?;
    write("files", files::seeds(), files::run)?;
    write("published", published::seeds(), published::run)?;
    write("relay", relay::seeds(), relay::run)?;
    write("round", round::seeds(), round::run)?;
    write("telegrams", telegrams::seeds(), telegrams::run)?;
    write("uploads", uploads::seeds(), uploads::run)
}

fn write(target: &str, seeds: Vec<Vec<u8>>, run: fn(&[u8])) -> std::io::Result<()> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&folder)?;
    for (index, seed) in seeds.iter().enumerate() {
        run(seed);
        fs::write(folder.join(format!("seed-{index}")), seed)?;
    }
    println!("{target}: {} seeds", seeds.len());
    Ok(())
}
