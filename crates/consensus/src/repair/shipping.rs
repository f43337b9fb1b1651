//! Copying long histories in bulk, ahead of the states that they lead up to.
//!
//! Rows that come with a record pass through the log and a table, which takes about a microsecond for each. A
//! *shipment* holds them packed as the store keeps them, and goes from one channel's file to another. Rows are the same
//! everywhere, so any peer may send any stretch. What no peer ships comes with the record as usual.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use channel::ChannelName;
use quorum::{
    Address, Answer, Change, Channel, Gap, Place, REPLICAS, RecordSummary, ReplicaSet, Request, Shipment,
    Time, doubled,
};
use rustc_hash::FxHashMap;

use crate::{
    Replica,
    core::Core,
    job::{ReplyTo, SHIPMENT_BYTES, Work},
};

/// About what an update adds to a shipment.
const BYTES_PER_UPDATE: u64 = 32;
/// Asked of one peer at a time: what a line of 10 Gbit/s carries in a round trip between zones.
const BYTES_IN_FLIGHT: usize = 4 * SHIPMENT_BYTES;
/// Even the shortest shipment costs its sender a file's opening and a search.
const LEAST_COST: usize = BYTES_IN_FLIGHT / 64;
/// Each batch ends with the store writing its whole catalog, so a smaller one waits a moment for more.
const LEAST_BATCH_BYTES: usize = 32 << 20;
const BATCH_AFTER: Duration = Duration::from_millis(200);
/// No more is asked for while this much waits for the disk, and as much again may be on its way there.
const MOST_BATCH_BYTES: usize = 128 << 20;
const FIRST_TIMEOUT: Duration = Duration::from_secs(1);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(8);
/// Long beside a timeout, so that a peer whose disk hangs holds up little.
const PASSED_OVER_FOR: Duration = Duration::from_secs(30);
/// A job may be dropped. A disk of 10 MB/s has written the largest batch by now.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(15);

/// How many updates of a channel a replica must lack to have their history shipped.
#[derive(Clone, Copy, Debug)]
pub struct LeastShipped {
    pub updates: u64,
    /// For a channel of which it has a state, since a shipment may split its file.
    pub after_a_state: u64,
}

impl Default for LeastShipped {
    /// The one fills a page or two of the channel's file, and the other is what one fetch brings.
    fn default() -> Self {
        Self { updates: 256, after_a_state: 16_384 }
    }
}

impl Replica {
    /// Any counts above zero are safe.
    pub fn set_least_shipped(&mut self, least: LeastShipped) {
        self.core.shipping.least = least;
    }
}

#[derive(Default)]
pub(crate) struct Shipping {
    least: LeastShipped,
    /// Each lasts until the channel's state has come.
    hauls: FxHashMap<ChannelName, Haul>,
    /// Those whose next shipment has yet to be asked for.
    ready: VecDeque<ChannelName>,
    senders: [Sender; REPLICAS],
    arrived: Vec<Shipment>,
    arrived_bytes: usize,
    first_arrived_at: Time,
    adoption: Option<Adoption>,
    /// Goes up whenever some channels may be fetched again.
    pub releases: u64,
}

/// One channel's history on its way here.
struct Haul {
    /// The store holds every row before this.
    stored_before: Place,
    /// The same, with the shipments that wait for the disk.
    arrived_before: Place,
    /// The count of updates that a peer is known to have.
    goal: u64,
    declined: ReplicaSet,
    /// Nothing more will be asked for.
    is_over: bool,
}

#[derive(Default)]
struct Sender {
    /// The channel and the cost of each request, by its id.
    asked: BTreeMap<u64, (ChannelName, usize)>,
    cost: usize,
    /// Unless an answer comes first.
    times_out_at: Time,
    timeouts: u8,
    /// After a timeout, it is asked only if no other will do.
    passed_over_until: Time,
}

/// A batch that the store is writing.
struct Adoption {
    id: u64,
    batch: Arc<[Shipment]>,
    expires: Time,
}

impl Haul {
    fn new(from: Place, goal: u64) -> Self {
        Self {
            stored_before: from,
            arrived_before: from,
            goal,
            declined: ReplicaSet::default(),
            is_over: false,
        }
    }

    fn is_done(&self) -> bool {
        self.is_over && self.stored_before == self.arrived_before
    }

    fn updates_left(&self) -> u64 {
        self.goal.saturating_sub(self.arrived_before.1)
    }
}

impl Sender {
    fn expect_answer(&mut self, now: Time) {
        self.times_out_at = now + doubled(FIRST_TIMEOUT, self.timeouts, LONGEST_TIMEOUT);
    }
}

impl Shipping {
    /// Where a fetch of the channel may begin.
    pub fn stored_before(&self, id: ChannelName) -> Option<Place> {
        self.hauls.get(&id).map(|haul| haul.stored_before)
    }

