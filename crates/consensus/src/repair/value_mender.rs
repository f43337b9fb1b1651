//! Finding the bytes of the puts that this replica cannot read, or that a peer has listed and could not give.
//!
//! No two puts share a stamp, so any peer's copy will do. A replica goes on listing its own stamp meanwhile.

mod case;

use std::{collections::BTreeMap, time::Duration};

use quorum::{Change, Inspection, Put, REPLICAS, Request, Stamp, Time, ValueName, ValueSummary, Vector};

use self::case::{Case, Verdict};
use crate::{Replica, core::Core, serve::values};

/// The next peer is asked after this long.
const PATIENCE: Duration = Duration::from_millis(250);
const AT_A_TIME: usize = 256;

type Key = (ValueName, Stamp);

fn key(put: ValueSummary) -> Key {
    (put.id, put.stamp)
}

#[derive(Default)]
pub(crate) struct ValueMender {
    /// None is of a put that this replica can read, or that it has replaced.
    cases: BTreeMap<Key, Case>,
    /// The last request to each peer.
    asked: [Option<Asked>; REPLICAS],
    /// Where the next one begins, so that puts which nobody can read do not hide the rest.
    next: [Key; REPLICAS],
    /// Which of the peers is asked next.
    turn: usize,
    waits_until: Time,
    /// No bytes have come since the last turn.
    is_stalled: bool,
}

struct Asked {
    id: u64,
    vector: Vector,
    puts: Vec<ValueSummary>,
}

impl ValueMender {
    /// `damaged` are some of those that the store cannot read. It names the others later.
    pub fn take_up(core: &mut Core, damaged: &[ValueSummary]) {
        let is_held = |put: &ValueSummary| core.image.values.get(put.id) == Some(put);
        let cases = &mut core.value_mender.cases;
        cases.retain(|_, case| !case.is_own || damaged.contains(&case.put));
        for put in damaged.iter().copied().filter(is_held) {
            cases.entry(key(put)).or_insert_with(|| Case::of(put)).is_own = true;
        }
    }

    /// The replica has logged what becomes of this put.
    pub fn close_up_to(&mut self, put: ValueSummary) {
        self.cases.extract_if((put.id, Stamp::default())..=key(put), |_, _| true).for_each(drop);
    }

    pub fn lacks_nothing(&self) -> bool {
        self.cases.is_empty()
    }

    pub fn lacks_bytes_of(&self, put: ValueSummary) -> bool {
        self.cases.contains_key(&key(put))
    }

    /// Whether the replica may be about to forget its put, and so gives no vote on the value.
    pub fn is_leaving(&self, id: ValueName) -> bool {
        let oldest = self.cases.range((id, Stamp::default())..).next();
        oldest.is_some_and(|(_, case)| case.put.id == id && case.is_leaving)
    }

    pub fn awaits(&self, peer: u8, id: u64) -> bool {
        self.asked[usize::from(peer)].as_ref().is_some_and(|asked| asked.id == id)
    }
}

/// For a put that a peer could not give.
pub(crate) fn seek(core: &mut Core, put: ValueSummary) {
    if core.image.values.lacks(&put) {
        core.value_mender.cases.entry(key(put)).or_insert_with(|| Case::of(put));
    }
}

/// Says whether a rejoin may go past such a put. Unless it was never saved, that takes its bytes or at least its stamp.
pub(crate) fn settle(core: &mut Core, put: ValueSummary) -> bool {
    if !core.image.values.lacks(&put) {
        return true;
    }
    let (vector, is_lost) = (core.vector(), core.is_lost());
    let case = core.value_mender.cases.entry(key(put)).or_insert_with(|| Case::of(put));
    case.is_awaited = true;
    match (case.verdict(vector, is_lost), case.before.as_ref().map(Put::summary)) {
        (None, _) => false,
        (Some(Verdict::NeverSaved), before) => before.is_none_or(|before| settle(core, before)),
        (Some(Verdict::NoBytes), _) => {
            core.commit(Change::DamagedValue(put));
            true
        }
    }
}

