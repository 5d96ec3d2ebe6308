#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use super::*;

const CLEAN: &str = "scope,item,stock,seats\ntour,café,5000,\nleeds,arena,,1A 1B|2A 2B\n";

fn read(file: impl AsRef<[u8]>) -> Result<Catalog, Error> {
    Catalog::read(file.as_ref(), &Options::default())
}

/// Those of a catalog with one scope, which has that currency and lists nothing.
fn terms(catalog: &Catalog, currency: &str) -> Result<BTreeMap<String, seamline_tickets::Listing>, Error> {
    let scope = *catalog.items.keys().next().unwrap();
    catalog.terms_in(scope, currency.parse().ok(), &BTreeMap::new(), &mut signs::Signs::default())
}

fn supplies(catalog: Catalog) -> Vec<(String, Supply)> {
    let of_scope = |(scope, items): (Scope, BTreeMap<String, Listing>)| {
        items.into_iter().map(move |(item, listing)| (format!("{scope} {item}"), listing.supply.unwrap()))
    };
    catalog.items.into_iter().flat_map(of_scope).collect()
}

fn clean() -> Vec<(String, Supply)> {
    let rows = [["1A", "1B"], ["2A", "2B"]].map(|row| row.map(String::from).to_vec());
    vec![
        ("leeds arena".into(), Supply::Seats(SeatMap(rows.to_vec()))),
        ("tour café".into(), Supply::Count(5000)),
    ]
}

#[test]
fn a_catalog_is_the_same_however_it_was_saved() {
    let files = [
        CLEAN.to_owned(),
        format!("\u{feff}{CLEAN}"),
        CLEAN.replace('\n', "\r\n"),
        CLEAN.replace('\n', "\r"),
        CLEAN.replace(',', "\t"),
        CLEAN.replace(',', " , "),
        CLEAN.replace('é', "e\u{301}"),
        CLEAN.replace("5000,", "\"5,000\""),
        format!("sep=;\n{}", CLEAN.replace(',', ";")),
        format!("Stock for 2027,,,\n\n{CLEAN},,,\n# more to come\nscope,item,stock,seats\n"),
        ",Item,SEATS,Cost,Stock,Scope,\n0,café,,3.50,5000.0,Tour,\n1,arena,\"1A-1B\r\n2A, 2B\",45,,leeds,"
            .into(),
    ];
    for file in files {
        assert_eq!(read(&file).map(supplies), Ok(clean()), "{file}");
    }
    let utf_16 = format!("\u{feff}{CLEAN}").encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>();
    assert_eq!(read(utf_16).map(supplies), Ok(clean()));
}

#[test]
fn another_encoding_must_be_named() {
    let (file, ..) = encoding_rs::WINDOWS_1252.encode(CLEAN);
    assert!(read(&file).unwrap_err().to_string().starts_with("line 2: the text is not UTF-8"));
    let options = Options { encoding: Some("windows-1252".into()), ..Options::default() };
    assert_eq!(Catalog::read(&file, &options).map(supplies), Ok(clean()));
}

#[test]
fn what_was_not_read_is_said() {
    let catalog = read("Our stock\nscope,item,stock,cost\ntour,cap,5,9.99\n").unwrap();
    let notes =
        ["What is above the header, on line 2, was not read.", "These columns were not read: \"cost\"."];
    assert_eq!(catalog.notes(), notes);
}

