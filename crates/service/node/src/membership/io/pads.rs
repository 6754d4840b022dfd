//! The pad cache: a worker's copy of what it derived from each meter's key, which takes minutes to redo.
//!
//! It is as secret as the key file. A wrong pad would make a good report look bad, so each block of the file
//! carries a checksum that also ties it to its keys, roster and position.

use gridsum_aggregator::Seat;
use gridsum_ceremony::files::erase;
use gridsum_crypto::pad::Pad;
use gridsum_os::files::Draft;
use gridsum_protocol::lane::Slot;
use gridsum_protocol::roster::Enrolment;
use gridsum_protocol::{Hash, Operator, Slice, wire};
use parking_lot::Mutex;
use rayon::ThreadPool;
use rayon::prelude::*;
use std::fs::{self, File};
use std::io::{self, BufReader, Write};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use zeroize::Zeroizing;

const BLOCK_METERS: usize = 4096;
/// So many meters' pads are derived side by side. Each thread still gets several batches of a block.
const BATCH_METERS: usize = 64;
/// The pads of so few meters are derived at the usual priority. That takes a moment of one core, whereas on a busy machine
/// a thread of the lowest priority waits seconds for each turn.
const FEW_METERS: usize = 256;
/// No more meters' pads than this are derived so in one period, or a stream of applications would starve the rounds.
const ALLOWANCE_METERS: usize = 4 * FEW_METERS;
const ALLOWANCE_PERIOD: Duration = Duration::from_secs(600);
/// The most threads that load a cache. More would only wait for the file.
const LOADERS_MAX: usize = 8;

/// A checksum, and the encoded pads of up to [`BLOCK_METERS`] meters.
type PadBlock = (Hash, Zeroizing<Vec<u8>>);

/// Names one worker's cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize)]
pub struct PadCache {
    /// The committee's keyset.
    pub keyset: Hash,
    /// The roster's digest.
    pub roster: Hash,
    /// The operator.
    pub operator: Operator,
    /// The worker.
    pub slice: Slice,
    /// How many workers each operator has.
    pub slices: Slice,
}

impl PadCache {
    /// The cache for a seat.
    pub fn of(seat: &Seat) -> Self {
        let (keyset, slices) = (seat.committee.keyset(), seat.committee.slices());
        Self {
            keyset,
            roster: seat.roster.digest(),
            operator: seat.me.operator,
            slice: seat.me.slice,
            slices,
        }
    }

    /// Where it is in a data folder.
    pub fn path(&self, data_dir: &Path) -> PathBuf {
        data_dir.join("pads").join(self.digest().to_string())
    }

    /// Writes it, given the pads of the slice's meters in roster order: for each, those of the coalitions
    /// that the operator is not in.
    pub fn write<P: AsRef<[Pad]>>(
        &self,
        data_dir: &Path,
        mut meters: impl Iterator<Item = P>,
    ) -> io::Result<()> {
        fs::create_dir_all(data_dir.join("pads"))?;
        let path = self.path(data_dir);
        // Any old cache or draft is erased first. Even a damaged one holds pads, and once it has been replaced its
        // blocks can no longer be overwritten.
        for old in [&path, &path.with_extension("draft")] {
            erase(old).map_err(|error| io::Error::other(format!("{error:#}")))?;
        }
        let mut file = Draft::named(&path, 0o600)?;
        for index in 0u32.. {
            let block: Vec<_> = meters.by_ref().take(BLOCK_METERS).collect();
            if block.is_empty() {
                break;
            }
            let bytes =
                Zeroizing::new(wire::encode_versioned(&block.iter().map(AsRef::as_ref).collect::<Vec<_>>()));
            file.write_all(&wire::encode(&(self.checksum(index, &bytes), bytes.len() as u32)))?;
            file.write_all(&bytes)?;
        }
        file.replace()
    }

