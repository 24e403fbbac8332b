//! Bytes from an argument, a file or stdin.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use kore_model::limits;

use crate::data::JsonBytes;
use crate::failure::Failure;

/// The largest batch, with every byte spelt as a JSON escape, and room to spare.
const INPUT_BYTES_MAX: usize = 8 * limits::BATCH_BYTES;

/// A value from the command line, or from a file.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Value {
    /// Taken byte for byte
    #[arg(allow_negative_numbers = true)]
    value: Option<JsonBytes>,
    /// Take the value from this file, or from stdin if it is `-`
    #[arg(long, short, value_name = "FILE")]
    file: Option<PathBuf>,
}

impl Value {
    pub fn read(self) -> Result<JsonBytes, Failure> {
        self.file.map_or(Ok(self.value.unwrap_or_default()), |path| read_input(&path))
    }
}

/// The contents of a file, or of stdin if the path is `-`.
pub fn read_input(path: &Path) -> Result<JsonBytes, Failure> {
    let read = || {
        let source: Box<dyn Read> = if path == Path::new("-") {
            Box::new(io::stdin())
        } else {
            Box::new(File::open(path)?)
        };
        let mut bytes = Vec::new();
        if source.take(INPUT_BYTES_MAX as u64 + 1).read_to_end(&mut bytes)? > INPUT_BYTES_MAX {
            return Err(io::Error::other("it is far larger than any batch may be"));
        }
        Ok(JsonBytes(bytes.into()))
    };
    read().map_err(|why| Failure::usage(format!("cannot read `{}`: {why}", path.display())))
}
