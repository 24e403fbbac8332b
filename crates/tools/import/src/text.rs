//! Feeds a parser no more than a line at a time, so that it is known which line the parser is on.

use std::cell::{Cell, Ref, RefCell};
use std::io::{self, BufRead, BufReader, Read};
use std::rc::Rc;

use kore_model::limits;

use crate::{BadLine, Cause};

/// The largest row, with every byte spelt as a JSON escape, and room to spare.
const RECORD_BYTES_MAX: usize = 8 * limits::VALUE_BYTES;

/// A file's text. It fails if one record is too long, so a missing quote cannot fill the memory.
pub(crate) struct Text<'a> {
    source: BufReader<Box<dyn Read + 'a>>,
    /// What [`Self::skip_blank_lines`] has looked at, and the parser has yet to get.
    ahead: io::Cursor<Vec<u8>>,
    pub place: Rc<Place>,
}

/// How far the parser has read.
#[derive(Default)]
pub(crate) struct Place {
    /// The line of the last byte, and that byte.
    last: Cell<(u64, Option<u8>)>,
    /// The line on which the present record began, once it has more than separators.
    first: Cell<Option<u64>>,
    record: RefCell<Vec<u8>>,
}

impl Place {
    /// The file's own text since the last record ended.
    pub fn record(&self) -> Ref<'_, Vec<u8>> {
        self.record.borrow()
    }

    /// Notes that the last byte has ended a record, and returns the line on which it began.
    pub fn end_record(&self) -> u64 {
        self.record.borrow_mut().clear();
        self.first.take().unwrap_or(self.last.get().0)
    }

    /// Blames the line on which the present record began, or would have. The parser may have read on.
    pub fn bad(&self, cause: impl Into<Cause>) -> BadLine {
        let (reached, last) = self.last.get();
        let next = reached + u64::from(last.is_none_or(|it| b"\r\n".contains(&it)));
        let (line, cause) = (self.first.get().unwrap_or(next), cause.into());
        match line < reached {
            true => BadLine { line, cause: format!("{cause} (seen at line {reached})").into() },
            false => BadLine { line, cause },
        }
    }

    /// Passes some bytes of one line.
    fn pass(&self, bytes: &[u8]) {
        let (line, last) = self.last.get();
        let is_new = last.is_none_or(|it| it == b'\n' || it == b'\r' && bytes[0] != b'\n');
        let line = line + u64::from(is_new);
        self.last.set((line, bytes.last().copied()));
        let is_separator = |it: &u8| it.is_ascii_whitespace() || b"[,".contains(it);
        if self.first.get().is_none() && !bytes.iter().all(is_separator) {
            self.first.set(Some(line));
        }
        self.record.borrow_mut().extend_from_slice(bytes);
    }
}

impl<'a> Text<'a> {
    pub fn new(source: Box<dyn Read + 'a>) -> Self {
        Self { source: BufReader::new(source), ahead: io::Cursor::default(), place: Rc::default() }
    }

    /// Returns the first byte that is not white space.
    pub fn skip_blank_lines(&mut self) -> io::Result<Option<u8>> {
        const LOOK_BYTES: u64 = 64 << 10;
        let line = self.ahead.get_mut();
        while (&mut self.source).take(LOOK_BYTES).read_until(b'\n', line)? > 0 {
            if let Some(&first) = line.trim_ascii().first() {
                return Ok(Some(first));
            }
            self.place.pass(line);
            self.place.end_record();
            line.clear();
        }
        Ok(None)
    }

    /// The start of the first line that is not blank.
    pub fn first_line(&self) -> &[u8] {
        self.ahead.get_ref()
    }
}

impl Read for Text<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.place.record().len() > RECORD_BYTES_MAX {
            return Err(io::Error::other(
                "it is far larger than a row may be, or has a quote that is not closed",
            ));
        }
        let mut source = (&mut self.ahead).chain(&mut self.source);
        let ready = source.fill_buf()?;
        let ready = &ready[..ready.len().min(into.len())];
        let Some(line) = ready.split_inclusive(|it| b"\r\n".contains(it)).next() else {
            return Ok(0);
        };
        let count = line.len();
        into[..count].copy_from_slice(line);
        self.place.pass(line);
        source.consume(count);
        Ok(count)
    }
}
