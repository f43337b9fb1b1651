//! The wallet's coins, with a list of the unspent ones. Even an idle replica goes through that forty times a second.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::Deref;

use bitcoin::OutPoint;
use signer::onchain::FeeCoin;

use super::{Coin, State};

#[derive(Default)]
pub(super) struct Coins {
    all: BTreeMap<OutPoint, Coin>,
    unspent: OnceCell<Vec<FeeCoin>>,
}

impl Coins {
    pub fn change(&mut self) -> &mut BTreeMap<OutPoint, Coin> {
        self.unspent.take();
        &mut self.all
    }

    pub fn unspent(&self) -> &[FeeCoin] {
        self.unspent.get_or_init(|| {
            let unspent = self.all.iter().filter(|(_, coin)| coin.state == State::Unspent);
            unspent.map(|(outpoint, coin)| FeeCoin { value: coin.value, outpoint: *outpoint }).collect()
        })
    }
}

impl Deref for Coins {
    type Target = BTreeMap<OutPoint, Coin>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}
