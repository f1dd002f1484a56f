//! How files are read. What reaches a cluster is tested with the `daybook` command.

mod against_copy;
mod ambiguities;
mod formats;
mod layouts;

use std::io::Write;
use std::sync::Arc;

use clap::Parser;
use daybook_value::{Context, Type, Value, text};

use super::rows::Row;
use super::{ImportError, LineProblem, Options, Plan};
use crate::Column;

/// The columns, then the rows, or else the error. `table` is as in `a text, b date`.
fn read(bytes: impl AsRef<[u8]>, table: &str, flags: &str) -> String {
    try_read(bytes, table, flags).map_or_else(|error| error.to_string(), |lines| lines.join("\n"))
}

fn try_read(bytes: impl AsRef<[u8]>, table: &str, flags: &str) -> Result<Vec<String>, ImportError> {
    let column = |written: &str| {
        let (name, ty) = written.split_once(' ')?;
        Some(Column { name: name.into(), ty: Type::parse(ty).unwrap() })
    };
    let table: Vec<_> = table.split(", ").filter_map(column).collect();
    let words =
        ["import", "--table", "t"].into_iter().chain(table.is_empty().then_some("--create"));
    let words = words.chain(flags.split_whitespace());
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(bytes.as_ref()).unwrap();
    let required = ["zip".to_owned()];
    let plan = Plan::make(
        file,
        Options::parse_from(words),
        (&table, &required),
        &Default::default(),
        Arc::new(drop),
    )?;
    let columns = plan.columns();
    let heading: Vec<_> =
        columns.iter().map(|c| format!("{} {}", c.name, c.ty.catalog_name())).collect();
    let mut lines = vec![heading.join(", ")];
    let show = |_: &Row<'_>, values: &[Value]| {
        lines.push(line_of(values, columns.iter().map(|column| column.ty)));
        Ok(())
    };
    plan.converter.convert::<ImportError>(None, show, |_| Ok(())).unwrap();
    Ok(lines)
}

/// Says that the file is plain, if `import` asks. It may ask only where the answer matters.
fn try_read_plain(
    bytes: impl AsRef<[u8]>,
    table: &str,
    flags: &str,
) -> Result<Vec<String>, ImportError> {
    let read = |more: &str| try_read(&bytes, table, &format!("{flags} {more}"));
    match read("") {
        Err(ImportError::Line { problem: LineProblem::MaybeCopied { options, .. }, .. }) => {
            let options = options.replace('\'', "");
            let has_separator = flags.contains("--separator");
            let other = options.split(" --separator").next().filter(|_| has_separator);
            let (plain, copied) = (read("--format plain"), read(other.unwrap_or(&options)));
            let is_alike = matches!((&plain, &copied), (Ok(one), Ok(other)) if one == other);
            assert!(!is_alike, "{flags} {:?}", String::from_utf8_lossy(bytes.as_ref()));
            plain
        }
        read => read,
    }
}

fn line_of(values: &[Value], types: impl Iterator<Item = Type>) -> String {
    let cell = |(value, ty): (&Value, Type)| match value {
        Value::Null => "NULL".into(),
        _ => text::to_string(ty, value, &Context::default()),
    };
    values.iter().zip(types).map(cell).collect::<Vec<_>>().join("|")
}

#[track_caller]
fn refused(bytes: impl AsRef<[u8]>, table: &str, flags: &str, words: &[&str]) {
    let message = read(bytes, table, flags);
    assert!(words.iter().all(|word| message.contains(word)), "{message}");
}

const CLEAN: &str =
    "zip,born,paid,drug name\n02155,2024-01-31,1234.50,aspirin\n10001,2024-02-03,-7.00,\n";
const TABLE: &str = "zip text, born date, paid numeric, drug_name text";
const ROWS: &str = "02155|2024-01-31|1234.50|aspirin\n10001|2024-02-03|-7.00|NULL";