    /// Fills a seat's keyring from the cache, as far as it is sound. Returns whether that was all of it.
    ///
    /// A restart waits for this, so several threads take turns at the file, and each checks the blocks that it read.
    pub fn load(&self, data_dir: &Path, seat: &Seat) -> bool {
        let Ok(mut file) = File::open(self.path(data_dir)).map(BufReader::new) else { return false };
        let meters = seat.roster.meters().len();
        let blocks = meters.div_ceil(BLOCK_METERS);
        let unread = (0..blocks as u32).map_while(|index| Some((index, read_block(&mut file)?)));
        let (unread, restored) = (Mutex::new(unread.fuse()), AtomicUsize::new(0));
        let next = || unread.lock().next();
        let restore = || {
            while let Some((index, block)) = next() {
                let block = self.open_block(index, block).unwrap_or_default();
                restored.fetch_add(block.len(), Ordering::Relaxed);
                let slots = index * BLOCK_METERS as Slot..;
                slots.zip(block).for_each(|(slot, pads)| seat.keyring.restore(slot, pads.into()));
            }
        };
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        std::thread::scope(|scope| {
            // A thread that cannot be started leaves its part to the others.
            for _ in 1..cores.min(blocks).min(LOADERS_MAX) {
                let _ = std::thread::Builder::new().name("pads".into()).spawn_scoped(scope, restore);
            }
            restore();
        });
        restored.into_inner() == meters
    }

    fn open_block(&self, index: u32, (checksum, bytes): PadBlock) -> Option<Vec<Vec<Pad>>> {
        if checksum != self.checksum(index, &bytes) {
            return None;
        }
        wire::decode_versioned(&bytes).ok()
    }

    fn checksum(&self, index: u32, block: &[u8]) -> Hash {
        gridsum_crypto::hash("gridsum/1 pad block", &[&self.digest().0, &index.to_le_bytes(), block])
    }

    fn digest(&self) -> Hash {
        wire::digest("gridsum/1 pad cache", self)
    }
}

/// The threads that derive pads, in the time that all other work leaves.
#[derive(Clone)]
pub(crate) struct PadDerivers {
    pool: Arc<ThreadPool>,
    data_dir: PathBuf,
    /// Two seats can have one cache, and must not write it at once.
    writing: Arc<Mutex<()>>,
    /// When this period began, and how many meters' pads may still be derived in it at the usual priority.
    allowance: Arc<Mutex<(Instant, usize)>>,
}

impl PadDerivers {
    pub fn new(threads: NonZeroUsize, data_dir: PathBuf) -> anyhow::Result<Self> {
        let pool = Arc::new(crate::worker::cores::pool("pads", threads, 19)?);
        let allowance = Arc::new(Mutex::new((Instant::now(), ALLOWANCE_METERS)));
        Ok(Self { pool, data_dir, writing: Arc::default(), allowance })
    }

    /// The same with threads of the usual priority, for a seat whose intervals wait. A worker can take no report without its
    /// meter's pads, and the lowest priority would leave them to any other program's mercy.
    pub fn awaited(&self) -> anyhow::Result<Self> {
        let threads = self.pool.current_num_threads().try_into()?;
        Ok(Self { pool: Arc::new(crate::worker::cores::pool("pads", threads, 0)?), ..self.clone() })
    }

