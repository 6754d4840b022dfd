//! A thief has all seven operators' keys, and everything that was ever published. It cannot even confirm a right guess.

use crate::support::{Running, town};
use crate::{DISTRICTS, command, receipt};
use gridsum_client::access::Access;
use gridsum_crypto::dealing::{Header, MeterKeys, Nonce, Part, Prover, Witness};
use gridsum_crypto::pad::{Pad, operator_pads};
use gridsum_fixtures::process::expect;
use gridsum_meter::Dealer;
use gridsum_protocol::evidence::{Accusation, Evidence};
use gridsum_protocol::report::{Report, Stub};
use gridsum_protocol::roster::Class;
use gridsum_protocol::{Hash, MeterId, Threshold};
use rayon::prelude::*;
use serde_json::Value;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// It is on the list and has receipts, and by signing a second reading it is in evidence too.
const VICTIM: MeterId = 7;
const READINGS: [i64; 2] = [7, 700];

#[test]
fn all_seven_keys_open_nothing_that_is_published() {
    let running = Running::start(&town(DISTRICTS));
    let dealer =
        Dealer::new(VICTIM, Class::Household, running.keys.meter(VICTIM), &running.keys.recipient().unwrap());
    let reports = READINGS.map(|wh| dealer.report(0, wh).unwrap());

    running.publication(0);
    let receipts = READINGS.map(|wh| receipt(&running, VICTIM, wh));
    expect(0, &mut command(running.folder.path(), "export --interval 0 --out bundle"));
    let mut loot = everything_served(&running);
    loot.push(std::fs::read(running.folder.path().join("bundle")).unwrap());
    loot.push(serde_json::to_vec(&receipts).unwrap());
    assert!(excerpts(&loot).contains(&reports[0].stub().commitment.0[..16]), "the thief must have the stub");
    // Operators expose a meter only if both of its readings come on time, so the evidence is made here as they make it.
    let evidence = Evidence::TwoReadings(Box::new(reports.each_ref().map(Report::stub)));
    loot.push(serde_json::to_vec(&Accusation(evidence)).unwrap());

    let thief = Thief::new(&running);
    drop(running);
    let published = excerpts(&loot);
    for (wh, report) in READINGS.into_iter().zip(reports) {
        let stub = (report.header().to_bytes(), report.stub());
        assert!(!thief.confirms(wh, &stub, &published));
        assert!(hidden_fields(&report).iter().all(|field| !published.contains(&field[..16])));

        // The attack is sound: with the start of the report itself, it tells the reading from another.
        let header = excerpts(&[report.bytes()[..64].to_vec()]);
        assert!(thief.confirms(wh, &stub, &header) && !thief.confirms(wh + 1, &stub, &header));
    }
}

struct Thief {
    threshold: Threshold,
    keyset: Hash,
    keys: MeterKeys,
    pads: Vec<Pad>,
}

impl Thief {
    fn new(running: &Running) -> Self {
        let (keys, threshold) = (running.keys, running.keys.threshold);
        let stolen: Vec<_> = keys.operators().iter().flat_map(|secrets| secrets.coalitions.clone()).collect();
        let secret = |coalition| stolen.iter().find(|(set, _)| *set == coalition).unwrap().clone();
        let secrets: Vec<_> = threshold.coalitions().map(secret).collect();
        let (row, keyset) = (keys.meter(VICTIM).enrolment(VICTIM, Class::Household), keys.keyset());
        let pads = operator_pads(&keyset, VICTIM, &row.exchange_key, &secrets).unwrap();
        Self {
            threshold,
            keyset,
            keys: MeterKeys { signing: row.signing_key, exchange: row.exchange_key },
            pads,
        }
    }

    /// Deals the guess as the meter would have, with each candidate as the nonce, and looks for the stub's offset.
    fn confirms(&self, wh: i64, (header, stub): &(Header, Stub), nonces: &BTreeSet<Nonce>) -> bool {
        let Self { threshold, keyset, keys, pads } = self;
        let prover = Prover { threshold: *threshold, keyset, keys, seed: &[0; 32], pads };
        let witnesses = [Witness::find((wh + stub.class.shift()) as u16)];
        nonces.par_iter().any(|nonce| {
            let mut draft = prover.begin(header, stub.class.width(), nonce);
            draft.finish(&witnesses);
            draft.part_mut(Part::Offsets)[..8] == stub.offset().to_le_bytes()[..8]
        })
    }
}

/// Every operator's answer on every route that the API describes, so that a new route cannot be left out.
fn everything_served(running: &Running) -> Vec<Vec<u8>> {
    let roster = running.publication(0).signed.summary.roster.to_string();
    let http = Access::default().client().unwrap().build().unwrap();
    let get = |url: String| {
        running.runtime.block_on(async {
            let mut response = http.get(&url).send().await.ok()?.error_for_status().ok()?;
            // The stream of events has no end.
            let body = if url.ends_with("events") {
                response.chunk().await.ok()??
            } else {
                response.bytes().await.ok()?
            };
            Some(body.to_vec())
        })
    };
    let (mut loot, deadline) = (Vec::new(), Instant::now() + Duration::from_secs(180));
    for url in running.reader.committee().terms().members.iter().map(|member| &member.workers[0].url) {
        let document: Value = serde_json::from_slice(&get(format!("{url}/openapi.json")).unwrap()).unwrap();
        let routes =
            document["paths"].as_object().unwrap().iter().filter(|(_, methods)| methods["get"].is_object());
        for (route, _) in routes {
            let path = (route.replace("{interval}", "0").replace("{digest}", &roster))
                .replace("{meter}", &VICTIM.to_string())
                .replace("/publications", "/publications?first=0&last=0")
                .replace("/excerpts", "/excerpts?district=Centre,%20old%20town&first=0&last=0")
                .replace("/list", "/list?district=Centre,%20old%20town&page=0");
            let path =
                if path.starts_with("/v1/energy") { path + "?tz=UTC&per=hour&allow_gaps=true" } else { path };
            // This committee has no amendment, no application for one and no calendar, and none holds a report.
            if ["/v1/adoptions/", "/v1/epochs/", "/v1/opinion", "/v1/calendars"]
                .iter()
                .any(|prefix| path.starts_with(prefix))
            {
                continue;
            }
            loot.push(loop {
                match get(format!("{url}{path}")) {
                    Some(body) => break body,
                    None => assert!(Instant::now() < deadline, "{path} is not served"),
                }
                std::thread::sleep(Duration::from_millis(100));
            });
        }
    }
    loot
}

/// Every 16 bytes in a row, whether they were written as they are or in hex.
fn excerpts(documents: &[Vec<u8>]) -> BTreeSet<Nonce> {
    let in_hex =
        documents.iter().flat_map(|text| text.windows(32)).filter_map(|digits| hex::decode(digits).ok());
    let binary = documents.iter().filter(|bytes| !bytes.is_ascii()).flat_map(|bytes| bytes.windows(16));
    binary.map(<[u8]>::to_vec).chain(in_hex).map(|bytes| bytes.try_into().unwrap()).collect()
}

fn hidden_fields(report: &Report) -> Vec<&[u8]> {
    let place = |part| report.dealing().place(part);
    let after_the_first_commitment = place(Part::Commitments).start + 32..place(Part::Claims).end;
    [place(Part::Nonce), after_the_first_commitment]
        .into_iter()
        .flat_map(|it| report.bytes()[it].chunks(16))
        .collect()
}
