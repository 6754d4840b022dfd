//! `docs/vectors/reports.txt`: reports for each size of committee and both classes, which every meter must reproduce.
//!
//! A separate implementation made the file, so nothing here writes it.

use gridsum_crypto::dealing::{MeterKeys, Prover, Witness};
use gridsum_crypto::pad::{CoalitionKeys, ExchangeSecret};
use gridsum_crypto::schnorr::SigningKey;
use gridsum_crypto::{Hash, OperatorSet, Threshold, hash, hash_to_scalar};
use gridsum_protocol::report::{Header, Report};
use gridsum_protocol::roster::Class;
use gridsum_protocol::wire;

#[test]
fn every_witness_and_the_reports_for_each_committee_are_those_of_the_vectors() {
    let (keyset, seed, mut text) = (&Hash([1; 32]), &[2; 32], String::new());
    let mut line = |name: String, bytes: &[u8]| text += &format!("{name} {}\n", hex::encode(bytes));
    let numbers = (0..=u16::MAX).flat_map(|digit| Witness::find(digit).0);
    let table = Vec::from_iter(numbers.flat_map(|it| (it as u16).to_le_bytes()));
    line("witnesses".into(), &hash("gridsum/2 witnesses", &[&table]).0);

    let (signing, exchange) = (SigningKey::from_seed(seed), ExchangeSecret::from_seed(seed));
    let keys = &MeterKeys { signing: signing.public(), exchange: exchange.public() };
    for threshold in [4, 7, 10].map(|size| Threshold::new(size).unwrap()) {
        let key = |set: OperatorSet| {
            let secret =
                hash_to_scalar("coalition secret", &[&keyset.0, &Vec::from_iter(set.iter().map(|it| it.0))]);
            (set, ExchangeSecret::from_bytes(secret.to_bytes()).unwrap().public())
        };
        let pads = &CoalitionKeys::new(threshold.coalitions().map(key)).unwrap().pads(keyset, 1, &exchange);
        for (class, value) in
            [(Class::Household, 0), (Class::Household, 33_188), (Class::Industrial, 2_147_999_999)]
        {
            let header = Header { epoch: 3, meter: 1, interval: 9, class };
            let draft =
                Prover { threshold, keyset, keys, seed, pads }.deal(&header.to_bytes(), class.width(), value);
            let report =
                Report::decode(Report::sign(&header, draft.unwrap(), &signing, keyset).to_vec().into())
                    .unwrap();
            let name = format!("{} {} {value}", threshold.size(), class.width().digits());
            line(format!("report {name}"), report.bytes());
            line(format!("stub {name}"), &wire::encode(&report.stub()));
            line(format!("id {name}"), &report.id().0);
        }
    }
    assert_eq!(text, include_str!("../../../../../docs/vectors/reports.txt"));
}