#[test]
fn a_file_as_people_save_it_reads_like_a_clean_one() {
    let european = CLEAN.replace(',', ";").replace('.', ",");
    let dates = |a, b| CLEAN.replace("2024-01-31", a).replace("2024-02-03", b);
    let quoted = |line: &str| format!("\"{}\"\n", line.replace(',', "\",\""));
    let utf16 = format!("\u{feff}{CLEAN}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let files = [
        CLEAN.into(),
        format!("\u{feff}{CLEAN}"),
        CLEAN.replace('\n', "\r\n"),
        CLEAN.replace('\n', "\r"),
        CLEAN.trim_end().into(),
        CLEAN.replace(',', "\t"),
        CLEAN.replace(',', " | "),
        CLEAN.replace('\n', ",\n"),
        CLEAN.replace('\n', "\n\n  \n,,,\n"),
        CLEAN.replace("drug name", "\"Drug\nName \"").replace("zip", "ZIP"),
        CLEAN.lines().map(quoted).collect::<String>().replace("\"\"", ""),
        format!("Refills, March\n\n{CLEAN}"),
        format!("Exported,2024-03-01,,\nPatient,,Money,\n{CLEAN}"),
        format!("sep=;\n{european}"),
        european.replace("1234", "1.234"),
        european.replace("1234", "1\u{a0}234"),
        european,
        CLEAN.replace("1234.50", "\"1,234.50\"").replace("-7.00", "(7.00)"),
        CLEAN.replace("1234.50", "1.23450e3").replace("-7.00", "−7.00"),
        CLEAN.replace("1234.50", "\"$1,234.50\"").replace("-7.00", "($7.00)"),
        CLEAN.replace("1234.50", "1234.50 €").replace("-7.00", "-€7.00"),
        CLEAN.replace(',', "\t").replace("zip", "\"zip\"").replace("aspirin", "\"aspirin\""),
        dates("31/01/2024", "03/02/2024"),
        dates("1/31/2024", "2/3/2024"),
        dates("31.01.2024", "3.2.2024"),
        dates("2024/01/31", "2024/2/3"),
        dates("31 Jan 2024", "\"February 3, 2024\""),
    ];
    for file in files.map(String::into_bytes).into_iter().chain([utf16]) {
        for table in ["", TABLE] {
            let text = String::from_utf8_lossy(&file);
            assert_eq!(read(&file, table, ""), format!("{TABLE}\n{ROWS}"), "{text}");
        }
    }
}

#[test]
fn what_a_file_leaves_open_is_refused_until_an_option_settles_it() {
    let cases = [
        ("a;b\nx;1.234", "", "\"1.234\"", "--decimal comma", "x|1234"),
        ("a,b\nx,\"1,234\"", "", "\"1,234\"", "--decimal point", "x|1234"),
        ("a,b\nx,01/02/2024", "", "01/02/2024", "--dates dmy", "x|2024-02-01"),
        ("a,b\nx,31-Jan-49", "", "31-Jan-49", "--years-from 1950", "x|2049-01-31"),
        ("a,end date\nx,45322", "", "45322", "--dates serial", "x|2024-01-31"),
        ("b\n45322.5", "b timestamp", "45322.5", "--dates serial", "2024-01-31 12:00:00"),
        (
            "b\n2024-01-31 1:05 PM",
            "b timestamptz",
            "1:05",
            "--time-zone UTC",
            "2024-01-31 13:05:00+00",
        ),
        ("b\n1.005", "b numeric(5,2)", "1.005", "--round", "1.01"),
        ("b\n007", "b integer", "007", "--drop-zeros", "7"),
        ("a,b\nx,n/a\ny,2", "", "n/a", "--null n/a", "x|NULL\ny|2"),
        ("a\tb\nx\t\"Bob\"", "", "Bob", "--quotes none", "x|\"Bob\""),
        ("a|b\nx|\"Bob\"", "", "Bob", "--quotes csv", "x|Bob"),
        ("a\tb\nx\t\"A\" pad", "", "closing quote", "--quotes none", "x|\"A\" pad"),
        ("a\tb\nx\t\"pad\ny\tz\nw\t5\"", "", "pad", "--quotes none", "x|\"pad\ny|z\nw|5\""),
        ("a,b\n,\nx,y", "a text, b text", "empty", "--empty-rows null", "NULL|NULL\nx|y"),
        ("a\n\nx", "a text", "empty", "--empty-rows skip", "x"),
        ("b\n5.92E+10", "b bigint", "5.92E+10", "--round", "59200000000"),
        ("b\n5.92E+10", "b numeric(11,0)", "5.92E+10", "--round", "59200000000"),
        ("b\n5.92E+10\n1", "", "5.92E+10", "--round", "59200000000\n1"),
        ("a,b\nTotal,3", "", "Total", "--keep-last-row", "Total|3"),
        ("a,b\nmg\nx,3", "", "mg", "--skip-lines 2", "x|3"),
    ];
    for (file, table, value, flags, rows) in cases {
        refused(file, table, "", &["line 2", value, flags.split(' ').next().unwrap()]);
        assert_eq!(read(file, table, flags).split_once('\n').unwrap().1, rows);
    }
    refused(b"a\nx\nZo\xeb\n", "", "", &["line 3", "--encoding"]);
    assert_eq!(read(b"a\nZo\xeb\n", "", "--encoding windows-1252"), "a text\nZoë");
    refused("x,1\ny,2\n", "", "", &["line 1", "--columns"]);
    assert_eq!(read("x,1\n", "", "--columns a,b"), "a text, b int8\nx|1");
    refused("a,c\nx,1\n", "a text, b int4", "", &["line 1", "--rename 2=NAME"]);
    assert_eq!(
        read("a,c,d\nx,1,2\n", "a text, b int4", "--rename 2=b --ignore d"),
        "a text, b int4\nx|1"
    );
}

