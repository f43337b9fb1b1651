//! What each disk really holds. Whatever was promised must be on three of them at every instant, less
//! only those that a fault has spoiled and that are not trusted again yet.

use std::{collections::BTreeMap, sync::Arc};

use channel::{ChannelName, ChannelState, HistoryRow};
use quorum::{
    Change, Channel, Gap, History, Image, MAJORITY, Meta, Place, PromisesByNode, REPLICAS, Registers,
    ReplicaSet, ValueSummary, Vector, Write, replicas,
};

use super::{Oracle, holds_fact, holds_state, results::Known, values::first_lacking};
use crate::settle::Pending;

#[derive(Clone, Default)]
pub struct Disk {
    pub(super) meta: Meta,
    pub(super) promises: PromisesByNode,
    pub(super) channels: BTreeMap<ChannelName, Arc<Channel>>,
    pub(super) values: Registers<ValueSummary>,
    /// The puts that it took on record without their bytes, and has not been given since.
    pub(super) stamps_alone: Vec<ValueSummary>,
    /// Its place among the flushes of its slot's sound disks.
    pub(super) last_flush: u64,
    /// A stand-in's rejoin is on record, so its peers take it for lost until its own next one, whatever it holds.
    pub(super) is_disowned: bool,
    /// False for a new disk, and from a fault that may have lost data until the replica is trusted again.
    pub(super) sound: bool,
    /// If it has lost data, it may not know.
    pub(super) looks_whole: bool,
    /// Its process has the operator's `replace`.
    pub(super) is_replaced: bool,
    /// From a fault until the store has found no gap in its history, or filled them all.
    pub(super) may_lack_rows: bool,
    pub(super) life_at_start: quorum::Incarnation,
    /// What was true when the process started, all of which a rejoin must bring it.
    pub(super) owed: Owed,
    /// What was true when it last heard that each peer is retired, all of which an exclusion must bring it.
    pub(super) owed_without: [Owed; REPLICAS],
}

#[derive(Clone, Default)]
pub(super) struct Owed {
    channels: BTreeMap<ChannelName, Known>,
    values: Registers,
}

impl Oracle {
    pub fn trusted(&mut self, index: u8) {
        let disk = &mut self.disks[usize::from(index)];
        (disk.sound, disk.is_replaced) = (disk.meta.birth == self.birth, false);
        disk.last_flush = self.flushes[usize::from(index)];
        self.check_all_held();
    }

    pub fn opened(&mut self, index: u8, image: &Image, history: &dyn History) {
        let owed = self.all_that_is_true();
        let disk = &mut self.disks[usize::from(index)];
        (disk.meta, disk.channels, disk.owed) =
            (image.meta, image.channels.values().map(|record| (record.id, record.clone())).collect(), owed);
        (disk.values, disk.owed_without) = (image.values.clone(), [(); REPLICAS].map(|()| disk.owed.clone()));
        (disk.is_replaced, disk.promises) = (false, image.added_nodes.clone());
        disk.stamps_alone.retain(|put| image.values.get(put.id) == Some(put));
        disk.is_disowned |= image.meta.rejoined.of(index) < self.rejoined.of(index);
        disk.life_at_start = image.meta.vector.of(index);
        self.note_lineage(index);
        self.looks.retain(|(looker, _), _| *looker != index);
        self.check_flushed_history(index, history);
        self.check_all_held();
    }

    pub fn flushed_vote(&self, index: u8) -> quorum::LastVote {
        self.disks[usize::from(index)].meta.last_vote
    }

