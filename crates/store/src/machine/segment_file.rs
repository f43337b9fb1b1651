//! Writes to a log segment, past the page cache.

use std::{
    fs::{File, OpenOptions},
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
};

use rustix::fs::OFlags;

/// Direct writes must cover whole blocks, from memory that is aligned likewise. No common disk's is larger.
const BLOCK: usize = 4096;

/// Larger writes go in pieces, which bounds the staging memory.
const STAGING: usize = 1 << 20;

pub(super) struct SegmentFile {
    file: File,
    /// Where the next write starts.
    pub end: u64,
    /// From its first aligned byte on, this holds the part of the current block that lies before `end`.
    memory: Vec<u8>,
}

impl SegmentFile {
    pub fn open(path: &Path, end: u64) -> io::Result<Self> {
        let mut memory = vec![0; STAGING + BLOCK];
        let kept = end as usize % BLOCK;
        File::open(path)?.read_exact_at(&mut aligned(&mut memory)[..kept], end - kept as u64)?;
        let file = OpenOptions::new().write(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path)?;
        Ok(Self { file, end, memory })
    }

    /// Durable on return. The rest of the last block becomes zeros.
    pub fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        let staging = aligned(&mut self.memory);
        while !bytes.is_empty() {
            let kept = self.end as usize % BLOCK;
            let piece;
            (piece, bytes) = bytes.split_at(bytes.len().min(STAGING - kept));
            let filled = kept + piece.len();
            let padded = filled.next_multiple_of(BLOCK);
            staging[kept..filled].copy_from_slice(piece);
            staging[filled..padded].fill(0);
            self.file.write_all_at(&staging[..padded], self.end - kept as u64)?;
            staging.copy_within(filled - filled % BLOCK..filled, 0);
            self.end += piece.len() as u64;
        }
        self.file.sync_data()
    }
}

fn aligned(memory: &mut [u8]) -> &mut [u8] {
    let start = memory.as_ptr().align_offset(BLOCK);
    &mut memory[start..start + STAGING]
}
