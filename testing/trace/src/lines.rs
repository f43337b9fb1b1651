//! JSON Lines files, read and written one line at a time.

use std::fmt::Display;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::marker::PhantomData;
use std::path::{Path, PathBuf};

use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Error;

/// Holds a transaction as large as a block in hex, or a close of a million channels.
const MAX_LINE_BYTES: u64 = 16 << 20;
const BUFFER_BYTES: usize = 1 << 18;

pub(crate) struct LineReader {
    path: PathBuf,
    input: Box<dyn BufRead + Send>,
    text: String,
    number: u64,
}

impl LineReader {
    pub fn open(path: &Path) -> Result<Self, Error> {
        let file = File::open(path).map_err(|cause| Error::file(path, cause))?;
        let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(file);
        let input = Box::new(BufReader::with_capacity(BUFFER_BYTES, text));
        Ok(Self { path: path.into(), input, text: String::new(), number: 0 })
    }

    /// Moves to the next line that is not blank. False at the end of the file.
    pub fn advance(&mut self) -> Result<bool, Error> {
        loop {
            self.text.clear();
            self.number += 1;
            let read = (&mut self.input).take(MAX_LINE_BYTES).read_line(&mut self.text);
            match read.map_err(|cause| self.error(cause))? as u64 {
                0 => return Ok(false),
                MAX_LINE_BYTES => return Err(self.error(format!("longer than {MAX_LINE_BYTES} bytes"))),
                _ if self.text.trim().is_empty() => {}
                _ => return Ok(true),
            }
        }
    }

    /// Parses the current line.
    pub fn parse<T: DeserializeOwned>(&self) -> Result<T, Error> {
        serde_json::from_str(self.text.trim_end()).map_err(|error| {
            // The parser saw one line only, so its own line number would mislead.
            let place = format!(" at line {} column {}", error.line(), error.column());
            let cause = error.to_string().replace(&place, "");
            match error.is_data() {
                true => self.error(cause),
                false => self.error(format!("not one JSON object: {cause} at column {}", error.column())),
            }
        })
    }

    pub fn next<T: DeserializeOwned>(&mut self) -> Result<Option<T>, Error> {
        if self.advance()? { self.parse().map(Some) } else { Ok(None) }
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    /// An error that names the current line.
    pub fn error(&self, cause: impl Display) -> Error {
        Error::Line { path: self.path.clone(), line: self.number, cause: cause.to_string() }
    }
}

/// Hands every line of a file to `visit`.
pub(crate) fn for_each<T: DeserializeOwned>(
    path: &Path,
    mut visit: impl FnMut(T) -> Result<(), String>,
) -> Result<(), Error> {
    let mut lines = LineReader::open(path)?;
    while let Some(line) = lines.next()? {
        visit(line).map_err(|cause| lines.error(cause))?;
    }
    Ok(())
}

/// Every line of a file that a run may leave out.
pub(crate) fn read_optional<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>, Error> {
    let mut all = Vec::new();
    if path.exists() {
        for_each(path, |line| {
            all.push(line);
            Ok(())
        })?;
    }
    Ok(all)
}

/// Writes values of one type to a file, a line each.
pub struct LineWriter<T> {
    path: PathBuf,
    output: BufWriter<File>,
    line: PhantomData<fn(T)>,
}

impl<T: Serialize> LineWriter<T> {
    pub fn create(path: &Path) -> Result<Self, Error> {
        let file = File::create(path).map_err(|cause| Error::file(path, cause))?;
        Ok(Self {
            path: path.into(),
            output: BufWriter::with_capacity(BUFFER_BYTES, file),
            line: PhantomData,
        })
    }

    pub fn write(&mut self, line: &T) -> Result<(), Error> {
        write_line(&mut self.output, line).map_err(|cause| Error::file(&self.path, cause))
    }

    /// Writes out what is buffered. Dropping does so too, but hides errors.
    pub fn flush(&mut self) -> Result<(), Error> {
        self.output.flush().map_err(|cause| Error::file(&self.path, cause))
    }
}

pub(crate) fn write_line(output: &mut impl Write, line: &impl Serialize) -> std::io::Result<()> {
    serde_json::to_writer(&mut *output, line)?;
    output.write_all(b"\n")
}