/// The workbook's sheets are `Notes`, `Stock`, and `Dates`, whose seats `1-20` have become a day in January.
/// `Notes` has a cell in its very last row and column.
#[test]
fn a_workbook_is_read_from_the_one_sheet_that_is_meant() {
    let file = include_bytes!("../samples/three-sheets.xlsx");
    let sheet = |name: &str| Catalog::read(file, &Options { sheet: Some(name.into()), ..Options::default() });
    assert!(read(file).unwrap_err().to_string().starts_with(r#"the sheets ["Stock", "Dates"] each have"#));
    assert_eq!(sheet("Stock").map(supplies), Ok(clean()));
    assert!(sheet("Dates").unwrap_err().to_string().starts_with("line 2: the cell under seats is a date"));
    assert!(read(&file[..file.len() / 2]).unwrap_err().to_string().contains("not a readable workbook"));
    assert_eq!(read(include_bytes!("../samples/one-sheet.ods")).map(supplies), Ok(clean()));
}

/// The ods file ends with a million empty rows, as one does whose columns are formatted.
#[test]
fn older_kinds_of_workbook_are_read() {
    assert_eq!(read(include_bytes!("../samples/one-sheet.xls")).map(supplies), Ok(clean()));
    assert_eq!(read(include_bytes!("../samples/formatted-to-the-end.ods")).map(supplies), Ok(clean()));
}

#[test]
fn a_stray_cell_that_would_take_gigabytes_is_refused_and_named() {
    let files: [(&[u8], _); 2] = [
        (include_bytes!("../samples/far-corner.xls"), "row 65536 and column 256"),
        (include_bytes!("../samples/far-corner.ods"), "row 1000000 and column 90"),
    ];
    for (file, corner) in files {
        let error = read(file).unwrap_err().to_string();
        assert!(error.contains(corner) && error.contains("xlsx or CSV"), "{error}");
    }
}

#[test]
fn a_bad_line_is_named_with_its_cause() {
    let bad_lines = [
        ("tour,cap,many,", "not a whole number"),
        ("tour,cap", "a stock or seats"),
        ("tour,cap,5,500", "not both"),
        ("tour,hall,,A1,A2", "past the header's last column"),
        ("tour,Weekend Pass,1,", "write Weekend-Pass"),
        ("tour,cafe\u{301},1,", "already on line 2"),
        (",cap,1,", "the scope is empty"),
        ("tour,hall,,\"A1 A2", "never closed"),
        ("tour,hall,, \"A1 A2\"", "space before"),
    ];
    for (bad, cause) in bad_lines {
        for ending in ["\n", "\r\n", "\r"] {
            let file =
                format!("{CLEAN}\nleeds,box,,\"A1\nB1\"\n\n{bad}\ntour,mug,1,\n").replace('\n', ending);
            let error = read(file).unwrap_err().to_string();
            assert!(error.starts_with("line 8: ") && error.contains(cause), "{bad}: {error}");
        }
    }
    assert!(matches!(read("item,stock\n"), Err(Error::Line { line: 1, .. })));
}

#[test]
fn a_stock_is_a_whole_number_with_one_meaning() {
    let stock = |text| read(format!("scope,item,stock\ntour,cap,\"{text}\"")).map(only_count);
    for text in [
        "5000",
        "5,000",
        "5 000",
        "5\u{202f}000",
        "5'000",
        "5000.00",
        "5000,0",
        "5,000.00",
        "5.000,00",
        "5000.",
    ] {
        assert_eq!(stock(text), Ok(5000), "{text}");
    }
    for text in ["1,000,000", "1.000.000", "10,00,000", "1,000,000.000"] {
        assert_eq!(stock(text), Ok(1_000_000), "{text}");
    }
    for text in [
        "5.000",
        "1.234",
        "5,5",
        "0,500",
        "5000,500",
        "-5",
        "5 0",
        "1.23E+11",
        "50%",
        ".0",
        "18446744073709551616",
    ] {
        assert!(stock(text).is_err(), "{text}");
    }
}

#[test]
fn seats_are_read_as_they_were_meant() {
    let cells = [
        ("A1-A3|B1–B2", "A1/A2/A3|B1/B2"),
        ("A1 - A2 A4 to A5 A7", "A1/A2/A4/A5/A7"),
        ("A10-A08\n14A-14C", "A10/A09/A08|14A/14B/14C"),
        ("9..11|A..B", "9/10/11|A/B"),
        ("A1 -A2|B1- B2|C1\u{2011}C2|D1\u{2212}D2|E1~E2", "A1/A2|B1/B2|C1/C2|D1/D2|E1/E2"),
        ("14G-14I 14J-14K|A+ A- B+", "14G/14H/14I/14J/14K|A+/A-/B+"),
        ("A-1-A-3", "A-1/A-2/A-3"),
        ("Box 1 - Box 3", "Box 1/Box 2/Box 3"),
        ("A1,A2|B1; B2;||", "A1/A2|B1/B2"),
        ("A1 A2,|A B", "A1/A2|A/B"),
        ("'Royal Box'|“King's Box” \"A1-A2\"", "Royal Box|King's Box/A1-A2"),
        ("Block A-1-1, Block A-1-2", "Block A-1-1/Block A-1-2"),
        ("1-1 1-2|A-A A-B|Süd-1 B-7|Balcony", "1-1/1-2|A-A/A-B|Süd-1/B-7|Balcony"),
    ];
    for (cell, meant) in cells {
        let written = |SeatMap(rows)| Vec::from_iter(rows.iter().map(|row| row.join("/"))).join("|");
        assert_eq!(seats::read(cell).map(written), Ok(meant.to_owned()), "{cell}");
    }
}

#[test]
fn seats_with_two_meanings_are_refused() {
    let cells = [
        ("Royal Box|A1 A2", "spaces in the seats \"Royal Box\""),
        ("Box 1", "spaces in the seats"),
        ("A1 A2, B1 B2", "spaces in the seats"),
        ("A1 A2 / B1 B2", "spaces in the seats"),
        ("A1-20", "one seat or a range"),
        ("1-20", "one seat or a range"),
        ("A1-B20", "one seat or a range"),
        ("1-1 - 1-20", "one seat or a range"),
        ("A-1-B-20", "one seat or a range"),
        ("14A-14K", "may or may not have the letter I"),
        ("z..j", "may or may not have the letter o"),
        ("A1..B20", "must differ in one"),
        ("'Royal Box", "never closes"),
        ("A1-A5 A5", "two seats labelled \"A5\""),
        ("A1-A4000000000", "at most 10000 seats"),
        ("A1-A40000000000000", "one seat or a range"),
        ("|", "no seats"),
    ];
    for (cell, cause) in cells {
        let outcome = seats::read(cell);
        assert!(outcome.as_ref().is_err_and(|error| error.contains(cause)), "{cell}: {outcome:?}");
    }
}

fn only_count(catalog: Catalog) -> u64 {
    catalog.counts().next().unwrap().2
}

#[test]
fn a_mark_in_a_stock_parts_thousands_only_if_the_file_shows_that_it_is_no_decimal_mark() {
    let stock = |delimiter: &str, stock, price| {
        let lines = format!("scope/item/stock/price\ntour/cap/\"{stock}\"/\ntour/mug/1/\"{price}\"");
        read(lines.replace('/', delimiter)).map(only_count).ok()
    };
    for delimiter in [",", ";", "\t", "|"] {
        assert_eq!(stock(delimiter, "250.000", "39,50"), Some(250_000));
        assert_eq!(stock(delimiter, "250,000", "39.50"), Some(250_000));
        assert_eq!(stock(delimiter, "250.000", "39.50"), None);
        assert_eq!(stock(delimiter, "250,000", "39,50"), None);
        assert_eq!(stock(delimiter, "250.000", ""), None);
        assert_eq!(stock(delimiter, "250,000", ""), (delimiter == ",").then_some(250_000));
    }
}

#[test]
fn a_cell_that_was_shifted_or_that_a_spreadsheet_rewrote_is_refused() {
    let line = |line| read(format!("scope,item,seats,stock,price,days,notes\n{line}\n"));
    for (bad, cause) in [
        ("tour,shirt,,5,000,12.50,,", "past the header's last column"),
        ("tour,shirt,,5,000,fri", "thousands separator"),
        ("tour,pass,,5,12.50,fri,sat,", "past the header's last column"),
        ("tour,hall,20-Jan", "under seats is a date"),
        ("tour,hall,20-janv.", "under seats is a date"),
        ("tour,hall,20/01/2027", "under seats is a date"),
        ("tour,hall,#REF!", "under seats is a formula that failed"),
        ("tour,#N/A,,5", "under item is a formula that failed"),
        ("tour,5.01235E+12,,5", "under item may have been rounded"),
        ("tour,3-Apr,,5", "under item is a date"),
        ("tour,cap,,5,,,\"\ntour,mug,,5,,,\"", "ditto mark"),
        ("tour,cap,,5,,\",\"", "ditto mark"),
    ] {
        let error = line(bad).unwrap_err().to_string();
        assert!(error.starts_with("line 2: ") && error.contains(cause), "{bad}: {error}");
    }
    for meant in
        ["tour,hall,'20-Jan'", "tour,=\"3-Apr\",,5", "tour,set-10,,5", "tour,hall,#1 #2", "tour,hall,1E1"]
    {
        assert_eq!(line(meant).map(|catalog| catalog.item_count()), Ok(1), "{meant}");
    }
}

#[test]
fn days_that_may_be_a_range_a_phrase_or_a_date_must_be_quoted() {
    for (cell, count) in [
        ("fri sat, sun", 3),
        ("2027-07-30|2027-07-31", 2),
        ("1 2 3", 3),
        ("day-1 d2 w1-fri", 3),
        ("'fri-night' '30.07' 'Friday'", 3),
    ] {
        assert_eq!(days::read(cell).map(|days| days.len()), Ok(count), "{cell}");
    }
    let doubtful = "fri-sun/fri - sun/fri..sun/fri to sun/Fri and Sat/all/1-3/day1-day3/day-1-day-3/day 1/30 Jul 2027/\
                    30 07 2027/30.07.2027/30.07./30-07-2027/30-Jul/Jul-30/46598/2027-07-30-2027-08-01/Friday 30th/Friday Saturday/FRI";
    for cell in doubtful.split('/') {
        assert!(days::read(cell).is_err_and(|error| error.contains("may mean")), "{cell}");
    }
}

/// Each file is one workbook, as LibreOffice saves it. `Merged` has one scope and one day merged over two passes, and a price of
/// `=3*1.1`. `Zeros` shows the item 417 as `00417`, and `Seats` shows a number as `101,102,103`.
#[test]
fn a_workbook_of_any_kind_is_read_as_it_is_shown_or_refused() {
    let files: [&[u8]; 3] = [
        include_bytes!("../samples/as-shown.xlsx"),
        include_bytes!("../samples/as-shown.xls"),
        include_bytes!("../samples/as-shown.ods"),
    ];
    let meant =
        read("scope,item,stock,price,days\nnorth,101,5000,60.00,fri\nnorth,child,40,3.30,fri\n").unwrap();
    for file in files {
        let sheet = |name: &str| {
            Catalog::read(
                file,
                &Options { sheet: Some(name.into()), decimals: Some(2), ..Options::default() },
            )
        };
        let merged = sheet("Merged").unwrap();
        assert!(merged.counts().eq(meant.counts()));
        assert_eq!(terms(&merged, "").unwrap(), terms(&meant, "").unwrap());
        for (name, cause) in
            [("Zeros", "under item is the number 417"), ("Seats", "under seats is the number 101102103")]
        {
            assert!(sheet(name).unwrap_err().to_string().contains(cause));
        }
    }
}

/// As openpyxl and XlsxWriter write a price of `=3*1.1`: with no result, and with 0.
#[test]
fn a_formula_that_was_never_calculated_is_refused() {
    let files: [&[u8]; 2] =
        [include_bytes!("../samples/no-result.xlsx"), include_bytes!("../samples/result-of-0.xlsx")];
    for file in files {
        assert!(
            read(file)
                .unwrap_err()
                .to_string()
                .contains("under price is a formula that was never calculated")
        );
    }
}

#[test]
fn two_cells_that_may_be_one_number_must_be_quoted() {
    let line = |columns: &str, cells: &str| {
        let options = Options { decimals: Some(2), ..Options::default() };
        let catalog =
            Catalog::read(format!("scope,item,{columns}\ntour,cap,{cells}\n").as_bytes(), &options)?;
        terms(&catalog, "").map(|_| only_count(catalog))
    };
    for (columns, cells, cause) in [
        ("stock,price,notes", "2,500,12", "the stock may be 2,500"),
        ("stock,notes", "2,500", "the stock may be 2,500"),
        ("stock,price,notes", "2,1,250.00", "the price may be 1,250.00"),
        ("stock,price,notes", "2,€12,50", "the price may be €12,50"),
    ] {
        let error = line(columns, cells).unwrap_err().to_string();
        assert!(error.starts_with("line 2: ") && error.contains(cause), "{cells}: {error}");
    }
    for cells in [r#""2","500",12"#, "2,500.00,12", "2,500,one size", "2,500", "2,12.50,50"] {
        assert_eq!(line("stock,price,notes", cells), Ok(2), "{cells}");
    }
    assert_eq!(line("price,stock,notes", "12,50,one size"), Ok(50));
    assert!(line("price,stock,notes", "12,50,20").is_err());
}

#[test]
fn a_whole_price_before_a_tax_rate_has_no_decimal_comma_in_a_currency_with_no_decimals() {
    let options = Options { decimals: Some(2), ..Options::default() };
    let catalog = Catalog::read(b"scope,item,stock,price,tax_rate\ntour,cap,5,4500,10\n", &options).unwrap();
    assert_eq!(terms(&catalog, "JPY").unwrap()["cap"].price, Some(seamline_tickets::Money(4500)));
    assert!(terms(&catalog, "EUR").unwrap_err().to_string().contains("the price may be 4500,10"));
}

#[test]
fn three_digits_after_a_mark_are_decimals_only_if_the_file_has_no_other_decimal_mark() {
    let is_read = |delimiter: &str, [one, other]: [&str; 2]| {
        let lines = format!("scope/item/stock/price\ntour/cap/1/\"{one}\"\ntour/mug/1/\"{other}\"");
        let options = Options { decimals: Some(3), ..Options::default() };
        Catalog::read(lines.replace('/', delimiter).as_bytes(), &options)
            .and_then(|it| terms(&it, ""))
            .is_ok()
    };
    assert!(is_read(",", ["2.500", "1.250"]) && is_read(";", ["2,500", "1,250"]));
    assert!(!is_read(";", ["2.500", "1,250"]) && !is_read(";", ["2.5", "1,250"]));
    assert!(!is_read(",", ["500", "1,250"]));
}
