use super::*;
use crate::worker::runtime::Context;
use commonware_runtime::{Runner, Supervisor, deterministic, tokio};
use commonware_storage::journal::segmented::glob::{Config, Glob};
use commonware_utils::NZUsize;
use futures::FutureExt;

type Log = ReportLog<deterministic::Context>;

fn on_a_real_disk(test: impl AsyncFnOnce(ReportLog<Context>)) {
    let folder = tempfile::tempdir().unwrap();
    tokio::Runner::new(tokio::Config::new().with_storage_directory(folder.path())).start(async |context| {
        test(ReportLog::open(Context::new(context).with_root(folder.path()), 7).await.unwrap()).await
    });
}

/// Their lengths take one, two and three bytes.
fn chunk(id: ChunkId) -> Chunk {
    Chunk(vec![id as u8; [100, 11_008, 20_000][id as usize % 3]].into())
}

/// Which of the first chunks the log gives back. Each must be as it was written.
async fn readable<E: Runtime>(log: &ReportLog<E>, count: ChunkId) -> Vec<ChunkId> {
    let wanted = Vec::from_iter((0..count).map(|id| (id, u32::MAX)));
    let chunks = BTreeMap::from_iter(log.read(&wanted).await.unwrap());
    assert!(chunks.iter().all(|(&id, read)| read.0 == chunk(id).0));
    chunks.into_keys().collect()
}

/// Data folders of format 3 were written through that journal.
#[test]
fn a_log_that_commonwares_glob_began_is_read_and_continued_in_the_same_format() {
    deterministic::Runner::default().start(async |context| {
        let config = Config {
            partition: RoundFolder::Reports.name(7),
            compression: None,
            codec_config: (..).into(),
            write_buffer: NZUsize!(1 << 20),
        };
        let open = || Glob::<_, Bytes>::init(context.child("glob"), config.clone());
        let (mut glob, mut extents) = (open().await.unwrap(), Vec::new());
        for id in 0..3 {
            let (offset, size);
            (glob, offset, size) = glob.append(SECTION, &chunk(id).0).await.unwrap();
            extents.push((id, Extent { offset, size }));
        }
        drop(glob.sync(SECTION).await.unwrap());

        let log = Log::open(context.child("log"), 7).await.unwrap();
        extents.into_iter().for_each(|(id, extent)| log.locate(id, extent));
        (3..6).for_each(|id| log.stage(id, chunk(id)));
        assert_eq!(readable(&log, 9).await, [0, 1, 2, 3, 4, 5]);
        log.sync().await.unwrap();
        assert_eq!(readable(&log, 9).await, [0, 1, 2, 3, 4, 5]);
        let extents = std::mem::take(&mut log.index.lock().places);
        drop(log);

        let glob = open().await.unwrap();
        for (id, (Extent { offset, size }, _)) in extents {
            assert_eq!(glob.get(SECTION, offset, size).await.unwrap(), chunk(id).0);
        }
    });
}

#[test]
fn a_wrong_byte_or_a_missing_end_costs_no_chunk_beside_it() {
    on_a_real_disk(async |log| {
        (0..6).for_each(|id| log.stage(id, chunk(id)));
        log.sync().await.unwrap();
        let (file, inside) = (&log.file.get().unwrap().blob, |id| log.extent(id).unwrap().offset + 50);
        file.write_at(inside(1), vec![0xff], WriteOptions::default()).await.unwrap();
        assert_eq!(readable(&log, 6).await, [0, 2, 3, 4, 5]);
        file.resize(inside(4)).await.unwrap();
        assert_eq!(readable(&log, 6).await, [0, 2, 3]);
    });
}

#[test]
fn chunks_leave_the_memory_without_a_sync_and_neighbours_are_read_together() {
    deterministic::Runner::default().start(async |context| {
        let (log, count) = (Log::open(context.child("log"), 7).await.unwrap(), 3 * RUN_CHUNKS as ChunkId);
        let mut spill = std::pin::pin!(log.spill());
        for id in 0..count {
            log.stage(id, chunk(id));
            assert!(spill.as_mut().now_or_never().is_none());
            assert!(log.index.lock().unwritten.len() < RUN_CHUNKS);
        }
        assert_eq!(readable(&log, count).await.len(), count as usize);
        let metrics = commonware_runtime::Metrics::encode(&context);
        assert!(metrics.contains("storage_reads_total 3\n"), "{metrics}");
    });
}

#[test]
fn any_thread_reads_just_the_reports_that_it_wants_or_all_of_a_chunk_whose_lengths_differ() {
    on_a_real_disk(async |log| {
        // The lengths of reports for three sizes of committee. Those of each chunk add up to the same.
        let lengths = [[342u16; 5], [342, 294, 342, 390, 342]];
        let chunks = lengths.map(|lengths| {
            let report =
                |(length, byte): (u16, u8)| [&length.to_le_bytes(), &vec![byte; length.into()][..]].concat();
            Chunk(lengths.into_iter().zip(1..).flat_map(report).collect())
        });
        chunks.iter().zip(0..).for_each(|(chunk, id)| log.stage(id, chunk.clone()));
        log.sync().await.unwrap();
        let read = |members| {
            let read = || log.read(&[(0, members), (1, members)]).now_or_never().unwrap().unwrap();
            std::thread::scope(|scope| scope.spawn(read).join().unwrap())
        };
        for members in 1..64 {
            let read = read(members);
            for (id, position) in (0..10).map(|it| (it / 5, it % 5)).filter(|(_, it)| members >> it & 1 == 1)
            {
                assert_eq!(read[id].1.reports().nth(position), chunks[id].reports().nth(position));
            }
        }
        let lengths_read = |id: usize| Vec::from_iter(read(0b100)[id].1.reports().map(|it| it.len() as u16));
        assert_eq!([0, 1].map(lengths_read), [&[0, 0, 342][..], &lengths[1]]);
    });
}
