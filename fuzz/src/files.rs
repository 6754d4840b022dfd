//! Files that people hand each other: rosters, registers, amendments, committee and key files, settings and scenarios.

use crate::seed;
use crate::world::FOUR;
use gridsum_aggregator::Seat;
use gridsum_lab::scenario::Scenario;
use gridsum_meter::Identity;
use gridsum_protocol::amendment::{Amendment, Change, RosterChange};
use gridsum_protocol::application::Application;
use gridsum_protocol::certificate::{Certificate, Ground, Motion};
use gridsum_protocol::committee::{Committee, CommitteeFile};
use gridsum_protocol::history::{Adoption, History};
use gridsum_protocol::keys::OperatorSecrets;
use gridsum_protocol::roster::Roster;
use gridsum_protocol::{Threshold, slice_roster, wire};
use gridsum_register::Register;
use std::fs;
use std::io::Cursor;
use std::sync::{Arc, LazyLock};
use tempfile::TempDir;

static FOLDER: LazyLock<TempDir> = LazyLock::new(|| tempfile::tempdir().unwrap());

/// A scenario and its record. An input holds them in this order, with a zero byte between each two.
const RUN: [(&str, &str); 7] = [
    (
        "scenario.toml",
        "interval_s = 60\ncutoff_s = 20\nintervals = 1\n[[fault]]\nat_s = 2.5\nuntil_s = 40\nkind = 'lie'\n\
         strategy = 'all'\nnodes = [3, 6]\n",
    ),
    ("meters.csv", "meter,district,class\n1,A,household\n2,B,industrial\n"),
    ("readings.csv", "meter,interval,wh,send_ms,behaviour\n1,0,5,10,conflict:135:7\n2,0,-5,10,amend:100:3\n"),
    (
        "outcomes.csv",
        "meter,interval,wh,report_id,sent_ms,outcome,outcome_ms,ackers\n1,0,5,ab,10,saved,90,12457\n",
    ),
    ("included.csv", "interval,district,meter,report_id\n0,A,1,ab\n"),
    (
        "totals.jsonl",
        r#"{"interval":0,"district":"A","status":"refused","wh":null,"meters":1,"signers":[1,2,4,5,7],"from":4,"seen_ms":20412}"#,
    ),
    (
        "summary.json",
        r#"{"readings":1,"saved":1,"faults":[{"kind":"lie","nodes":[3,6],"struck_s":2.5,"lies_sent":9}]}"#,
    ),
];

pub fn run(input: &[u8]) {
    let Some((decoder, bytes)) = input.split_first() else { return };
    let text = &String::from_utf8_lossy(bytes);
    match decoder % 12 {
        0 => {
            let scanned = slice_roster::scan(Cursor::new(bytes), [], &FOUR.committee, 0);
            assert_eq!(scanned.is_ok(), bytes == FOUR.roster.encode());
            let Ok(roster) = Roster::decode(bytes) else { return };
            slice_roster::check_file(bytes, roster.digest()).unwrap();
            assert_eq!(roster.encode(), bytes);
            let _ = roster.find(1);
        }
        1 => drop(Committee::from_toml(text).map(|committee| committee.slice_of(1))),
        2 => drop(serde_json::from_str::<CommitteeFile>(text).map(Committee::new)),
        3 => drop(OperatorSecrets::from_toml(text).map(|secrets| FOUR.committee.identify(&secrets))),
        4 => drop((toml::from_str::<gridsum_node::Config>(text), serde_json::from_str::<Identity>(text))),
        // The utility signs whatever it is given, so that the checks behind the signature are reached.
        5 => drop(wire::decode::<Change>(bytes).map(|change| amendment(change).check(&FOUR.committee))),
        6 => drop(wire::decode::<Amendment>(bytes).map(|amendment| amendment.check(&FOUR.committee))),
        7 => drop(wire::decode::<Adoption>(bytes).map(|adoption| history().extend(Arc::new(adoption)))),
        9 => drop(wire::decode::<Application>(bytes).map(|application| application.check(&FOUR.committee))),
        10 => drop(wire::decode::<Certificate>(bytes).map(|certificate| certificate.verify(&FOUR.committee))),
        11 => drop(Register::parse(bytes)),
        _ => {
            let contents = bytes.split(|&byte| byte == 0).chain(std::iter::repeat(&[][..]));
            RUN.iter()
                .zip(contents)
                .for_each(|(file, bytes)| fs::write(FOLDER.path().join(file.0), bytes).unwrap());
            let _ = Scenario::load(FOLDER.path(), Threshold::new(7).unwrap()).map(|s| s.deadline_ms());
            let _ = gridsum_check::check(FOLDER.path(), FOLDER.path(), Default::default());
        }
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let rows = FOUR.roster.districts()[0].enrolments().map(|(district, row)| (district, *row));
    let pieces = RosterChange::split(&[1, 2], rows);
    let (application, run) = Application::sign(0, history().next_place(), pieces, &FOUR.utility);
    let change = run[0].change().clone();
    let proof = FOUR.played().nodes[0].totals.clone().unwrap().signed;
    let only = Arc::new(amendment(change.clone()));
    let motion = Motion { interval: 0, head: only.place(), last: only.digest() };
    let back = |seat: &Arc<Seat>| {
        motion.back(&FOUR.committee, seat.me.operator, Ground::Register, &seat.secrets.signing)
    };
    let certificate = Certificate { motion, backings: FOUR.seats.iter().map(back).collect() };
    let adoption = Adoption { proof, certificate, amendments: vec![only] };
    let config = "committee = 'c'\nroster = 'r'\nkey_file = 'k'\ndata_dir = 'd'\nlisten = '127.0.0.1:1'\n\
                  peer_listen = '[::]:2'\n[retention]\nlists = 3\n";
    vec![
        seed(0, FOUR.roster.encode()),
        seed(1, FOUR.committee.to_toml()),
        seed(2, serde_json::to_vec(FOUR.committee.file()).unwrap()),
        seed(3, &*FOUR.seats[0].secrets.to_toml()),
        seed(4, config),
        seed(
            4,
            format!(r#"{{"meter":1,"district":"A","class":"household","secret":"{}"}}"#, "ab".repeat(32)),
        ),
        seed(5, wire::encode(&change)),
        seed(5, wire::encode(&Change::Committee(Box::new(FOUR.committee.file().clone())))),
        seed(6, wire::encode(&amendment(change))),
        seed(7, wire::encode(&adoption)),
        seed(8, RUN.map(|(_, text)| text).join("\0")),
        seed(9, wire::encode(&application)),
        seed(10, wire::encode(&adoption.certificate)),
        seed(11, format!("1,A,household,{0},{0}\n", "ab".repeat(32))),
    ]
}

fn history() -> History {
    History::new(FOUR.committee.clone())
}

fn amendment(change: Change) -> Amendment {
    Amendment::sign(history().next_place(), change, &FOUR.utility)
}
