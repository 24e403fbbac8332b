//! Files as people save them give the rows of a clean one, or a line and a cause.

use std::io::{self, Read};
use std::time::{Duration, UNIX_EPOCH};

use flate2::Compression;
use flate2::read::GzEncoder;
use kore_import::{Columns, Row};
use kore_model::Key;

const CSV: &str = "id,note\n007,\"Café, \"\"paid\"\"\"\n8,\n";

fn by_id() -> Columns {
    Columns { key: Some("id".into()), ..Columns::default() }
}

fn read(file: impl Read, columns: &Columns) -> (Vec<Row>, Result<(), String>) {
    let mut rows = Vec::new();
    let end = kore_import::read(file, &"t".into(), columns, |row| {
        rows.push(row);
        Ok(())
    });
    (rows, end.map_err(|it| it.to_string()))
}

fn row(key: &'static str, value: &'static str) -> Row {
    Row { key: Key::new("t", key), value: value.into(), expires: None }
}

fn gzip(text: &[u8]) -> Vec<u8> {
    let mut packed = Vec::new();
    GzEncoder::new(text, Compression::fast()).read_to_end(&mut packed).unwrap();
    packed
}

#[test]
fn every_form_of_a_file_gives_the_same_rows() {
    let clean = vec![
        row("007", r#"{"id":"007","note":"Café, \"paid\""}"#),
        row("8", r#"{"id":"8","note":""}"#),
    ];
    let objects =
        [r#"{"id": "007", "note": "Café, \"paid\""}"#, "{\n \"id\": \"8\",\n \"note\": \"\"\n}"];
    for text in [
        CSV.into(),
        CSV.trim_end().into(),
        format!("sep=,\n{CSV}"),
        format!("\n  \n{}", CSV.replace('\n', "\n\n,\n")),
        CSV.replace('\n', ",,\n"),
        "id; note\n007;\"Café, \"\"paid\"\"\"\n8;\n".into(),
        "\"id\"\tnote\n007\tCafé, \"paid\"\n8\t\n".into(),
        "id | note\n007 | Café, \"paid\"\n8 | \n".into(),
        objects.join("\n\n"),
        format!("\n [\n{}\n]\n", objects.join(",\n")),
    ] {
        let marked = format!("\u{feff}{text}");
        for file in [
            text.replace('\n', "\r\n").into_bytes(),
            text.replace('\n', "\r").into_bytes(),
            marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            marked.as_bytes().chunks(9).flat_map(gzip).collect(),
            marked.into_bytes(),
            text.clone().into_bytes(),
        ] {
            assert_eq!(
                read(&file[..], &by_id()),
                (clean.clone(), Ok(())),
                "{}",
                file.escape_ascii()
            );
        }
    }
}

#[test]
fn numbers_and_objects_keep_their_digits_and_order() {
    let file = r#"{"key": 123456789012345678901234567890, "value": 12.50}
        {"key": {"base64": "aw=="}, "value": {"z": [1e400, "a\\", " b"], "base64": null}}"#;
    let rows = vec![
        row("123456789012345678901234567890", "12.50"),
        row("k", r#"{"z":[1e400,"a\\"," b"],"base64":null}"#),
    ];
    assert_eq!(read(file.as_bytes(), &Columns::default()), (rows, Ok(())));
}

#[test]
fn named_columns_give_the_value_routing_key_and_expiry() {
    let [value, routing_key, expires, key_prefix] =
        ["state", "shop", "until", "order/"].map(|it| Some(it.into()));
    let columns = Columns { value, routing_key, expires, key_prefix, ..by_id() };
    for time in
        ["2028-01-01T10:00:00.5Z", "2028-01-01 10:00:00.5+00", "2028-01-01 15:30:00.500000+05:30"]
    {
        let file = format!("ID,State,shop,until\n1,paid,m,{time}\n2,,,\n");
        let first = Row {
            key: Key::new("t", "order/1").routed_by("m"),
            value: "paid".into(),
            expires: Some(UNIX_EPOCH + Duration::from_millis(1_830_333_600_500)),
        };
        assert_eq!(read(file.as_bytes(), &columns), (vec![first, row("order/2", "")], Ok(())));
    }
}

#[test]
fn a_bad_line_is_named_with_its_cause_after_the_rows_before_it() {
    let cases: [(&[u8], usize, u64, &str); 19] = [
        (b"key,value\na,1\ntotal,2\nGrand Total,\n", 2, 4, "a line of sums"),
        (b"sep=;\nkey;value\na;1\nb\n", 1, 4, "the header has 2 fields"),
        (b"{\"key\":1,\"value\":NaN}", 0, 1, "not valid JSON"),
        (b"key,value\na,\"1\n2\"\n\nb,12,50\n", 1, 5, "the header has 2 fields, and it has 3"),
        (b"key,value\na,1\nb,\"2\nc,3\n", 1, 3, "never closed"),
        (b"key,value\na,1\nb,\"2\nc,3", 1, 3, "never closed"),
        (b"key,value\na,1\nkey,value\n", 1, 3, "repeats the header"),
        (b"key,value\na,caf\xe9\n", 0, 2, "not UTF-8"),
        (b"\nid;total\n1;2\n", 0, 2, "no column `key`, but only `id`, `total`"),
        (b"key,value,value\n", 0, 1, "two columns named `value`"),
        (b"key,value,expires\na,1,2028-01-01 10:00:00\n", 0, 2, "not a time with a zone"),
        (b"key,value,expires\na,1,01/02/2028\n", 0, 2, "`01/02/2028`"),
        (b"\n{\"key\":1,\"value\":2}\n\n{\"key\":\n1}\n", 1, 4, "no column `value`"),
        (b"{\"key\":1,\"value\":2}\n{\"key\":1,\"val", 1, 2, "EOF"),
        (b"{\"key\":1,\"value\":null}", 0, 1, "`value` is null"),
        (b"{\"key\":1,\"key\":2,\"value\":3}", 0, 1, "two columns named `key`"),
        (b"{\"id\":1}", 0, 1, "--key"),
        (b"[\n{\"key\":1,\"value\":2},\n[3]]", 1, 3, "expected an object"),
        (b"[{\"key\":1,\"value\":2}]\n[]", 1, 2, "trailing characters"),
    ];
    for (file, count, line, cause) in cases {
        for file in
            [file.to_vec(), Vec::from_iter(file.split(|&it| it == b'\n')).join(&b"\r\n"[..])]
        {
            let (rows, end) = read(&file[..], &Columns::default());
            let why = end.unwrap_err();
            let is_right = why.starts_with(&format!("line {line} ")) && why.contains(cause);
            assert!(is_right && rows.len() == count, "{}: {why}", file.escape_ascii());
        }
    }
}

#[test]
fn stray_quotes_joined_files_and_damaged_utf16_are_refused_and_not_misread() {
    let utf16 = "\u{feff}id,note\n1,\"a\"\n2,".encode_utf16().chain([0xd83d, 10]);
    let after_a_row = |rest: &str| format!("id,note\r\n1,\"a\"\r\n{rest}").into_bytes();
    for (file, cause) in [
        (after_a_row("2,\"b\n3,c\n4,\"d\"\n"), "not closed"),
        (after_a_row("2,\"Big\" shop\n"), "not doubled"),
        (after_a_row(r#"2,"a \"b\" c""#), "not doubled"),
        (after_a_row("2, \"b\"\n"), "a space before"),
        (after_a_row("\u{feff}id,note\n2,b\n"), "another file"),
        (utf16.flat_map(u16::to_le_bytes).collect(), "damaged"),
    ] {
        let (rows, end) = read(&file[..], &by_id());
        assert_eq!(rows, [row("1", r#"{"id":"1","note":"a"}"#)]);
        let why = end.unwrap_err();
        assert!(why.starts_with("line 3 ") && why.contains(cause), "{why}");
    }
}

#[test]
fn a_gzip_file_that_is_cut_short_fails_and_gives_no_part_of_a_row() {
    let (packed, (whole, _)) = (gzip(CSV.as_bytes()), read(CSV.as_bytes(), &by_id()));
    for length in 1..packed.len() {
        let (rows, end) = read(&packed[..length], &by_id());
        assert!(end.is_err() && whole.starts_with(&rows), "{length} bytes gave {rows:?}");
    }
}

#[test]
fn an_endless_record_is_refused() {
    for start in ["id,note\n1,\"", "{\"id\":\"", "[{\"id\":\""] {
        let (_, end) = read(start.as_bytes().chain(io::repeat(b'x')), &by_id());
        assert!(end.unwrap_err().contains("far larger"));
    }
}
