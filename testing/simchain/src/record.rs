//! What the chain saw, as JSON Lines in a file, so that a long run takes no memory.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use bitcoin::{Block, Transaction, Txid};
use serde::{Deserialize, Serialize};
/// One line of the record. Here `t` is Unix time in milliseconds.
pub use trace::record::ChainLine as Event;

/// Holds any one line: the longest is a transaction as large as a request can be.
const PAGE_BYTES: u64 = crate::server::MAX_BODY_BYTES as u64 + (1 << 20);

/// Part of the record. It is empty at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub events: Vec<Event>,
    /// The cursor of what follows.
    pub next: u64,
}

pub(crate) struct Record {
    file: BufWriter<File>,
}

impl Record {
    /// With no path, the file has no name and goes when the process does.
    pub fn create(path: Option<&Path>) -> io::Result<Self> {
        let file = match path {
            Some(path) => File::options().read(true).write(true).create(true).truncate(true).open(path)?,
            None => tempfile::tempfile()?,
        };
        Ok(Self { file: BufWriter::with_capacity(1 << 16, file) })
    }

    pub fn submit(&mut self, from: &str, hex: String, reason: Option<String>) -> io::Result<()> {
        self.append(&Event::Submit {
            process: None,
            t: now(),
            from: from.into(),
            hex,
            accepted: reason.is_none(),
            reason,
        })
    }

    pub fn connect(&mut self, height: u32, block: &Block) -> io::Result<()> {
        self.append(&Event::Block { t: now(), height, txids: txids(block) })
    }

    pub fn disconnect(&mut self, height: u32, block: &Block) -> io::Result<()> {
        self.append(&Event::Disconnect { t: now(), height, txids: txids(block) })
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }

    /// The bytes of as many whole lines from `cursor` as fit a page.
    pub fn read(&mut self, cursor: u64) -> io::Result<Vec<u8>> {
        self.flush()?;
        let file = self.file.get_ref();
        let mut bytes = vec![0; file.metadata()?.len().saturating_sub(cursor).min(PAGE_BYTES) as usize];
        file.read_exact_at(&mut bytes, cursor)?;
        bytes.truncate(bytes.iter().rposition(|byte| *byte == b'\n').map_or(0, |last| last + 1));
        Ok(bytes)
    }

    fn append(&mut self, event: &Event) -> io::Result<()> {
        serde_json::to_writer(&mut self.file, event)?;
        self.file.write_all(b"\n")
    }
}

fn txids(block: &Block) -> Vec<Txid> {
    block.txdata[1..].iter().map(Transaction::compute_txid).collect()
}

fn now() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0.0, |since| since.as_micros() as f64 / 1000.0)
}
