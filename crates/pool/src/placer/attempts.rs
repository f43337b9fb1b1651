//! Moves that do not begin, whatever the cause, give way to other standbys and other slots.

use std::{collections::BTreeMap, time::Duration};

use crate::{Map, Move, Name, Wait};

/// An agent may take 10 s to believe a repair, and its successor then seeks votes for 15.
const BEGINS_WITHIN: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Attempts {
    /// By cell, the move whose successor is not yet accepted, and when it was ordered.
    pending: BTreeMap<Name, (Move, Duration)>,
    /// By cell, slot and the generation that is sought, how often each host has been given up.
    failures: BTreeMap<(Name, usize, u64), BTreeMap<Name, u32>>,
}

impl Attempts {
    /// Takes the moves that have had their time out of the map.
    pub fn expire(&mut self, now: Duration, map: &mut Map) {
        let mut before = std::mem::take(&mut self.pending);
        for (name, cell) in &mut map.cells {
            let Some(moving) = cell.moving().filter(|moving| cell.slots[moving.slot] != moving.to) else {
                continue;
            };
            let since =
                before.remove(name).filter(|(last, _)| last == moving).map_or(now, |(_, since)| since);
            if now < since + BEGINS_WITHIN {
                self.pending.insert(name.clone(), (moving.clone(), since));
            } else {
                let hosts = self.failures.entry((name.clone(), moving.slot, moving.to.generation));
                *hosts.or_default().entry(moving.to.host.clone()).or_default() += 1;
                (cell.work, cell.waits) = (None, Some(Wait::NotBegun));
            }
        }
        self.failures.retain(|(cell, slot, sought), _| {
            map.cells.get(cell).is_some_and(|cell| cell.slots[*slot].generation < *sought)
        });
    }

    pub fn failures(&self, cell: &Name, slot: usize, on: impl Fn(&Name) -> bool) -> u32 {
        let of_slot = self.failures.range((cell.clone(), slot, 0)..=(cell.clone(), slot, u64::MAX));
        of_slot.flat_map(|(_, hosts)| hosts).filter(|(host, _)| on(host)).map(|(_, count)| count).sum()
    }
}
