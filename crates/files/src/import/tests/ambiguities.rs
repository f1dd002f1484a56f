//! Files that could be read two ways, and the option that settles each.

use super::{cell, read, refused};

fn rows(file: &str, table: &str, flags: &str) -> String {
    let answer = read(file, table, flags);
    answer.split_once('\n').map_or(answer.clone(), |(_, rows)| rows.into())
}

#[test]
fn what_is_quoted_is_not_null() {
    assert_eq!(rows("a,b\n\"NA\",\"\"\nNA,x\n", "", "--null NA"), "NA|\nNULL|x");
    assert_eq!(rows("\"a\",\"b\"\n\"NA\",\"\"\nNA,\"x\"\n", "", "--null NA"), "NA|\nNULL|x");
    assert_eq!(rows("\"a\",\"b\"\n\"x\",\"\"\n\"y\",\"2\"\n", "", ""), "x|NULL\ny|2");
    for (file, flags, as_copy, as_null) in [
        ("\"a\",\"b\"\n\"x\",\"\"\n", "", "x|", "x|NULL"),
        ("\"a\",\"b\"\n\"x\",\"NA\"\n", "--null NA", "x|NA", "x|NULL"),
        ("\n\"x\",\"NA\"\n", "--null NA --columns a,b", "x|NA", "x|NULL"),
        ("a,b\nx,\"-9\"\ny,2\n", "--null -9", "x|-9\ny|2", "x|NULL\ny|2"),
        ("\"a\",\"b\"\n\"\",\"\"\n\"x\",\"y\"\n", "", "|\nx|y", "x|y"),
    ] {
        refused(file, "", flags, &["line 2", "--quotes csv", "--quotes all"]);
        assert_eq!(rows(file, "", &format!("{flags} --quotes csv")), as_copy);
        assert_eq!(rows(file, "", &format!("{flags} --quotes all --empty-rows skip")), as_null);
    }
}

#[test]
fn marks_that_copy_would_pair_are_text_only_on_request() {
    let file = "a,b\n5\" pad,\"x,y\"\n7\" pad,z\n";
    for flags in ["", "--quotes csv"] {
        refused(file, "", flags, &["line 3", "--quotes outer"]);
    }
    assert_eq!(rows(file, "", "--quotes outer"), "5\" pad|x,y\n7\" pad|z");
    assert_eq!(rows("a,b\n5\" pad,\"x,y\"\n", "", ""), "5\" pad|x,y");
}

#[test]
fn a_row_that_is_wider_than_its_fellows_is_refused() {
    for (file, flags, line) in [
        ("a,b,c\n1,30,\n2,1,200,\n3,30,\n", "", 3),
        ("a,b,c\n2,1,200,\n1,30,\n3,30,\n", "", 2),
        ("a,b,c,\n1,30,,\n2,1,200,,\n3,30,,\n", "", 3),
        ("a,b,c,\n1,30,,\n2,1,200\n3,30,,\n", "", 3),
        ("a,b,c\n1,30,,\n2,1,200,,\n3,30,,\n", "--trailing-separators 1", 3),
        ("a,b,c\n1,30,,\n2,30,\n3,30,,\n", "--trailing-separators 1", 3),
        ("2,1,200,,\n1,30,,\n3,30,,\n", "--columns a,b,c --trailing-separators 1", 1),
    ] {
        refused(file, "", flags, &[&format!("line {line}: it has"), "--skip-lines"]);
        let flags = format!("{flags} --skip-lines {line}");
        assert_eq!(rows(file, "", &flags), "1|30|NULL\n3|30|NULL");
    }
    refused("a,b,c\n2,1,200,\n", "", "", &["line 2: it has 4 fields, not 3"]);
}

#[test]
fn the_header_or_the_user_says_that_rows_end_with_a_separator() {
    let texts = "a text, b text, c text";
    for row in ["x,1,200", "x,12,50", "x,Lee,Ann", "x,Lee, Jr", "x|day\\|night", "x;\"1\";2"] {
        let separator = &row[1..2];
        let header = ["a", "b", "c"].join(separator);
        let wanted = rows(&format!("{header}\n{row}\n{row}\n"), texts, "--format plain");
        for count in [1, 2] {
            let (end, option) = (separator.repeat(count), format!("--trailing-separators {count}"));
            let data = format!("{row}{end}\n{row}{end}\n");
            for (file, flags) in [
                (format!("{header}\n{data}"), "--format plain"),
                (data.clone(), "--format plain --columns a,b,c"),
            ] {
                refused(&file, texts, flags, &["fields, not 3", &option]);
                refused(&file, texts, &format!("{flags} --trailing-separators 3"), &["says 3"]);
                assert_eq!(rows(&file, texts, &format!("{flags} {option}")), wanted);
            }
            assert_eq!(rows(&format!("{header}{end}\n{data}"), texts, ""), wanted);
        }
    }
    let flags = "--trailing-separators 1 --empty-rows null";
    assert_eq!(rows("a,b\nx,y,\n,,\n", "", flags), "x|y\nNULL|NULL");
}