pub(crate) fn tick(core: &mut Core) {
    if !core.value_mender.cases.is_empty() && core.now >= core.value_mender.waits_until {
        let peer = core.peers().nth(core.value_mender.turn % (REPLICAS - 1)).expect("four peers");
        core.value_mender.turn += 1;
        // The only holder may be there for a short time. While bytes come, asking all would bring each four times.
        let is_stalled = std::mem::replace(&mut core.value_mender.is_stalled, true);
        let is_idle = |other: &u8| is_stalled && core.value_mender.asked[usize::from(*other)].is_none();
        for peer in Vec::from_iter(core.peers().filter(|other| *other == peer || is_idle(other))) {
            ask(core, peer);
        }
    }
    core.value_mender.is_stalled &= !core.value_mender.cases.is_empty();
}

fn ask(core: &mut Core, peer: u8) {
    let (at, id, vector) = (usize::from(peer), core.next_id(), core.vector());
    let has_room = core.disk.takes_updates() && !core.disk.is_behind;
    let ValueMender { cases, asked, next, waits_until, .. } = &mut core.value_mender;
    *waits_until = core.now + PATIENCE;
    let in_turn = cases.range(next[at]..).chain(cases.range(..next[at])).map(|(_, case)| case);
    let puts = Vec::from_iter(
        in_turn.filter(|case| has_room || case.is_awaited).map(|case| case.put).take(AT_A_TIME),
    );
    if puts.is_empty() {
        return;
    }
    // One that is unanswered is repeated, so that a slow answer still counts.
    asked[at].take_if(|asked| asked.vector != vector);
    let Asked { id, puts, .. } = asked[at].get_or_insert(Asked { id, vector, puts });
    let (id, ids) = (*id, puts.iter().map(|put| put.id).collect());
    core.ask_after_flush(peer, id, Request::InspectValues(ids));
}

impl Replica {
    pub(crate) fn mend_values(
        &mut self,
        peer: u8,
        Inspection { values, unreadable, covered, credit }: Inspection,
    ) {
        let (core, at) = (&mut self.core, usize::from(peer));
        let Some(Asked { vector, mut puts, .. }) = core.value_mender.asked[at].take() else { return };
        puts.truncate(covered as usize);
        let taken = values.iter().filter(|value| values::take_copy(core, (*value).clone())).count();
        let theirs = values.into_iter().map(Ok).chain(unreadable.into_iter().map(Err));
        let theirs = BTreeMap::from_iter(theirs.map(|put| (put.summary().id, put)));
        for put in puts {
            let ValueMender { cases, next, .. } = &mut self.core.value_mender;
            next[at] = cases
                .range(key(put)..)
                .map(|(key, _)| *key)
                .find(|next| *next > key(put))
                .unwrap_or_default();
            if let Some(case) = cases.get_mut(&key(put)) {
                case.hear(peer, vector, credit, theirs.get(&put.id));
                self.forget_if_never_saved(put);
            }
        }
        // A peer that has answered well is asked again at once.
        if taken > 0 {
            self.core.value_mender.is_stalled = false;
            ask(&mut self.core, peer);
        }
    }

    /// The stamp of such a put would stop every read. But a vote for it may still be on its way, so the replica first
    /// takes a new life, and hears its peers again.
    fn forget_if_never_saved(&mut self, put: ValueSummary) {
        let (vector, core) = (self.core.vector(), &mut self.core);
        let case = &core.value_mender.cases[&key(put)];
        if !case.three_trusted_lack_it(vector) {
            return;
        }
        if !case.is_own {
            if !case.is_awaited || core.trusted.everything() {
                core.value_mender.cases.remove(&key(put));
            }
        } else if case.is_leaving {
            // This replica may have been one of three that saved the put before it.
            let before = case.before.clone();
            core.commit(Change::ForgetValue(put));
            match before {
                Some(Ok(value)) => core.commit(Change::CopyValue(value)),
                Some(Err(unreadable)) => core.commit(Change::DamagedValue(unreadable.summary())),
                None => {}
            }
        } else if core.trusted.everything() {
            core.value_mender.cases.values_mut().for_each(|case| case.is_leaving |= case.may_be_lone());
            self.doubt(false);
        }
    }
}