#[test]
fn a_damaged_file_is_refused_at_its_line() {
    refused("a,b\n\"x\ny\",1\nz,\"2\n", "", "", &["line 4", "never closes"]);
    refused("a,b\nx,1\n\"y\"z,2\n", "", "", &["line 3", "closing quote"]);
    refused("a,b\nx,1,5\ny,2,5\nz,3,5\n", "", "", &["line 2", "3 field(s)"]);
    refused("a,b\nx,1\ny\0,2\n", "", "", &["line 3", "NUL"]);
    refused("a,b\nx,1\na,b\ny,2\n", "", "", &["line 3", "header appears again"]);
    refused("a,A\nx,y\n", "", "", &["line 1", "--rename 2"]);
    refused("a\n13/01/2024\n01/13/2024\n", "", "", &["line 3", "line 2", "--dates"]);
    refused("a;b\nx;1.5\ny;1,5\n", "", "", &["line 3", "line 2", "--decimal"]);
    refused("a\n2023-02-29\n", "", "", &["line 2", "calendar"]);
    refused("a\nnow\n", "a timestamp", "", &["line 2", "not a date"]);
    refused("a\n2024-01-31 10:00\n", "a date", "", &["time of day"]);
    refused("a\n2024-01-31T10:00Z\n", "a timestamp", "", &["UTC offset"]);
    refused("a\n2024-11-03 01:30\n", "", "--time-zone America/New_York", &["clocks change"]);
    refused("a\n1.5\n", "a integer", "", &["--round"]);
    refused("a\n40000\n", "a smallint", "", &["out of range"]);
    refused("a,b\n1,x\n2,y\n1,z\n", "", "--key a", &["line 4", "line 2"]);
    refused("a,b\n1,x\n,y\n", "", "--key a", &["line 3", "a key cannot be"]);
    refused(b"PK\x03\x04", "", "", &["workbook"]);
    refused("\n \n", "", "", &["empty"]);
}

#[test]
fn input_past_a_limit_is_refused() {
    refused(format!("a\n\"{}", "x".repeat(34 << 20)), "", "--separator ,", &["line 2", "33 MiB"]);
    refused(format!("a,b\n1,2\n{}", ",".repeat(30_000)), "", "", &["line 3", "20000 fields"]);
}

