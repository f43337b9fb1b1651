//! Making one history of two, if one of them is a trial. The node's own keys count in both. If the trial has acted on
//! a channel, so do its preimages and the monitors that it has moved, and the result is fit only for a recovery.

use std::collections::BTreeSet;

use super::{Change, Entry, Log, Op, moved_monitors::MovedMonitors};
use crate::store::{
    eras::{self, Eras},
    keys,
    pages::{Found, Name, Page, Space},
};

impl Log {
    /// The other history with the writes of the trial that `mark` is of, if it is of one and nothing else is amiss.
    pub(super) fn with_graft(
        mark: &Page,
        has_acted: bool,
        all: &[Page],
        found: &Found,
        space: impl Fn() -> Space,
    ) -> Option<Self> {
        let (epochs, ops) = trial_up_to(eras::marked(&mark.1)?, found.clone())?;
        if ops.iter().any(is_act) != has_acted {
            return None;
        }
        let mut others = found.clone();
        let mut trial = others.split_off(&epochs);
        let mut log = Self::newest_whole(&others, space).ok()?;
        log.eras.grafted.extend(epochs);
        log.eras.absorb(std::slice::from_ref(mark), None);
        let mut log = log.beside(all).ok().filter(|log| !log.is_forked && !log.entries.is_empty())?;
        log.is_forked = has_acted;
        let moved = MovedMonitors::by(&ops, &log);
        for op in ops {
            let key = op.key();
            let is_kept =
                !keys::is_of_channels(key) || has_acted && (moved.contains(key) || is_preimage(&op));
            // Nothing shows whether the other history is as new as that proof.
            log.is_forked |= keys::is_proof(key);
            let change = match op {
                _ if !is_kept => continue,
                Op::Put(key, bytes) => Change::Put(key, bytes),
                Op::PutLarge(key, name) => {
                    trial.take(name).map(|(blob, bytes)| Change::PutLarge(key, bytes, blob)).ok()?
                }
                Op::Remove(key) => Change::Remove(key),
                Op::Patch(..) => return None,
            };
            let op = log.make(change);
            log.unwritten.extend(op);
        }
        log.obsolete.extend(trial.rest());
        Some(log)
    }
}

/// Its writers' epochs, and what they wrote in order.
fn trial_up_to(last: Name, mut found: Found) -> Option<(BTreeSet<u64>, Vec<Op>)> {
    let (mut name, mut epochs, mut newest_first) = (last, BTreeSet::new(), Vec::new());
    let eras = loop {
        let (.., entry) = found.unpack::<Entry>(name).ok()?;
        epochs.insert(name.epoch);
        name = entry.previous?;
        let eras = eras_in(&entry);
        newest_first.push(entry.ops);
        if let Some(eras) = eras {
            break eras;
        }
    };
    // The entry that ended it, or first acted, may have had no mark yet.
    let mut unmarked = found.split_off(&epochs);
    let later = Vec::from_iter(unmarked.entries());
    let is_plain = |name| {
        unmarked
            .unpack::<Entry>(name)
            .is_ok_and(|(.., entry)| eras_in(&entry).is_none() && !entry.ops.iter().any(is_act))
    };
    let is_trial = eras.is_on_trial && !epochs.contains(&name.epoch) && later.into_iter().all(is_plain);
    is_trial.then(|| (epochs, newest_first.into_iter().rev().flatten().collect()))
}

fn is_act(op: &Op) -> bool {
    **op.key() == *keys::ACTED
}

fn is_preimage(op: &Op) -> bool {
    matches!(op, Op::Put(key, _) if key.starts_with(crate::PREIMAGE_NAMESPACE))
}

fn eras_in(entry: &Entry) -> Option<Eras> {
    entry.ops.iter().find_map(|op| match op {
        Op::Put(key, bytes) if **key == *keys::ERAS => borsh::from_slice(bytes).ok(),
        _ => None,
    })
}
