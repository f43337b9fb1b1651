//! The signed commitments that a counterparty keeps, so as to publish one later.

use std::collections::VecDeque;

use bitcoin::Txid;

pub struct Holdings<T> {
    /// Every commitment from number `first` to the newest.
    held: VecDeque<T>,
    first: u64,
    /// How many revoked ones to keep.
    reach: u64,
    /// The cluster has saved the revocations of all numbers below this.
    revoked: u64,
    /// Published before their revocation was saved, with the time of the event.
    in_good_faith: Vec<(u64, Txid, f64)>,
}

impl<T> Holdings<T> {
    pub fn new(reach: u64) -> Self {
        Self { held: VecDeque::new(), first: 0, reach, revoked: 0, in_good_faith: Vec::new() }
    }

    pub fn add_next(&mut self, commitment: T) {
        self.held.push_back(commitment);
    }

    /// The commitment revoked `back` states ago, or the oldest. With `back` 0 or none revoked, the newest.
    pub fn pick(&self, back: u64) -> Option<&T> {
        if back == 0 || self.revoked == 0 {
            return self.held.back();
        }
        self.held.get((self.revoked.saturating_sub(back) - self.first) as usize)
    }

    /// Notes a publication, and returns whether it is a cheat.
    pub fn published(&mut self, number: u64, txid: Txid, t: f64) -> bool {
        if number >= self.revoked {
            self.in_good_faith.push((number, txid, t));
        }
        number < self.revoked
    }

    /// Notes that a revocation is saved, and returns the publications that this turns into cheats.
    pub fn revocation_saved(&mut self, number: u64) -> Vec<(Txid, f64)> {
        self.revoked = self.revoked.max(number + 1);
        while self.revoked - self.first > self.reach {
            self.held.pop_front();
            self.first += 1;
        }
        let cheats = self.in_good_faith.extract_if(.., |(number, ..)| *number < self.revoked);
        cheats.map(|(_, txid, t)| (txid, t)).collect()
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;

    use super::*;

    fn holding(reach: u64, newest: u64) -> Holdings<u64> {
        let mut holdings = Holdings::new(reach);
        (0..=newest).for_each(|number| holdings.add_next(number));
        holdings
    }

    #[test]
    fn back_counts_from_the_newest_saved_revocation() {
        let mut holdings = holding(100, 9);
        assert_eq!(holdings.pick(1), Some(&9), "with none revoked, a cheat is a remote close");
        holdings.revocation_saved(7);
        holdings.revocation_saved(3);
        assert_eq!([0, 1, 2, 8, 100].map(|back| *holdings.pick(back).unwrap()), [9, 7, 6, 0, 0]);
    }

    #[test]
    fn only_what_is_within_reach_is_kept() {
        let mut holdings = holding(2, 9);
        holdings.revocation_saved(8);
        assert_eq!(holdings.held, [7, 8, 9]);
        assert_eq!(holdings.pick(2), Some(&7));
    }

    #[test]
    fn a_publication_turns_into_a_cheat_once() {
        let (mut holdings, txid) = (holding(0, 5), Txid::all_zeros());
        assert!(!holdings.published(4, txid, 1.0));
        assert_eq!(holdings.revocation_saved(3), []);
        assert_eq!(holdings.revocation_saved(4), [(txid, 1.0)]);
        assert_eq!(holdings.revocation_saved(4), []);
        assert!(holdings.published(4, txid, 2.0));
    }
}