    /// Checks a record as soon as the replica makes it.
    pub fn written(&mut self, index: u8, write: &Write) {
        let Some(record) = &write.channel else { return };
        if record.pruned {
            return self.pruned(record.id);
        }
        let (id, truth) = (record.id, self.channels.entry(record.id).or_default());
        if let Some(saved) = &record.saved {
            let is_saved = truth.saved.get(saved.seq as usize) == Some(saved);
            require!(
                self.record,
                is_saved,
                "only saved updates settle",
                "replica {index}, {id}, {}",
                saved.seq
            );
            let ended = record.ended_offers();
            let are_its_own = !is_saved || truth.ended_offers[saved.seq as usize] == ended;
            require!(self.record, are_its_own, "no false fact is kept", "replica {index}, {id}, {ended:?}");
        }
        if let Some(seal) = &record.seal {
            truth.sealed = true;
            truth.was_sealed_undated |= !seal.intent.is_dated();
            require!(
                self.record,
                truth.reasons_to_close > 0,
                "no needless close",
                "replica {index} seals {id}"
            );
        }
        let is_true = !record.facts.iter().any(|fact| self.false_facts.contains(fact));
        require!(self.record, is_true, "no false fact is kept", "replica {index}, channel {id}");
        let is_valid = record.newest().is_none_or(|state| self.is_valid(state));
        require!(self.record, is_valid, "no invalid tail is shown", "replica {index} passed one of {id}");
        self.record
            .path(matches!(write.change, Change::Judge { valid: false, .. }), "an invalid tail is dropped");
        if let Some((state, _)) = record.frozen() {
            self.certified(state);
        }
    }

    fn pruned(&mut self, id: ChannelName) {
        let Some(truth) = self.channels.get_mut(&id).filter(|truth| !truth.pruned) else { return };
        truth.pruned = true;
        let is_over = truth.is_void || truth.finished;
        require!(self.record, is_over, "only a finished channel is pruned", "channel {id}");
    }

    /// Returns whether the flush ended a rejoin.
    pub fn flushed(&mut self, index: u8, writes: &[Write]) -> bool {
        let disk = &mut self.disks[usize::from(index)];
        let (mut rejoined, before) = (false, disk.meta);
        let promises_before = disk.all_promises();
        for write in writes {
            if let Change::Meta(meta) = write.change {
                rejoined |= meta.trusted && !disk.meta.trusted;
            }
            disk.meta.follow(&write.change);
            if let Change::Promises(node, promises) = write.change {
                disk.promises.insert(node, promises);
            }
            disk.channels.extend(write.channel.clone().map(|record| (record.id, record)));
            match write.change {
                Change::DamagedValue(put) => {
                    disk.values.merge(put);
                    disk.stamps_alone.push(put);
                }
                Change::ForgetValue(put) => {
                    disk.values = disk.values.iter().copied().filter(|held| *held != put).collect();
                    let is_saved = self.values.newest.get(put.id).is_some_and(|saved| saved.summary() == put);
                    require!(self.record, !is_saved, "no saved put is forgotten", "replica {index}, {put:?}");
                }
                _ => {}
            }
            if let Some(value) = &write.value {
                disk.values.merge(value.summary());
                disk.stamps_alone.retain(|put| *put != value.summary());
            }
        }
        let is_data = |write: &Write| write.channel.is_some() || write.value.is_some();
        if disk.sound && (writes.iter().any(is_data) || disk.all_promises() != promises_before) {
            self.flushes[usize::from(index)] += 1;
            disk.last_flush = self.flushes[usize::from(index)];
        }
        disk.is_disowned &= !rejoined;
        let is_ours = disk.meta.birth == self.birth;
        self.note_lineage(index);
        if is_ours {
            self.check_exclusions(index, &before);
        }
        if rejoined && is_ours {
            self.trusted(index);
            let disk = &self.disks[usize::from(index)];
            // With `trust_after_reboot` a claim is enough, and the store goes on in its life.
            if disk.meta.vector.of(index) != disk.life_at_start {
                self.check_copied(index, &disk.owed, "a rejoin copies everything");
            }
        }
        writes.iter().filter_map(|write| write.change.channel()).for_each(|id| self.check_held(id));
        rejoined
    }

    pub fn excluded_by(&self, index: u8) -> ReplicaSet {
        self.disks[usize::from(index)].meta.excluded
    }

    fn all_that_is_true(&self) -> Owed {
        let channels = self.channels.keys().map(|id| (*id, self.known(*id))).collect();
        Owed { channels, values: self.values.newest.clone() }
    }

    fn check_copied(&self, index: u8, owed: &Owed, rule: &'static str) {
        let disk = &self.disks[usize::from(index)];
        if let Some(lacking) = first_lacking(&disk.values, &owed.values) {
            self.record.fail(rule, format_args!("replica {index}, {lacking:?}"));
        }
        for (id, known) in &owed.channels {
            let record = disk.channels.get(id).cloned().unwrap_or_else(|| Arc::new(Channel::empty(*id)));
            if !self.covers(&record, known) {
                self.record.fail(rule, format_args!("replica {index}, {id}"));
            }
        }
    }

