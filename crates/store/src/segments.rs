//! Which segment files hold log that is still needed, and which may be written over.

use std::collections::VecDeque;

use parking_lot::Mutex;

use crate::{Result, medium::Disk};

/// One to move into, and one more to cover the time that making the next takes.
const SPARES_WANTED: usize = 2;

pub(crate) struct Segments {
    pub len: u64,
    lists: Mutex<Lists>,
    /// How many files exist. Held while one is made, which is why it is not among the lists.
    count: Mutex<u32>,
}

struct Lists {
    /// Oldest first. The last is being written.
    live: VecDeque<u32>,
    spare: Vec<u32>,
}

impl Segments {
    /// The other segments are not written over until they have been checked, and added as spares.
    pub fn new(len: u64, count: u32, live: Vec<u32>) -> Self {
        let lists = Lists { live: live.into(), spare: Vec::new() };
        Self { len, lists: Mutex::new(lists), count: Mutex::new(count) }
    }

    pub fn not_live(&self) -> Vec<u32> {
        let (count, lists) = (*self.count.lock(), self.lists.lock());
        (0..count).filter(|segment| !lists.live.contains(segment)).collect()
    }

    pub fn add_spares(&self, spares: &[u32]) {
        self.lists.lock().spare.extend(spares.iter().rev());
    }

    /// Makes a spare the newest live segment. Never waits for one.
    pub fn advance(&self) -> Option<u32> {
        let mut lists = self.lists.lock();
        let segment = lists.spare.pop()?;
        lists.live.push_back(segment);
        Some(segment)
    }

    /// Call only once a checkpoint that lies in `segment` is durable.
    pub fn release_before(&self, segment: u32) {
        let lists = &mut *self.lists.lock();
        let kept =
            lists.live.iter().position(|live| *live == segment).expect("checkpoints lie in live segments");
        lists.spare.extend(lists.live.drain(..kept));
    }

    pub fn wants_spares(&self) -> bool {
        self.lists.lock().spare.len() < SPARES_WANTED
    }

    pub fn make_spares(&self, disk: &dyn Disk) -> Result<()> {
        let mut count = self.count.lock();
        while self.wants_spares() {
            disk.create_segment(*count, self.len)?;
            self.lists.lock().spare.push(*count);
            *count += 1;
        }
        Ok(())
    }
}