#[test]
fn codes_stay_text_and_numbers_keep_every_digit() {
    let header = "a,b,c,d,e,f,g,h";
    let row = "+15551234,12E3,555 123 456,99999999999999999999,0.10,TRUE,1.2.3,2024-01-31T10:00:00.5-05:30";
    assert_eq!(
        read(format!("{header}\n{row}"), "", ""),
        "a text, b text, c text, d numeric, e numeric, f bool, g text, h timestamptz\n\
         +15551234|12E3|555 123 456|99999999999999999999|0.10|t|1.2.3|2024-01-31 15:30:00.5+00"
    );
}

#[test]
fn values_that_differ_stay_different() {
    assert_eq!(read("a\n345.1\n345.10\n345.100", "", ""), "a text\n345.1\n345.10\n345.100");
    assert_eq!(read("a;b\n345;1\n345,0;1", "", ""), "a text, b int8\n345|1\n345,0|1");
    assert_eq!(read("a\n12.5\n7.00\n12.5\n70", "", ""), "a numeric\n12.5\n7.00\n12.5\n70");
    assert_eq!(read("a\n$5\n£5", "", ""), "a text\n$5\n£5");
    refused("a\n$5\n£5", "a numeric", "", &["line 3", "currency", "line 2"]);
    assert_eq!(read("a\n6.02E+23", "a numeric", ""), "a numeric\n602000000000000000000000");
}

#[test]
fn eight_digits_are_a_date_only_where_one_is_expected() {
    assert_eq!(read("a\n20240625", "a date", ""), "a date\n2024-06-25");
    assert_eq!(
        read("a,fill date\n20240625,20240625", "", ""),
        "a int8, fill_date date\n20240625|2024-06-25"
    );
    refused("a\n20122012", "a date", "", &["not a date"]);
    refused("a\n20230229", "a date", "", &["calendar"]);
}

#[test]
fn a_spreadsheets_tabs_keep_their_quoted_line_breaks() {
    let file = "a\tb\tc\r\nx\t\"one\ntwo\"\t\"5\"\" pad\"\r\n\t\t\r\n";
    refused(file, "", "", &["line 4", "--empty-rows skip"]);
    for flags in ["--key a", "--empty-rows skip"] {
        assert_eq!(read(file, "", flags), "a text, b text, c text\nx|one\ntwo|5\" pad");
    }
}

#[test]
fn a_record_may_straddle_any_read() {
    for padding in 0..12 {
        let rows = "\"é\"\"\r\n\",1\r\n".repeat(30_000);
        let file = format!("a,b{}\r\n{rows}x,y\r\n", " ".repeat(padding));
        refused(file, "", "", &["line 60002, column \"b\""]);
    }
}

/// The one value of a file with semicolons, or the error.
fn cell(ty: &str, field: &str, flags: &str) -> String {
    let answer = read(format!("a;v\nx;{field}\n"), &format!("a text, v {ty}"), flags);
    answer.split_once("\nx|").map_or(answer.clone(), |(_, value)| value.into())
}

