//! The node crashes after each message of a forward, from the first with which the payee could claim it.

use anyhow::{Context, Result};
use channel::{Direction, Preimage, Side};
use quorumwatch_cln::protocol::message;

use crate::{
    channels::{EXPIRY, htlc, offer, peers_secrets},
    lightningd::Node,
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Message {
    SignOffer,
    Fulfil,
    SignRemoval,
    PeersRevocation,
    Validate,
    Revoke,
}
use Message::{Fulfil, PeersRevocation, Revoke, SignOffer, SignRemoval, Validate};

const FORWARD: [Message; 9] =
    [SignOffer, PeersRevocation, Validate, Revoke, Fulfil, SignRemoval, PeersRevocation, Validate, Revoke];

fn play(node: &mut Node, down: u64, preimage: Preimage, next: Message) -> Result<()> {
    match next {
        SignOffer => _ = node.edit(down, |row| (row.add(htlc(Direction::Offered, preimage)), row.advance())),
        SignRemoval => _ = node.edit(down, |row| (row.remove(0, Side::Counterparty), row.advance())),
        _ => {}
    }
    let (row, channeld) = (node.row(down), node.channeld(down));
    let old = row.commitment.number - 1;
    match next {
        SignOffer | SignRemoval => row.sign(&mut channeld.signer).map(drop),
        Fulfil => channeld.peer.tell(message(130, &[&[0; 40], &preimage.0])).map(drop),
        PeersRevocation => {
            let secret = peers_secrets().commitment_secret(old);
            channeld.signer.ask(message(36, &[&old.to_be_bytes(), &secret.0])).map(drop)
        }
        Validate => row.validate(&mut channeld.signer).map(|tx| node.edit(down, |row| row.tx = tx)),
        Revoke => node.revoke(down).map(drop),
    }
}

/// Each time the node comes back, gives the onward channel up, and tries to refund.
pub fn nothing_that_is_paid_onward_is_refunded_or_left_unclaimed(node: &mut Node) -> Result<()> {
    let mut paid = Vec::new();
    node.start()?;
    for count in 1..=FORWARD.len() {
        let (up, down) = (node.open(rand::random())?, node.open(rand::random())?);
        let (played, preimage) = (&FORWARD[..count], Preimage([count as u8; 32]));
        let incoming = node.receive(up, preimage)?;
        node.channeld(down).master.tell(offer(preimage)).context("the forward is declined")?;
        played.iter().try_for_each(|next| play(node, down, preimage, *next))?;
        paid.extend(played.contains(&Fulfil).then_some(preimage));

        node.start()?;
        node.force_close(down, "protocol")?;
        node.connect(up)?;
        node.try_refund(up, incoming).with_context(|| format!("after {played:?}"))?;
    }
    node.kill();
    node.collects(&paid, EXPIRY)
}