#[test]
fn a_file_with_no_header_may_have_a_bar_after_each_field() {
    let (texts, flags) = ("a text, b text", "--columns a,b");
    assert_eq!(rows("w|x|\ny||\n", texts, flags), "w|x\ny|NULL");
    for slipped in ["w|x|\ny|Lee|Ann|\n", "w||\nLee|Ann||\n", "w|\nLee|Ann|\n"] {
        refused(slipped, texts, flags, &["line 2", "--skip-lines"]);
    }
}

#[test]
fn a_guessed_type_settles_nothing_for_another_column() {
    for (file, option, settled, declared) in [
        ("a;b\n70,75;2.500\n", "--decimal", "70.75|2500", "numeric"),
        ("a,b\n\"70,75\",2.500\n", "--decimal", "70.75|2500", "numeric"),
        ("a;b\n1.25;2,500\n", "--decimal", "1.25|2500", "numeric"),
        ("a,b\n13.1.2024,01/02/2024\n", "--dates", "2024-01-13|2024-02-01", "date"),
    ] {
        let table = format!("a {declared}, b {declared}");
        let other = format!("--type b={declared}");
        for (table, flags) in [("", ""), ("", &*other), (&*table, "--create")] {
            refused(file, table, flags, &["column \"b\"", option]);
        }
        assert_eq!(rows(file, &table, ""), settled);
        assert_eq!(rows(file, "", &format!("--type a={declared}")), settled);
    }
}

#[test]
fn a_list_of_codes_beside_decimal_points_is_no_number() {
    let file = "a,b\n70,12.50\n\"70,75\",3\n";
    for flags in ["", "--decimal point"] {
        refused(file, "", flags, &["line 3", "70,75", "--type"]);
    }
    assert_eq!(rows(file, "", "--type a=text"), "70|12.50\n70,75|3");
    assert_eq!(rows(file, "", "--type a=numeric"), "70|12.50\n70.75|3");
}

#[test]
fn a_header_whose_name_is_a_value_of_its_column_is_ambiguous() {
    let late = format!("a,kind\n{}y,kind\n", "x,z\n".repeat(300));
    for file in [&*late, "\"a\",\"kind\"\n\"y\",\"kind\"\n"] {
        refused(file, "", "", &["line 1", "\"kind\"", "--columns", "--header-line 1"]);
        refused(file, "a text, kind text", "--create", &["--header-line 1"]);
        refused(file, "c text, d text", "--rename 1=c --rename 2=d", &["--header-line 1"]);
        assert!(rows(file, "", "--columns c,d").starts_with("a|kind\n"));
        for (table, flags) in [("", "--header-line 1"), ("a text, kind text", "")] {
            let rows = rows(file, table, flags);
            assert!(rows.ends_with("y|kind") && !rows.contains("a|"), "{rows}");
        }
    }
    refused("drug\nx\ndrug\n", "drug text", "", &["line 3", "--header-line 1"]);
    // As `export` writes it.
    assert_eq!(rows("drug\n\"drug\"\n", "", ""), "drug");
    for value in ["9d188916-8390-282b-3ec2-73fce6e08649", "TRUE", "08:30", "\\N"] {
        let file = format!("Ann,{value}\nBo,x\n");
        refused(&file, "", "", &["line 1", "--columns"]);
        assert_eq!(rows(&file, "", "--header-line 1"), "Bo|x");
    }
}

#[test]
fn a_date_column_takes_every_year_in_each_spelling() {
    let years = [1, 44, 987, 1799, 2024, 2200, 9999, 10_000, 294_277, 5_874_897].map(|it| (it, ""));
    for (year, era) in years.into_iter().chain([(1, " BC"), (44, " BC"), (4713, " BC")]) {
        let shortest = if era.is_empty() { format!("{year:03}") } else { format!("{year:02}") };
        for y in [format!("{year:04}"), shortest] {
            let mut spellings = vec![
                format!("31/03/{y}"),
                format!("3/31/{y}"),
                format!("31.03.{y}"),
                format!("31 Mar {y}"),
                format!("March 31, {y}"),
            ];
            if y.len() == 2 {
                spellings.drain(..4);
            } else {
                spellings.extend([format!("{y}-03-31"), format!("{y}/3/31 00:00")]);
            }
            spellings.extend((y.len() > 3).then(|| format!("{y}0331")));
            for spelling in spellings {
                let value = cell("date", &format!("{spelling}{era}"), "");
                assert_eq!(value, format!("{year:04}-03-31{era}"), "{spelling}{era}");
            }
        }
    }
    assert_eq!(cell("date", "2958465", "--dates serial"), "9999-12-31");
    assert_eq!(cell("date", "Feb 29, 5 BC", ""), "0005-02-29 BC");
    for (field, words) in [
        ("01/02/12024", "--dates"),
        ("01/02/0044 BC", "--dates"),
        ("31/03/12024 10:00", "time of day"),
        ("2024010112", "not a date"),
        ("01022024", "not a date"),
        ("today", "not a date"),
        ("0000-01-01", "calendar"),
        ("29 Feb 10100", "out of range"),
        ("1 Jan 0000 BC", "out of range"),
        ("1 Jan 4714 BC", "out of range"),
        ("5874898-01-01", "out of range"),
    ] {
        let message = cell("date", field, "");
        assert!(message.contains(words), "{field}: {message}");
    }
}

