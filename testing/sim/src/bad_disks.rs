//! Blocks that read as zeros, a third bad disk that is aimed at the last holder of an update, and the operator's `replace`.

use std::time::Duration;

use quorum::{Address, Body, Decision, Head, Message, Request};

use crate::{
    dice::ms,
    faults::Fault,
    work::Deed,
    world::{Event, World},
};

/// Long enough for the other three to save an update.
const LAG: Duration = ms(200);

impl World {
    /// Mostly in the newest segment of a stopped replica's log, and at its start or its end, where zeros look like
    /// a log that stopped sooner.
    pub fn zero_block(&mut self, index: u8) {
        let (host, dice) = (&mut self.hosts[usize::from(index)], &mut self.dice);
        host.machine.edit_segments(|segments| {
            let first_frame =
                |segment: &Vec<u8>| segment.first_chunk().copied().map_or(0, u64::from_le_bytes);
            let newest = (0..segments.len()).max_by_key(|place| first_frame(&segments[*place]));
            let Some(newest) = newest else { return };
            let place = if dice.percent(80) { newest } else { dice.below(segments.len()) };
            let segment = &mut segments[place];
            let written = segment.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
            let (block, anywhere) = (dice.pick(&[64, 256, 1024]), dice.below(written.max(1)));
            let (start, end) = dice.pick(&[(0, block), (anywhere, anywhere + block), (anywhere, written)]);
            segment[start..end.min(written)].fill(0);
        });
    }

    /// Two replicas miss an update. Then this one's disk goes bad as `third` says, and the other two that saved it
    /// lose theirs.
    pub fn spoil_all_holders(&mut self, index: u8, third: Fault) {
        let [a, b, c, d] = [1, 2, 3, 4].map(|step| (index + step) % 5);
        [a, b].into_iter().for_each(|lagging| self.stop(lagging, self.now + LAG + ms(1)));
        self.after(Duration::ZERO, Event::Deed(Deed::Update, None));
        let losses = [
            Fault::Unplug,
            Fault::Unplug,
            Fault::Unplug,
            Fault::RestoredStore,
            Fault::EmptyDisk,
            Fault::OldDisk,
            Fault::ZeroBlock,
        ];
        for (fault, index) in [(third, index), (self.dice.pick(&losses), c), (self.dice.pick(&losses), d)] {
            // With its witness, a disk would know that it is old.
            if self.dice.percent(80) {
                self.after(LAG, Event::Fault(Fault::PowerLoss, index));
            }
            self.after(LAG, Event::Fault(fault, index));
        }
    }

    /// The first three to be damaged are the only holders of an update.
    pub fn spoil_records_in_a_blackout(&mut self, first: u8) {
        let in_turn = [0, 1, 2, 3, 4].map(|step| (first + step) % 5);
        in_turn[3..].iter().for_each(|lagging| self.stop(*lagging, self.now + LAG + ms(1)));
        self.after(Duration::ZERO, Event::Deed(Deed::Update, None));
        let damaged = self.dice.pick(&[3, 3, 3, 4, 5]);
        for (place, index) in in_turn.into_iter().enumerate() {
            let fault = if place < damaged { Fault::BadRecord } else { Fault::PowerLoss };
            self.after(LAG, Event::Fault(fault, index));
            self.after(2 * LAG + self.plan.longest_fault, Event::Fault(Fault::GiveReplace, index));
        }
    }

    pub fn spoil_record(&mut self, index: u8) {
        self.cut_power(index, self.now);
        if !self.channels.is_empty() && self.oracle.spoil_disk(index, false, true) {
            // Mostly another on each disk.
            let first = if self.dice.percent(70) { index.into() } else { self.dice.below(3) };
            let mut in_turn = self.channels.iter().cycle().skip(first).take(self.channels.len());
            let host = &mut self.hosts[usize::from(index)];
            host.has_lost_a_disk = true;
            let is_spoilt = in_turn.any(|channel| host.machine.spoil_record(channel.name()));
            self.record.path(is_spoilt, "a bad block takes a record");
        }
    }

    /// To be called when a rejoin has ended.
    pub fn note_rejoin_beside_damage(&self) {
        let processes = self.hosts.iter().filter_map(|host| host.process.as_ref());
        let damaged = processes.filter(|process| process.replica.image().damage.is_some()).count();
        self.record.path(damaged >= 3, "a rejoin beside three damaged stores");
    }

    /// The operator gives `replace` if `status` asks for it.
    pub fn replace_if_asked(&mut self, index: u8) {
        let Some(process) = &self.hosts[usize::from(index)].process else { return };
        let recovery = process.replica.status(process.clock.read(self.now)).recovery;
        if recovery.awaits_replace {
            self.give_replace(index);
        }
        // No storm lets the cluster resume on three bad disks, so the word is true.
        if let Some(run) = recovery.run.filter(|_| !recovery.contested.is_empty()) {
            self.decide(index, Decision::Dismiss { run });
        }
    }

    /// Whether or not the store asks for it, unless the word would be wrong.
    pub fn give_replace(&mut self, index: u8) {
        let Some(process) = &self.hosts[usize::from(index)].process else { return };
        let recovery = process.replica.status(process.clock.read(self.now)).recovery;
        let Some(run) = recovery.run.filter(|_| self.oracle.allow_replace(index)) else { return };
        self.record.path(recovery.awaits_replace, "a rejoin waits for `replace`");
        self.decide(index, Decision::Replace { run });
    }

    pub fn decide(&mut self, index: u8, decision: Decision) {
        let body = Body::Request(Request::Decide(decision));
        self.send(
            Address::Client(u64::MAX),
            Address::Replica(index),
            Message { id: 0, head: Head::default(), body },
        );
    }
}
