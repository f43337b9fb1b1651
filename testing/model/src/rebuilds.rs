//! A slot's store is lost, and its peers reboot or go back to images that are vouched for. When may the lost store do
//! without `replace`?
//!
//! One update is saved by three, under the lost store's life or under the next. A peer votes only under the life that it knows.

use std::fmt::Arguments;

use crate::disks::sets;
use crate::search::{Model, visit_all};
use crate::{Outcome, Property};

/// The slot's place in a set of voters.
const SLOT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum RebuildRule {
    /// All four peers know that the earlier store's votes are void.
    EveryPeerKnows,
    /// Each knew it as a trusted store.
    KnewWhileTrusted,
    TwoAreTrusted,
    /// A life that was lived is this process's own.
    OwnLife,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Store {
    has_update: bool,
    knows_next_life: bool,
    knew_while_trusted: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Peer {
    store: Store,
    image: Store,
    is_doubted: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Cell {
    peers: [Peer; 4],
    slot_has_update: bool,
    /// The slot's process has started again, on any disk, since it took the next life.
    has_restarted: bool,
    is_saved: bool,
    has_lost_it: bool,
    has_rejoined: bool,
}

struct Rebuilds {
    without: Option<RebuildRule>,
}

pub fn explore_rebuilds(without: Option<RebuildRule>) -> Outcome {
    visit_all(&Rebuilds { without })
}

impl Rebuilds {
    fn needs_no_word(&self, cell: &Cell) -> bool {
        let lacks = |rule| self.without == Some(rule);
        let knows = |peer: &&Peer| {
            peer.store.knew_while_trusted
                || (peer.store.knows_next_life && lacks(RebuildRule::KnewWhileTrusted))
        };
        let trusted = cell.peers.iter().filter(|peer| !peer.is_doubted).count();
        cell.peers.iter().filter(knows).count() >= if lacks(RebuildRule::EveryPeerKnows) { 2 } else { 4 }
            && (trusted >= 2 || lacks(RebuildRule::TwoAreTrusted))
            && (!cell.has_restarted || lacks(RebuildRule::OwnLife))
    }
}

impl Model for Rebuilds {
    type State = Cell;

    fn first(&self) -> Cell {
        Cell::default()
    }

    fn successors(&self, &cell: &Cell, visit: &mut dyn FnMut(Cell, Arguments)) {
        for (voters, is_next) in sets(3).flat_map(|voters| [(voters.clone(), false), (voters, true)]) {
            let peers = || voters.clone().filter(|at| *at != SLOT);
            let may_vote =
                |at: usize| !cell.peers[at].is_doubted && cell.peers[at].store.knows_next_life == is_next;
            if !cell.is_saved && peers().all(may_vote) {
                let mut next =
                    Cell { is_saved: true, slot_has_update: is_next && peers().count() == 2, ..cell };
                peers().for_each(|at| next.peers[at].store.has_update = true);
                visit(next, format_args!("three save the update"));
            }
        }
        visit(
            Cell { has_restarted: true, slot_has_update: false, ..cell },
            format_args!("the slot is emptied again"),
        );
        for (at, peer @ Peer { store, image, is_doubted }) in cell.peers.into_iter().enumerate() {
            let knew_while_trusted = store.knew_while_trusted || !is_doubted;
            for (next, what) in [
                (
                    Peer { store: Store { knows_next_life: true, knew_while_trusted, ..store }, ..peer },
                    "hears of it",
                ),
                (Peer { image: store, ..peer }, "is imaged"),
                (Peer { is_doubted: true, ..peer }, "reboots"),
                (Peer { store: image, is_doubted: true, ..peer }, "goes back to its image"),
            ] {
                let mut cell = cell;
                cell.peers[at] = next;
                visit(cell, format_args!("peer {at} {what}"));
            }
        }
        if self.needs_no_word(&cell) {
            let is_held = cell.slot_has_update || cell.peers.iter().any(|peer| peer.store.has_update);
            let rejoined = Cell { has_rejoined: true, has_lost_it: cell.is_saved && !is_held, ..cell };
            visit(rejoined, format_args!("all five compare"));
        }
    }

    fn broken_property(&self, cell: &Cell) -> Option<Property> {
        cell.has_lost_it.then_some(Property::SavedNeverLost)
    }

    fn is_complete(&self, cell: &Cell) -> bool {
        cell.is_saved && cell.has_rejoined && cell.peers.iter().filter(|peer| peer.is_doubted).count() == 2
    }
}
