//! What the store needs from a machine. The real ones are in `machine`, and the simulator's in `sim`.

use std::{
    collections::BTreeMap,
    io,
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use channel::ChannelName;
use quorum::{Place, Shipment};

use crate::{Result, witness::StoreName};

/// Hears how many bytes each read of a scrub took. It may sleep, or fail to end the scrub.
pub type Pacer<'a> = dyn FnMut(usize) -> io::Result<()> + 'a;

/// In bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Space {
    pub available: u64,
    pub total: u64,
}

/// How long a read that fails is tried again before its sector is given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Patience {
    /// For bytes that nothing needs, or that will be read again before they are done without.
    Brief,
    /// It never gives up a file of which nothing can be read.
    Long,
}

/// A file from its start, with zeros for what was not asked for or is unreadable.
#[derive(Default)]
pub struct Sectors {
    pub bytes: Vec<u8>,
    pub unreadable: Vec<Range<usize>>,
}

/// A replica's data folder. A read that fails for any reason but a bad sector is [`ReadFailed`](crate::Error).
pub trait Disk: Send + Sync {
    /// An unreadable identity reads as one that fails its checksum.
    fn read_identity(&self) -> Result<Option<Vec<u8>>>;

    /// Atomic, and durable on return.
    fn write_identity(&self, bytes: &[u8]) -> Result<()>;

    /// Writes the identity that was last read or written, if the file no longer holds it. Says whether it did.
    fn restore_identity(&self) -> Result<bool>;

    /// Moves whatever the store has written out of the way, the identity first.
    fn set_aside(&self) -> Result<()>;

    /// Segments are numbered from 0 and never removed.
    fn segment_count(&self) -> Result<u32>;

    /// A missing segment reads as an empty one.
    fn read_segment(&self, segment: u32, wanted: Range<usize>, patience: Patience) -> Result<Sectors>;

