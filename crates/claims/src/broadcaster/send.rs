//! Signing and broadcasting claims.

use std::sync::Arc;

use bitcoin::{OutPoint, Transaction};
use bitcoind::{Error, Rejection, RejectionKind};
use signer::Signer;
use signer::onchain::{ClaimError, Payment};

use crate::broadcaster::draft::Draft;
use crate::broadcaster::mempool_watch::Probe;
use crate::node::Node;
use crate::resolver::claim::{Claim, Recipe};
use crate::tracker::identify::is_only_promised;

/// A claim with its fee settled, cleared by a majority round.
#[derive(Clone, Debug)]
pub(crate) struct Order {
    pub(super) claim: Arc<Claim>,
    pub(super) draft: Draft,
    pub(super) payment: Payment,
    /// The coins that are believed free, each with the idle transaction that spends it. If another replica has just
    /// used one, nothing is sent.
    pub(super) new_coins: Vec<Probe>,
}

#[derive(Debug)]
pub(crate) enum Verdict {
    /// The probe holds for as long as the mempool keeps it.
    Accepted(Probe),
    /// The node took it, and its mempool is as it was. Core's `-privatebroadcast` waits to hear of it from the network.
    Queued,
    CoinsTaken(Vec<OutPoint>),
    /// Their commitment has left the mempool, so a child would pay for nothing.
    ParentGone,
    /// The funding output of a commitment is neither in the mempool nor unspent on the chain, or is not the channel's.
    NoFunding,
    Rejected(Rejection),
    Unsignable(ClaimError),
}

impl Order {
    /// Their commitment is never sent along with its child: it may be a revoked one.
    fn sign(&self, signer: &Signer) -> Result<Vec<Transaction>, ClaimError> {
        match (&self.claim.recipe, self.draft.their_anchor) {
            (Recipe::Commitment { state, .. }, Some(anchor)) => {
                Ok(vec![signer.sign_anchor_child(state, anchor, &self.payment)?])
            }
            _ => self.claim.sign(signer, &self.payment),
        }
    }

    /// What must still be so when it is sent.
    fn premises(&self) -> impl Iterator<Item = Probe> {
        let outpoint = self.claim.outpoints[0];
        let parent = self.draft.their_anchor.map(|anchor| Probe { outpoint, spender: Some(anchor.txid) });
        self.new_coins.iter().copied().chain(parent)
    }

    fn lacks_funding(&self, package: &[Transaction], rejection: &Rejection) -> bool {
        let Recipe::Commitment { state, .. } = &self.claim.recipe else { return false };
        self.draft.their_anchor.is_none()
            && rejection.txid == package[0].compute_txid()
            && match rejection.kind() {
                RejectionKind::MissingInputs => true,
                RejectionKind::Invalid => is_only_promised(state),
                _ => false,
            }
    }
}

pub(crate) fn send(node: &dyn Node, signer: &Signer, orders: &[Order]) -> Result<Vec<Verdict>, Error> {
    let outpoints: Vec<_> = orders.iter().flat_map(Order::premises).map(|probe| probe.outpoint).collect();
    let mut spenders = node.mempool_spenders(&outpoints)?.into_iter();
    let (mut verdicts, mut packages, mut places) = (Vec::new(), Vec::new(), Vec::new());
    for order in orders {
        let broken = order.premises().zip(&mut spenders).filter(|(probe, spender)| {
            probe.spender != *spender && (spender.is_some() || probe.outpoint == order.claim.outpoints[0])
        });
        let broken: Vec<_> = broken.map(|(probe, _)| probe.outpoint).collect();
        let verdict = if broken.contains(&order.claim.outpoints[0]) {
            Verdict::ParentGone
        } else if !broken.is_empty() {
            Verdict::CoinsTaken(broken)
        } else {
            match order.sign(signer) {
                Ok(package) => {
                    let last = &package[package.len() - 1];
                    let probe =
                        Probe { outpoint: last.input[0].previous_output, spender: Some(last.compute_txid()) };
                    packages.push(package);
                    places.push(verdicts.len());
                    Verdict::Accepted(probe)
                }
                Err(error) => Verdict::Unsignable(error),
            }
        };
        verdicts.push(verdict);
    }
    for ((place, package), outcome) in places.into_iter().zip(&packages).zip(node.broadcast(&packages)?) {
        if let Err(rejection) = outcome {
            let lacks_funding = orders[place].lacks_funding(package, &rejection);
            verdicts[place] = if lacks_funding { Verdict::NoFunding } else { Verdict::Rejected(rejection) };
        }
    }
    find_queued(node, orders, &mut verdicts);
    Ok(verdicts)
}

/// If the node will not say, what it accepted is taken to be in its mempool.
fn find_queued(node: &dyn Node, orders: &[Order], verdicts: &mut [Verdict]) {
    let accepted = orders.iter().zip(verdicts).filter_map(|(order, verdict)| match *verdict {
        Verdict::Accepted(sent) => Some((order, verdict, sent)),
        _ => None,
    });
    let accepted: Vec<_> = accepted.collect();
    let outpoints: Vec<_> = accepted.iter().map(|(.., sent)| sent.outpoint).collect();
    let spenders =
        if outpoints.is_empty() { Vec::new() } else { node.mempool_spenders(&outpoints).unwrap_or_default() };
    for ((order, verdict, sent), spender) in accepted.into_iter().zip(spenders) {
        let found = Probe { spender, ..sent };
        if found != sent && (spender.is_none() || order.draft.watch.probes.contains(&found)) {
            *verdict = Verdict::Queued;
        }
    }
}
