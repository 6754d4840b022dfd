//! Run by `compare.py`, on x86-64 Linux. Valgrind has no AVX-512, so here the processor does the tracing.
//!
//! The trap flag stops it after each instruction. For each address this prints how often it ran, a hash of
//! when, and a hash of the values that each general register had there.

use gridsum_crypto::pad::{ExchangeSecret, Pad, operator_pads};
use gridsum_crypto::range::{Statement, Width};
use gridsum_crypto::schnorr::SigningKey;
use gridsum_crypto::{Engine, Hash, Operator, OperatorSet, Scalar, ShareKey, Threshold, commit, deal, hash};
use gridsum_curve::Factor;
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
    let (blinding, factor) = (Scalar::from_bytes_mod_order(seed), Factor::reduce(&seed));
    let commitment = commit(&value.into(), &blinding).into();
    let pads: Vec<_> = (0..21).map(|i| Pad(std::array::from_fn(|j| seed[j] ^ i))).collect();
    let secrets: Vec<_> =
        (0..15).map(|i| (OperatorSet(3), ExchangeSecret::from_seed(&seed.map(|b| b ^ i)))).collect();
    let meter = ExchangeSecret::from_seed(&[0; 32]).public();
    let element = Engine::fastest().decode(&[meter.0])[0].unwrap();

    let run = || match work.as_str() {
        "deal" => drop(black_box(deal(threshold, &pads, 0, &[0; 16], value.into()))),
        "prove" => drop(black_box(
            Statement { width: Width::Bits16, context, commitment }.prove(value, &blinding, &seed),
        )),
        "sign" => drop(black_box(SigningKey::from_seed(&seed).sign(&context, &context))),
        "share" => {
            drop(black_box(ShareKey::new(threshold, Operator(1)).share(&pads[..15], 0, &[0; 16], Scalar::ONE)))
        }
        "pads" => drop(black_box(operator_pads(&context, 1, &meter, &secrets))),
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