#[test]
fn every_type_follows_the_files_spelling() {
    for (ty, field, flags, value) in [
        ("float8", "1.250", "--decimal comma", "1250"),
        ("real", "1,25", "", "1.25"),
        ("float8", "-1.5e+300", "", "-1.5e+300"),
        ("float8", "-Infinity", "", "-Infinity"),
        ("real", "NaN", "", "NaN"),
        ("numeric[]", "{1.250,NULL}", "--decimal comma", "{1250,NULL}"),
        ("date[]", "{01/02/2024}", "--dates dmy", "{2024-02-01}"),
        ("date[]", "{01/02/2024,13/02/2024}", "", "{2024-02-01,2024-02-13}"),
        (
            "timestamptz[]",
            "{2024-01-31 14:05}",
            "--time-zone Europe/Paris",
            "{\"2024-01-31 13:05:00+00\"}",
        ),
        ("text[]", "{a, 007}", "", "{a,007}"),
        ("time", "2:05 PM", "", "14:05:00"),
        ("time", "24:00:00", "", "24:00:00"),
        ("time(0)", "14:05:00.7", "--round", "14:05:01"),
        ("interval", "1,5 days", "", "1 day 12:00:00"),
        ("interval", "1.250 days", "--decimal comma", "1250 days"),
        ("interval", "1 year, -3 days 04:05:06.5", "", "1 year -3 days +04:05:06.5"),
        ("char(3)", "\"   \"", "", "   "),
        ("date", "24-01-31", "--years-from 2000 --dates dmy", "2031-01-24"),
        ("date", "24-Jan-31", "--years-from 1950 --dates dmy", "2031-01-24"),
        ("date", "24-Jan-24", "--years-from 1950", "2024-01-24"),
        ("real", "16777217", "--round", "1.6777216e+07"),
        ("real", "0.100000001", "", "0.1"),
        ("real", "-0.0000000", "", "-0"),
        ("float8", "0.10000000000000001", "", "0.1"),
        ("float8", "5.684341886080802e-14", "", "5.684341886080802e-14"),
        ("float8", "1.50000000000000000000", "", "1.5"),
        ("interval", "1h30m ago", "", "-01:30:00"),
        ("interval", "0.0000004 seconds", "--round", "00:00:00"),
        ("interval", "0.0000001 minutes", "", "00:00:00.000006"),
        ("interval", "P1.5Y0.1MT0.0000001M", "", "1 year 6 mons 3 days 00:00:00.000006"),
        ("date", "31/01/99", "--years-from 1950", "1999-01-31"),
        ("date", "0044-03-15 BC", "", "0044-03-15 BC"),
        ("timestamptz", "0044-03-15 12:00:00+01 BC", "", "0044-03-15 11:00:00+00 BC"),
        ("timestamptz", "1850-01-01 00:00-14:21", "", "1850-01-01 14:21:00+00"),
    ] {
        assert_eq!(cell(ty, field, flags), value, "{field} as {ty}");
    }
}

#[test]
fn no_type_loses_or_guesses_part_of_a_value() {
    for (ty, field, flags, words) in [
        ("float8", "1.250", "", "--decimal"),
        ("float8", "007", "", "leading zeros"),
        ("interval", "1.250 days", "", "--decimal"),
        ("date[]", "{01/02/2024}", "", "--dates"),
        ("timestamptz[]", "{2024-01-31 14:05}", "", "--time-zone"),
        ("time", "14:05-05:00", "", "UTC offset"),
        ("time", "2024-01-31 14:05", "", "lose its date"),
        ("time(0)", "14:05:00.7", "", "--round"),
        ("date", "24-01-31", "--years-from 2000", "year first"),
        ("date", "24-Jan-31", "--years-from 1950", "year first"),
        ("real", "16777217", "", "--round"),
        ("real[]", "{3.14159265358979}", "", "--round"),
        ("float8", "9007199254740993", "", "--round"),
        ("interval", "1h30 ago", "", "not an interval"),
        ("interval", "0.0000004 seconds", "", "--round"),
        ("interval", "00:00:01.0000004", "", "--round"),
        ("interval", "PT0.0000004S", "", "--round"),
        ("interval", "1.3 years", "", "--round"),
        ("date", "01-01-31", "--years-from 2000", "year first"),
        ("date", "20240-01-31 10:00", "", "time of day"),
        ("timestamp", "20240-01-31 10:00+02", "", "UTC offset"),
        ("timestamptz", "0044-03-15 12:00 BC", "--time-zone Europe/Rome", "UTC offset"),
        ("timestamptz", "2024-01-31 14:00-16:00", "", "not a date"),
    ] {
        let message = cell(ty, field, flags);
        assert!(message.contains(words), "{field} as {ty}: {message}");
    }
}

