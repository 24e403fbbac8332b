//! Reads CSV with a header.

use std::io::Read;
use std::iter::repeat_n;
use std::mem::take;

use bytes::Bytes;
use csv::{ByteRecord, ReaderBuilder};
use serde::Serializer;
use serde::ser::SerializeMap;

use crate::columns::{Record, position};
use crate::text::Text;
use crate::{BadLine, Cause, Columns, Sink};

const DELIMITERS: [u8; 4] = *b"|\t;,";
const TOTAL_LABELS: [&[u8]; 4] = [b"total", b"totals", b"subtotal", b"grand total"];
/// Follows the file. The parser lets the file's end close a quote, and that field then ends in this.
const END: &[u8] = b"\n\xff\0";

struct Line<'a> {
    names: &'a [&'a str],
    fields: &'a ByteRecord,
}

pub(crate) fn read(text: &mut Text, columns: &Columns, sink: Sink) -> Result<(), BadLine> {
    let declared = declared_delimiter(text.first_line());
    let delimiter = (columns.delimiter.or(declared))
        .unwrap_or_else(|| delimiter_of(text.first_line(), columns.key_name()));
    let place = text.place.clone();
    let mut parser = parser(delimiter, text.chain(END));
    let mut next = |fields: &mut ByteRecord| loop {
        parser.read_byte_record(fields).map_err(|why| place.bad(why))?;
        let all = fields.as_slice();
        if let Some(open) = all.strip_suffix(END) {
            let line = place.end_record(open.strip_suffix(b"\n").unwrap_or(open));
            return Err(BadLine { line, cause: "it opens a quote that is never closed".into() });
        }
        let quotes = check_quotes(&place.record(), fields);
        let line = place.end_record(all);
        if all == &END[1..] || fields.is_empty() {
            return Ok(None);
        } else if !all.trim_ascii().is_empty() {
            return quotes.map(|()| Some(line)).map_err(|cause| BadLine { line, cause });
        }
    };
    let (mut header, mut fields) = (ByteRecord::new(), ByteRecord::new());
    if declared.is_some() {
        next(&mut header)?;
    }
    let Some(line) = next(&mut header)? else { return Ok(()) };
    let names = names_of(&header, columns).map_err(|why| {
        let cause =
            format!("{why}; a CSV must begin with its header, and --key must name a column of it");
        BadLine { line, cause: cause.into() }
    })?;
    let is_padded = header.len() > 1 && header.iter().skip(1).all(|it| it.starts_with(b" "));
    let mut always_filled = Vec::new();
    while let Some(line) = next(&mut fields)? {
        let checked =
            check(&fields, &header).and_then(|()| check_total(&fields, &mut always_filled));
        if is_padded {
            fields.trim();
        }
        checked
            .and_then(|()| sink(&Line { names: &names, fields: &fields }))
            .map_err(|cause| BadLine { line, cause })?;
    }
    Ok(())
}

fn parser<R: Read>(delimiter: u8, text: R) -> csv::Reader<R> {
    ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(text)
}

/// The delimiter of a first line such as `sep=;`, which files for Excel have.
fn declared_delimiter(line: &[u8]) -> Option<u8> {
    let &[delimiter, b'\r' | b'\n', ..] = line.strip_prefix(b"sep=")? else { return None };
    Some(delimiter)
}

/// The one with which the header has the key's column, or else the most columns.
fn delimiter_of(header: &[u8], key: &str) -> u8 {
    let fit = |&delimiter: &u8| {
        let names = parser(delimiter, header).into_byte_records().next()?.ok()?;
        Some((
            names.iter().any(|it| it.trim_ascii().eq_ignore_ascii_case(key.as_bytes())),
            names.len(),
        ))
    };
    DELIMITERS.into_iter().max_by_key(fit).expect("there are some")
}

