//! What one trusted replica does with each request. `tests/conformance.rs` holds this to the real replica.

use std::cmp::Ordering;

use crate::record::{Choice, Record, Stamp, Tail, Update};
use crate::{Rule, Rules};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Acceptor {
    pub record: Record,
    /// The highest epoch promised.
    pub promised: u8,
}

impl Acceptor {
    fn admit(&mut self, epoch: u8, rules: Rules) -> bool {
        self.promised = self.promised.max(epoch);
        (epoch == self.promised || !rules.hold(Rule::RefuseLowerEpoch))
            && (self.record.ballot == 0 || !rules.hold(Rule::SealStopsUpdates))
    }

    pub fn read(&mut self, epoch: u8, rules: Rules) -> Option<Record> {
        let before = self.promised;
        let admitted = self.admit(epoch, rules);
        if !rules.hold(Rule::ReadRaisesPromise) {
            self.promised = before;
        }
        admitted.then(|| self.record.shown(rules))
    }

    /// Takes the receipt for a saved update.
    pub fn settle(&mut self, saved: Update, rules: Rules) {
        let fits = |tail: &mut Tail| {
            tail.update == saved || (!rules.hold(Rule::SettleByDigest) && tail.update.seq() == saved.seq())
        };
        if let Some(tail) = self.record.tail.take_if(fits) {
            (self.record.saved, self.record.veto) = (tail.update, 0);
        }
    }

    /// Whether it has flushed the veto.
    pub fn veto(&mut self, epoch: u8, tip: Update, rules: Rules) -> bool {
        self.settle(tip, rules);
        let is_admitted = self.admit(epoch, rules) || !rules.hold(Rule::VetoAsAnUpdate);
        let is_taken = is_admitted && self.record.saved == tip;
        if is_taken {
            self.record.merge(&Record { saved: tip, veto: epoch, ..Record::default() });
        }
        is_taken
    }

    /// `Some` is a share, with whether a check made here would pass.
    pub fn accept(&mut self, stamp: Stamp, update: Update, rules: Rules) -> Option<bool> {
        if !self.admit(stamp.epoch(), rules) {
            return None;
        }
        let outranks = |held: Stamp| match rules.hold(Rule::OrderAttempts) {
            true => held >= stamp,
            false => held.epoch() > stamp.epoch(),
        };
        match (update.seq().cmp(&(self.record.saved.seq() + 1)), self.record.tail) {
            (Ordering::Greater, _) => None,
            (Ordering::Less, _) => (self.record.saved == update).then_some(true),
            _ if stamp.epoch() < self.record.veto => None,
            (_, Some(tail))
                if tail.update == update && (tail.stamp == stamp || !rules.hold(Rule::Restamp)) =>
            {
                Some(tail.passes_check())
            }
            (_, Some(tail)) if outranks(tail.stamp) && rules.hold(Rule::RefuseLowerEpoch) => None,
            _ => {
                self.record.tail = Some(Tail::new(stamp, update));
                Some(update.is_valid())
            }
        }
    }

    /// The tail that it tells a look that it accepts, valid or not.
    pub fn accept_tail_again(&mut self, rules: Rules) -> Option<Tail> {
        let tail =
            self.record.tail.filter(|_| self.record.ballot == 0 || !rules.hold(Rule::LookHeedsSeal))?;
        self.promised = self.promised.max(tail.stamp.epoch());
        (tail.stamp.epoch() == self.promised || !rules.hold(Rule::LookHeedsPromise)).then_some(tail)
    }

    /// Checks the tail, and drops it if it is invalid.
    pub fn judge(&mut self) {
        self.record.tail.take_if(|tail| !tail.passes_check());
    }

    pub fn seal(&mut self, ballot: u8, rules: Rules) -> Option<Record> {
        if self.record.ballot > ballot && rules.hold(Rule::RefuseLowerBallot) {
            return None;
        }
        self.record.ballot = self.record.ballot.max(ballot);
        Some(self.record.shown(rules))
    }

    /// Whether it votes.
    pub fn choose(&mut self, ballot: u8, update: Update, rules: Rules) -> bool {
        let votes = self.seal(ballot, rules).is_some();
        if votes {
            self.record.choice = self.record.choice.max(Some(Choice { certified: false, ballot, update }));
        }
        votes
    }

    pub fn copy(&mut self, copy: &Record, rules: Rules) {
        self.record.merge(copy);
        if !rules.hold(Rule::CopyOnlyHigher) && copy.tail.is_some() && copy.saved == self.record.saved {
            self.record.tail = copy.tail;
        }
        if !rules.hold(Rule::TombstoneNeverVotes) && self.record == Record::TOMBSTONE {
            self.record.ballot = 1;
        }
        if !rules.hold(Rule::CopyKeepsSeal) {
            self.record.ballot = copy.ballot;
        }
    }
}
