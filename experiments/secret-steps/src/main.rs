//! Run by `compare.py`, on x86-64 Linux. Valgrind has no AVX-512, so here the processor does the tracing.
//!
//! The trap flag stops it after each instruction. For each address this prints how often it ran, a hash of
//! when, and a hash of the values that each general register had there.

use gridsum_crypto::dealing::{Dealing, HEADER_BYTES, MeterKeys, Prover, Submission, Verifier, Width};
use gridsum_crypto::pad::{CoalitionKeys, ExchangeSecret, Pad, operator_pads, operator_pads_all};
use gridsum_crypto::schnorr::SigningKey;
use gridsum_crypto::{Engine, Hash, Operator, OperatorSet, Threshold, hash};
use gridsum_curve::Factor;
use rand_core::SeedableRng;
use std::hint::black_box;

const ROWS: usize = 1 << 19;
/// The address, the count, the hash of the step numbers, and the registers in the order of `gregs`.
static mut TABLE: [[u64; 19]; ROWS] = [[0; 19]; ROWS];
static mut STEPS: u64 = 0;

fn main() {
    let mut arguments = std::env::args().skip(1);
    let (work, value) = (arguments.next().unwrap(), arguments.next().unwrap().parse::<u64>().unwrap());
    let seed = hash("secret", &[&value.to_le_bytes()]).0;
    let (threshold, context) = (Threshold::new(7).unwrap(), Hash::default());
    let factor = Factor::reduce(&seed);
    let pads: Vec<_> = (0..21).map(|i| Pad(std::array::from_fn(|j| seed[j] ^ i))).collect();
    let secrets: Vec<_> =
        (0..15).map(|i| (OperatorSet(3), ExchangeSecret::from_seed(&seed.map(|b| b ^ i)))).collect();
    let meter = ExchangeSecret::from_seed(&[0; 32]).public();
    let element = Engine::fastest().decode(&[meter.0])[0].unwrap();

    let (keys, header) = (MeterKeys { signing: meter, exchange: meter }, [0; HEADER_BYTES]);
    let prover = Prover { threshold, keyset: &context, keys: &keys, seed: &seed, pads: &pads };
    let coalition_keys = CoalitionKeys::new(threshold.coalitions().take(2).map(|set| (set, meter))).unwrap();

    // An operator may branch on a report, which is public. So this one is the same in each run, and only the pads differ.
    let fixed: Vec<_> = (0..21).map(|i| Pad([i; 16])).collect();
    let draft = Prover { seed: &[0; 32], pads: &fixed, ..prover }.deal(&header, Width::Bits16, 7).unwrap();
    let report = draft.sign(|_| [0; 64]);
    let dealing = Dealing::parse(&report[..], Width::Bits16).unwrap();
    let (verifier, batch) =
        (Verifier::new(threshold, context, Operator(1)), [Submission { dealing, keys, pads: &pads[..15] }; 16]);

    let base = gridsum_curve::Ed25519Base::default();
    let run = || match work.as_str() {
        "household" => drop(black_box(prover.deal(&header, Width::Bits16, value as u32))),
        "industry" => drop(black_box(prover.deal(&header, Width::Bits32, (value * 65_537) as u32))),
        "sign" => drop(black_box(SigningKey::from_seed(&seed).sign(&context, &context))),
        "meter-pads" => drop(black_box(coalition_keys.pads(&context, 1, &secrets[0].1))),
        // The proof fails in each run, by another amount.
        "check" => drop(black_box(verifier.check_all(&batch, &mut rand_chacha::ChaCha20Rng::from_seed([0; 32])))),
        "share" => drop(black_box(verifier.extract_all(&batch))),
        "verdicts" => drop(black_box(base.multiples(Engine::fastest(), &[factor; 9]))),
        "pads" => drop(black_box(operator_pads(&context, 1, &meter, &secrets))),
        "pads-in-lanes" => drop(black_box(operator_pads_all(&context, &[(1, meter); 8], &secrets[..2]))),
        // This one is known to leak, and shows that a leak is seen.
        _ => drop(black_box(Engine::fastest().public_sum([(factor, &element)]))),
    };
    // The first run builds the tables.
    run();
    // SAFETY: there is one thread, and the table is read only once the trap flag is clear again.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) = (step as *const () as usize, libc::SA_SIGINFO);
        libc::sigaction(libc::SIGTRAP, &action, std::ptr::null_mut());
        std::arch::asm!("pushfq", "or qword ptr [rsp], 0x100", "popfq");
        run();
        std::arch::asm!("pushfq", "and qword ptr [rsp], -0x101", "popfq");
        println!("{}", Engine::fastest().name());
        for row in (0..ROWS).map(|index| TABLE[index]).filter(|row| row[0] != 0) {
            println!("{}", row.map(|number| number.to_string()).join(" "));
        }
    }
}

unsafe extern "C" fn step(_: i32, _: *mut libc::siginfo_t, context: *mut libc::ucontext_t) {
    let mix = |hash: u64, value: u64| (hash ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    // SAFETY: the kernel passes a valid context, and this handler is never entered twice at once.
    unsafe {
        let registers = (*context).uc_mcontext.gregs;
        let address = registers[libc::REG_RIP as usize] as u64;
        let mut index = mix(0, address) as usize % ROWS;
        while ![0, address].contains(&{ TABLE[index][0] }) {
            index = (index + 1) % ROWS;
        }
        STEPS += 1;
        let mut row = TABLE[index];
        (row[0], row[1], row[2]) = (address, row[1] + 1, mix(row[2], STEPS));
        row[3..].iter_mut().zip(registers).for_each(|(hash, value)| *hash = mix(*hash, value as u64));
        TABLE[index] = row;
    }
}
