//! Finding the fee coins without a scan, which takes minutes and which a Bitcoin node runs for one replica at a time.
//!
//! A hint is a list of outputs, from this replica's last run or from a peer. Only the node's word on each makes it a
//! coin, so no hint can add to the wallet. The scan goes on all the same, and finds whatever the hints left out.
//! A list also names coins that were spent lately, since a reorg may bring those back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bitcoin::{OutPoint, Script};
use bitcoind::{Coin, Error};
use quorum::Time;

use crate::Command;
use crate::broadcaster::shared::Spent;
use crate::engine::Engine;
use crate::gossip::Gossip;
use crate::node::Node;
use crate::task::Work;
use crate::tracker::deadlines::AFTER_REORG;

/// The largest coins, which make a message of 600 KB.
const MOST_COINS: usize = 16_384;
const CHECKED_IN_A_CALL: usize = 512;
/// A scan of a test chain has ended by then, and one that must wait has yet to raise its alarm.
const PEERS_ASKED_AFTER: Duration = Duration::from_millis(200);
/// Before anything is tried again.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct CoinHints {
    unchecked: BTreeSet<OutPoint>,
    /// Those that the node knew as no coin, with the height then.
    spent: BTreeMap<OutPoint, u32>,
    is_checking: bool,
    check_not_before: Time,
    peers: Asking,
}

#[derive(Clone, Copy, Default)]
enum Asking {
    #[default]
    NotYet,
    At(Time),
    Answered,
}

/// Those outputs that are unspent coins of the wallet.
pub(crate) fn check(node: &dyn Node, fee_script: &Script, hint: &[OutPoint]) -> Result<Vec<Coin>, Error> {
    let (tip, mut coins) = (node.tip()?, Vec::new());
    for some in hint.chunks(CHECKED_IN_A_CALL) {
        for (&OutPoint { txid, vout }, found) in some.iter().zip(node.unspent_outputs(some)?) {
            coins.extend(found.filter(|found| found.output.script_pubkey == *fee_script).map(|found| Coin {
                txid,
                vout,
                script: found.output.script_pubkey,
                value: found.output.value,
                height: (tip.height + 1).saturating_sub(found.confirmations),
                coinbase: found.coinbase,
            }));
        }
    }
    // The heights were counted from it.
    if node.tip()? == tip { Ok(coins) } else { Err(Error::Changed) }
}

impl Engine {
    /// For the next run's [`Engine::take_coin_hint`]. `None` while the wallet is unknown.
    pub fn coin_hint(&self) -> Option<Vec<u8>> {
        self.largest_coins().map(|coins| borsh::to_vec(&coins).expect("encoding to memory cannot fail"))
    }

    /// Any bytes are safe.
    pub fn take_coin_hint(&mut self, bytes: &[u8]) {
        self.add_hint(&borsh::from_slice::<Vec<Spent>>(bytes).unwrap_or_default());
    }

    fn largest_coins(&self) -> Option<Vec<Spent>> {
        let mut coins = Vec::from_iter(self.wallet.is_usable().then(|| self.wallet.unspent())?);
        coins.sort_unstable();
        let since = self.tracker.height().saturating_sub(AFTER_REORG);
        let hinted =
            self.coin_hints.spent.iter().filter(|(_, height)| **height > since).map(|(coin, _)| *coin);
        let all =
            coins.iter().rev().map(|coin| coin.outpoint).chain(self.wallet.spent_above(since)).chain(hinted);
        Some(all.take(MOST_COINS).map(|coin| (&coin).into()).collect())
    }

    fn add_hint(&mut self, hint: &[Spent]) {
        self.coin_hints.unchecked.extend(hint.iter().take(MOST_COINS).map(OutPoint::from));
    }

    /// A list from a lower block could lack coins that the asker will never see made.
    pub(crate) fn tell_coins(&mut self, peer: u8, its_height: u32) {
        if self.tracker.height() >= its_height
            && let Some(coins) = self.largest_coins()
        {
            self.command(Command::TellOne(peer, Gossip::Coins(coins).encode()));
        }
    }

    pub(crate) fn hear_coins(&mut self, coins: &[Spent]) {
        if self.wallet.wants_scan() {
            self.add_hint(coins);
            self.coin_hints.peers = Asking::Answered;
        }
    }

    pub(super) fn follow_coin_hints(&mut self, era: u64) {
        let (hints, now) = (&mut self.coin_hints, self.now);
        if !self.wallet.wants_scan() {
            let unneeded = std::mem::take(&mut hints.unchecked).into_iter();
            hints.spent.extend(
                unneeded
                    .filter(|coin| self.wallet.value_of(*coin).is_none())
                    .map(|coin| (coin, self.tracker.height())),
            );
            return hints.peers = Asking::NotYet;
        }
        let is_time_to_ask = matches!(hints.peers, Asking::At(at) if at <= now);
        match hints.peers {
            Asking::NotYet => hints.peers = Asking::At(now + PEERS_ASKED_AFTER),
            _ if is_time_to_ask => hints.peers = Asking::At(now + PAUSE),
            _ => {}
        }
        if !hints.is_checking && !hints.unchecked.is_empty() && now >= hints.check_not_before {
            hints.is_checking = true;
            let unchecked = std::mem::take(&mut hints.unchecked).into_iter();
            let hint = unchecked.filter(|coin| self.wallet.value_of(*coin).is_none()).collect();
            self.start(Work::CheckHint { era, hint });
        }
        if is_time_to_ask {
            self.tell(&Gossip::WantCoins { height: self.tracker.height() });
        }
    }

    /// After a reorg, which may undo a spend from before the start.
    pub(super) fn check_spent_coins_again(&mut self) {
        self.coin_hints.unchecked.extend(std::mem::take(&mut self.coin_hints.spent).into_keys());
    }

    /// For when the chain is no longer known to be the one that they were found on.
    pub(super) fn turn_wallet_into_hint(&mut self) {
        let wallet = std::mem::take(&mut self.wallet);
        self.coin_hints
            .unchecked
            .extend(wallet.unspent().map(|coin| coin.outpoint).chain(wallet.spent_above(0)));
    }

    /// Blocks have gone by unread, so the peers may know of coins that they have not named.
    pub(super) fn ask_for_coins_again(&mut self) {
        self.coin_hints.peers = Asking::NotYet;
    }

    pub(crate) fn hint_checked(&mut self, era: u64, hint: Vec<OutPoint>, coins: Result<Vec<Coin>, Error>) {
        let (hints, height) = (&mut self.coin_hints, self.tracker.height());
        hints.is_checking = false;
        match coins {
            Ok(mut coins) if era == self.tracker.follower.era => {
                // Later ones come with their blocks, if those last.
                coins.retain(|coin| coin.height <= height);
                self.wallet
                    .add_hinted(&coins, height)
                    .into_iter()
                    .for_each(|coin| self.tracker.ask(coin, None));
                let spent = hint.into_iter().filter(|coin| self.wallet.value_of(*coin).is_none());
                hints.spent.retain(|_, then| *then + AFTER_REORG > height);
                hints.spent.extend(spent.map(|coin| (coin, height)));
            }
            _ => {
                hints.unchecked.extend(hint);
                hints.check_not_before = self.now + PAUSE;
            }
        }
    }
}
