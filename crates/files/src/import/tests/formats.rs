//! COPY's formats, and separators that are not tried.

use super::{read, refused};

const TABLE: &str = "id int4, note text";

fn rows(file: &str, table: &str, flags: &str) -> String {
    let all = read(file, table, flags);
    all.split_once('\n').map_or(all.clone(), |(_, rows)| rows.into())
}

#[test]
fn a_file_with_two_readings_is_refused_until_its_format_is_named() {
    let cases = [
        ("id\tnote\n1\tC:\\temp\\new\n", "copy-text", "1|C:\temp\new", "1|C:\\temp\\new"),
        ("id\tnote\r\n1\ta\\\\b\r\n", "copy-text", "1|a\\b", "1|a\\\\b"),
        ("id\tnote\n1\t\n", "copy-text", "1|", "1|NULL"),
        ("ID\tNote\n\\N\t x\n", "copy-text", "NULL| x", "NULL|x"),
        ("id\tnote\n1\t\"a,b\"\n", "copy-text", "1|\"a,b\"", "1|a,b"),
        ("id,note\n1,x \n", "copy-csv", "1|x ", "1|x"),
        ("id,note\n1,\\N\n2,\"a,b\"\n", "copy-csv", "1|\\N\n2|a,b", "1|NULL\n2|a,b"),
    ];
    for (file, format, copied, plain) in cases {
        let option = format!("--format {format}");
        refused(file, TABLE, "", &["line 2", &option, "--format plain"]);
        assert_eq!(rows(file, TABLE, &option), copied);
        assert_eq!(rows(file, TABLE, "--format plain"), plain);
    }
    refused("id|note\n1|a\\nb\n", "", "", &["--format copy-text --separator '|'"]);
}

#[test]
fn one_column_is_tried_under_the_separator_of_copy() {
    for quoted in ["\"a,b\"", "\"a;b\"", "\"a|b\"", "\"a\""] {
        let file = format!("note\n{quoted}\nc\\nd\n");
        refused(&file, TABLE, "", &["line 3", "--format copy-text", "--format plain"]);
        assert_eq!(rows(&file, TABLE, "--format copy-text"), format!("{quoted}\nc\nd"));
    }
    refused("note\n\"a\\nb\"\n", TABLE, "", &["line 2", "--format copy-text"]);
    refused("note\n\"a,b\"\n\\N\n", TABLE, "", &["line 2", "--format copy-text"]);
    assert_eq!(rows("note\n\"a,b\"\n\"C:\\Users\"\n", TABLE, ""), "a,b\nC:\\Users");
}

#[test]
fn the_start_of_a_copied_value_is_never_passed_over() {
    for format in ["--format copy-text", "--format copy-csv"] {
        let flags = format!("{format} --columns note");
        refused("\u{feff}a\nb\n", TABLE, &flags, &["line 1", "byte order mark"]);
        refused(b"\xff\xfea\0", TABLE, &format!("{flags} --encoding latin1"), &["byte order mark"]);
        assert_eq!(rows("sep=;\nb\n", TABLE, &flags), "sep=;\nb");
        assert_eq!(rows("\u{feff}note\nb\n", TABLE, format), "b");
        assert_eq!(read(b"\xff\xfea\0", TABLE, &flags), "note text\na");
    }
}

#[test]
fn a_file_that_copy_cannot_have_written_is_plain() {
    let cases = [
        ("id\tnote\n1\tC:\\temp\n2\tC:\\Users\n", "1|C:\\temp\n2|C:\\Users"),
        ("id\tnote\n1\tC:\\temp\\\n", "1|C:\\temp\\"),
        ("id\tnote\n1\t\\x00ff\n", "1|\\x00ff"),
        ("id\tnote\n1\t\n\tx\n", "1|NULL\nNULL|x"),
        ("id\tnote\r\n1\t\r\n", "1|NULL"),
        ("id,note\n1 , x\n", "1|x"),
        ("id,note\n1,\"C:\\temp\"\n", "1|C:\\temp"),
        // Both readings agree on this one.
        ("id\tnote\n1\t\\N\n", "1|NULL"),
    ];
    for (file, expected) in cases {
        assert_eq!(rows(file, TABLE, ""), expected, "{file:?}");
    }
}

#[test]
fn the_text_format_has_every_escape() {
    let file = "id\tnote\n1\t\\303\\xa9\\q\\\t\\\n\\\\N\n2\t\\\\N\n3\tTotal\n";
    assert_eq!(rows(file, TABLE, "--format copy-text"), "1|éq\t\n\\N\n2|\\N\n3|Total");
    for bad in ["\\377", "\\0", "a\\.b", "a\\"] {
        refused(format!("id\tnote\n1\t{bad}"), TABLE, "--format copy-text", &["line 2", "plain"]);
    }
    refused("note\nx\n\\.\ny\n", TABLE, "--format copy-text", &["line 3", "ends the data"]);
}

#[test]
fn an_escape_is_read_across_the_end_of_a_buffer() {
    for shift in 0..4 {
        let start = "x".repeat((256 << 10) - 13 + shift);
        let file = format!("id\tnote\n1\t{start}\\303\\251\n");
        assert!(rows(&file, TABLE, "--format copy-text") == format!("1|{start}é"));
    }
}

#[test]
fn a_separator_that_is_not_tried_is_asked_for() {
    for mark in ["$", "~", "^", ":", "\u{1}"] {
        let file = "id?drug\n7?aspirin\n8?insulin\n".replace('?', mark);
        refused(&file, "", "", &["line 1", "--separator"]);
        assert_eq!(rows(&file, "", &format!("--separator {mark}")), "7|aspirin\n8|insulin");
    }
    refused("drug~maker\nA; B~Acme\nC; D~Bolt\nE; F~Core\n", "", "", &["line 1", "--separator"]);
    refused("id$drug\n7$aspirin\n", "", "--format copy-text", &["--separator"]);
    assert_eq!(rows("cost $\n7\n", "", "--separator ,"), "7");
    assert_eq!(rows("Rx #\n7\n", "", ""), "7");
}
