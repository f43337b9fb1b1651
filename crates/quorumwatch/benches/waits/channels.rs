//! The channels that fill the cluster, and those that rows use up.

use bitcoin::OutPoint;
use channel::{ChannelId, Step};
use client::Writer;
use counterparty::Peer;
use rayon::prelude::*;
use simchain::Control;

use crate::{Bench, SAMPLES};

/// A busy channel's, and the most that BOLT 2 allows.
pub const LARGE: [usize; 2] = [400, 966];
const OPENED_TOGETHER: usize = 125;
const EXPIRY: u32 = 5_000;

pub fn fill(bench: &Bench) {
    let writer = bench.writer();
    (0..bench.args.channels).into_par_iter().chunks(OPENED_TOGETHER).for_each(|some| {
        open(bench, &writer, some.len());
    });
}

/// They are funded on the chain, and have no HTLC.
pub fn open(bench: &Bench, writer: &Writer, count: usize) -> Vec<Peer> {
    let keys = Vec::from_iter((0..count).map(|_| writer.new_channel()));
    let keys = Vec::from_iter(keys.into_iter().map(|keys| keys.wait().unwrap()));
    let peers = Vec::from_iter(keys.iter().map(|keys| Peer::new(keys.id.0, keys.id, keys.basepoints, true)));
    let outputs = Vec::from_iter(peers.iter().map(|peer| (funding(peer), peer.funding_output())));
    Control::new(&bench.node.cluster.chain.url).unwrap().fund(&outputs).unwrap();
    let opening =
        peers.iter().zip(&keys).map(|(peer, keys)| writer.open(keys.id, peer.state().step(keys.points[0])));
    Vec::from_iter(opening).into_iter().for_each(|saved| _ = saved.wait().unwrap());
    peers
}

pub fn funding(peer: &Peer) -> OutPoint {
    OutPoint::new(peer.funding_tx().compute_txid(), 0)
}

/// A new channel and its next steps, each with so many HTLCs. The first is to go untimed, as a new writer reads first.
pub fn steps(bench: &Bench, writer: &Writer, htlcs: usize) -> (ChannelId, std::vec::IntoIter<Step>) {
    let mut peer = open(bench, writer, 1).remove(0);
    let points = writer.points(peer.id(), 1, SAMPLES as u32 + 1).wait().unwrap();
    let steps = Vec::from_iter(points.into_iter().map(|point| peer.advance(htlcs, EXPIRY).step(point)));
    (peer.id(), steps.into_iter())
}
