//! `tari_bulletproofs_plus`, as the judge of our prover and verifier. The fuzz target uses this file too.

use bulletproofs::range::{Statement, Width};
use bulletproofs::{RistrettoPoint, Scalar, commit};
use rand_core::SeedableRng;
use std::sync::LazyLock;
use tari_bulletproofs_plus::commitment_opening::CommitmentOpening;
use tari_bulletproofs_plus::generators::pedersen_gens::ExtensionDegree;
use tari_bulletproofs_plus::range_parameters::RangeParameters;
use tari_bulletproofs_plus::range_proof::{RangeProof, VerifyAction};
use tari_bulletproofs_plus::range_statement::RangeStatement;
use tari_bulletproofs_plus::range_witness::RangeWitness;
use tari_bulletproofs_plus::{PedersenGens, Transcript};

pub fn prove(statement: &Statement, value: u64, blinding: &Scalar, seed: &[u8; 32]) -> Option<Vec<u8>> {
    let (mut transcript, statement) = translate(statement)?;
    let witness = RangeWitness::init(vec![CommitmentOpening::new(value, vec![*blinding])]).ok()?;
    let mut rng = rand_chacha::ChaCha20Rng::from_seed(*seed);
    Some(RangeProof::prove_with_rng(&mut transcript, &statement, &witness, &mut rng).ok()?.to_bytes())
}

pub fn verify(statement: &Statement, proof: &[u8]) -> bool {
    translate(statement).zip(RangeProof::from_bytes(proof).ok()).is_some_and(
        |((transcript, statement), proof)| {
            RangeProof::verify_batch(&mut [transcript], &[statement], &[proof], VerifyAction::VerifyOnly)
                .is_ok()
        },
    )
}

fn translate(statement: &Statement) -> Option<(Transcript, RangeStatement<RistrettoPoint>)> {
    static PARAMETERS: LazyLock<[RangeParameters<RistrettoPoint>; 2]> =
        LazyLock::new(|| [Width::Bits16, Width::Bits32].map(parameters));
    let mut transcript = Transcript::new(b"gridsum/1 range");
    transcript.append_message(b"context", &statement.context.0);
    let parameters = PARAMETERS[statement.width as usize].clone();
    Some((
        transcript,
        RangeStatement::init(parameters, vec![statement.commitment.decode()?], vec![None], None).ok()?,
    ))
}

fn parameters(width: Width) -> RangeParameters<RistrettoPoint> {
    // The library calls the value's base H and the blinding's G, the other way round from us.
    let (value, blinding) = (commit(&Scalar::ONE, &Scalar::ZERO), commit(&Scalar::ZERO, &Scalar::ONE));
    let bases = PedersenGens {
        h_base: value,
        h_base_compressed: value.compress(),
        g_base_vec: vec![blinding],
        g_base_compressed_vec: vec![blinding.compress()],
        extension_degree: ExtensionDegree::DefaultPedersen,
    };
    RangeParameters::init(width.bits(), 1, bases).unwrap()
}