    fn check_exclusions(&mut self, index: u8, before: &Meta) {
        let disk = &self.disks[usize::from(index)];
        let Meta { vector, excluded, trusted, .. } = disk.meta;
        let is_alive = !trusted || !vector.of(index).is_retired();
        require!(self.record, is_alive, "a retired incarnation is never trusted", "replica {index}");
        for absent in excluded.iter().filter(|absent| !before.excluded.contains(*absent)) {
            self.record.path(true, if excluded.len() > 1 { "two are excluded" } else { "one is excluded" });
            self.check_copied(
                index,
                &disk.owed_without[usize::from(absent)],
                "an exclusion copies everything",
            );
        }
        for absent in replicas().filter(|absent| vector.of(*absent) != before.vector.of(*absent)) {
            if vector.of(absent).is_retired() {
                self.disks[usize::from(index)].owed_without[usize::from(absent)] = self.all_that_is_true();
            }
        }
    }

    pub fn has_flushed_prunings(&self, index: u8, image: &Image) -> Pending {
        let is_early = |record: &&Arc<Channel>| {
            !record.pruned && image.channels.get(&record.id).is_some_and(|newest| newest.pruned)
        };
        let early = self.disks[usize::from(index)].channels.values().find(is_early);
        early.map_or(Ok(()), |record| Err(format!("replica {index}, {}", record.id)))
    }

    pub fn check_flushed_history(&self, index: u8, history: &dyn History) {
        let records = &self.disks[usize::from(index)].channels;
        let known = self.channels.keys().filter_map(|id| records.get(id));
        known.for_each(|record| self.check_history(index, record, history));
    }

    pub fn check_history(&self, index: u8, record: &Channel, history: &dyn History) {
        let Some(truth) = self.channels.get(&record.id).filter(|_| !record.pruned) else { return };
        let rows = history.rows_from(record.id, (0, 0), usize::MAX);
        let needed = truth.history.partition_point(|row| row.seq < record.saved_count());
        let is_accounted_for = |row: &HistoryRow| {
            let place = (row.number, row.seq);
            // A read stops at damage that cannot be salvaged yet, so each row is asked for alone.
            let (found, gap) = history.page_from(record.id, place, 1);
            found.first() == Some(row) || gap.is_some_and(|gap| gap.first.1 == place)
        };
        let is_whole = (rows.len() >= needed && truth.history.starts_with(&rows))
            || (rows.iter().all(|row| truth.history.contains(row))
                && truth.history[..needed].iter().all(is_accounted_for));
        let (id, held) = (record.id, rows.len());
        require!(
            self.record,
            is_whole,
            "history is whole",
            "replica {index} has {held} of {needed} rows of {id}"
        );
    }

    /// Whether the faults can have taken a row of this channel from every disk, and `own` lacks no row of the gap
    /// that they cannot have taken, or that a peer still has.
    pub fn excuses(&self, gap: Gap, own: &dyn History, all: &[impl History]) -> bool {
        let id = gap.first.0;
        let place = |row: &HistoryRow| (row.number, row.seq);
        let holds = |history: &dyn History, row: &HistoryRow| {
            history.page_from(id, place(row), 1).0.first() == Some(row)
        };
        let is_lost = |row: &HistoryRow| {
            self.rows_maybe_lost.contains(&(id, row.seq)) && !all.iter().any(|history| holds(history, row))
        };
        let rows = self.channels.get(&id).into_iter().flat_map(|truth| &truth.history);
        let mut within = rows.filter(|row| (gap.first..gap.end).contains(&(id, place(row))));
        gap.end.0 == id
            && self.rows_maybe_lost.iter().any(|(channel, _)| *channel == id)
            && within.all(|row| holds(own, row) || is_lost(row))
    }

    pub fn rows_on_every_disk(&self) -> Vec<(ChannelName, Place)> {
        let held =
            |disk: &Disk, id| disk.channels.get(id).filter(|_| disk.sound).map_or(0, |r| r.saved_count());
        let rows = self.channels.iter().flat_map(|(id, truth)| {
            let everywhere = self.disks.iter().map(|disk| held(disk, id)).min().unwrap_or(0);
            truth
                .history
                .iter()
                .filter(move |row| row.seq < everywhere)
                .map(|row| (*id, (row.number, row.seq)))
        });
        rows.collect()
    }

