//! The node's puts and reads of values, which run beside its other work.

use std::{sync::Arc, time::Duration};

use channel::NodeId;
use quorum::{Address, History, MAX_VALUE_BYTES, ReplicaSet, Time, ValueId, replicas};
use writer::Operation;

use crate::{
    client::OPERATOR,
    dice::{Dice, ms},
    faults::Fault,
    host::Host,
    network::{Cut, EVERYONE, parties},
    settle::Pending,
    traffic::Kind,
    world::{Event, World},
};

/// Enough of the largest values for a read to take more than one page.
const LARGE_VALUES: u32 = 40;
/// For which a value's last holder must be able to read it, so that its peers have to have it.
const TIME_TO_COPY: Duration = ms(400);

#[derive(Debug)]
pub struct ValuePlan {
    /// The chance that a deed comes with a put or a read.
    percent: u32,
    reads_percent: u32,
    ids: u32,
    pub has_large_values: bool,
}

impl ValuePlan {
    pub fn draw(dice: &mut Dice) -> Self {
        let has_large_values = dice.percent(1);
        Self {
            percent: dice.pick(&[20, 100]),
            reads_percent: dice.pick(&[10, 40]),
            ids: if has_large_values { LARGE_VALUES } else { dice.pick(&[1, 2, 6]) },
            has_large_values,
        }
    }
}

impl Host {
    fn has_had_no_time_to_give_values(&self, now: Time) -> bool {
        now < self.values_unreadable_until.max(self.values_cut_off_until) + TIME_TO_COPY
    }
}

impl World {
    pub fn use_values(&mut self, node: u64) {
        let Some(ValuePlan { percent, reads_percent, ids, .. }) = self.plan.values else { return };
        if !self.dice.percent(percent) || self.wakes_at(Address::Client(node)).is_some() {
            return;
        }
        if self.dice.percent(reads_percent) {
            self.rot_values();
            let reader = if self.dice.percent(3) { OPERATOR } else { node };
            return self.submit(reader, Operation::ReadValues);
        }
        let (id, len) = (ValueId(self.dice.within(0..ids)), self.dice.pick(&[0, 8, 8, 8, 300]));
        self.put_value(node, id, len);
    }

    /// Spoils each put on one replica only, so that any number of them may be damaged at once.
    fn rot_values(&mut self) {
        for put in self.oracle.values_on_every_disk() {
            self.host((put.stamp.attempt % 5) as u8).machine.rot_value(put);
        }
    }

    /// While one holder is rebuilt, either a second is too and the last one's reads fail, or the second gives no page and the
    /// last is emptied.
    pub fn trouble_the_holders(&mut self, last: u8) {
        let [a, b, rebuilt, second] = [1, 2, 3, 4].map(|step| (last + step) % 5);
        let (now, storm, lag) = (self.now, self.plan.storm, ms(800));
        let (at, rebuilding) = (|time| (now + time).min(storm), lag + self.dice.span(ms(50), ms(400)));
        let kinds = Kind::Update.bit();
        let missed = Cut {
            from: EVERYONE,
            to: parties([a, b].into_iter().collect()),
            kinds,
            holds: false,
            until: at(rebuilding),
        };
        self.network.cuts.extend([Cut { to: EVERYONE, kinds: Kind::ValueCopies.bit(), ..missed }, missed]);
        for host in self.hosts.iter_mut().filter(|host| host.has_had_no_time_to_give_values(now)) {
            host.values_cut_off_until = missed.until;
        }
        // Enough for a checkpoint, which takes the bytes out of memory.
        self.put_value(self.newest_writer(NodeId::FIRST), ValueId(LARGE_VALUES + 1), 20_000);
        self.after(lag, Event::Fault(Fault::EmptyDisk, rebuilt));
        if self.dice.percent(50) {
            self.after(lag, Event::Fault(Fault::EmptyDisk, second));
            self.host(last).values_unreadable_until = at(ms(3_000));
        } else {
            let (from, kinds) =
                (parties([second].into_iter().collect()), Kind::Page.bit() | Kind::Changes.bit());
            self.network.cuts.push(Cut { from, to: EVERYONE, kinds, holds: false, until: at(ms(3_000)) });
            self.after(rebuilding, Event::Fault(Fault::EmptyDisk, last));
        }
    }

    /// A value's other holders were rebuilt while this one could not read it. They are trusted again, but for that value
    /// this would be a third lost disk.
    pub fn spares_last_bytes(&self, index: u8) -> bool {
        let has_failed_reads = !self.hosts[usize::from(index)].values_unreadable_until.is_zero();
        let is_spared = has_failed_reads && self.oracle.has_last_bytes(index);
        self.record.path(is_spared, "a value's last copy is spared");
        is_spared
    }

    /// Whether the reads of one of these have failed until just now.
    pub fn could_not_give_values(&self, some: ReplicaSet) -> bool {
        let mut hosts = replicas().zip(&self.hosts).filter(|(index, _)| some.contains(*index));
        hosts.any(|(_, host)| host.has_had_no_time_to_give_values(self.now))
    }

    /// Whether the others have only the stamp of some put, so that no read by them can be right.
    pub fn lacks_a_value_without(&self, away: ReplicaSet) -> bool {
        let present = replicas().zip(&self.hosts).filter(|(index, _)| !away.contains(*index));
        let present = Vec::from_iter(present.filter_map(|(_, host)| host.process.as_ref()));
        present.iter().flat_map(|process| process.replica.image().values.iter()).any(|put| {
            let mut copies =
                present.iter().filter_map(|process| process.store.history().value(put.id).ok()?);
            copies.all(|copy| copy.stamp < put.stamp)
        })
    }

    /// A node that has taken over reads at once, while the last one's puts may still be on their way.
    pub fn take_over_values(&mut self, node: u64) {
        if self.plan.values.is_some() && self.dice.percent(70) {
            self.submit(node, Operation::ReadValues);
        }
    }

    /// Has the first node put the next large value. They go one at a time, as the writer's queue is short.
    pub fn has_large_values(&mut self) -> Pending {
        let (node, saved) = (self.newest_writer(NodeId::FIRST), self.oracle.values_saved());
        if saved >= LARGE_VALUES {
            return Ok(());
        }
        if self.all_answered().is_ok() {
            self.put_value(node, ValueId(saved), MAX_VALUE_BYTES);
        }
        Err(format!("only {saved} values are saved"))
    }

    /// Has the first node save one more value, and read them all.
    pub fn values_move_on(&mut self, before: &mut Option<(usize, usize)>) -> Pending {
        let (node, (puts, reads)) = (self.newest_writer(NodeId::FIRST), self.oracle.value_successes());
        let (puts_before, reads_before) = *before.get_or_insert((puts, reads));
        if puts > puts_before && reads > reads_before {
            return Ok(());
        }
        if self.all_answered().is_ok() {
            self.put_value(node, ValueId(LARGE_VALUES), 8);
            self.submit(node, Operation::ReadValues);
        }
        Err("values are not put and read".to_owned())
    }

    /// Unless they are empty, no two puts have the same bytes.
    fn put_value(&mut self, node: u64, id: ValueId, len: usize) {
        let bytes: Arc<[u8]> = self.dice.bits().to_le_bytes().into_iter().cycle().take(len).collect();
        self.submit(node, Operation::PutValue { id, bytes });
    }
}
