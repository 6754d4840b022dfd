use super::*;

fn rows(bytes: &[u8]) -> impl Iterator<Item = Result<Row, SheetError>> {
    Sheet::new(bytes).unwrap()
}

fn read(bytes: &[u8]) -> Vec<String> {
    let show =
        |row: Row| format!("{}: {}", row.line, Vec::from_iter(row.cells.iter().take(row.width())).join("|"));
    rows(bytes).map(|row| row.map_or_else(|error| error.to_string(), show)).collect()
}

#[test]
fn every_way_of_saving_gives_the_same_cells_on_the_same_lines() {
    for text in [
        "district,kwh\n\"Hill, north\",8\n,\nDock,7",
        "district,kwh\n\"Hill, north\",8\n\nDock,7\n\n",
        "\u{feff}district;kwh\r\nHill, north;\"8\"\r\n;\r\nDock;7\r\n\r\n",
        "district\tkwh\nHill, north\t8\n\t\nDock\t7\n",
        "district,kwh\r\"Hill, north\",8\r\rDock,7\r",
        "district,kwh,\r\n\"Hill, north\",8,\n \r\u{feff}Dock\u{a0}, \"7\",,",
    ] {
        assert_eq!(read(text.as_bytes()), ["1: district|kwh", "2: Hill, north|8", "4: Dock|7"], "{text:?}");
    }
    for text in ["sep=;\r\na, b;c", "\n\"a, b\";c"] {
        assert_eq!(read(text.as_bytes()), ["2: a, b|c"]);
    }
}

#[test]
fn a_row_is_given_before_the_next_byte_comes() {
    struct Hanging;
    impl Read for Hanging {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            panic!("it waited for more")
        }
    }
    for end in ["\n", "\r", "\r\n"] {
        let text = format!("a,b{end}1,2{end}");
        assert_eq!(Sheet::new(text.as_bytes().chain(Hanging)).unwrap().nth(1).unwrap().unwrap().line, 2);
    }
}

#[test]
fn a_stray_quotation_mark_swallows_no_rows() {
    for text in ["1,a\n2,\"b\n3,c\n", "1,a\n2,\"b\n3,\"c\n4,d", "1,a\n2,\"b"] {
        assert!(read(text.as_bytes())[1].starts_with("line 2: a quotation mark is not closed"), "{text:?}");
    }
    assert_eq!(read(b"1,\"two\r\nlines\"\r\n2,b"), ["1: 1|two\nlines", "3: 2|b"]);
}

#[test]
fn a_number_has_either_decimal_mark_unless_it_could_be_two() {
    let number =
        |text: &str| rows(text.as_bytes()).next().unwrap().unwrap().number(1).map_err(|it| it.to_string());
    for text in ["a,-81.20", "a;-81,20", "a;-81.20", "a\t-81,20", "a\t\u{2212}81.20"] {
        assert_eq!(number(text).unwrap(), "-81.20");
    }
    for text in ["a,798.113", "a;798,113"] {
        assert_eq!(number(text).unwrap(), "798.113");
    }
    for text in ["a;798.113", "a\t798,113", "a\t798.113", "a,\"798,113\""] {
        assert!(number(text).is_err_and(|why| why.contains("may be in thousands") && !why.contains("798")));
    }
    assert_eq!(read(b"1,5;798.113"), ["1: 1|5;798.113"]);
    assert_eq!(read(b"a;1,5;798.113"), ["1: a|1,5|798.113"], "text is left as it is");
}

#[test]
fn another_encoding_is_met_with_what_to_do() {
    assert_eq!(
        read(b"1,Li\xe8ge\n2,Hill"),
        ["line 1: the row is not UTF-8; save the file as \"CSV UTF-8\"", "2: 2|Hill"]
    );
    for start in [&b"\xff\xfem\0e\0"[..], b"PK\x03\x04\x14"] {
        assert!(Sheet::new(start).err().unwrap().to_string().contains("CSV UTF-8"));
    }
}

#[test]
fn a_header_is_matched_loosely_or_its_fault_is_named() {
    let find = |text: &str| {
        let found = Sheet::new(text.as_bytes()).unwrap().header(["signing_key", "meter"]);
        found.map(|(_, positions)| positions).map_err(|error| error.to_string())
    };
    for text in ["Meter,Signing key", "METER ,signingKey,Remarks,", "meter\tsigning-key"] {
        assert_eq!(find(text), Ok([1, 0]));
    }
    for (text, why) in [
        ("", "the file is empty"),
        ("Our meters\nmeter,signing_key", "delete any title"),
        ("meter,key", "column `signing_key` is missing"),
        ("meter,signing_key,Meter", "column `meter` is there twice"),
    ] {
        assert!(find(text).is_err_and(|error| error.contains(why)), "{text}");
    }
}

#[test]
fn only_empty_cells_may_lie_beyond_the_headings() {
    let mut sheet = Sheet::new(&b"a,b,\n1,2\n1,2,,\n1,2,3\n1"[..]).unwrap();
    let (header, _) = sheet.header(["a"]).unwrap();
    let fits = Vec::from_iter(sheet.map(|row| row.unwrap().under(&header).is_ok()));
    assert_eq!(fits, [true, true, false, false]);
}

#[test]
fn written_text_is_no_formula_and_is_read_back_as_it_was() {
    let cells = ["=1+1", "-2+3", "+A1", "@x", "=A(\"b\",c)", "'=1", "-12.5", "'s-Gravendeel", "a=b"];
    let mut text = Vec::new();
    let mut csv = writer(&mut text, false);
    (0..1000).for_each(|_| csv.write_record(cells).unwrap());
    drop(csv);
    let line = "'=1+1,'-2+3,'+A1,'@x,\"'=A(\"\"b\"\",c)\",''=1,-12.5,'s-Gravendeel,a=b\n";
    assert!(text == line.repeat(1000).as_bytes());
    assert_eq!(rows(&text).next().unwrap().unwrap().cells, cells[..]);
}

#[test]
fn the_other_numbers_of_a_file_settle_a_mark_or_put_it_in_doubt() {
    for (text, expected) in [
        ("1.113\t87.5", Some("1.113")),
        ("1.113\t0.875", Some("1.113")),
        ("1.113\t87,5", None),
        ("1.113\t87", None),
        ("1.113\t87.5\t87,5", None),
        ("1.113\t1.113.000", None),
        ("sep=;\n8,113;987,5", Some("8.113")),
        ("sep=;\n8,113;987.5", None),
        ("sep=;\n8,113;1,987.5", None),
        ("sep=;\n8,113;1,987,000", None),
        ("1.113,87", Some("1.113")),
        ("1.113,\"87,5\"", None),
    ] {
        let row = rows(text.as_bytes()).next().unwrap().unwrap();
        assert_eq!(row.number_among(0, row.cells.iter().collect()).ok().as_deref(), expected, "{text:?}");
    }
}

#[test]
fn a_word_for_no_value_is_told_from_a_name() {
    assert!(
        ["", "NULL", "NA", "n/a", "#N/A", "\\N", "None", "NaN", "-", "#REF!"].into_iter().all(is_no_value)
    );
    assert!(!["0", "Nullarbor", "N", "Nantes"].into_iter().any(is_no_value));
}
