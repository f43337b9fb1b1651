//! The engine's list of a table's files. The engine neither verifies it nor can drop one file from it.

use std::{
    fs,
    io::{self, Cursor, Write},
    path::Path,
};

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    create_whole,
    reading::{Reading, Source},
    root::Root,
};
use crate::{Result, error::Doing, medium::Patience};

pub(super) const CURRENT: &str = "current";
const FILES_SECTION: &[u8] = b"tables";

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Listed {
    pub id: u64,
    checksum_kind: u8,
    pub checksum: u128,
    sequence: u64,
}

pub(super) struct Manifest {
    pub number: u64,
    sections: Vec<(Vec<u8>, Vec<u8>)>,
    /// The files of each run of each level.
    levels: Vec<Vec<Vec<Listed>>>,
}

impl Manifest {
    /// `None` if it is damaged. One wrong bit there could put an old record above a newer one.
    pub fn read(root: &Root, table: &Path, patience: Patience) -> Result<Option<Self>> {
        let read = |name: &str| Reading::new(root, &table.join(name), Source::Medium, patience).whole();
        let current = read(CURRENT)?.and_then(|bytes| <(u64, u128, u8)>::try_from_slice(&bytes).ok());
        let Some((number, checksum, 0)) = current else { return Ok(None) };
        let bytes = read(&format!("v{number}"))?.filter(|bytes| xxh3_128(bytes) == checksum);
        bytes.map(|bytes| Self::parse(number, &bytes).doing("read the manifest of", table)).transpose()
    }

    fn parse(number: u64, bytes: &[u8]) -> io::Result<Self> {
        let archive = sfa::Reader::from_reader(&mut Cursor::new(bytes)).map_err(io::Error::other)?;
        let mut manifest = Self { number, sections: Vec::new(), levels: Vec::new() };
        for entry in archive.toc().iter() {
            let mut body = &bytes[entry.pos() as usize..][..entry.len() as usize];
            manifest.sections.push((entry.name().to_vec(), body.to_vec()));
            if entry.name() == FILES_SECTION {
                for _ in 0..u8::deserialize(&mut body)? {
                    let runs = (0..u8::deserialize(&mut body)?).map(|_| Vec::deserialize(&mut body));
                    manifest.levels.push(runs.collect::<io::Result<_>>()?);
                }
            }
        }
        Ok(manifest)
    }

    pub fn files(&self) -> impl Iterator<Item = Listed> {
        self.levels.iter().flatten().flatten().copied()
    }

    pub fn has_merged_files(&self) -> bool {
        self.levels.iter().skip(1).flatten().any(|run| !run.is_empty())
    }

    /// For a table with no files left.
    pub fn remove(root: &Root, table: &Path) -> Result<()> {
        let manifest = Self::read(root, table, Patience::Brief)?;
        fs::remove_file(table.join(CURRENT)).doing("tidy", table)?;
        _ = manifest.map(|manifest| fs::remove_file(table.join(format!("v{}", manifest.number))));
        Ok(())
    }

    /// Atomic and durable. The engine deletes the files when it is next opened.
    pub fn write_without(mut self, table: &Path, dropped: &[u64]) -> Result<()> {
        for runs in &mut self.levels {
            runs.iter_mut().for_each(|run| run.retain(|file| !dropped.contains(&file.id)));
            runs.retain(|run| !run.is_empty());
        }
        let (number, bytes) = (self.number + 1, self.encode().doing("edit the manifest of", table)?);
        create_whole(&table.join(format!("v{number}")), |file| file.write_all(&bytes))?;
        create_whole(&table.join(CURRENT), |file| (number, xxh3_128(&bytes), 0u8).serialize(file))?;
        // Only tidiness: the engine removes older manifests too.
        _ = fs::remove_file(table.join(format!("v{}", self.number)));
        Ok(())
    }

    fn encode(&self) -> io::Result<Vec<u8>> {
        let mut archive = sfa::Writer::from_writer(Cursor::new(Vec::new()));
        for (name, body) in &self.sections {
            archive.start(name.as_slice())?;
            if name != FILES_SECTION {
                archive.write_all(body)?;
                continue;
            }
            (self.levels.len() as u8).serialize(&mut archive)?;
            for runs in &self.levels {
                (runs.len() as u8).serialize(&mut archive)?;
                runs.iter().try_for_each(|run| run.serialize(&mut archive))?;
            }
        }
        Ok(archive.into_inner().map_err(io::Error::other)?.into_inner())
    }
}
