//! Which segment files hold log that is still needed, and which may be written over.

use std::collections::VecDeque;

use parking_lot::Mutex;

use crate::{Result, medium::Disk};

/// One to move into, and one more to cover the time that making the next takes.
const SPARES_WANTED: usize = 2;

/// The reserve is log that a full disk cannot take away. This much is for facts and rejoins, beside what freezing
/// every channel takes.
const LEAST_RESERVE_SEGMENTS: u32 = 2;

pub(crate) struct Segments {
    pub len: u64,
    lists: Mutex<Lists>,
    /// How many files exist. Held while one is added, which is why it is not among the lists.
    count: Mutex<u32>,
}

struct Lists {
    /// Oldest first. The last is being written.
    live: VecDeque<u32>,
    spare: Vec<u32>,
    /// Counted by the last `make_spares`, less those drawn since.
    reserve: u32,
    reserve_wanted: u32,
}

impl Lists {
    /// Spares stand in for the files that the reserve lacks.
    fn is_near_reserve(&self) -> bool {
        self.spare.len() as u32 <= self.reserve_wanted.saturating_sub(self.reserve)
    }
}

impl Segments {
    pub fn new(len: u64, mut spare: Vec<u32>, live: Vec<u32>) -> Self {
        let count = (spare.len() + live.len()) as u32;
        spare.reverse();
        let lists = Lists { live: live.into(), spare, reserve: 0, reserve_wanted: 0 };
        Self { len, lists: Mutex::new(lists), count: Mutex::new(count) }
    }

    pub fn spares(&self) -> Vec<u32> {
        self.lists.lock().spare.clone()
    }

    /// Makes a spare anew, unless the log has moved into it.
    pub fn replace_spare(&self, disk: &dyn Disk, segment: u32) -> Result<()> {
        let Some(_) = self.lists.lock().spare.extract_if(.., |spare| *spare == segment).next() else {
            return Ok(());
        };
        let replaced = disk.create_segment(segment, self.len);
        self.lists.lock().spare.insert(0, segment);
        replaced
    }

    pub fn live(&self) -> Vec<u32> {
        self.lists.lock().live.iter().copied().collect()
    }

    /// Makes a spare the newest live segment, or else a file of the reserve. Never waits for one to be written.
    pub fn advance(&self, disk: &dyn Disk) -> Result<Option<u32>> {
        if self.lists.lock().spare.is_empty() {
            self.draw_reserve(disk)?;
        }
        let mut lists = self.lists.lock();
        let segment = lists.spare.pop();
        lists.live.extend(segment);
        Ok(segment)
    }

    fn draw_reserve(&self, disk: &dyn Disk) -> Result<()> {
        let mut count = self.count.lock();
        if disk.draw_reserve(*count)? {
            let mut lists = self.lists.lock();
            lists.spare.push(*count);
            lists.reserve = lists.reserve.saturating_sub(1);
            *count += 1;
        }
        Ok(())
    }

    pub fn is_near_reserve(&self) -> bool {
        self.lists.lock().is_near_reserve()
    }

    /// Deletes a file of the reserve if a spare can stand in for it, and says whether it did.
    pub fn lend_room(&self, disk: &dyn Disk) -> bool {
        let is_lent = !self.is_near_reserve() && disk.free_reserve();
        let mut lists = self.lists.lock();
        lists.reserve = lists.reserve.saturating_sub(is_lent.into());
        is_lent
    }

    /// It only grows.
    pub fn size_reserve(&self, room_to_freeze: u64) {
        let wanted = LEAST_RESERVE_SEGMENTS + (room_to_freeze / self.len) as u32;
        let mut lists = self.lists.lock();
        lists.reserve_wanted = lists.reserve_wanted.max(wanted);
    }

    /// Puts zeros in the place of any file that is gone, and says whether one was.
    pub fn restore_missing(&self, disk: &dyn Disk) -> Result<bool> {
        let (count, mut was_missing) = (*self.count.lock(), false);
        for segment in 0..count {
            if !disk.has_segment(segment)? {
                disk.create_segment(segment, self.len)?;
                was_missing = true;
            }
        }
        Ok(was_missing)
    }

    /// Call only once a checkpoint that lies in `segment` is durable.
    pub fn release_before(&self, segment: u32) {
        let lists = &mut *self.lists.lock();
        let kept =
            lists.live.iter().position(|live| *live == segment).expect("checkpoints lie in live segments");
        lists.spare.extend(lists.live.drain(..kept));
    }

    pub fn wants_spares(&self) -> bool {
        let lists = self.lists.lock();
        lists.spare.len() < SPARES_WANTED || lists.reserve < lists.reserve_wanted
    }

    pub fn make_spares(&self, disk: &dyn Disk) -> Result<()> {
        loop {
            let reserve = disk.reserve_count()?;
            let mut lists = self.lists.lock();
            lists.reserve = reserve;
            let (lacks_spare, lacks_reserve) =
                (lists.spare.len() < SPARES_WANTED, reserve < lists.reserve_wanted);
            drop(lists);
            if lacks_spare {
                disk.add_reserve(self.len, true)?;
                self.draw_reserve(disk)?;
            } else if lacks_reserve {
                disk.add_reserve(self.len, false)?;
            } else {
                return Ok(());
            }
        }
    }
}