#[test]
fn far_years_alone_make_no_new_column_one_of_dates() {
    let file = "end date,candidate,part\n20240131,10010101,123-04-05\n00010101,10010102,1.2.345\n";
    assert_eq!(
        read(file, "", ""),
        "end_date date, candidate int8, part text\n\
         2024-01-31|10010101|123-04-05\n0001-01-01|10010102|1.2.345"
    );
}

#[test]
fn of_two_separators_only_the_tables_names_choose_one() {
    let (texts, flags) = ("a text, b text", "--columns a,b");
    for file in [
        "1\tRuiz, Ana\n2\tChen, Bo\n",
        "1|Ruiz, \"Ana\"\n2|Chen, \"Bo\"\n",
        "\"Ana\", Ruiz|1\n\"Bo\", Chen|2\n",
        "1;Ruiz, Ana\n2;Chen, Bo;x\n",
        "1\tRuiz, Ana\tx\n2\tChen, Bo\ty\n",
    ] {
        refused(file, texts, flags, &["line 1", "--separator"]);
    }
    assert_eq!(rows("1\tRuiz, Ana\n2\tChen\n", texts, flags), "1|Ruiz, Ana\n2|Chen");
    assert_eq!(rows("1,\"x;y\"\n2,\"z;w\"\n", texts, flags), "1|x;y\n2|z;w");
    for title in ["", "Prices, March\n", "Prices,March\n\n"] {
        let file = format!("{title}n;drug;price, EUR\n1;x;1,5\n");
        refused(&file, "", "", &["--separator"]);
        assert_eq!(rows(&file, "n int4, drug text, price_eur numeric", ""), "1|x|1.5");
    }
    let years = "drug,2023,codes\nx,5,427.31;V58.61\ny,9,250.00;272.4\n";
    refused(years, "", "", &["2023", "--header-line"]);
    refused(format!("Fills\n{years}"), "", "", &["--header-line"]);
    assert_eq!(rows(years, "", "--header-line 1"), "x|5|427.31;V58.61\ny|9|250.00;272.4");
}

#[test]
fn another_column_settles_only_what_it_shows() {
    let (dates, flags) = ("a date, b date", "--years-from 1950");
    for file in ["31/01/1980,24/01/31", "31/01/80,24-01-31", ",31-01-1980\n,24-01-31"] {
        refused(format!("a,b\n{file}"), dates, flags, &["year first"]);
    }
    assert_eq!(rows("a,b\n31/01/80,24/01/31", dates, flags), "1980-01-31|2031-01-24");
    assert_eq!(rows("a;b\n12,5;1.234E+05", "a numeric, b float8", ""), "12.5|123400");
    refused("a;b\n12,5;1.234E+05", "a numeric, b float8", "--decimal comma", &["decimal comma"]);
    for file in ["a;b\n12,5;{1.500,2.250}", "a;b\n1,250;{1.5}"] {
        refused(file, "a numeric, b numeric[]", "", &["--decimal"]);
    }
}

#[test]
fn what_may_be_no_row_of_data_is_refused() {
    let texts = "drug text, dose text";
    for (file, table, words) in [
        ("drug,dose\nx,1\nTotal (1 row),1\n", texts, "--keep-last-row"),
        ("drug,dose\nx,1\nTotal :,1\n", texts, "--keep-last-row"),
        ("drug\nx\nTotal\n", texts, "--keep-last-row"),
        ("drug\nx\n\\.\n", texts, "--skip-lines 3"),
        ("drug,dose\nx,1\nDrug,DOSE\ny,2\n", texts, "header appears again"),
        ("drug,dose\nx,1\ndose,drug\n2,y\n", texts, "header appears again"),
        ("drug\nx\nDrug\ny\n", texts, "--header-line 1"),
        ("Refills\n\ndrug\nx\n", "", "--header-line 3"),
        ("Refills\ndose\n1\n2\n", "", "--header-line"),
        ("drug,dose\nname,mg\nx,1\n", "", "--skip-lines"),
    ] {
        refused(file, table, "", &[words]);
    }
    assert_eq!(rows("drug,dose\nTotal cholesterol,1\n", texts, ""), "Total cholesterol|1");
    assert_eq!(rows("n,code\n1,V58\n2,427\n", "", ""), "1|V58\n2|427");
}
