//! Peers send errors while whole images wait for a proof.

use writer::Operation;

use super::{CHANNELS, Restores};

impl Restores {
    pub(super) fn hear_peers_errors(&mut self) {
        while self.behind() == 0 && self.dice().percent(20) {
            let place = 1 + self.dice().below(CHANNELS - 1);
            let channel = self.books[place].id;
            drop(self.ask(place, Operation::CloseUnordered { channel, within_blocks: 6 }));
            let is_sealed = self
                .records(channel)
                .any(|record| record.seal.as_ref().is_some_and(|seal| seal.intent.is_unasked()));
            require!(self.record, !is_sealed, "an unordered close waits for a proof", "{channel}");
            let is_held = self.records(channel).any(|record| record.held_close().is_some());
            self.record.path(is_held, "a peer's error is held");
        }
    }
}
