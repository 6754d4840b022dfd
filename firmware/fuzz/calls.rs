//! Any calls in any order, with any clock, hostile datagrams, and storage that fails and is damaged.
//!
//! Nothing may crash, leak or hang, and no two reports for one interval may leave. Of the two records that know which
//! intervals are spent, an input damages only one: that is what the library promises to survive.

#![no_main]

use arbitrary::Arbitrary;
use gridsum_meter_c::*;
use gridsum_protocol::answer::{Group, Verdict};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::{GroupVerdict, Relay, Request, Response};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::report::Report;
use gridsum_protocol::signed_time::SignedTime;
use gridsum_protocol::{Hash, Interval, Threshold, coap, mailbox, wire};
use rand_core::SeedableRng;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ffi::{CStr, c_void};
use std::mem::MaybeUninit;
use std::sync::LazyLock;
use std::{ptr, slice};

const INTERVAL_MS: u64 = 900_000;

static COMMITTEE: LazyLock<(Rehearsal, Committee)> = LazyLock::new(|| {
    let (threshold, mut rng) = (Threshold::new(4).unwrap(), rand_chacha::ChaCha8Rng::seed_from_u64(0));
    let addresses = |operator, _| (String::new(), format!("http://operator{operator}"));
    let rehearsal = Rehearsal::new(threshold, 1, Hash::default(), addresses, &mut rng);
    let committee = rehearsal.sign().unwrap();
    (rehearsal, committee)
});

#[derive(Arbitrary, Debug)]
enum Step {
    Open {
        gateways: u8,
        gateways_only: bool,
        bills: bool,
    },
    /// With settings that are wrong in one way.
    OpenBadly(u8, usize),
    Format,
    Close,
    Wait(u16),
    /// To the close of an interval nearby, earlier or later.
    Jump(i8),
    SetClock(u64),
    Sample(u16, u16),
    AnySample(u64, u64, u64, u64),
    Post(i8, i32),
    Interrupt,
    Transmit,
    /// A head-end reads the mailbox, with room for so many bytes.
    ReadMailbox(u16),
    WriteMailbox(Vec<u8>),
    /// An honest answer to the oldest request, with one byte changed if there is one.
    Answer(Option<(u8, u8)>),
    /// Any payload, under the token of the newest request.
    Forge(Vec<u8>),
    Junk(Vec<u8>),
    Poll,
    Nulls,
    /// One bit for each of the next callbacks.
    Fail(u16),
    Damage(u8, Option<Vec<u8>>),
    RollBack,
}

#[derive(Default)]
struct Flash {
    records: RefCell<BTreeMap<u8, Vec<u8>>>,
    before: RefCell<BTreeMap<u8, Vec<u8>>>,
    failures: Cell<u16>,
}

impl Flash {
    fn fails(&self) -> bool {
        self.failures.replace(self.failures.get() >> 1) & 1 == 1
    }
}

unsafe extern "C" fn read(context: *mut c_void, record: u8, buffer: *mut u8, capacity: usize) -> i32 {
    let flash = unsafe { &*context.cast::<Flash>() };
    match flash.records.borrow().get(&record) {
        _ if flash.fails() => GRIDSUM_RECORD_FAILED,
        None => GRIDSUM_RECORD_MISSING,
        Some(bytes) => {
            unsafe { buffer.copy_from(bytes.as_ptr(), capacity.min(bytes.len())) };
            bytes.len() as i32
        }
    }
}

unsafe extern "C" fn write(context: *mut c_void, record: u8, bytes: *const u8, length: usize) -> bool {
    let (flash, bytes) = unsafe { (&*context.cast::<Flash>(), slice::from_raw_parts(bytes, length)) };
    let fails = flash.fails();
    // A write that fails may have happened all the same.
    if !fails || flash.fails() {
        let old = flash.records.borrow_mut().insert(record, bytes.into());
        flash.before.borrow_mut().extend(old.map(|old| (record, old)));
    }
    !fails
}

struct Rig<'a> {
    flash: &'a Flash,
    /// The one of records 0 and 1 that may be damaged.
    victim: u8,
    committee: Vec<u8>,
    meter: *mut GridsumMeter,
    now: u64,
    /// The latest that the clock has been, which is what a format must be told.
    latest: u64,
    registers: (u64, u64),
    requests: VecDeque<Vec<u8>>,
    reports: BTreeMap<Interval, Report>,
}

