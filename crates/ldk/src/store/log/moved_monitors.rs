//! The monitors that a trial has taken further than the other history has.

use std::collections::{HashMap, HashSet};

use lightning::util::persist::{
    CHANNEL_MONITOR_PERSISTENCE_PRIMARY_NAMESPACE as MONITORS,
    CHANNEL_MONITOR_UPDATE_PERSISTENCE_PRIMARY_NAMESPACE as UPDATES,
    MONITOR_UPDATING_PERSISTER_PREPEND_SENTINEL,
};

use super::{Log, Op};
use crate::store::keys;

/// By their names.
pub(super) struct MovedMonitors(HashSet<String>);

/// What a trial has written of one.
#[derive(Default)]
struct Written {
    is_whole: bool,
    first_put: Option<u64>,
    /// An update that a whole monitor has replaced in the same commit shows only as a removal.
    last: Option<u64>,
}

/// A monitor's name, with the id if the key is of an update.
fn parse(key: &str) -> Option<(&str, Option<u64>)> {
    let (primary, rest) = key.split_once('/')?;
    match (primary, rest.split_once('/')?) {
        (MONITORS, ("", name)) => Some((name, None)),
        (UPDATES, (name, id)) => Some((name, Some(id.parse().ok()?))),
        _ => None,
    }
}

/// `None` if the log lacks that monitor.
fn last_update(log: &Log, name: &str) -> Option<u64> {
    let whole = log.get(&keys::join(MONITORS, "", name))?;
    let whole = whole.strip_prefix(MONITOR_UPDATING_PERSISTER_PREPEND_SENTINEL).unwrap_or(&whole);
    // It follows two versions.
    let own = whole.get(2..)?.first_chunk().copied().map(u64::from_be_bytes);
    log.keys_under(&keys::join(UPDATES, name, "")).filter_map(|id| id.parse().ok()).chain(own).max()
}

impl MovedMonitors {
    pub fn by(trial: &[Op], other: &Log) -> Self {
        let mut all = HashMap::<_, Written>::new();
        for (op, (name, id)) in trial.iter().filter_map(|op| Some((op, parse(op.key())?))) {
            let (written, is_put) = (all.entry(name).or_default(), !matches!(op, Op::Remove(_)));
            written.is_whole |= is_put && id.is_none();
            written.first_put = written.first_put.or(id.filter(|_| is_put));
            written.last = written.last.max(id);
        }
        // Updates alone fit only the monitor that they were made for.
        let is_ahead = |name, written: &Written| match last_update(other, name) {
            None => written.is_whole,
            last if written.is_whole => written.last > last,
            last => written.first_put.and_then(|first| first.checked_sub(1)) == last,
        };
        Self(all.iter().filter(|(name, it)| is_ahead(name, it)).map(|(name, _)| (*name).to_owned()).collect())
    }

    pub fn contains(&self, key: &str) -> bool {
        parse(key).is_some_and(|(name, _)| self.0.contains(name))
    }
}

#[cfg(test)]
mod tests {
    use super::{super::Change, *};

    #[test]
    fn a_monitor_is_taken_only_if_it_is_further_and_no_update_lands_on_anothers() {
        let (whole, update) =
            (keys::join(MONITORS, "", "m"), |id: u64| keys::join(UPDATES, "m", &id.to_string()));
        let mut other = Log::load(Vec::new(), 1).unwrap();
        let put = |key| Op::Put(key, Default::default());
        assert!(MovedMonitors::by(&[put(whole.clone())], &other).contains(&whole));
        let at_four = [MONITOR_UPDATING_PERSISTER_PREPEND_SENTINEL, &[1, 1], &4u64.to_be_bytes()].concat();
        other.append(vec![
            Change::Put(whole.clone(), at_four.into()),
            Change::Put(update(5), Default::default()),
        ]);
        let trials = [
            (vec![put(update(6))], true),
            (vec![put(update(5)), put(update(6))], false),
            (vec![put(whole.clone()), Op::Remove(update(5))], false),
            (vec![put(update(5)), put(whole.clone()), Op::Remove(update(6))], true),
        ];
        for (place, (ops, is_taken)) in trials.into_iter().enumerate() {
            assert_eq!(MovedMonitors::by(&ops, &other).contains(&update(6)), is_taken, "{place}");
        }
    }
}