#[test]
fn codes_prove_no_decimal_mark_and_a_span_of_hours_is_no_offset() {
    refused("icd;v\n345.1;1,250\n345.10;2,500\n", "", "", &["1,250", "--decimal"]);
    assert_eq!(read("v\n2024-01-31 14:00-16:00", "", ""), "v text\n2024-01-31 14:00-16:00");
    for span in ["8:00-9:00", "08:00:00-12:00:00", "9:00 AM-11:00", "8:00 -9:00", "8:30-11"] {
        refused(format!("v\n2024-01-31 {span}"), "", "", &["span of hours"]);
    }
    for instant in [" 08:00:00-05:00", " 08:00:00-05", "T08:00-05:00", " 08:00 -0500"] {
        let file = format!("v\n2024-01-31{instant}");
        assert_eq!(read(file, "", ""), "v timestamptz\n2024-01-31 13:00:00+00");
    }
    let morning = "v\n2024-01-31 08:00-12:00";
    refused(morning, "", "", &["span of hours", "--type"]);
    assert_eq!(read(morning, "v timestamptz", ""), "v timestamptz\n2024-01-31 20:00:00+00");
}

#[test]
fn the_intervals_of_a_column_have_one_decimal_mark() {
    let file = "a,v\nx,\"2,5 days\"\ny,1.250 days";
    assert!(read(file, "a text, v interval", "").ends_with("y|1250 days"));
    refused(file.replace("1.250", "1.5"), "a text, v interval", "", &["line 3", "--decimal"]);
    let file = "a;v\nx;{\"2,5 days\",1.250 days}";
    assert!(read(file, "a text, v interval[]", "--quotes none").ends_with("\"1250 days\"}"));
}

#[test]
fn an_iso_duration_has_no_thousands_mark() {
    let table = "a numeric, v interval";
    for took in ["PT1.250S", "PT1,250S"] {
        for (amount, flags) in
            [("1,5", ""), ("1.5", ""), ("1,5", "--decimal comma"), ("1.5", "--decimal point")]
        {
            let file = format!("a;v\n{amount};{took}");
            assert_eq!(read(file, table, flags), format!("{table}\n1.5|00:00:01.25"));
        }
        let file = format!("a;v\n1;2,5 days\n2;{took}\n3;PT1.5S");
        assert!(read(file, table, "").ends_with("2|00:00:01.25\n3|00:00:01.5"));
        let file = format!("a;v\n1,5;{{\" {took}\",PT1.5S,\"2,5 days\"}}");
        assert!(
            read(file, "a numeric, v interval[]", "--quotes none")
                .contains("{00:00:01.25,00:00:01.5,")
        );
    }
    for took in ["PT1,250.5S", "PT1.250.000S"] {
        refused(format!("a;v\n1;{took}"), table, "", &["line 2", took]);
    }
}

#[test]
fn intervals_and_other_columns_settle_no_mark_for_each_other() {
    let table = "a numeric, v interval";
    refused("a;v\n1,5;1.250 seconds", table, "", &["1.250 seconds", "--decimal"]);
    refused("a;v\n1,5;{1.250 seconds}", "a numeric, v interval[]", "", &["1.250", "--decimal"]);
    refused("a;v\n1,5 days;1.250 seconds", "a interval, v interval", "", &["1.250", "--decimal"]);
    for took in ["PT1.25S", "1.25 seconds"] {
        refused(format!("a;v\n1,250;{took}"), table, "", &["1,250", "--decimal"]);
        let file = format!("a;v;b\n1,250;{took};1,5");
        let rows = read(file, "a numeric, v interval, b numeric", "");
        assert!(rows.ends_with("\n1.250|00:00:01.25|1.5"), "{rows}");
    }
}

#[test]
fn separators_inside_quoted_lines_are_text() {
    for note in ["MSH|a|b\rPID|1|c\rRXE|5|d", "drug;x\ndose;5\nroute;oral", "a\tb\nc\td\ne\tf"] {
        let file = format!("id,note\n1,\"{note}\"\n2,\"{note}\"\n");
        for table in ["", "id int8, note text"] {
            assert_eq!(read(&file, table, ""), format!("id int8, note text\n1|{note}\n2|{note}"));
        }
    }
}