impl Rig<'_> {
    fn take(&mut self, step: Step) {
        let (now, meter) = (self.now, unsafe { self.meter.as_mut() });
        let close =
            |by: i8| (now / INTERVAL_MS).saturating_add_signed(by as i64 % 4).saturating_mul(INTERVAL_MS);
        self.latest = self.latest.max(now);
        match step {
            Step::Open { gateways, gateways_only, bills } => self.open(|config| {
                (config.gateway_count, config.gateways_only, config.bills) =
                    (gateways as usize % 3, gateways_only, bills)
            }),
            Step::OpenBadly(how, number) => self.open(|config| match how % 8 {
                0 => config.meter_class = (number as u8).max(2),
                1 => config.secret = ptr::null(),
                2 => config.committee = ptr::null(),
                3 => config.committee_bytes = number % config.committee_bytes,
                4 => config.handover_bytes_max = number,
                5 => config.gateway_count = number.max(GRIDSUM_GATEWAYS_MAX + 1),
                6 => (config.gateways, config.gateway_count) = (ptr::null(), 1),
                _ => config.storage.write = None,
            }),
            Step::Format => {
                _ = self.with_config(|config| unsafe { gridsum_format(Some(config), self.latest) })
            }
            Step::Close => self.close(),
            Step::Wait(ms) => self.now = now.saturating_add(ms.into()),
            Step::Jump(by) => self.now = close(by),
            Step::SetClock(now) => self.now = now,
            Step::Sample(import, export) => {
                self.registers = (self.registers.0 + u64::from(import), self.registers.1 + u64::from(export));
                self.take(Step::AnySample(now, self.registers.0, self.registers.1, 0));
            }
            Step::AnySample(at_ms, import_wh, export_wh, device) => {
                let sample = GridsumSample { at_ms, uptime_ms: now, import_wh, export_wh, device };
                gridsum_sample(meter, now, Some(&sample));
            }
            Step::Interrupt => _ = gridsum_interrupt(meter, now),
            Step::Post(by, wh) => _ = gridsum_post(meter, now, now, close(by), i64::from(wh) >> 15),
            Step::Transmit => self.transmit(),
            Step::ReadMailbox(capacity) => {
                let (mut buffer, mut length) = (vec![0; capacity.into()], MaybeUninit::new(0));
                unsafe {
                    gridsum_mailbox_read(
                        meter,
                        now,
                        now,
                        buffer.as_mut_ptr(),
                        buffer.len(),
                        Some(&mut length),
                    )
                };
                mailbox::datagrams(&buffer[..unsafe { length.assume_init() }])
                    .for_each(|it| self.note_request(it.into()));
            }
            Step::WriteMailbox(it) => {
                _ = unsafe { gridsum_mailbox_write(meter, now, now, it.as_ptr(), it.len()) }
            }
            Step::Answer(change) => self.answer(change),
            Step::Forge(payload) => {
                let token = self.requests.back().and_then(|request| coap::token(request)).unwrap_or_default();
                self.deliver(
                    &[
                        &[0x60 | token.len() as u8, 0x44, 0, 0],
                        token,
                        &[0xff, wire::DATAGRAM_VERSION],
                        &payload,
                    ]
                    .concat(),
                );
            }
            Step::Junk(datagram) => self.deliver(&datagram),
            Step::Poll => {
                let meter = || unsafe { self.meter.as_mut() };
                gridsum_poll_timeout(meter(), Some(&mut MaybeUninit::uninit()));
                gridsum_poll_event(meter(), Some(&mut MaybeUninit::uninit()));
                let mut receipt = MaybeUninit::uninit();
                if gridsum_receipt(meter(), Some(&mut receipt)) == GridsumStatus::Ok {
                    let receipt = copy(unsafe { receipt.assume_init_ref() });
                    let receipt: gridsum_protocol::receipt::Receipt =
                        wire::decode_versioned(&receipt).unwrap();
                    assert!(receipt.verify(&COMMITTEE.1).is_ok());
                }
            }
            Step::Nulls => {
                let meter = || unsafe { self.meter.as_mut() };
                let statuses = [
                    gridsum_sample(meter(), now, None),
                    gridsum_poll_transmit(meter(), now, None),
                    gridsum_poll_timeout(meter(), None),
                    gridsum_poll_event(meter(), None),
                    gridsum_receipt(meter(), None),
                    gridsum_public_keys(None, None),
                    unsafe { gridsum_handle_datagram(meter(), now, now, ptr::null(), 1) },
                    unsafe { gridsum_open(None, None, None) },
                    unsafe { gridsum_format(None, now) },
                    unsafe { gridsum_init(ptr::null_mut(), usize::MAX) },
                ];
                assert_eq!(statuses, [GridsumStatus::Argument; _]);
            }
            Step::Fail(failures) => self.flash.failures.set(failures),
            Step::Damage(record, bytes) => {
                let (record, mut records) =
                    (if record % 8 < 2 { self.victim } else { record % 8 }, self.flash.records.borrow_mut());
                records.remove(&record);
                records.extend(bytes.map(|bytes| (record, bytes)));
            }
            Step::RollBack => self
                .flash
                .records
                .borrow_mut()
                .extend(self.flash.before.borrow_mut().remove_entry(&self.victim)),
        }
    }

    fn with_config<T>(&self, work: impl FnOnce(&mut GridsumConfig) -> T) -> T {
        let addresses = [c"one", c"two"].map(|host| GridsumAddress { host: host.as_ptr(), port: 7300 });
        work(&mut GridsumConfig {
            meter: 1,
            meter_class: GridsumClass::Household as u8,
            secret: &[1; 32],
            committee: self.committee.as_ptr(),
            committee_bytes: self.committee.len(),
            handover_bytes_max: 4096,
            gateways: addresses.as_ptr(),
            gateway_count: 0,
            gateways_only: false,
            bills: false,
            office: &addresses[1],
            storage: GridsumStorage {
                context: ptr::from_ref(self.flash).cast_mut().cast(),
                read: Some(read),
                write: Some(write),
            },
            link_kbit_s: 0,
            link_meters: 0,
        })
    }

    fn open(&mut self, edit: impl FnOnce(&mut GridsumConfig)) {
        self.close();
        let mut meter = MaybeUninit::new(ptr::null_mut());
        let status = self.with_config(|config| {
            edit(config);
            unsafe { gridsum_open(Some(config), Some(&[0; 32]), Some(&mut meter)) }
        });
        self.meter = unsafe { meter.assume_init() };
        assert_eq!(self.meter.is_null(), status != GridsumStatus::Ok);
    }

    fn close(&mut self) {
        unsafe { gridsum_close(std::mem::take(&mut self.meter)) };
    }

    fn transmit(&mut self) {
        for _ in 0..100 {
            let mut transmit = MaybeUninit::uninit();
            if gridsum_poll_transmit(unsafe { self.meter.as_mut() }, self.now, Some(&mut transmit))
                != GridsumStatus::Ok
            {
                return;
            }
            let GridsumTransmit { to, datagram } = unsafe { transmit.assume_init() };
            assert!(
                !unsafe { CStr::from_ptr(to.host) }.is_empty()
                    && datagram.length <= GRIDSUM_DATAGRAM_BYTES_MAX
            );
            self.note_request(copy(&datagram));
        }
        panic!("it sends without end");
    }

    fn note_request(&mut self, datagram: Vec<u8>) {
        let report = match coap::read_request(&datagram).unwrap().1 {
            Request::Report(_, report) => Some(report),
            Request::Relay(relay) => relay.report,
            Request::Parcel(parcel) => Some(Report::decode(parcel.report().clone()).unwrap()),
            _ => None,
        };
        if let Some(report) = report {
            let first = self.reports.entry(report.header().interval).or_insert(report.clone());
            assert!(*first == report, "a second signature");
        }
        self.requests.push_back(datagram);
    }

    fn answer(&mut self, change: Option<(u8, u8)>) {
        let (rehearsal, committee) = &*COMMITTEE;
        for request in self.requests.clone() {
            if let (caller, Request::Time { .. }) = coap::read_request(&request).unwrap() {
                for operator in &rehearsal.operators[..3] {
                    let times = vec![SignedTime::sign(committee, &operator.signing, self.now)];
                    self.deliver(&caller.respond(&Response::Times(times)).unwrap());
                }
            }
        }
        let mut requests = std::iter::from_fn(|| self.requests.pop_front());
        let Some(mut datagram) = requests.find_map(|request| {
            let (caller, Request::Report(_, report) | Request::Relay(Relay { report: Some(report), .. })) =
                coap::read_request(&request).unwrap()
            else {
                return None;
            };
            let operator = &rehearsal.operators[usize::from(coap::token(&request)?.last()? - 1)];
            let (leaves, interval) = ([Group::leaf(1, &report.id())], report.header().interval);
            let sign = |digest: &Hash| operator.signing.sign(digest);
            let verdict =
                GroupVerdict::sign(&committee.fingerprint(), interval, Verdict::Saved, &leaves, sign)
                    .next()?;
            caller.respond(&Response::Verdict(verdict))
        }) else {
            return;
        };
        if let Some((at, byte)) = change.filter(|(at, _)| usize::from(*at) < datagram.len()) {
            datagram[usize::from(at)] = byte;
        }
        self.deliver(&datagram);
    }

    fn deliver(&mut self, datagram: &[u8]) {
        unsafe {
            gridsum_handle_datagram(
                self.meter.as_mut(),
                self.now,
                self.now,
                datagram.as_ptr(),
                datagram.len(),
            )
        };
    }
}

fn copy(bytes: &GridsumBytes) -> Vec<u8> {
    unsafe { slice::from_raw_parts(bytes.bytes, bytes.length) }.into()
}

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Step>)| {
    let flash = Flash::default();
    let mut rig = Rig {
        flash: &flash,
        victim: input.0.into(),
        committee: COMMITTEE.1.encode(),
        meter: ptr::null_mut(),
        now: 10 * INTERVAL_MS,
        latest: 0,
        registers: (0, 0),
        requests: VecDeque::new(),
        reports: BTreeMap::new(),
    };
    // Every input starts with a reading that is due, or few would get that far.
    let open = Step::Open { gateways: 0, gateways_only: false, bills: false };
    let start =
        [Step::Format, open, Step::Sample(0, 0), Step::Jump(1), Step::Sample(420, 0), Step::Wait(30_000)];
    start.into_iter().chain(input.1.into_iter().take(200)).for_each(|step| rig.take(step));
    rig.close();
});
