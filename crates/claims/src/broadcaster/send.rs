//! Signing and broadcasting claims.

use std::sync::Arc;

use bitcoin::{FeeRate, OutPoint};
use bitcoind::{Error, Rejection, RejectionKind};
use signer::Signer;
use signer::onchain::{ClaimError, Payment};

use crate::node::Node;
use crate::resolver::claim::{Claim, Recipe};
use crate::tracker::identify::is_only_promised;

/// A claim with its fee settled, cleared by a majority round.
#[derive(Clone, Debug)]
pub(crate) struct Order {
    pub claim: Arc<Claim>,
    pub payment: Payment,
    /// The bid that the fee answers.
    pub rate: FeeRate,
    /// The coins that are believed free. If another replica has just used one, nothing is sent.
    pub new_coins: Vec<OutPoint>,
}

#[derive(Debug)]
pub(crate) enum Verdict {
    Accepted,
    CoinsTaken(Vec<OutPoint>),
    /// The funding output of a commitment is neither in the mempool nor unspent on the chain, or is not the channel's.
    NoFunding,
    Rejected(Rejection),
    Unsignable(ClaimError),
}

pub(crate) fn send(node: &dyn Node, signer: &Signer, orders: &[Order]) -> Result<Vec<Verdict>, Error> {
    let coins: Vec<_> = orders.iter().flat_map(|order| &order.new_coins).copied().collect();
    let mut in_use = node.mempool_spenders(&coins)?.into_iter();
    let (mut verdicts, mut packages, mut places) = (Vec::new(), Vec::new(), Vec::new());
    for order in orders {
        let flagged = order.new_coins.iter().zip(&mut in_use);
        let taken: Vec<_> = flagged.filter_map(|(coin, in_use)| in_use.map(|_| *coin)).collect();
        if !taken.is_empty() {
            verdicts.push(Verdict::CoinsTaken(taken));
            continue;
        }
        match order.claim.sign(signer, &order.payment) {
            Ok(package) => {
                packages.push(package);
                places.push(verdicts.len());
                verdicts.push(Verdict::Accepted);
            }
            Err(error) => verdicts.push(Verdict::Unsignable(error)),
        }
    }
    for ((place, package), outcome) in places.into_iter().zip(&packages).zip(node.broadcast(&packages)?) {
        if let Err(rejection) = outcome {
            let lacks_funding = rejection.txid == package[0].compute_txid()
                && match (&orders[place].claim.recipe, rejection.kind()) {
                    (Recipe::Commitment { .. }, RejectionKind::MissingInputs) => true,
                    (Recipe::Commitment { state, .. }, RejectionKind::Invalid) => is_only_promised(state),
                    _ => false,
                };
            verdicts[place] = if lacks_funding { Verdict::NoFunding } else { Verdict::Rejected(rejection) };
        }
    }
    Ok(verdicts)
}