    /// Starts a thread that derives every pad that the seat lacks, and writes the cache. The thread's result says
    /// whether the cache was written.
    pub fn start(&self, cache: PadCache, seat: &Arc<Seat>) -> io::Result<JoinHandle<bool>> {
        let (derivers, seat) = (self.clone(), Arc::downgrade(seat));
        std::thread::Builder::new().spawn(move || {
            let outcome = derivers.rebuild(cache, &seat);
            match &outcome {
                Ok(true) => tracing::info!("the pads are ready"),
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot write the pad cache, so the next start will be slow too")
                }
            }
            outcome.unwrap_or(false)
        })
    }

    /// Derives the pads, and writes the cache. It gives up, and returns `false`, if the seat is dropped meanwhile. The
    /// pool is given one block at a time, so that a short job never waits behind a whole epoch's.
    fn rebuild(&self, cache: PadCache, seat: &Weak<Seat>) -> io::Result<bool> {
        let meters = seat.upgrade().map_or(0, |seat| seat.roster.meters().len());
        let is_small = meters <= FEW_METERS && seat.upgrade().is_some_and(|seat| self.allows(&seat));
        for start in (0..meters).step_by(BLOCK_METERS) {
            let Some(seat) = seat.upgrade() else { break };
            let block = (start..meters.min(start + BLOCK_METERS)).step_by(BATCH_METERS);
            let warm = |first: usize| seat.warm_all(first as Slot..meters.min(first + BATCH_METERS) as Slot);
            if is_small {
                block.for_each(warm)
            } else {
                self.pool.install(|| block.par_bridge().for_each(warm))
            }
        }
        let _turn = self.writing.lock();
        let Some(seat) = seat.upgrade() else { return Ok(false) };
        let pads = (0..meters).map(|slot| seat.keyring.get(slot as Slot).unwrap_or_default());
        let write = || cache.write(&self.data_dir, pads);
        if is_small { write() } else { self.pool.install(write) }.map(|()| true)
    }

    /// Takes the meters that lack their pads from the allowance, if it has so many left.
    fn allows(&self, seat: &Seat) -> bool {
        let slots = 0..seat.roster.meters().len() as Slot;
        let lacking = slots.filter(|slot| seat.keyring.get(*slot).is_none()).count();
        let (began, left) = &mut *self.allowance.lock();
        if began.elapsed() >= ALLOWANCE_PERIOD {
            (*began, *left) = (Instant::now(), ALLOWANCE_METERS);
        }
        left.checked_sub(lacking).inspect(|rest| *left = *rest).is_some()
    }
}

fn read_block(file: &mut impl io::Read) -> Option<PadBlock> {
    let (checksum, bytes) = borsh::BorshDeserialize::deserialize_reader(file).ok()?;
    Some((checksum, Zeroizing::new(bytes)))
}

/// Copies the pads of the meters whose exchange keys two seats of one epoch have in common. Returns how many.
pub(crate) fn carry_over(old: &Seat, new: &Seat) -> usize {
    if old.committee.keyset() != new.committee.keyset() {
        return 0;
    }
    let carry = |(meter, slot): (&Enrolment, Slot)| {
        let was = old.roster.slot(meter.meter)?;
        let pads = old.keyring.get(was)?;
        (old.roster.meter(was).exchange_key == meter.exchange_key)
            .then(|| new.keyring.restore(slot, pads.into()))
    };
    new.roster.meters().iter().zip(0..).filter_map(carry).count()
}