    /// A fetch has brought the rows before this place. Peers that declined may do better from there.
    pub fn go_on_from(&mut self, id: ChannelName, place: Place) {
        if let Some(haul) =
            self.hauls.get_mut(&id).filter(|haul| haul.is_done() && haul.stored_before < place)
        {
            *haul = Haul::new(place, haul.goal);
            self.ready.push_back(id);
        }
    }

    fn is_idle(&self) -> bool {
        let asks = self.senders.iter().any(|sender| !sender.asked.is_empty());
        self.ready.is_empty() && !asks && self.arrived.is_empty() && self.adoption.is_none()
    }

    /// The channel's state has come, or its tombstone.
    pub fn forget(&mut self, id: ChannelName) {
        self.releases += u64::from(self.hauls.remove(&id).is_some());
    }

    fn end(&mut self, id: ChannelName) {
        if let Some(haul) = self.hauls.get_mut(&id) {
            haul.is_over = true;
            self.releases += u64::from(haul.is_done());
        }
    }
}

/// Whether the record must wait for shipments. It begins them if this replica lacks enough.
pub(crate) fn holds_back(core: &mut Core, theirs: &RecordSummary) -> bool {
    let RecordSummary::Channel(theirs) = theirs else { return false };
    if let Some(haul) = core.shipping.hauls.get(&theirs.id) {
        return !haul.is_done();
    }
    let (held, goal) = (core.summary(theirs.id).saved_count(), theirs.saved_count());
    let least = core.shipping.least;
    let is_long = goal.saturating_sub(held) >= if held > 0 { least.after_a_state } else { least.updates };
    if is_long {
        core.shipping.hauls.insert(theirs.id, Haul::new(core.record(theirs.id).history_end(), goal));
        core.shipping.ready.push_back(theirs.id);
    }
    is_long
}

/// Asks for what there is room for, and hands what has come to the store.
pub(crate) fn pump(core: &mut Core) {
    if core.shipping.is_idle() {
        return;
    }
    core.peers().for_each(|peer| give_up_if_silent(core, peer));
    adopt(core);
    while core.shipping.arrived_bytes < MOST_BATCH_BYTES && ask_next(core) {}
}

/// A peer whose disk hangs still answers pings, so its channels are left to the others.
fn give_up_if_silent(core: &mut Core, peer: u8) {
    let Shipping { senders, hauls, ready, .. } = &mut core.shipping;
    let sender = &mut senders[usize::from(peer)];
    let is_late = sender.times_out_at <= core.now && !core.liveness.is_sending(peer, core.now);
    if sender.asked.is_empty() || (!is_late && core.liveness.is_live(peer, core.now)) {
        return;
    }
    (sender.cost, sender.timeouts) = (0, sender.timeouts.saturating_add(1));
    sender.passed_over_until = core.now + PASSED_OVER_FOR;
    for (channel, _) in mem::take(&mut sender.asked).into_values() {
        hauls.entry(channel).and_modify(|haul| haul.declined.insert(peer));
        ready.push_front(channel);
    }
}

/// Returns whether to go on with the next channel in line.
fn ask_next(core: &mut Core) -> bool {
    let hears_any = core.peers().any(|peer| core.liveness.is_live(peer, core.now));
    let Some(&channel) = core.shipping.ready.front().filter(|_| hears_any) else { return false };
    let Some(haul) = core.shipping.hauls.get(&channel).filter(|haul| !haul.is_over) else {
        return core.shipping.ready.pop_front().is_some();
    };
    let sender = |peer: u8| &core.shipping.senders[usize::from(peer)];
    let is_willing = |peer: &u8| !haul.declined.contains(*peer) && core.liveness.is_live(*peer, core.now);
    let peer = core
        .peers()
        .filter(is_willing)
        .min_by_key(|peer| (core.now < sender(*peer).passed_over_until, sender(*peer).cost));
    // A full disk has rules of its own for what a fetch may bring.
    let Some(peer) =
        peer.filter(|_| haul.updates_left() >= core.shipping.least.updates && !core.disk.is_full)
    else {
        core.shipping.end(channel);
        return true;
    };
    if sender(peer).cost >= BYTES_IN_FLIGHT {
        return false;
    }
    let bytes = haul.updates_left().saturating_mul(BYTES_PER_UPDATE);
    let (from, cost) = (haul.arrived_before, bytes.clamp(LEAST_COST as u64, SHIPMENT_BYTES as u64) as usize);
    let id = core.next_id();
    core.ask(peer, id, Request::Ship { channel, from });
    core.shipping.ready.pop_front();
    let sender = &mut core.shipping.senders[usize::from(peer)];
    if sender.asked.is_empty() {
        sender.expect_answer(core.now);
    }
    sender.cost += cost;
    sender.asked.insert(id, (channel, cost));
    true
}

