use super::*;

fn query(filter: &[&str], select: &[&str], sums: &[&str]) -> Result<CompiledQuery, Invalid> {
    let owned = |paths: &[&str]| paths.iter().map(|&it| it.into()).collect();
    let filter = filter.iter().map(|it| it.parse()).collect::<Result<_, _>>()?;
    Query { filter, select: owned(select), sums: owned(sums), index: None }.compile()
}

fn totals(filter: &[&str], sum: &str, values: &[&str]) -> (u64, u64, String, u64) {
    let (query, mut totals) = (query(filter, &[], &[sum]).unwrap(), Totals::new(1));
    values.iter().for_each(|it| query.add_to(&mut totals, it.as_bytes()));
    let Sum { total, left_out } = totals.sums[0];
    assert_eq!(total.to_string().parse(), Ok(total));
    (totals.rows, totals.left_out, total.to_string(), left_out)
}

#[test]
fn scalars_sort_as_their_bytes_do_and_none_begins_another() {
    let ascending: &[&[&str]] = &[
        &["null"],
        &["false"],
        &["true"],
        &["-1e400"],
        &["-9007199254740993"],
        &["-9007199254740992", "-9007199254740992.0"],
        &["-10.01"],
        &["-10", "-1e1"],
        &["-0.5"],
        &["0", "-0", "0.000", "0e99999"],
        &["1e-400"],
        &["0.01", "1E-2"],
        &["0.1"],
        &["0.10000000000000000000000000000000000000001"],
        &["1", "1.0", "10e-1", "0.01e+2"],
        &["1.01"],
        &["1.1"],
        &["9"],
        &["100", "1e2"],
        &["101"],
        &["18446744073709551616"],
        &["18446744073709551617"],
        &[r#""""#],
        &[r#""\u0000""#],
        &[r#""1""#],
        &[r#""a""#, r#""\u0061""#],
        &[r#""a\u0000""#],
        &[r#""ab""#],
        &[r#""é""#, r#""\u00e9""#],
        &[r#""😀""#, r#""\ud83d\ude00""#],
    ];
    let encode = |json: &str| {
        let mut bytes = Vec::new();
        scalar::encode(json, &mut bytes).then_some(bytes)
    };
    let all =
        || (0..).zip(ascending).flat_map(|(rank, same)| same.iter().map(move |it| (rank, it)));
    for ((rank_a, a), (rank_b, b)) in all().flat_map(|a| all().map(move |b| (a, b))) {
        let (bytes_a, bytes_b) = (encode(a).unwrap(), encode(b).unwrap());
        assert_eq!(bytes_a.cmp(&bytes_b), usize::cmp(&rank_a, &rank_b), "{a} and {b}");
        assert_eq!(bytes_a.starts_with(&bytes_b), rank_a == rank_b, "{a} and {b}");
    }
    for json in ["{}", "[1]", r#""\ud83d""#, "1e40000", "1e99999999999"] {
        assert_eq!(encode(json), None, "{json}");
    }
}

#[test]
fn a_path_finds_what_a_whole_parse_would() {
    let texts = ["", "/a", "/a/b", "/a/0", "/a/1/c", "/a/01", "/0", "/x~1y", "/~0", "/", "/é"];
    let paths = texts.map(|it| it.parse::<JsonPath>().unwrap());
    let values: [&[u8]; 12] = [
        br#" {"a": {"b": 1, "0": "x"}, "x/y": null, "~": [], "": 2, "\u00e9": 3} "#,
        br#"{"a": [true, {"c": -1.5}]}"#,
        br#"{"a": {"b": 1}, "a": {"0": 2}}"#,
        br#"{"a": {"b": 1}, "a": 7}"#,
        br#"["first", {"a": 1}]"#,
        b"17",
        br#"{"a": 1} x"#,
        br#"{"a": 1, "b": tru}"#,
        br#"{"a": 1"#,
        b"{\"a\": 1, \"b\": \"\xff\"}",
        b"paid",
        b"",
    ];
    let parse = |text: &[u8]| serde_json::from_slice::<serde_json::Value>(text).ok();
    for (value, first) in values.into_iter().flat_map(|it| [0, 1, 2].map(|first| (it, first))) {
        let (reader, whole) = (FieldReader::new(&paths[first..]), parse(value));
        let projected = parse(&reader.project(value)).unwrap();
        for (path, found) in texts[first..].iter().zip(reader.read(value)) {
            let expected = whole.as_ref().and_then(|it| it.pointer(path));
            let context = format!("{path} in {}", value.escape_ascii());
            assert_eq!(found.and_then(|it| parse(it.as_bytes())).as_ref(), expected, "{context}");
            assert!(whole.is_none() || projected.pointer(path) == expected, "{context}");
        }
    }
}

#[test]
fn a_projection_keeps_only_its_fields_and_their_digits() {
    let query = query(&[], &["/amount", "/card/country", "/none/x"], &[]).unwrap();
    let value = br#"{"card": {"pan": "4111", "country": "FR"}, "amount": 1.10, "note": "x"}"#;
    assert_eq!(query.project(value).unwrap(), br#"{"amount":1.10,"card":{"country":"FR"}}"#);
    assert_eq!(query.project(b"paid").unwrap(), b"{}");
}

#[test]
fn a_filter_leaves_out_and_counts_the_rows_that_it_cannot_judge() {
    let values = [
        r#"{"n": 5, "s": "a"}"#,
        r#"{"n": 7.5, "s": "b"}"#,
        r#"{"n": "9", "s": "a"}"#,
        r#"{"s": "b"}"#,
        "not JSON",
    ];
    assert_eq!(totals(&[], "/n", &values), (5, 0, "12.5".into(), 3));
    assert_eq!(totals(&["/n >= 5.0"], "/n", &values), (2, 3, "12.5".into(), 0));
    assert_eq!(totals(&["/n>5", r#"/s = "b""#], "/n", &values), (1, 2, "7.5".into(), 0));
    assert_eq!(totals(&["/n != 5"], "/n", &values), (2, 2, "7.5".into(), 1));
    assert_eq!(totals(&["/n < 7.5", "/n <= 5"], "/s", &values), (1, 3, "0".into(), 1));
}

#[test]
fn conditions_are_split_only_at_an_and_between_them() {
    let parsed = Predicate::parse_all(r#"/a>=1 and /b and c != "x and <y>"  and = null"#).unwrap();
    let texts = Vec::from_iter(parsed.iter().map(Predicate::to_string));
    assert_eq!(texts, ["/a >= 1", r#"/b and c != "x and <y>""#, " = null"]);
    for bad in ["", "/a = 1 or /b = 2", "/a = 1 and", "/a = 1 and ", "/a == 1", "/a = x and /b = 1"]
    {
        assert!(Predicate::parse_all(bad).is_err(), "{bad}");
    }
}

#[test]
fn sums_are_exact() {
    let sum = |values: &[&str]| totals(&[], "", values);
    let most = "9223372036854775807";
    assert_eq!(sum(&[most, most, "3"]).2, "18446744073709551617");
    assert_eq!(sum(&["0.1", "0.2"]).2, "0.3");
    assert_eq!(sum(&["0.25", "-1", "1e2", "-100"]).2, "-0.75");
    assert_eq!(sum(&["99.5", "0.5"]).2, "100");
    assert_eq!(sum(&["-1e-24", "1e23"]).2, format!("{0}.{0}9", "9".repeat(23)));
    assert_eq!(sum(&["1e24", "1e-25", "1e400", "\"1\"", "2"]), (5, 0, "2".into(), 4));
}

#[test]
fn a_bad_query_gets_an_error_that_names_its_fault() {
    let (long, deep) = (format!("/a = \"{}\"", "x".repeat(limits::QUERY_BYTES)), "/a".repeat(9));
    for (error, words) in [
        (query(&["amount = 1"], &[], &[]), "must begin with a slash"),
        (query(&[], &["/a~2"], &[]), "write `~0`"),
        (query(&[], &[], &[&deep]), "number of steps is 9"),
        (query(&["/status = paid"], &[], &[]), "a string in double quotes"),
        (query(&["/a = [1]"], &[], &[]), "not a JSON number"),
        (query(&["/a"], &[], &[]), "as in `/amount >= 100`"),
        (query(&["/a = 1"; 17], &[], &[]), "number of conditions is 17"),
        (query(&[&long], &[], &[]), "size in bytes"),
    ] {
        let error = error.unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn half_a_surrogate_pair_in_a_name_hides_no_other_member() {
    let rows = [
        r#"{"gift \ud83d": 1, "\u0061": {"\ude00": 2, "b": 5}}"#,
        "{\"\n\": 1, \"a\": {\"b\": 5}}",
    ];
    assert_eq!(totals(&["/a/b = 5"], "/a/b", &rows), (1, 1, "5".into(), 0));
}