/// Erases every cache and draft in a data folder but those in use. A failure on one file does not stop the others from
/// being erased.
pub(crate) fn erase_except(data_dir: &Path, in_use: &[PadCache]) -> anyhow::Result<()> {
    let paths = crate::storage::io::data_dir::list(&data_dir.join("pads"))?;
    paths
        .into_iter()
        .filter(|path| in_use.iter().all(|cache| cache.path(data_dir) != path.with_extension("")))
        .map(|path| erase(&path))
        .fold(Ok(()), Result::and)
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_crypto::pad::ExchangeSecret;
    use gridsum_protocol::Threshold;
    use gridsum_protocol::rehearsal::Rehearsal;
    use gridsum_protocol::roster::{Class, Enrolment, Roster};
    use std::os::unix::fs::PermissionsExt;
    use std::sync::mpsc;

    /// Makes the same seat each time, with no pads yet.
    fn seats(meters: u64) -> impl Fn() -> Seat {
        let key = ExchangeSecret::from_seed(&[1; 32]).public();
        let meter = |meter| Enrolment { meter, class: Class::Household, signing_key: key, exchange_key: key };
        let roster = Roster::new((1..=meters).map(|number| ("a", meter(number)))).unwrap();
        let addresses = |operator, _| (format!("op{operator}:1"), format!("http://op{operator}"));
        let all = Rehearsal::new(Threshold::new(4).unwrap(), 1, roster.digest(), addresses, &mut rand::rng());
        move || Seat::new(all.sign().unwrap(), &roster, all.operators[0].clone(), 0).unwrap()
    }

    fn write(seat: &Seat, data_dir: &Path) -> PathBuf {
        seat.warm(0);
        PadCache::of(seat).write(data_dir, seat.keyring.get(0).into_iter()).unwrap();
        PadCache::of(seat).path(data_dir)
    }

    #[test]
    fn each_block_of_a_cache_goes_to_its_own_meters_and_a_damaged_one_spoils_no_other() {
        let (meters, folder) = (3 * BLOCK_METERS as Slot + 1, tempfile::tempdir().unwrap());
        let seats = seats(meters.into());
        let pads = |slot: Slot| [Pad(u128::from(slot).to_le_bytes())];
        let (cache, seat) = (PadCache::of(&seats()), seats());
        cache.write(folder.path(), (0..meters).map(pads)).unwrap();
        let sound = |seat: &Seat| (0..meters).filter(|it| seat.keyring.get(*it) == Some(&pads(*it))).count();
        assert!(cache.load(folder.path(), &seat) && sound(&seat) == meters as usize);

        let (mut bytes, seat) = (fs::read(cache.path(folder.path())).unwrap(), seats());
        bytes[100] ^= 1;
        fs::write(cache.path(folder.path()), bytes).unwrap();
        assert!(!cache.load(folder.path(), &seat) && seat.keyring.get(0).is_none());
        assert_eq!(sound(&seat), meters as usize - BLOCK_METERS);
    }

    #[test]
    fn pads_that_are_derived_side_by_side_are_each_meters_own_though_some_were_known() {
        let (meters, folder) = (FEW_METERS as Slot + 3, tempfile::tempdir().unwrap());
        let seats = seats(meters.into());
        let (seat, alone) = (Arc::new(seats()), seats());
        (0..meters).for_each(|slot| alone.warm(slot));
        (0..meters).step_by(5).for_each(|slot| seat.warm(slot));
        let derivers = PadDerivers::new(NonZeroUsize::MIN, folder.path().into()).unwrap();
        assert!(derivers.start(PadCache::of(&seat), &seat).unwrap().join().unwrap());
        assert!((0..meters).all(|slot| seat.keyring.get(slot) == alone.keyring.get(slot)));
    }

    /// Keeps the one thread of lowest priority busy until something is sent.
    fn hold_up(derivers: &PadDerivers) -> mpsc::Sender<()> {
        let ((starve, starved), (release, released)) = (mpsc::channel(), mpsc::channel());
        derivers.pool.spawn(move || {
            starve.send(()).unwrap();
            let _ = released.recv_timeout(Duration::from_secs(120));
        });
        starved.recv().unwrap();
        release
    }

    #[test]
    fn a_few_meters_pads_do_not_wait_for_the_threads_of_lowest_priority() {
        let folder = tempfile::tempdir().unwrap();
        let derivers = PadDerivers::new(NonZeroUsize::MIN, folder.path().into()).unwrap();
        let [few, many] = [FEW_METERS, FEW_METERS + 1].map(|meters| Arc::new(seats(meters as u64)()));
        let release = hold_up(&derivers);
        let [small, large] = [&few, &many].map(|seat| derivers.start(PadCache::of(seat), seat).unwrap());
        assert!(small.join().unwrap() && many.keyring.get(0).is_none());
        release.send(()).expect("the small job waited for the pool");
        assert!(large.join().unwrap());
        assert!(PadCache::of(&few).load(folder.path(), &seats(FEW_METERS as u64)()));
    }

    #[test]
    fn nor_do_the_pads_of_a_seat_whose_intervals_wait() {
        let (folder, seat) = (tempfile::tempdir().unwrap(), Arc::new(seats(FEW_METERS as u64 + 1)()));
        let derivers = PadDerivers::new(NonZeroUsize::MIN, folder.path().into()).unwrap();
        let (release, awaited) = (hold_up(&derivers), derivers.awaited().unwrap());
        assert!(awaited.start(PadCache::of(&seat), &seat).unwrap().join().unwrap());
        release.send(()).expect("the job waited for the pool");
        let niceness = || rustix::process::nice(0).unwrap();
        assert_eq!(awaited.pool.install(niceness), niceness());
    }

    /// Whoever has the utility's key can replace a small application several times a second.
    #[test]
    fn a_stream_of_small_jobs_is_left_to_the_threads_of_lowest_priority() {
        let (folder, seats) = (tempfile::tempdir().unwrap(), seats(FEW_METERS as u64));
        let derivers = PadDerivers::new(NonZeroUsize::MIN, folder.path().into()).unwrap();
        let start = |seat: &Arc<Seat>| derivers.start(PadCache::of(seat), seat).unwrap();
        let jobs = [(); 5].map(|()| Arc::new(seats()));
        assert!(jobs[..4].iter().all(|seat| start(seat).join().unwrap()));
        let release = hold_up(&derivers);
        let last = start(&jobs[4]);
        // One that has nothing to derive still does not wait.
        assert!(start(&jobs[0]).join().unwrap());
        std::thread::sleep(Duration::from_secs(1));
        assert!(jobs[4].keyring.get(0).is_none(), "it ran at the usual priority");
        release.send(()).unwrap();
        assert!(last.join().unwrap());
    }

    #[test]
    fn pads_are_carried_over_only_to_a_meter_whose_exchange_key_is_the_same() {
        let old = seats(2)();
        (0..2).for_each(|slot| old.warm(slot));
        let key = ExchangeSecret::from_seed(&[1; 32]).public();
        let mut other_key = key;
        other_key.0[16] ^= 1;
        let rows = [(1, key), (2, other_key)].map(|(meter, exchange_key)| {
            ("a", Enrolment { meter, class: Class::Household, signing_key: key, exchange_key })
        });
        let new =
            Seat::new(old.committee.clone(), &Roster::new(rows).unwrap(), old.secrets.clone(), 0).unwrap();
        assert_eq!(carry_over(&old, &new), 1);
        assert!(new.keyring.get(0) == old.keyring.get(0) && new.keyring.get(1).is_none());
    }

    /// Taking a share with the wrong number of pads would panic.
    #[test]
    fn a_damaged_cache_gives_no_pads() {
        let (seats, folder) = (seats(1), tempfile::tempdir().unwrap());
        let (path, seat) = (write(&seats(), folder.path()), seats());
        let load = |bytes: &[u8]| {
            fs::write(&path, bytes).unwrap();
            PadCache::of(&seat).load(folder.path(), &seat) || seat.keyring.get(0).is_some()
        };
        let sound = fs::read(&path).unwrap();
        for bit in 0..8 * sound.len() {
            let mut flipped = sound.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(!load(&flipped) && !load(&sound[..bit / 8]));
        }
        assert!(load(&sound));
    }

    #[test]
    fn a_new_cache_overwrites_the_old_one_and_its_draft_and_is_private_whatever_they_were() {
        let (seat, folder) = (seats(1)(), tempfile::tempdir().unwrap());
        let path = write(&seat, folder.path());
        let draft = path.with_extension("draft");
        fs::copy(&path, &draft).unwrap();
        fs::set_permissions(&draft, fs::Permissions::from_mode(0o644)).unwrap();
        let old = [&path, &draft].map(|path| File::open(path).unwrap());
        write(&seat, folder.path());
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0);
        for blocks in old {
            assert!(io::Read::bytes(BufReader::new(blocks)).all(|byte| byte.unwrap() == 0));
        }
    }
}
