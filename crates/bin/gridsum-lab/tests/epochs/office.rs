//! An office that follows real operators.

use crate::billing::listening;
use crate::deployment::{Deployment, METERS, eventually, own_keys, reports, row, secret};
use gridsum_office::Store;
use gridsum_protocol::roster::Class;

#[test]
fn an_office_that_slept_through_a_handover_catches_up_and_a_new_one_reads_all_from_the_start() {
    let mut it = Deployment::start();
    gridsum_ceremony::files::establish_key(&it.path("office.key"), &mut rand::rng()).unwrap();
    let run = "office run --accept-one-disk --office-key office.key";
    let (old, early) = (it.committee("epoch0"), it.next_interval() + 1);
    let await_totals = |it: &Deployment, database: &str, interval| {
        let store = it.runtime.block_on(Store::open(it.path(database).to_str().unwrap())).unwrap();
        eventually("the office", || it.runtime.block_on(store.next_interval()).unwrap() > interval);
        store
    };
    let office = listening(&it, run);
    it.deliver(&old, reports(&old, early, own_keys(1..=METERS)));
    await_totals(&it, "office.sqlite", early);
    drop(office);

    // Meter 1 gets a new key, meter 2 goes, meter 100 comes, and the operators hand over.
    it.write("enrol.csv", row(1, "Harbour", 1001) + &row(100, "Harbour", 100));
    it.write("remove.csv", "2\n".into());
    let changed = it.amend("roster change --enrol enrol.csv --remove remove.csv") as i64;
    let new = it.ceremony("epoch1", &[1, 2, 3, 4], 1, "--after epoch0");
    let late = it.handover("epoch1").max(it.next_interval() + 1);
    it.deliver(&new, reports(&new, late, own_keys(3..=METERS)));
    it.publication(late);
    it.kill_node((4, 0));

    let _offices = ["", "--database new.sqlite --committee epoch1/committee.toml"]
        .map(|more| listening(&it, &format!("{run} {more}")));
    for database in ["office.sqlite", "new.sqlite"] {
        let store = await_totals(&it, database, late);
        // Statements are taken only so far. The three that are left must do.
        eventually("the roster", || it.runtime.block_on(store.roster_known_until()).unwrap() > late + 6);
        let sql = "SELECT net_wh FROM totals_by_interval WHERE district = 'Harbour' AND interval_number <= $1 ORDER BY interval_number";
        let query = sqlx::query_scalar::<_, Option<i64>>(sql).bind(late as i64);
        let signed = Vec::from_iter((0..=late).map(|interval| it.publication(interval).districts()[0].wh()));
        assert_eq!(it.runtime.block_on(query.fetch_all(store.pool())).unwrap(), signed);
        assert_eq!(signed[early as usize], Some((1..=METERS as i64).sum()));

        let sql = "SELECT meter, from_interval, until_interval, signing_key FROM enrolments WHERE meter IN (1, 2, 3, 100) ORDER BY 1, 2";
        let query = sqlx::query_as::<_, (i64, i64, Option<i64>, Vec<u8>)>(sql);
        let key = |key| secret(key).enrolment(0, Class::Household).signing_key.0.to_vec();
        assert_eq!(
            it.runtime.block_on(query.fetch_all(store.pool())).unwrap(),
            [
                (1, 0, Some(changed), key(1)),
                (1, changed, None, key(1001)),
                (2, 0, Some(changed), key(2)),
                (3, 0, None, key(3)),
                (100, changed, None, key(100)),
            ]
        );
    }
}
