//! Reports that no honest meter would make, each as convincing as it can be.

use super::plan::{Flaw, Reading};
use anyhow::{Context, Result};
use gridsum_crypto::{Point, Scalar, commit, hash, scalar_from_i64};
use gridsum_meter::Dealer;
use gridsum_protocol::report::{Header, Report};
use gridsum_protocol::{Hash, OperatorSet, Threshold};

/// Makes a report with a bad share, a reading outside its class, or both.
pub(super) fn report(
    dealer: &Dealer,
    reading: &Reading,
    threshold: Threshold,
    keyset: &Hash,
) -> Result<Report> {
    let (mut header, dealing) = dealer.deal(reading.interval, reading.wh);
    let mut blinding = dealing.opening.blinding;
    if let Flaw::BadShare(victims) = reading.flaw {
        blinding += spoil(&mut header, victims, threshold).context("a dealing's commitments decode")?;
    }
    // In range, this is the real proof. Otherwise it is a sound proof of the low bits, for another commitment.
    let width = reading.class.width();
    let low_bits = reading.wh.wrapping_add(reading.class.shift()).cast_unsigned() % (1 << width.bits());
    let mut statement = header.range_statement(keyset);
    statement.commitment = commit(&Scalar::from(low_bits), &blinding).into();
    let seed = hash("gridsum/1 lab proof seed", &[&statement.commitment.0]);
    let proof = statement.prove(low_bits, &blinding, &seed.0).context("the low bits are in range")?;
    Ok(dealer.sign(header, &proof)?)
}

/// Adds a polynomial to the committed blinding, and returns what that adds to the blinding of the reading.
///
/// Shares still fit where the polynomial is zero. Its degree allows `f` such operators, and none is a victim.
fn spoil(header: &mut Header, victims: OperatorSet, threshold: Threshold) -> Option<Scalar> {
    let spared = threshold.operators().filter(|&operator| !victims.contains(operator));
    let mut polynomial = vec![1];
    for root in spared.take(threshold.faults()) {
        let raised = [0].into_iter().chain(polynomial.iter().copied());
        let scaled = polynomial.iter().map(|coefficient| coefficient * i64::from(root.0)).chain([0]);
        polynomial = raised.zip(scaled).map(|(raised, scaled)| raised - scaled).collect();
    }
    for (commitment, &coefficient) in header.commitments.iter_mut().zip(&polynomial) {
        *commitment =
            Point::from(commitment.decode()? + commit(&Scalar::ZERO, &scalar_from_i64(coefficient)));
    }
    Some(scalar_from_i64(polynomial[0]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::Keys;
    use crate::scenario::{Behaviour, digits};
    use gridsum_crypto::pad::operator_pads;
    use gridsum_crypto::{Commitments, ShareKey};
    use gridsum_protocol::Operator;
    use gridsum_protocol::roster::Class;

    /// Whether the proof holds, and whose shares fit. The signature always verifies.
    fn judge(wh: i64, flaw: Flaw) -> (bool, String) {
        let keys = Keys { seed: 1, threshold: Threshold::new(7).unwrap() };
        let (keyset, class) = (keys.keyset(), Class::Household);
        let dealer = Dealer::new(5, class, keys.meter(5), &keys.recipient().unwrap());
        let reading = Reading { meter: 5, class, interval: 3, wh, flaw };
        let report = report(&dealer, &reading, keys.threshold, &keyset).unwrap();
        let (header, enrolment) = (report.header(), keys.meter(5).enrolment(5, class));
        assert!(report.claim(enrolment.signing_key).verify(&keyset));
        let operators = keys.operators();
        let fits = |operator: &Operator| {
            let secrets = &operators[operator.index()].coalitions;
            let pads = operator_pads(&keyset, 5, &enrolment.exchange_key, secrets).unwrap();
            let offset = Scalar::from_bytes_mod_order(header.offset);
            let share = ShareKey::new(keys.threshold, *operator).share(&pads, 3, &header.nonce, offset);
            share.commitment() == Commitments::decode(&header.commitments).unwrap().at(*operator)
        };
        let fitting = keys.threshold.operators().filter(fits).collect();
        (header.range_statement(&keyset).verify(report.proof()), digits(fitting))
    }

    #[test]
    fn a_bad_share_spares_as_many_as_it_can_and_keeps_a_valid_proof() {
        for (victims, spared) in [("135", "24"), ("1", "23"), ("123457", "6"), ("1234567", "")] {
            let victims = format!("bad-share:{victims}").parse::<Behaviour>().unwrap().named();
            assert_eq!(judge(-70, Flaw::BadShare(victims)), (true, spared.to_owned()));
        }
    }

    #[test]
    fn only_the_proof_gives_away_a_reading_out_of_range() {
        for wh in [32_768, -32_769, i64::MAX, i64::MIN] {
            assert_eq!(judge(wh, Flaw::None), (false, "1234567".to_owned()));
        }
    }
}
