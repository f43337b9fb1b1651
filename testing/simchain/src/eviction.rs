//! How transactions leave a mempool without being replaced.

use bitcoin::{FeeRate, Txid};

use crate::cluster::{Bid, chunks, clusters};
use crate::ledger::Mined;
use crate::mempool::Mempool;
use crate::replacement::RELAY_RATE;

/// What a block leaves of a risen floor, in thousandths, when the mempool is over half full, over a quarter
/// full, or emptier. Core halves it in 12, 6 and 3 hours.
const FLOOR_DECAY: [u64; 3] = [990, 981, 962];

impl Mempool {
    /// Drops what a new block at `height` confirms, what conflicts with that, and what has waited too long.
    pub fn follow_block(&mut self, height: u32, transactions: &[Mined]) {
        for Mined { candidate, .. } in transactions {
            self.remove(candidate.txid);
            self.evict(Vec::from_iter(candidate.inputs().filter_map(|input| self.spender(input))));
        }
        let Some(settings) = self.settings else { return };
        let expired = self.entries().filter(|entry| height.saturating_sub(entry.height) >= settings.expiry);
        self.evict(expired.map(|entry| entry.candidate.txid).collect());

        let limit = self.weight_limit();
        let emptiness = [2, 4].iter().filter(|part| self.weight < limit / **part).count();
        let decayed = self.risen_floor.to_sat_per_kwu() * FLOOR_DECAY[emptiness] / 1000;
        self.risen_floor = FeeRate::from_sat_per_kwu(decayed);
    }

    /// Evicts what pays least until the rest fits, and raises the floor above it.
    pub fn trim(&mut self) {
        if self.weight <= self.weight_limit() {
            return;
        }
        for (bid, txids) in self.worst_first() {
            self.evict(txids);
            let above = (bid.fee * 1000 / bid.weight) as u64 + RELAY_RATE.to_sat_per_kwu();
            self.risen_floor = self.risen_floor.max(FeeRate::from_sat_per_kwu(above));
            if self.weight <= self.weight_limit() {
                break;
            }
        }
    }

    /// Other people's traffic has pushed out all that pays under `floor`.
    pub fn evict_under(&mut self, floor: FeeRate) {
        let cheap =
            self.worst_first().into_iter().take_while(|(bid, _)| bid.compare_rate(floor.into()).is_lt());
        self.evict(cheap.flat_map(|(_, txids)| txids).collect());
    }

    fn weight_limit(&self) -> u64 {
        self.settings.and_then(|settings| settings.mempool_vb).map_or(u64::MAX, |vb| vb.saturating_mul(4))
    }

    /// Every chunk, in the reverse of the order in which a miner would take them.
    fn worst_first(&self) -> Vec<(Bid, Vec<Txid>)> {
        let mut all = Vec::new();
        for chunk in clusters(self.entries()).iter().flat_map(|cluster| chunks(cluster)) {
            all.push((chunk.bid, chunk.entries.iter().map(|entry| entry.candidate.txid).collect()));
        }
        all.sort_by(|(a, _), (b, _)| b.compare_rate(*a));
        all.reverse();
        all
    }

    fn evict(&mut self, txids: Vec<Txid>) {
        for txid in self.with_descendants(txids) {
            self.remove(txid);
        }
    }
}