    pub fn values_on_every_disk(&self) -> Vec<ValueSummary> {
        let is_everywhere =
            |put: &ValueSummary| self.disks.iter().all(|disk| disk.sound && !disk.values.lacks(put));
        self.values.newest.iter().map(|value| value.summary()).filter(is_everywhere).collect()
    }

    /// Whether the image holds all that is true.
    pub fn is_current(&self, index: u8, image: &Image) -> Pending {
        if let Some(value) = first_lacking(&image.values, &self.values.newest) {
            return Err(format!("replica {index} lacks {value:?}"));
        }
        for (id, truth) in &self.channels {
            let record = image.channels.get(id).cloned().unwrap_or_else(|| Arc::new(Channel::empty(*id)));
            let is_current = truth.saved.last().is_none_or(|state| holds_state(&record, state))
                && truth.facts.iter().all(|fact| holds_fact(&record, fact))
                && (truth.frozen.is_none() || record.pruned || record.frozen().is_some())
                && (!truth.is_void || record.pruned);
            if !is_current {
                return Err(format!("replica {index} holds {}", crate::traffic::describe_record(&record)));
            }
        }
        Ok(())
    }

    pub(super) fn has_rival_tail(&self, state: &ChannelState) -> bool {
        let tails = self.disks.iter().filter_map(|disk| disk.channels.get(&state.id)?.tail.as_ref());
        tails
            .map(|tail| &tail.state)
            .any(|rival| rival.seq == state.seq && rival.digest != state.digest && self.is_valid(rival))
    }

    pub(super) fn check_held(&self, id: ChannelName) {
        let Some(truth) = self.channels.get(&id) else { return };
        let held = |holds: &dyn Fn(&Channel) -> bool| {
            self.on_a_majority(|disk| disk.channels.get(&id).is_some_and(|record| holds(record)))
        };
        if let Some(state) = truth.saved.last() {
            let is_held = held(&|record| {
                // A tail under an older stamp could still lose to a rival.
                let is_settled = record.pruned || record.saved_count() > state.seq;
                holds_state(record, state)
                    && (is_settled || record.tail.as_ref().is_some_and(|tail| tail.stamp >= truth.stamp))
            });
            require!(self.record, is_held, "three disks hold a saved update", "update {} of {id}", state.seq);
        }
        for fact in &truth.facts {
            let is_held = held(&|record| holds_fact(record, fact));
            require!(self.record, is_held, "three disks hold a saved fact", "{fact:?} of {id}");
        }
        if truth.frozen.is_some() || truth.is_void {
            // Three disks hold a saved state as such, so a vote need only name it.
            let saved = truth.saved.last().map(|state| state.digest);
            let is_for_it = |chosen: &quorum::Chosen| match chosen {
                quorum::Chosen::Named(name) => {
                    saved == Some(*name) && truth.frozen.as_ref().map(|state| state.digest) == saved
                }
                chosen => chosen.whole() == truth.frozen.as_ref(),
            };
            let is_held =
                held(&|record| record.pruned || record.choice().is_some_and(|c| is_for_it(&c.state)));
            require!(self.record, is_held, "three disks hold a freeze", "channel {id}");
        }
        if truth.is_forced {
            let is_held = held(&|record| {
                record.pruned || record.seal.as_ref().is_some_and(|seal| !seal.intent.is_cooperative())
            });
            require!(self.record, is_held, "three disks hold a forced close", "channel {id}");
        }
    }

    /// Or a crash would let the replica vote again beside the old votes of the one that is rejoining.
    pub(super) fn check_vector_flushed(&self, index: u8, vector: Vector) {
        let flushed = self.disks[usize::from(index)].meta.vector;
        require!(
            self.record,
            flushed.merged(&vector) == flushed,
            "a page follows its vector's flush",
            "replica {index}"
        );
    }

    fn check_all_held(&self) {
        self.channels.keys().for_each(|id| self.check_held(*id));
        self.check_epochs_held();
        self.check_values_held();
    }

    pub(super) fn on_a_majority(&self, holds: impl Fn(&Disk) -> bool) -> bool {
        self.disks.iter().filter(|disk| !disk.sound || holds(disk)).count() >= MAJORITY
    }
}