#[test]
fn rows_above_the_header_are_not_passed_over() {
    let (file, table) = ("Adams,York\nname,town\nRossi,Hull\n", "name text, town text");
    refused(file, table, "", &["line 1", "Adams", "--header-line 2"]);
    assert_eq!(read(file, table, "--header-line 2"), format!("{table}\nRossi|Hull"));
    refused("Adams,York\n,\nname,town\nRossi,Hull\n", table, "", &["line 1", "--header-line 3"]);
    let details = "Exported,2024-03-01\n,\nname,town\nRossi,Hull\n";
    refused(details, table, "", &["line 1", "--header-line 3"]);
    assert_eq!(read(details, table, "--header-line 3"), format!("{table}\nRossi|Hull"));
    for title in ["Exported:,2024-03-01\n,\n", "Towns, March\n\n", "Towns,\n,\n"] {
        let file = format!("{title}name,town\nRossi,Hull\n");
        assert_eq!(read(file, table, ""), format!("{table}\nRossi|Hull"));
    }
    refused("address\nMain Street, York\n12, High Street\n", "", "", &["one column", "line 2"]);
    assert_eq!(read("Refills\nn,drug\n12,aspirin\n", "", ""), "n int8, drug text\n12|aspirin");
    let file = "Adams,,1970-01-31,\nname,town,born,note\nRossi,Hull,1980-02-03,x\n";
    for table in ["", "name text, town text, born date, note text"] {
        refused(file, table, "", &["line 1", "Adams", "--header-line 2"]);
    }
}

#[test]
fn a_row_of_several_lines_is_skipped_whole_or_not_at_all() {
    let file = "a,b\nAda,York\nLee,Ann,\"1 High St\nFlat 2, London\"\nBob,Hull\n";
    for flags in ["--skip-lines 3", "--skip-lines 4"] {
        refused(file, "", flags, &["line 3", "lines 3 to 4"]);
    }
    let rest = "a text, b text\nAda|York\nBob|Hull";
    assert_eq!(read(file, "", "--skip-lines 3,4,6"), rest);
    assert_eq!(read("a,b\nAda,York\nLee,\"5 pads\nBob,Hull\n", "", "--skip-lines 3"), rest);
    for house in ["The \"Elms\"", "The 5\" house"] {
        let file = format!("a,b\nAda,York\nLee,\"{house}\nFlat 2, London\"\nBob,Hull\n");
        refused(&file, "", "--skip-lines 3", &["line 3", "lines 3 to 4"]);
        assert_eq!(read(&file, "", "--skip-lines 3,4"), rest);
    }
}

#[test]
fn a_skipped_line_whose_quotes_pair_up_is_not_closed_by_a_distant_inch_mark() {
    let file = |bad: &str, between: usize, last: &str| {
        format!("n,item\n1,nail\n2,{bad}\n{}4,{last}\n", "3,nut\n".repeat(between))
    };
    let (table, skip) = ("n int4, item text", "--skip-lines 3 --quotes outer");
    for (between, last) in [(20, "pipe 12\""), (0, "say \"hi\"")] {
        let rows = format!("{table}\n1|nail\n{}4|{last}", "3|nut\n".repeat(between));
        assert_eq!(read(file("\"Acme\" bolt", between, last), table, skip), rows);
    }
    for (bad, between, last) in [
        ("\"Acme\" bolt", 19, "pipe 12\""),
        ("\"The \"Elms\"", 100, "London\""),
        ("\"The 5\" bolt", 0, "and 6\" pipe\""),
        ("\"The 5\" bolt", 0, "say \"hi\"\""),
    ] {
        refused(file(bad, between, last), table, skip, &["lines 3 to", "correct it"]);
    }
    let one_column = format!("a\n\"The 5\" house\n{}London\"\n", "x\n".repeat(100));
    refused(one_column, "a text", "--skip-lines 2", &["lines 2 to 103"]);
}

#[test]
fn a_lone_column_named_like_the_line_for_the_separator_is_a_column() {
    assert_eq!(read("\"sep=;\"\na\nb\n", "sep=; text", ""), "sep=; text\na\nb");
    assert_eq!(read("\"sep=;\"\na\nb\n", "a text", ""), "a text\nb");
}
