//! How the room on a replica's disk is shared among the nodes' values.

/// What any one node may take while the disk and the other nodes leave room for it.
pub const BASE_VALUE_QUOTA: u64 = 4 << 30;
/// The most that a writer may put beyond its quota when it must, such as the record that lets it free other values.
pub const VALUE_RESERVE_BYTES: u64 = BASE_VALUE_QUOTA / 8;

/// Values are counted before the log and the checkpoint have taken their room, and a disk is full at 64 MiB.
const LEAST_KEPT_FREE: u64 = 256 << 20;

/// What a node has beside neighbours that hold all the rest, which is twice the log of a small LDK store.
const SMALL_QUOTA: u64 = 8 << 20;

/// Once a node's values add up to this, its writer lets none grow.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub struct ValueQuota(pub u64);

impl ValueQuota {
    /// `room` is what all values and the free space come to. Half of it is left for history, and for the bytes of
    /// replaced values that have yet to be given back.
    ///
    /// With equal parts alone, adding nodes that store nothing would stop one that has been running.
    pub fn of_one(nodes: u64, room: u64, others_bytes: u64) -> Self {
        let of_all = (room / 2).max(BASE_VALUE_QUOTA);
        let unclaimed = (of_all / 2).saturating_sub(others_bytes);
        Self((of_all / nodes.max(1)).max(unclaimed.min(BASE_VALUE_QUOTA)))
    }

    /// Keeps the last quarter of the room for updates, whatever nodes took while there were fewer of them.
    ///
    /// A node gets two thirds of what the others leave of the rest. So its hard limit fits too, and the largest nodes stop first.
    pub fn within(self, room: u64, disk_bytes: u64, others_bytes: u64) -> Self {
        let for_small_quotas = (4 * SMALL_QUOTA).min(room / 16);
        // Never all of it, since a node that keeps its state in values cannot even close without a put.
        let kept_free = (room / 4 + for_small_quotas).max(LEAST_KEPT_FREE.min(disk_bytes / 4).min(room / 2));
        Self(self.0.min(room.saturating_sub(kept_free + others_bytes) / 3 * 2))
    }

    /// A quota that shrinks leaves a node its reserve, without which it could neither remove nor close. So it stops at
    /// what the node holds within its `last` quota, as far as that reserve fits in a quarter of the free space.
    pub fn after(self, last: Option<Self>, own_bytes: u64, free_bytes: u64, nodes: u64) -> Self {
        let spare = free_bytes / 4;
        let end = own_bytes.saturating_add(spare);
        let fitting = (end / 9 * 8).max(end.saturating_sub(VALUE_RESERVE_BYTES));
        let held = own_bytes.min(fitting).min(last.map_or(u64::MAX, |last| last.0));
        Self(self.0.max(held).max(SMALL_QUOTA.min(spare / nodes.max(1))))
    }

    pub fn with_reserve(self) -> u64 {
        self.0 + (self.0 / 8).min(VALUE_RESERVE_BYTES)
    }

    /// A writer stops at its reserve, give or take what it sends between two pings. A replica stops any other here.
    pub fn hard_limit(self) -> u64 {
        self.0 + 2 * (self.with_reserve() - self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_node_has_room_until_the_disk_is_full() {
        for room in [64 << 20, 200 << 20, 257 << 20] {
            assert!(ValueQuota::of_one(1, room, 0).within(room, 1 << 40, 0).0 >= 20 << 20);
        }
    }

    #[test]
    fn a_node_is_sure_of_an_equal_part_and_may_borrow_up_to_the_base() {
        let gib = |nodes, room: u64, others: u64| ValueQuota::of_one(nodes, room << 30, others << 30).0 >> 30;
        assert_eq!([gib(1, 0, 0), gib(1, 400, 0), gib(10, 400, 300)], [4, 200, 20]);
        assert_eq!([gib(100, 400, 0), gib(100, 400, 97), gib(100, 400, 300)], [4, 3, 2]);
    }
}
