//! The placer, which decides what moves. [`Placer`] has no I/O and reads no clock, and [`run`] is its process.

pub(crate) mod attempts;
mod metrics;
mod process;
pub(crate) mod rules;

use std::{collections::BTreeMap, time::Duration};

pub use process::run;
use wire::REPLICAS;

use self::attempts::Attempts;
use crate::{
    Layout, Map, Name, Snapshot,
    view::{Silences, View, zones_down},
};

/// All that a placer remembers: since when it has seen what it sees.
#[derive(Default)]
pub struct Placer {
    first_turn: Option<Duration>,
    last_turn: Duration,
    contacts: BTreeMap<Name, Contact>,
    ready_since: BTreeMap<Name, Duration>,
    attempts: Attempts,
    /// It has heard every host, or has listened long enough to call the others silent.
    knows_hosts: bool,
}

struct Contact {
    beat: Option<u32>,
    heard: Option<Duration>,
    awaited_since: Duration,
}

impl Placer {
    /// The next map. `now` is a monotonic time.
    pub fn decide(&mut self, now: Duration, layout: &Layout, snapshot: &Snapshot) -> Map {
        // Time in which the placer could not listen counts neither against a host nor for a cell.
        if now > self.last_turn + layout.silent_after() {
            *self = Self::default();
        }
        self.last_turn = now;
        let silences = self.listen(now, layout, snapshot);
        let first_turn = *self.first_turn.get_or_insert(now);
        self.knows_hosts |= silences.is_empty() || now >= first_turn + layout.silent_after();
        if !self.knows_hosts {
            let mut last = snapshot.map.clone().without_repairs();
            last.cells.values_mut().for_each(|cell| cell.drops_old_stores = false);
            return last;
        }
        let view = View::new(layout, snapshot, &silences);
        let mut map = rules::next_map(&view, &self.attempts);
        self.attempts.expire(now, &view, &mut map);
        for (name, cell) in &mut map.cells {
            if view.cells[name].ready() == REPLICAS && cell.moving().is_none() {
                let since = *self.ready_since.entry(name.clone()).or_insert(now);
                cell.drops_old_stores = now - since >= layout.keep_old_stores();
            } else {
                self.ready_since.remove(name);
            }
        }
        map
    }

    fn listen(&mut self, now: Duration, layout: &Layout, snapshot: &Snapshot) -> Silences {
        let mut silences = Silences::new();
        for host in &layout.hosts {
            let beat = snapshot.reports.get(&host.name).map(|report| report.beat);
            let unheard = Contact { beat, heard: None, awaited_since: now };
            let contact = self.contacts.entry(host.name.clone()).or_insert(unheard);
            if beat.is_some() && beat != contact.beat {
                *contact = Contact { beat, heard: Some(now), awaited_since: now };
            }
            if beat.and(contact.heard).is_none_or(|heard| now >= heard + layout.silent_after()) {
                silences.insert(host.name.clone(), now - contact.awaited_since);
            }
        }
        // A zone's hosts return one by one, and each gets the whole wait after the first.
        let down = zones_down(layout, &silences);
        for host in layout.hosts.iter().filter(|host| down.contains(&host.zone)) {
            self.contacts.entry(host.name.clone()).and_modify(|contact| contact.awaited_since = now);
        }
        silences
    }
}
