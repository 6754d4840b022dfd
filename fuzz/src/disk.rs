//! What a node reads back: the records of a write-ahead log, chunks of the report log, and the pad cache.
//!
//! On disk all of these sit behind checksums. Here they do not, as if damage had slipped past one.

use crate::seed;
use crate::stage::Stage;
use crate::world::{FOUR, METERS};
use bytes::Bytes;
use gridsum_aggregator::{Chunk, Record};
use gridsum_crypto::dealing::split_clue;
use gridsum_crypto::pad::Pad;
use gridsum_node::membership::io::pads::PadCache;
use gridsum_protocol::report::Report;
use gridsum_protocol::{Operator, wire};
use std::fs;
use std::sync::LazyLock;
use tempfile::TempDir;

static FOLDER: LazyLock<TempDir> = LazyLock::new(|| tempfile::tempdir().unwrap());

pub fn run(input: &[u8]) {
    let Some((decoder, bytes)) = input.split_first() else { return };
    match decoder % 4 {
        0 => {
            let Ok(ledger) = wire::decode::<Vec<Record>>(bytes) else { return };
            // Chunks are numbered as they are written, and a round sizes a list by the highest number.
            if ledger.iter().any(|record| matches!(record, Record::Stored { chunk: 1_000_000.., .. })) {
                return;
            }
            let mut stage = Stage::new(&FOUR);
            stage.nodes[0].ledger = ledger;
            stage.restart(Operator(1));
            (0..3).for_each(|_| stage.step());
        }
        1 => {
            let chunk = Chunk(Bytes::copy_from_slice(bytes));
            let reports = chunk.reports().map(|it| it.slice_ref(split_clue(&it).0));
            drop((Report::decode_all(reports), chunk.stride(), Chunk::stubs(&[(chunk, 1)])))
        }
        2 => drop(wire::decode_versioned::<Vec<Vec<Pad>>>(bytes)),
        _ => {
            let (cache, seat) = (PadCache::of(&FOUR.seats[0]), &FOUR.seats[0]);
            fs::create_dir_all(FOLDER.path().join("pads")).unwrap();
            fs::write(cache.path(FOLDER.path()), bytes).unwrap();
            cache.load(FOLDER.path(), seat);
        }
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let stage = FOUR.played();
    let (node, seat, cache) = (&stage.nodes[0], &FOUR.seats[0], PadCache::of(&FOUR.seats[0]));
    let pads: Vec<_> = (0..METERS as u32).map(|slot| seat.keyring.get(slot).unwrap_or_default()).collect();
    let folder = tempfile::tempdir().unwrap();
    cache.write(folder.path(), pads[..2].iter()).unwrap();
    let mut seeds = vec![
        seed(2, wire::encode_versioned(&&pads[..2])),
        seed(3, fs::read(cache.path(folder.path())).unwrap()),
    ];
    seeds.extend((1..=node.ledger.len()).map(|length| seed(0, wire::encode(&node.ledger[..length]))));
    seeds.extend(node.spool.values().map(|chunk| seed(1, &chunk.0)));
    let clued = [FOUR.crowd[0].bytes(), &[1; 32][..]].concat();
    seeds.push(seed(1, [&(clued.len() as u16).to_le_bytes(), &clued[..]].concat()));
    seeds
}