fn names_of<'a>(header: &'a ByteRecord, columns: &Columns) -> Result<Vec<&'a str>, Cause> {
    let names = header.iter().map(|it| utf8(it).map(str::trim)).collect::<Result<Vec<_>, _>>()?;
    position(&names, columns.key_name())?;
    let mut sorted = Vec::from_iter(names.iter().filter(|it| !it.is_empty()));
    sorted.sort_unstable();
    match sorted.windows(2).find(|pair| pair[0] == pair[1]) {
        Some(pair) => Err(format!("it has two columns named `{}`", pair[0]).into()),
        None => Ok(names),
    }
}

fn check(fields: &ByteRecord, header: &ByteRecord) -> Result<(), Cause> {
    if fields.len() != header.len() {
        Err(format!("the header has {} fields, and it has {}", header.len(), fields.len()).into())
    } else if fields == header {
        Err("it repeats the header".into())
    } else if fields[0].starts_with("\u{feff}".as_bytes()) {
        Err("it has a byte-order mark, so another file begins there".into())
    } else {
        Ok(())
    }
}

/// Refuses a spreadsheet's line of sums. `Total` may be a real key, so the line must also leave a
/// column empty that every earlier one has filled.
fn check_total(fields: &ByteRecord, always_filled: &mut Vec<bool>) -> Result<(), Cause> {
    let is_label = |label: &&[u8]| fields[0].trim_ascii().eq_ignore_ascii_case(label);
    let mut has_new_gap = false;
    for (was_filled, field) in always_filled.iter_mut().zip(fields) {
        has_new_gap |= field.is_empty() && take(was_filled);
    }
    if has_new_gap && TOTAL_LABELS.iter().any(is_label) {
        return Err(
            "it looks like a line of sums; remove it, or put it first if it is a row".into()
        );
    }
    if always_filled.is_empty() {
        always_filled.extend(fields.iter().map(|it| !it.is_empty()));
    }
    Ok(())
}

/// Whether the record's text spells its fields exactly. The parser reads on after a closing quote, so
/// it would drop quotes, and join all the rows between two stray ones into one field.
fn check_quotes(text: &[u8], fields: &ByteRecord) -> Result<(), Cause> {
    if !text.contains(&b'"') {
        return Ok(());
    }
    let mut text = text.iter().skip_while(|it| b"\r\n".contains(it)).peekable();
    for field in fields {
        if text.next_if_eq(&&b'"').is_some() {
            let doubled = field.iter().flat_map(|it| repeat_n(it, 1 + usize::from(*it == b'"')));
            if !doubled.chain(b"\"").all(|it| text.next() == Some(it)) {
                return Err(
                    "it has a quote that is not closed, or an inner one that is not doubled".into(),
                );
            }
            text.next();
        } else if field.trim_ascii().starts_with(b"\"") {
            return Err("it has a space before an opening quote".into());
        } else {
            text.nth(field.len());
        }
    }
    Ok(())
}

fn utf8(field: &[u8]) -> Result<&str, Cause> {
    str::from_utf8(field).map_err(|_| "it is not UTF-8 text, so save the file as that".into())
}

impl Record for Line<'_> {
    fn names(&self) -> Vec<&str> {
        self.names.to_vec()
    }

    fn field(&self, index: usize) -> Result<Option<Bytes>, Cause> {
        Ok(Some(utf8(&self.fields[index])?.to_owned().into()))
    }

    fn to_json(&self) -> Result<Vec<u8>, Cause> {
        let mut json =
            serde_json::Serializer::new(Vec::with_capacity(3 * self.fields.as_slice().len()));
        let mut object = json.serialize_map(None)?;
        for (number, (name, field)) in (1..).zip(self.names.iter().zip(self.fields)) {
            match (*name, utf8(field)?) {
                // Spreadsheets add empty columns.
                ("", "") => {}
                ("", _) => {
                    return Err(format!("its column {number} has no name in the header").into());
                }
                (name, field) => object.serialize_entry(name, field)?,
            }
        }
        object.end()?;
        Ok(json.into_inner())
    }
}
