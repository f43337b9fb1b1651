//! The wait for a proof, after a time when no replica could prove its store.
//!
//! Five whole images look just like five current machines after a long blackout, and their HTLCs are mostly overdue.
//! Only the node and its peers can tell the two apart, so they get some time before a close that nobody ordered.

use std::time::Duration;

use channel::ChannelName;
use quorum::{Change, Channel, Condition, Fact, Intent, Meta, PROOF_WAIT, Time};

use crate::{Action, Notice, close::freezer, core::Core, serve::facts};

/// A longer gap between two ticks is a pause, in which nothing could be shown to this replica.
const LONGEST_TICK: Duration = Duration::from_secs(1);

/// Whether a freeze with this intent, which includes the seal's, has to wait. Once a state is chosen for a forced close,
/// three stores were sealed, and so none can have gone on.
fn holds(core: &Core, record: &Channel, intent: Intent) -> bool {
    let is_decided =
        record.seal.as_ref().is_some_and(|seal| seal.choice.is_some() && !seal.intent.is_cooperative());
    core.awaits_proof && intent.is_unasked() && !is_decided
}

/// Stores such a close as held, and returns whether it is one. If it is frozen all the same, that holds our commitment.
pub(crate) fn hold(core: &mut Core, record: &Channel, intent: Intent) -> bool {
    let is_held = holds(core, record, intent);
    if is_held {
        facts::keep(core, record.id, vec![Fact::HeldClose(intent)]);
    }
    is_held
}

/// Our commitment may go out from here on, so a later wait could only make it late.
pub(crate) fn release_if_frozen(core: &mut Core, id: ChannelName) {
    let record = core.record(id);
    if !core.awaits_proof && record.has_held_seal() && record.frozen().is_some() {
        facts::keep(core, id, vec![Fact::OutlastedWait]);
    }
}

/// A channel that has closed and cannot be frozen yet must receive nothing more.
pub(crate) fn holds_updates(core: &Core, id: ChannelName) -> bool {
    core.spent.contains(&id)
}

pub(crate) fn holds_seal(core: &Core, record: &Channel) -> bool {
    record.seal.as_ref().is_some_and(|seal| holds(core, record, seal.intent))
}

/// A store that is not proven starts with the whole wait ahead of it, and a proven one with what it had left. Each takes
/// the word of any peer that has less.
pub(crate) struct ProofWait {
    left: Option<Duration>,
    ticked: Time,
    /// It has copied from no peer, and so may have missed every channel.
    is_witnessed: bool,
}

impl ProofWait {
    pub fn new(core: &Core, is_proven: bool, condition: Condition) -> Self {
        let logged = Duration::from_secs(core.image.meta.proof_wait_s.into());
        let is_witnessed = is_proven || condition == Condition::Exact;
        Self { left: Some(if is_proven { logged } else { PROOF_WAIT }), ticked: core.now, is_witnessed }
    }

    pub fn left(&self) -> Option<Duration> {
        self.left
    }

    /// Only time in which a majority could weigh a proof counts.
    pub fn tick(&mut self, core: &mut Core) {
        let passed = core.now.saturating_sub(std::mem::replace(&mut self.ticked, core.now));
        if core.trusted.anything() && core.liveness.majority_serving(core.now) {
            self.left = self.left.map(|left| left.saturating_sub(passed.min(LONGEST_TICK)));
        }
    }

    /// To be called after every event, so that no store is logged as trusted without its wait.
    pub fn follow(&mut self, core: &mut Core) {
        self.end_if_due(core);
        let (meta, proof_wait_s) =
            (core.image.meta, self.left.map_or(0, |left| left.as_secs_f32().ceil() as u8));
        if meta.trusted && meta.proof_wait_s != proof_wait_s {
            core.commit(Change::Meta(Meta { proof_wait_s, ..meta }));
        }
    }

    fn end_if_due(&mut self, core: &mut Core) {
        let Some(left) = self.left.filter(|_| core.trusted.every_channel()) else { return };
        // A new cluster has nothing to close from old data. Values count, since they may hold a node's channels.
        let is_new = core.census.all.channels() == 0 && core.image.values.bytes() == 0;
        if left.is_zero() || (is_new && !self.is_witnessed) {
            self.end(core);
        }
    }

    /// Only from the answer to a ping of this run, which shows that the peer was up after this process started.
    pub fn hear_peer(&mut self, core: &mut Core, left: Duration) {
        self.left = self.left.map(|mine| mine.min(left));
        if left.is_zero() {
            self.end(core);
        }
    }

    fn end(&mut self, core: &mut Core) {
        if self.left.take().is_some() {
            (core.awaits_proof, core.spent) = (false, Default::default());
            let records = core.image.channels.unordered();
            let held =
                records.filter(|record| freezer::is_unfinished(core, record) || record.has_held_seal());
            let held = Vec::from_iter(held.map(|record| (record.id, record.frozen().is_some())));
            core.seal_changes.extend(held);
            core.effects.now.push(Action::Notify(Notice::ProofWaitOver));
        }
    }
}