pub(crate) fn awaits(core: &Core, peer: u8, id: u64) -> bool {
    core.shipping.senders[usize::from(peer)].asked.contains_key(&id)
}

/// Any answer but a shipment declines.
pub(crate) fn hear(core: &mut Core, peer: u8, id: u64, answer: Answer) {
    let shipping = &mut core.shipping;
    let sender = &mut shipping.senders[usize::from(peer)];
    let Some((channel, cost)) = sender.asked.remove(&id) else { return };
    (sender.cost, sender.timeouts) = (sender.cost - cost, 0);
    sender.expect_answer(core.now);
    let Some(haul) = shipping.hauls.get_mut(&channel).filter(|haul| !haul.is_over) else { return };
    match answer {
        Answer::Shipment(shipment)
            if (shipment.channel, shipment.from) == (channel, haul.arrived_before)
                && shipment.end > shipment.from =>
        {
            (haul.arrived_before, haul.declined) = (shipment.end, ReplicaSet::default());
            if shipping.arrived.is_empty() {
                shipping.first_arrived_at = core.now;
            }
            shipping.arrived_bytes += shipment.pages.len();
            shipping.arrived.push(shipment);
        }
        _ => haul.declined.insert(peer),
    }
    // At the front, so that few files are written at a time, and each in long stretches.
    shipping.ready.push_front(channel);
    pump(core);
}

fn adopt(core: &mut Core) {
    let (now, shipping) = (core.now, &mut core.shipping);
    let is_more_coming = shipping.senders.iter().any(|sender| !sender.asked.is_empty());
    let is_small =
        shipping.arrived_bytes < LEAST_BATCH_BYTES && now < shipping.first_arrived_at + BATCH_AFTER;
    let batch: Arc<[Shipment]> = match &shipping.adoption {
        Some(adoption) if adoption.expires <= now => adoption.batch.clone(),
        None if shipping.arrived.is_empty() || is_small && is_more_coming => return,
        None => {
            shipping.arrived_bytes = 0;
            shipping.arrived.sort_unstable_by_key(|shipment| (shipment.channel, shipment.from));
            mem::take(&mut shipping.arrived).into()
        }
        Some(_) => return,
    };
    // Damage can strike these rows as soon as they are stored. Mending then needs a record, and how far they reach.
    for Shipment { channel, end, .. } in &*batch {
        if core.image.channels.get(channel).is_none() {
            core.commit(Change::Merge { record: Arc::new(Channel::empty(*channel)), history: Vec::new() });
        }
        if core.shipping.hauls.contains_key(channel) {
            let ahead = core.copied_ahead.entry(*channel).or_default();
            *ahead = end.1.max(*ahead);
        }
    }
    let id = core.shipping.adoption.as_ref().map(|adoption| adoption.id).unwrap_or_else(|| core.next_id());
    core.work_now(core.reply_to(Address::Replica(core.index), id), Work::Adopt(batch.clone()));
    core.shipping.adoption = Some(Adoption { id, batch, expires: now + ADOPTION_TIMEOUT });
}

/// After a failure, the rest of those channels comes with their records.
pub(crate) fn adopted(core: &mut Core, id: u64, is_stored: bool) {
    let shipping = &mut core.shipping;
    let Some(Adoption { batch, .. }) = shipping.adoption.take_if(|adoption| adoption.id == id) else {
        return;
    };
    for shipment in &*batch {
        match shipping.hauls.get_mut(&shipment.channel) {
            Some(haul) if is_stored && haul.stored_before == shipment.from => {
                haul.stored_before = shipment.end;
                haul.arrived_before = haul.arrived_before.max(shipment.end);
            }
            Some(haul) => (haul.arrived_before, haul.is_over) = (haul.stored_before, true),
            None => {}
        }
    }
    shipping.releases += 1;
    pump(core);
}

/// A peer's side. Rows beyond its saved state may have holes, and a doubted store's may be of a fork.
pub(crate) fn serve(core: &mut Core, reply: ReplyTo, channel: ChannelName, from: Place) {
    let record = core.record(channel);
    match record.history_end() {
        end if from < end && !record.pruned && core.trusted.channel(channel) => {
            core.work(reply, Work::Ship(Gap { first: (channel, from), end: (channel, end) }))
        }
        _ => core.answer_now(reply, Answer::Behind),
    }
}

/// Pruning may have deleted rows while they were being read.
pub(crate) fn send(core: &mut Core, reply: ReplyTo, shipment: Option<Shipment>) {
    let shipment = shipment.filter(|shipment| !core.record(shipment.channel).pruned);
    core.answer_now(reply, shipment.map_or(Answer::Behind, Answer::Shipment));
}
