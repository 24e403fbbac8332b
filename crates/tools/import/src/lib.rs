//! Reads a table's rows from JSON lines, a JSON array or CSV, plain or gzipped, in bounded memory.
//!
//! The contents show the format, so a pipe works as a file does. Nothing else is guessed: a field of a
//! CSV is always text, a number keeps its digits, and a time needs a zone.

mod columns;
mod delimited;
mod expiry;
mod json;
mod text;

use std::io::{self, BufRead, BufReader, Read};
use std::time::SystemTime;

use bytes::Bytes;
use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::bufread::MultiGzDecoder;
use kore_model::{Key, Name};

pub use crate::columns::Columns;
use crate::columns::Record;
use crate::text::Text;

/// A row of the file. It is within the limits on keys and values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub key: Key,
    pub value: Bytes,
    pub expires: Option<SystemTime>,
}

/// Why reading stopped. Every row before the line has been passed on.
#[derive(Debug, thiserror::Error)]
#[error("line {line} is not a row: {cause}")]
pub struct BadLine {
    pub line: u64,
    pub cause: Cause,
}

pub type Cause = Box<dyn std::error::Error + Send + Sync>;

/// Takes each record of a file in turn.
type Sink<'a> = &'a mut dyn FnMut(&dyn Record) -> Result<(), Cause>;

/// Passes each row to `take`, until the file ends, a line is bad, or `take` fails.
pub fn read(
    file: impl Read,
    table: &Name,
    columns: &Columns,
    mut take: impl FnMut(Row) -> Result<(), Cause>,
) -> Result<(), BadLine> {
    let (text, is_utf16) = decode(file).map_err(|why| BadLine { line: 1, cause: why.into() })?;
    let mut text = Text::new(text);
    let sink: Sink = &mut |record| match columns.row(table, record)? {
        row if is_utf16 && has_replacement(&row) => Err("its UTF-16 text is damaged".into()),
        row => take(row),
    };
    match text.skip_blank_lines().map_err(|why| text.place.bad(why))? {
        None => Ok(()),
        Some(b'[') if columns.delimiter.is_none() => json::read_array(&mut text, sink),
        Some(b'{') if columns.delimiter.is_none() => json::read_objects(&mut text, sink),
        Some(_) => delimited::read(&mut text, columns, sink),
    }
}

/// Whether the file is gzipped. Its checksum then comes last, so no row is sure until all have been read.
pub fn is_gzip(file: &mut impl BufRead) -> io::Result<bool> {
    Ok(file.fill_buf()?.first() == Some(&0x1f))
}

/// The decoder never fails, and puts U+FFFD for what it cannot read.
fn has_replacement(Row { key, value, .. }: &Row) -> bool {
    let mut parts = [&key.bytes, value].into_iter().chain(&key.routing_key);
    parts.any(|part| part.windows(3).any(|it| it == "\u{fffd}".as_bytes()))
}

/// Returns the text as UTF-8, and whether it was UTF-16.
fn decode<'a>(file: impl Read + 'a) -> io::Result<(Box<dyn Read + 'a>, bool)> {
    let mut file = BufReader::new(file);
    let plain: Box<dyn Read> = match is_gzip(&mut file)? {
        true => Box::new(MultiGzDecoder::new(file)),
        false => Box::new(file),
    };
    let mut plain = BufReader::new(plain);
    let is_utf16 = matches!(plain.fill_buf()?, [0xfe | 0xff, ..]);
    let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(plain);
    Ok((Box::new(text), is_utf16))
}
