//! A writer's packets. Half of the updates go to the busiest 1% of the channels, and their signatures are junk.

use std::{collections::VecDeque, sync::Arc};

use bitcoin::Transaction;
use channel::{
    ANCHOR_SAT, ChannelName, ChannelParams, Commitment, CommitmentSignatures, CounterpartyCommitment, Digest,
    Direction, HolderCommitment, Htlc, NodeId, PaymentHash, Point, Revocation, Secret, Side, SideSecrets,
    Signature, Step, Update,
};
use counterparty::Peer;
use quorum::{
    Body, DEFAULT_CLTV_EXPIRY_DELTA, Duties, Fact, FactSet, Head, Message, NodeRequest, Proposal, Request,
    Stamp,
};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use signer::{Signer, Voucher};

const OUTPUTS_PER_FUNDING: usize = 1000;
/// An update's receipt and revocation come this many packets after it.
const PACKETS_IN_FLIGHT: usize = 4;

struct Lane {
    id: ChannelName,
    params: Option<Arc<ChannelParams>>,
    seq: u64,
    digest: Digest,
    htlcs: Vec<Htlc>,
    is_busy: bool,
}

pub struct Traffic {
    pub fundings: Vec<Transaction>,
    signer: Arc<Signer>,
    funding_sat: u64,
    lanes: Vec<Lane>,
    opened: usize,
    in_flight: VecDeque<Vec<usize>>,
    /// Every counterparty has the same secrets.
    theirs: SideSecrets,
    secrets: Vec<(Secret, Point, Voucher)>,
    stamp: Stamp,
    random: SmallRng,
}

impl Traffic {
    pub fn new(signer: Arc<Signer>, channels: usize) -> Self {
        let (mut random, first) = (SmallRng::from_os_rng(), ChannelName::MIN);
        let mut peer = Peer::named(1, first, signer.basepoints(first), true);
        let (mut fundings, mut lanes) = (Vec::new(), Vec::new());
        while lanes.len() < channels {
            let mut funding = peer.funding_tx();
            funding.input[0].previous_output.vout = fundings.len() as u32;
            funding.output = vec![peer.funding_output(); OUTPUTS_PER_FUNDING.min(channels - lanes.len())];
            let txid = funding.compute_txid();
            for vout in 0..funding.output.len() as u32 {
                peer = peer.funded_at(bitcoin::OutPoint { txid, vout });
                let (id, params) = (ChannelName::of_first_node(random.random()), Some(peer.params().clone()));
                lanes.push(Lane {
                    id,
                    params,
                    seq: 0,
                    digest: Digest::NONE,
                    htlcs: Vec::new(),
                    is_busy: false,
                });
            }
            fundings.push(funding);
        }
        Self {
            fundings,
            signer,
            funding_sat: peer.params().funding.value_sat,
            lanes,
            opened: 0,
            in_flight: vec![Vec::new(); PACKETS_IN_FLIGHT].into(),
            theirs: SideSecrets::from_hash(Side::Counterparty, blake3::Hasher::new().finalize_xof()),
            secrets: Vec::new(),
            stamp: Stamp::default(),
            random,
        }
    }

    pub fn packet(&mut self, updates: usize) -> Vec<u8> {
        let places = Vec::from_iter((0..updates).map(|_| self.pick()));
        let mut requests = Vec::from_iter(places.iter().map(|place| self.update(*place)));
        self.in_flight.push_back(places);
        requests.extend(self.in_flight.pop_front().into_iter().flatten().map(|place| self.conclude(place)));
        let head = Head { node: Some(NodeId::FIRST), writer: Some(self.stamp.epoch), ..Head::default() };
        let encode = |request| borsh::to_vec(&Message { id: 0, head, body: Body::Request(request) });
        Vec::from_iter(requests.into_iter().flat_map(encode)).concat()
    }

    fn pick(&mut self) -> usize {
        loop {
            let place = if self.opened < self.lanes.len() {
                self.opened += 1;
                self.opened - 1
            } else {
                let among = self.lanes.len().div_ceil(if self.random.random() { 100 } else { 1 });
                self.random.random_range(0..among)
            };
            if !std::mem::replace(&mut self.lanes[place].is_busy, true) {
                return place;
            }
        }
    }

    fn update(&mut self, place: usize) -> Request {
        let Self { lanes, random, secrets, stamp, .. } = self;
        let (number, lane) = (lanes[place].seq, &mut lanes[place]);
        if number == secrets.len() as u64 {
            let secret = self.theirs.commitment_secret(number);
            secrets.push((secret, self.theirs.commitment_point(number), self.signer.vouch(&secret)));
        }
        let count = random.random_range(0..=2) + random.random_range(0..=2);
        let kept = if count == lane.htlcs.len() { count.saturating_sub(1) } else { count };
        lane.htlcs.drain(..lane.htlcs.len().saturating_sub(kept));
        lane.htlcs.resize_with(count, || Htlc {
            direction: if random.random() { Direction::Offered } else { Direction::Received },
            amount_msat: 20_000_000,
            payment_hash: PaymentHash(random.random()),
            cltv_expiry: 1000,
        });
        let (fee_sat, to_counterparty_sat) = (1000, self.funding_sat / 2);
        let others_sat = fee_sat + 2 * ANCHOR_SAT + lane.htlcs.iter().map(Htlc::amount_sat).sum::<u64>();
        let to_holder_sat = self.funding_sat - to_counterparty_sat - others_sat;
        let commitment =
            Commitment { number, to_holder_sat, to_counterparty_sat, fee_sat, htlcs: lane.htlcs[..].into() };
        let junk = Signature([1; 64]);
        let counterparty_signatures = CommitmentSignatures { commitment: junk, htlcs: vec![junk; count] };
        let step = Step {
            open: lane.params.take(),
            holder: Some(HolderCommitment { commitment: commitment.clone(), counterparty_signatures }.into()),
            counterparty: Some(
                CounterpartyCommitment { commitment, point: secrets[number as usize].1 }.into(),
            ),
            revocation: number
                .checked_sub(2)
                .map(|number| Revocation { number, secret: secrets[number as usize].0 }),
            ..Step::default()
        };
        let update = channel::EncodedUpdate::from(Update {
            channel: lane.id,
            seq: number,
            previous: lane.digest,
            step,
        });
        (lane.seq, lane.digest, stamp.attempt) = (number + 1, update.digest(), stamp.attempt + 1);
        let (expiry_delta, stamp) = (DEFAULT_CLTV_EXPIRY_DELTA, *stamp);
        Request::Node(NodeRequest::Update(
            Proposal { update, expiry_delta, stamp, receipt: None, is_trial: false },
            Duties::default(),
        ))
    }

    fn conclude(&mut self, place: usize) -> Request {
        self.lanes[place].is_busy = false;
        let Lane { id: channel, seq, digest, .. } = self.lanes[place];
        let receipt = self.signer.receipt_for(channel, seq - 1, &digest);
        let Some(number) = seq.checked_sub(2) else {
            return Request::Node(NodeRequest::Settle(vec![(channel, receipt)]));
        };
        let (secret, _, voucher) = self.secrets[number as usize];
        let facts = vec![Fact::Revocation(Revocation { number, secret })];
        Request::Node(NodeRequest::Facts(FactSet {
            channel,
            receipt: Some(receipt),
            facts,
            least_saved: 0,
            voucher: Some(voucher),
        }))
    }
}