    /// The same from beneath any cache, with brief patience.
    fn reread_segment(&self, segment: u32, wanted: Range<usize>, pace: &mut Pacer<'_>) -> Result<Sectors>;

    fn has_segment(&self, segment: u32) -> Result<bool>;

    /// How many files of zeros are set by to become segments.
    fn reserve_count(&self) -> Result<u32>;

    /// One that is not `prewritten` only holds its space, and is slower to flush. It must not hold up
    /// `draw_reserve`.
    fn add_reserve(&self, len: u64, prewritten: bool) -> Result<()>;

    /// Makes a segment of the file last added, durably, with no need for space. Says whether there was one.
    fn draw_reserve(&self, segment: u32) -> Result<bool>;

    /// Fails if the folder has been swapped for another, as `write_segment` does.
    fn space(&self) -> Result<Space>;

    /// Sets room by for a reclaim, unless there is some already.
    fn keep_headroom(&self, _len: u64) -> Result<()> {
        Ok(())
    }

    /// Says whether there was any.
    fn free_headroom(&self) -> bool {
        false
    }

    /// Deletes the file last added to the reserve, and says whether there was one.
    fn free_reserve(&self) -> bool {
        false
    }

    /// Fails as a write of this many bytes would, and leaves nothing behind.
    fn check_room(&self, _bytes: u64) -> Result<()> {
        Ok(())
    }

    /// Adds a segment of `len` zeros, durably. It must not hold up `write_segment`.
    fn create_segment(&self, segment: u32, len: u64) -> Result<()>;

    /// Durable on return: an answer follows, and a secret may be released on the strength of it. The segment
    /// grows if it must. A bad sector in the way is written over.
    fn write_segment(&self, segment: u32, offset: u64, bytes: &[u8]) -> Result<()>;

    /// Opens a table and notes the flaws that a quick check finds, or makes an empty one.
    fn open_table(&self, kind: TableKind) -> Result<Arc<dyn Table>>;

    /// The number and the length of each file of values.
    fn value_files(&self) -> Result<Vec<(u64, u64)>>;

    /// Whole or not at all, and durable on return.
    fn write_value_file(&self, file: u64, values: &[&[u8]]) -> Result<()>;

    /// What is missing or unreadable is zeros, and it says whether any was unreadable. With a pacer it reads from beneath
    /// any cache, with brief patience.
    fn read_value_file(
        &self,
        file: u64,
        wanted: Range<usize>,
        pace: Option<&mut Pacer<'_>>,
    ) -> Result<(Vec<u8>, bool)>;

    fn remove_value_file(&self, file: u64) -> Result<()>;

    /// How many threads a start may use.
    fn threads(&self) -> usize {
        1
    }

    /// The time since the folder was locked.
    fn open_for(&self) -> Duration {
        Duration::ZERO
    }

    /// A slow disk is kept with less for the next start to read, at the price of more writing.
    fn is_slow(&self) -> bool;

    /// Whether background writes should give up their pauses, because the log is outrunning them.
    fn hurry(&self, _hurry: bool) {}

    /// As it was found at the start.
    fn is_read_only(&self) -> bool {
        false
    }

    /// A store that was found read-only writes nothing in that run, and ends once its disk is mended.
    fn require_writable(&self) -> Result<()> {
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableKind {
    /// Overwritten often, and read only at open.
    Records,
    /// Written once, and read by range.
    History,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    Ascending,
    Descending,
}

impl Order {
    pub fn next<I: DoubleEndedIterator>(self, items: &mut I) -> Option<I::Item> {
        match self {
            Self::Ascending => items.next(),
            Self::Descending => items.next_back(),
        }
    }
}

/// A key with its new value, or with none to delete it.
pub type Edit = (Vec<u8>, Option<Vec<u8>>);

/// Sees a key and its value, and says whether to go on.
pub type Visitor<'a> = dyn FnMut(&[u8], &[u8]) -> Result<bool> + 'a;

/// Damage that a table has found in itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flaw {
    /// The list of files, which the next commit writes afresh.
    Manifest,
    /// Files are gone, and nothing says which keys they held.
    LostFiles,
    File(u64),
    /// The history's catalog is gone, or the whole of an earlier release's table.
    LostPart,
    /// A file of an earlier release's history, or with none its lost files.
    Earlier(Option<u64>),
    /// Pages of one of a channel's files.
    Pages(ChannelName, u32),
}

/// What is left of the part of a table that has a flaw.
#[derive(Default)]
pub struct Salvage {
    /// In order.
    pub entries: Vec<Edit>,
    pub lost: Vec<Keys>,
    /// What is kept for another try, with the keys that it may hold.
    pub unread: Vec<(Unread, Vec<Keys>)>,
}

pub type Keys = RangeInclusive<Vec<u8>>;

/// A piece of the history that has left the table, and is still on the disk. The history's head stores these.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Part {
    File {
        checksum: u128,
    },
    /// With the first page and the one after the last, and the first and last row.
    Pages {
        channel: ChannelName,
        file: u32,
        pages: (u64, u64),
        rows: (Place, Place),
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Unread {
    pub part: Part,
    /// The bytes of its file whose reads failed.
    pub failed: Vec<Range<u64>>,
}

/// What is left of a whole table.
#[derive(Default)]
pub struct Remains {
    /// The newest readable value of each key, and whether it is known that none newer was lost.
    pub entries: BTreeMap<Vec<u8>, (Vec<u8>, bool)>,
    pub lost: Vec<RangeInclusive<Vec<u8>>>,
    /// A file fails its checksum though none of its blocks does, so `lost` may not be all.
    pub is_unexplained: bool,
}

/// A sorted map on disk. A history table gives nothing up for a read that fails.
pub trait Table: Send + Sync {
    /// Applies all the edits or none, durably. Their keys strictly ascend.
    fn commit(&self, edits: &mut dyn Iterator<Item = Result<Edit>>) -> Result<()>;

    /// Visits the keys from `first` through `last` as of one instant. It fails as damaged rather than skip one.
    fn scan(&self, first: &[u8], last: &[u8], order: Order, visit: &mut Visitor<'_>) -> Result<()>;

    /// Reads every file from beneath any cache, and notes the flaws.
    fn verify(&self, pace: &mut Pacer<'_>) -> Result<()>;

    /// Those that opening, scans and `verify` have noted. It never waits for the disk.
    fn flaws(&self) -> Vec<Flaw>;

    fn has_flaws(&self) -> bool {
        !self.flaws().is_empty()
    }

    /// How many flaws have ever been noted.
    fn flaws_found(&self) -> u64;

    fn salvage(&self, flaw: Flaw) -> Result<Salvage>;

    /// A commit that replaces damaged parts, and so waits for no work that the damage holds up.
    fn commit_salvaged(&self, edits: &mut dyn Iterator<Item = Result<Edit>>) -> Result<()> {
        self.commit(edits)
    }

    /// A commit that makes room, and so waits for no merge, which would need some.
    fn commit_frees(&self, edits: &mut dyn Iterator<Item = Result<Edit>>) -> Result<()> {
        self.commit(edits)
    }

    /// What is left of a part once it is restored, or `None` while its reads fail as before. It writes nothing.
    fn reread(&self, _unread: &Unread) -> Result<Option<Salvage>> {
        Ok(None)
    }

    /// Takes back, durably, the rows that `reread` found in these parts and did not return.
    fn restore(&self, _parts: &[Part]) -> Result<()> {
        Ok(())
    }

    /// Deletes a part of which nothing is wanted.
    fn forget(&self, _part: &Part) -> Result<()> {
        Ok(())
    }

    /// Reads all that can be read into memory, and notes the flaws.
    fn remains(&self) -> Result<Remains>;

    /// Drops the damaged parts, durably. Whatever is wanted of them must have been committed again.
    fn discard(&self, flaws: &[Flaw]) -> Result<()>;

    fn bytes(&self) -> u64;

    /// The files that are worth writing again for their room, in groups. Those that need least room come first.
    fn wasteful_files(&self) -> Result<Vec<Vec<u64>>> {
        Ok(Vec::new())
    }

    /// Commits what is not outdated in these files, and drops them. No other commit may run meanwhile, and the
    /// table must hold no deletions.
    fn rewrite_files(&self, _files: &[u64]) -> Result<()> {
        Ok(())
    }

    /// About that many bytes of a channel's history, from the start of `wanted`. It fails rather than skip a row.
    fn pack(&self, _channel: ChannelName, _wanted: Range<Place>, _bytes: usize) -> Result<Shipment> {
        unreachable!("only history is shipped")
    }

    /// Adds the rows that [`Table::pack`] made elsewhere, durably. Returns the table's generation, which has them.
    fn adopt(&self, _shipments: &[Shipment]) -> Result<u64> {
        unreachable!("only history is shipped")
    }

    /// Notes a flaw if the table is older than this generation.
    fn expect_generation(&self, _generation: u64) {}

    /// Hides these channels' history, for `free_pruned` and `compact` to delete. It writes nothing, so each start must say it again.
    fn prune(&self, _channels: &[ChannelName]) {}

    /// Whether `free_pruned` has work.
    fn has_pruned_files(&self) -> bool {
        false
    }

    /// Deletes what holds only pruned channels' rows, which takes no room.
    fn free_pruned(&self) -> Result<()> {
        Ok(())
    }

    /// Reclaims space, if that is due.
    fn compact(&self) -> Result<()> {
        Ok(())
    }

    /// Whether `compact` has left work for another call.
    fn has_more_to_compact(&self) -> bool {
        false
    }

    /// Has `compact` return soon, now and from now on.
    fn stop_compacting(&self) {}
}

/// Memory that outlives the process but not the boot, and that no disk restore can bring back.
pub trait WitnessMemory: Send {
    fn boot_id(&self) -> [u8; 16];
    fn read(&mut self) -> Result<Option<Vec<u8>>>;
    /// No write is shorter than an earlier one.
    fn write(&mut self, bytes: &[u8]) -> Result<()>;
    fn remove(&mut self) -> Result<()>;
    /// Makes sure that the next process would read `bytes`, whatever has been done to the file or its folder.
    fn restore(&mut self, bytes: &[u8]) -> Result<()>;
}

/// Tells a file from its copies, as far as the machine can.
pub type Fingerprint = [u8; 32];

/// A file, and what it holds.
pub type FoundWitness = (Arc<dyn WitnessFile>, Vec<u8>);

/// A folder that outlives the boot, and that no restore of the data folder brings back. A start calls only `open` and
/// `leaves_none_behind`, which give up on a device that hangs.
pub trait WitnessFolder: Send + Sync {
    fn open(&self, store: StoreName) -> Result<Option<FoundWitness>>;
    /// Makes a file of zeros, durably, in the place of any that the store had.
    fn create(&self, store: StoreName, len: usize) -> Result<Arc<dyn WitnessFile>>;
    /// Tells later processes of this boot that this is the folder in use.
    fn note_in_use(&self);
    /// Whether the store's file in the folder that was last in use is gone, or is one that `create` would replace.
    /// It deletes that file if it can.
    fn leaves_none_behind(&self, store: StoreName) -> bool;
}

/// Reads and flushes fail once the next start would not find this file.
pub trait WitnessFile: Send + Sync {
    fn fingerprint(&self) -> Fingerprint;
    /// As release 0.5.0 took it.
    fn earlier_fingerprint(&self) -> Fingerprint {
        self.fingerprint()
    }
    fn read(&self) -> Result<Vec<u8>>;
    fn write(&self, offset: usize, bytes: &[u8]) -> Result<()>;
    fn flush(&self) -> Result<()>;
    /// Part of the file's format. A larger frame is flushed before its witness.
    fn large_slot_bytes(&self) -> usize;
    /// Adds zeros up to `len`, durably. A failure puts nothing that was there in doubt.
    fn grow(&self, len: usize) -> Result<()>;
    /// Writes and flushes while it calls `meanwhile`, which it does once, whatever happens. Either may land first.
    fn save_beside(&self, offset: usize, bytes: Vec<u8>, meanwhile: &mut dyn FnMut()) -> Result<()>;
    /// Leaves it with nothing to say, durably, wherever it has been moved.
    fn void(&self) -> Result<()>;
}
