//! What a register confirms.

use crate::operator::{Operator, enrolment, register};
use gridsum_protocol::application::Objection::{self, *};
use gridsum_protocol::certificate::Ground;
use gridsum_protocol::roster::{Class, DISTRICTS_MAX, Enrolment};
use gridsum_register::{Basis, Register, RowChange};

#[test]
fn a_register_confirms_a_row_only_with_its_district_class_and_both_keys() {
    let (real, other) = (enrolment(500, 2), enrolment(500, 3));
    let register = register(&[(500, Some(("Harbour", 2)))]);
    assert_eq!(register.confirms(RowChange::Enrol("Harbour", &real)), Ok(()));
    assert_eq!(register.confirms(RowChange::Enrol("Depot", &real)), Err(NotAsRegistered));
    for row in [
        Enrolment { class: Class::Industrial, ..real },
        Enrolment { signing_key: other.signing_key, ..real },
        Enrolment { exchange_key: other.exchange_key, ..real },
    ] {
        assert_eq!(register.confirms(RowChange::Enrol("Harbour", &row)), Err(NotAsRegistered));
    }
    let keyless = Register::parse(&b"500,Harbour,household"[..]).unwrap();
    assert_eq!(keyless.confirms(RowChange::Enrol("Harbour", &real)), Err(NotAsRegistered));
}

#[test]
fn a_removal_that_the_register_merely_omits_is_not_confirmed() {
    let register = register(&[(1, None), (2, Some(("Harbour", 1)))]);
    let verdicts = [1, 2, 3].map(|meter| register.confirms(RowChange::Remove(meter)));
    assert_eq!(verdicts, [Ok(()), Err(StillRegistered), Err(Unregistered)]);
}

#[test]
fn a_register_that_cannot_be_read_whole_is_an_error_that_says_where() {
    for (csv, why) in [
        ("1,,,,,removed\n2,Harbour,household,0101", "line 2, column `signing_key`"),
        ("1,,,,,removed\n2,,,,,remov", "line 2, column `status`"),
        ("1,,,,,removed\n1,Harbour", "meter 1 twice"),
        ("meter,status\n", "no meter"),
        ("<html>", "the header must name the columns"),
        ("meter,district\n1,Harbour\n2,Harbour,removed", "line 3: the row has 3 values, and the header 2"),
        ("meter,district,\n1,Hill, north", "line 2: the row has 3 values"),
        ("1,Harbour,,,,,removed", "line 1: the row has 7 values"),
        ("meter,district,Zustand\n1,Harbour,Removed", "line 2: it says `removed`, but not in"),
        ("meter,district,state\n1,Harbour,gone", "name it `status`"),
        ("meter,district,Meter status\n1,Harbour,gone", "name it `status`"),
        ("meter,status,note\n1,,\"5 inch\n2,removed,", "line 2: a quotation mark is not closed"),
    ] {
        let error = format!("{:#}", Register::parse(csv.as_bytes()).unwrap_err());
        assert!(error.contains(why), "{error}");
    }
}

/// A comma takes eight bytes of memory, and a line of two bytes takes 88. A gigabyte of either would end every node that read it.
#[test]
fn a_register_is_refused_before_it_takes_many_times_its_size_in_memory() {
    for (piece, count, why) in [
        (",", 2 << 20, "a row is over"),
        ("\"\n\",", 1 << 19, "a row is over"),
        ("1\n", 5 << 20, "removed or incomplete"),
    ] {
        let csv = format!("1,{}", piece.repeat(count));
        let mut unread = csv.as_bytes();
        let error = format!("{:#}", Register::parse(&mut unread).err().unwrap());
        assert!(error.contains(why) && !unread.is_empty(), "{error}");
    }
}

#[test]
fn a_signature_states_its_ground_and_there_is_none_by_default() {
    let (operator, rows) = (Operator::new(&[("Harbour", 200)]), [(500, Some(("Harbour", 2)))]);
    let verdict = |basis| -> Result<Ground, Option<Objection>> {
        let assessment = operator.assess(basis, &rows);
        assessment.ground.ok_or(assessment.objections[0])
    };
    let register = register(&rows);
    assert_eq!(verdict(Basis::Register(&register)), Ok(Ground::Register));
    assert_eq!(verdict(Basis::UtilitysWord), Ok(Ground::UtilitysWord));
    assert_eq!(verdict(Basis::UnreadableRegister), Err(Some(RegisterUnreadable)));
    assert_eq!(verdict(Basis::Nothing), Err(Some(NoRegister)));
}

#[test]
fn a_register_as_an_authority_exports_it_confirms_what_a_plain_one_does() {
    let row = enrolment(500, 2);
    let keys = format!("{},{}", hex::encode(row.signing_key.0), hex::encode(row.exchange_key.0));
    let csv = format!(
        ",Meter,District,Class,Signing key,Exchange key,Status,Remarks,\n\
         0,500,Lie\u{300}ge,HOUSEHOLD,{keys},Installed,1.234,\n1,9,,,,,REMOVED,stolen,\n"
    );
    for csv in [csv.replace(',', ";"), csv.replace(',', "\t").replace('\n', "\r"), csv] {
        let register = Register::parse(csv.as_bytes()).unwrap();
        for district in ["Li\u{e8}ge", "Lie\u{300}ge"] {
            assert_eq!(register.confirms(RowChange::Enrol(district, &row)), Ok(()));
        }
        assert_eq!(register.confirms(RowChange::Remove(9)), Ok(()));
    }
}

#[test]
fn a_register_tells_the_most_districts_apart() {
    let row = enrolment(0, 2);
    let keys = [row.signing_key, row.exchange_key]
        .map(|key| String::from_iter(key.0.iter().map(|byte| format!("{byte:02x}"))))
        .join(",");
    let csv = String::from_iter((0..DISTRICTS_MAX).map(|at| format!("{at},D{at},household,{keys}\n")));
    let register = Register::parse(csv.as_bytes()).unwrap();
    let is_home = |at: &usize| register.confirms(RowChange::Enrol(&format!("D{at}"), &row)).is_ok();
    assert_eq!(Vec::from_iter((0..DISTRICTS_MAX).filter(is_home)), [0]);
}

#[test]
fn a_register_with_its_states_in_other_words_confirms_no_meter_that_is_gone() {
    let keys = hex::encode([2; 32]);
    let csv = format!(
        "meter,district,class,signing_key,exchange_key,Zustand\n500,Harbour,household,{keys},{keys},ausgebaut"
    );
    let confirms =
        |register: Register| register.confirms(RowChange::Enrol("Harbour", &enrolment(500, 2))).is_ok();
    assert!(!Register::parse(csv.as_bytes()).is_ok_and(confirms));
    let with_status = csv.replace("Zustand", "Strasse,status").replace("ausgebaut", "Am Kai,");
    assert!(Register::parse(with_status.as_bytes()).is_ok_and(confirms));
}

#[test]
fn a_url_that_is_taken_for_a_file_is_not_quoted_with_its_secrets() {
    let error =
        gridsum_register::Register::read("host/meters.csv?token=SECRET".as_ref()).unwrap_err().to_string();
    assert!(error.contains("host/meters.csv") && !error.contains("SECRET"), "{error}");
}
