//! etcd renews every lease when it elects a leader, however long it was down. So a lease proves no life, and a key
//! counts only while it is seen to change.

use std::{collections::BTreeMap, time::Duration};

use etcdrs::Revision;

/// Several of the slowest writer's turns.
pub(crate) const CHANGES_WITHIN: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Beats {
    last_look: Duration,
    watched_since: Duration,
    /// By key, its revision, and the last look before it changed.
    keys: BTreeMap<String, (Revision, Option<Duration>)>,
}

impl Beats {
    /// `now` is a monotonic time.
    pub fn look(&mut self, now: Duration, revisions: &BTreeMap<String, Revision>) {
        // A change that an outage has hidden may be as old as the outage.
        if self.keys.is_empty() || now >= self.last_look + CHANGES_WITHIN {
            (self.keys, self.watched_since) = (BTreeMap::new(), now);
        }
        let seen = revisions.iter().map(|(key, revision)| {
            let changed_after = self.keys.get(key).and_then(|(earlier, changed_after)| {
                if earlier == revision { *changed_after } else { Some(self.last_look) }
            });
            (key.clone(), (*revision, changed_after))
        });
        (self.keys, self.last_look) = (seen.collect(), now);
    }

    pub fn is_live(&self, key: &str) -> bool {
        let changed_after = self.keys.get(key).and_then(|(_, changed_after)| *changed_after);
        changed_after.is_some_and(|then| self.last_look < then + CHANGES_WITHIN)
    }

    /// Whether it is too early to call that key's writer dead.
    pub fn awaits(&self, key: &str) -> bool {
        self.keys.contains_key(key)
            && !self.is_live(key)
            && self.last_look < self.watched_since + CHANGES_WITHIN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the key is live, and whether it is awaited, after those looks at those seconds.
    fn after(looks: &[(u64, i64)]) -> (bool, bool) {
        let mut beats = Beats::default();
        for (second, revision) in looks {
            let revisions = [("key".to_owned(), Revision::new(*revision).unwrap())];
            beats.look(Duration::from_secs(*second), &revisions.into());
        }
        (beats.is_live("key"), beats.awaits("key"))
    }

    #[test]
    fn a_key_is_live_only_while_it_changes() {
        assert_eq!(after(&[(0, 7), (1, 7)]), (false, true));
        assert_eq!(after(&[(0, 7), (2, 7), (4, 7)]), (false, false));
        assert_eq!(after(&[(0, 7), (1, 8), (3, 8)]), (true, false));
        assert_eq!(after(&[(0, 7), (1, 8), (3, 8), (5, 8)]), (false, false));
    }

    #[test]
    fn a_change_from_before_an_outage_proves_nothing() {
        assert_eq!(after(&[(0, 7), (1, 8), (60, 9)]), (false, true));
        assert_eq!(after(&[(0, 7), (1, 8), (60, 9), (61, 10)]), (true, false));
    }
}
