//! Moves that do not begin, whatever the cause, give way to other standbys and other slots.

use std::{collections::BTreeMap, time::Duration};

use crate::{Map, Move, Name, Wait, view::View};

/// An agent may take 10 s to believe a repair, and its successor then seeks votes for 15. Copying starts the time again.
const BEGINS_WITHIN: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Attempts {
    /// By cell, the move whose successor is not yet accepted, the most that it has copied, and since when.
    pending: BTreeMap<Name, (Move, u64, Duration)>,
    /// By cell, slot and the generation that is sought, how often each host has been given up.
    failures: BTreeMap<(Name, usize, u64), BTreeMap<Name, u32>>,
}

impl Attempts {
    /// Takes the moves that have had their time out of the map.
    pub fn expire(&mut self, now: Duration, view: &View, map: &mut Map) {
        let mut before = std::mem::take(&mut self.pending);
        for (name, cell) in &mut map.cells {
            let Some(moving) = cell.moving().filter(|moving| cell.slots[moving.slot] != moving.to) else {
                continue;
            };
            let says =
                view.report(&moving.to.host).and_then(|report| report.replicas.get(name)?.says.as_ref());
            let copied = says.map_or(0, |says| says.copied);
            // A successor that was refused begins again, which is no progress.
            let (copied, since) = match before.remove(name) {
                Some((last, most, since)) if last == *moving && copied <= most => (most, since),
                _ => (copied, now),
            };
            if now < since + BEGINS_WITHIN && !says.is_some_and(|says| says.is_full) {
                self.pending.insert(name.clone(), (moving.clone(), copied, since));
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
