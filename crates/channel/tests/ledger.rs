//! The ledger against a model of BOLT 2 that knows whose money is in each fee.

use std::{collections::VecDeque, sync::Arc};

use bitcoin::secp256k1::{Secp256k1, SecretKey};
use quorumwatch_channel::*;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const SEEDS: u64 = 3_000;
const MOVES: usize = 400;
const FUNDING_SAT: u64 = 10_000_000;
const OUR_START_MSAT: u64 = 3_000_000_000;
/// The ledger leaves out the fraction of a satoshi that each step and each HTLC may lose to rounding.
const ROUNDING_SAT: u64 = 100;

#[derive(Clone, Copy, Debug)]
enum Change {
    Add(Htlc),
    Settle(Htlc),
    Fail(Htlc),
    Rate(u64),
}

/// How many of the holder's changes a commitment has, and of the counterparty's.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Reach {
    ours: usize,
    theirs: usize,
}

#[derive(Clone, Copy)]
enum Message {
    Signed(Reach),
    Revoked,
}

#[derive(Clone, Copy, Debug)]
struct Scene {
    we_fund: bool,
    our_dust_sat: u64,
    their_dust_sat: u64,
    /// The least HTLC that each side adds.
    least_offered_sat: u64,
    least_received_sat: u64,
    has_twins: bool,
    has_restarts: bool,
    /// The node may fail an HTLC whose twin it has settled.
    fails_paid_twins: bool,
}

/// A commitment, and what only the model knows of it.
struct Truth {
    commitment: Commitment,
    pending: Vec<Htlc>,
    ours_in_fee_sat: u64,
}

struct Model {
    scene: Scene,
    dice: ChaCha8Rng,
    ours: Vec<Change>,
    theirs: Vec<Change>,
    holder: Reach,
    counterparty: Reach,
    /// What the peer has acknowledged of the holder's changes, and its messages on their way.
    acknowledged: usize,
    from_peer: VecDeque<Message>,
    owes_revocation: bool,
    awaits_revocation: bool,
    preimages: Vec<PaymentHash>,
    ledger: Ledger,
    /// What a majority holds, and a lower mark that has reached only a minority.
    mark: Option<FeeMark>,
    stray_mark: Option<FeeMark>,
    state: ChannelState,
}

enum Ending {
    Open,
    /// The ledger has refused a commitment that cannot be taken back, with this much of the holder's in its fee.
    Closed {
        ours_in_fee_sat: u64,
    },
}

fn limits() -> Limits {
    Limits { max_feerate_sat_vb: 0, max_dust_sat: 30_000, ..Limits::default() }
}

fn limit_sat() -> u64 {
    limits().fee_limit_sat(FUNDING_SAT, 0)
}

fn point() -> Point {
    Point(SecretKey::from_slice(&[1; 32]).unwrap().public_key(&Secp256k1::signing_only()).serialize())
}

fn step(side: Side, commitment: Commitment, point: Point) -> Step {
    match side {
        Side::Holder => {
            let counterparty_signatures =
                CommitmentSignatures { commitment: Signature([0; 64]), htlcs: Vec::new() };
            Step {
                holder: Some(Arc::new(HolderCommitment { commitment, counterparty_signatures })),
                ..Step::default()
            }
        }
        Side::Counterparty => Step {
            counterparty: Some(Arc::new(CounterpartyCommitment { commitment, point })),
            ..Step::default()
        },
    }
}

impl Scene {
    fn truth(self, side: Side, ours: &[Change], theirs: &[Change]) -> Option<Truth> {
        let (mut our_msat, mut rate, mut pending) = (OUR_START_MSAT as i64, 1, Vec::new());
        let changes = || ours.iter().chain(theirs);
        changes().for_each(|change| match change {
            Change::Add(htlc) => pending.push(*htlc),
            Change::Rate(new) => rate = *new,
            Change::Settle(htlc) if htlc.direction == Direction::Received => {
                our_msat += htlc.amount_msat as i64
            }
            Change::Settle(htlc) => our_msat -= htlc.amount_msat as i64,
            Change::Fail(_) => {}
        });
        for change in changes() {
            if let Change::Settle(gone) | Change::Fail(gone) = change {
                pending.remove(pending.iter().position(|htlc| htlc == gone)?);
            }
        }
        let dust_sat = if side == Side::Holder { self.our_dust_sat } else { self.their_dust_sat };
        let (htlcs, trimmed): (Vec<Htlc>, Vec<Htlc>) =
            pending.iter().partition(|htlc| htlc.amount_sat() >= dust_sat);
        let sum = |htlcs: &[Htlc], direction| {
            htlcs
                .iter()
                .filter(|htlc| htlc.direction == direction)
                .map(|htlc| htlc.amount_msat as i64)
                .sum::<i64>()
        };
        let fee_sat = (commitment_weight(htlcs.len()).to_wu() * rate / 4) as i64;
        let (our_cost, their_cost) = if self.we_fund { (fee_sat + 660, 0) } else { (0, fee_sat + 660) };
        let to_holder = (our_msat - sum(&pending, Direction::Offered)) / 1000 - our_cost;
        let their_msat = FUNDING_SAT as i64 * 1000 - our_msat - sum(&pending, Direction::Received);
        let to_counterparty = their_msat / 1000 - their_cost;
        let [to_holder_sat, to_counterparty_sat] = [to_holder, to_counterparty].map(|sat| sat.max(0) as u64);
        let outputs_sat =
            to_holder_sat + to_counterparty_sat + htlcs.iter().map(Htlc::amount_sat).sum::<u64>();
        // Received HTLCs that only the peer trims.
        let payable: Vec<_> =
            trimmed.iter().copied().filter(|htlc| htlc.amount_sat() >= self.our_dust_sat).collect();
        let in_fee_msat = sum(&trimmed, Direction::Offered) + sum(&payable, Direction::Received);
        (to_holder.min(to_counterparty) > 100_000).then(|| Truth {
            ours_in_fee_sat: (in_fee_msat / 1000 + if self.we_fund { fee_sat } else { 0 }) as u64,
            pending,
            commitment: Commitment {
                number: 0,
                to_holder_sat,
                to_counterparty_sat,
                fee_sat: FUNDING_SAT - 660 - outputs_sat,
                htlcs: htlcs.into(),
            },
        })
    }
}

impl Model {
    fn new(scene: Scene, dice: ChaCha8Rng) -> Self {
        let key = point();
        let keys =
            Basepoints { funding: key, revocation: key, payment: key, delayed_payment: key, htlc: key };
        let party = Party { keys, to_self_delay: 144 };
        let funding = Funding { txid: [0; 32], vout: 0, value_sat: FUNDING_SAT };
        let params =
            ChannelParams { funding, holder_is_funder: scene.we_fund, holder: party, counterparty: party };
        let first = || scene.truth(Side::Holder, &[], &[]).unwrap().commitment;
        let holder = step(Side::Holder, first(), key).holder;
        let opening = Step { open: Some(params.into()), holder, ..step(Side::Counterparty, first(), key) };
        let ledger = Ledger::opened_by(&opening).unwrap().after(&opening);
        let state =
            ChannelState::after(None, &Update::after(ChannelId(1), None, opening), Digest::NONE).unwrap();
        Self {
            scene,
            dice,
            ours: Vec::new(),
            theirs: Vec::new(),
            holder: Reach::default(),
            counterparty: Reach::default(),
            acknowledged: 0,
            from_peer: VecDeque::new(),
            owes_revocation: false,
            awaits_revocation: false,
            preimages: Vec::new(),
            ledger,
            mark: None,
            stray_mark: None,
            state,
        }
    }

    fn truth(&self, side: Side, reach: Reach) -> Option<Truth> {
        self.scene.truth(side, &self.ours[..reach.ours], &self.theirs[..reach.theirs])
    }

    fn everything(&self) -> Reach {
        Reach { ours: self.ours.len(), theirs: self.theirs.len() }
    }

    fn run(mut self) -> Ending {
        for _ in 0..MOVES {
            let refused = match self.dice.random_range(0..12) {
                0..2 => self.propose(Side::Holder),
                2..4 => self.propose(Side::Counterparty),
                4..6 if !self.awaits_revocation => self.sign_theirs(),
                6..8 if std::mem::take(&mut self.owes_revocation) => {
                    self.acknowledged = self.counterparty.ours;
                    self.from_peer.push_back(Message::Revoked);
                    None
                }
                8 if !self.from_peer.iter().any(|message| matches!(message, Message::Signed(_))) => {
                    self.from_peer
                        .push_back(Message::Signed(Reach { ours: self.acknowledged, ..self.everything() }));
                    None
                }
                9 | 10 => self.hear_peer(),
                11 if self.scene.has_restarts && self.dice.random_ratio(1, 5) => self.restart(),
                _ => None,
            };
            if let Some(ours_in_fee_sat) = refused {
                return Ending::Closed { ours_in_fee_sat };
            }
        }
        Ending::Open
    }

    /// Adds changes that wait for the next signature.
    fn propose(&mut self, side: Side) -> Option<u64> {
        for _ in 0..self.dice.random_range(1..4) {
            let Some(change) = self.draw(side) else { continue };
            self.changes_of(side).push(change);
            if self
                .truth(side, self.everything())
                .is_none_or(|truth| truth.commitment.to_counterparty_sat < 2_000_000)
            {
                self.changes_of(side).pop();
            } else if let (Change::Settle(htlc), Side::Holder) = (change, side) {
                self.preimages.push(htlc.payment_hash);
                self.ledger.note_preimages(&[htlc.payment_hash].into_iter().collect());
            }
        }
        None
    }

    fn changes_of(&mut self, side: Side) -> &mut Vec<Change> {
        if side == Side::Holder { &mut self.ours } else { &mut self.theirs }
    }

    fn draw(&mut self, side: Side) -> Option<Change> {
        let (direction, least_sat, committed) = match side {
            Side::Holder => (
                Direction::Offered,
                self.scene.least_offered_sat,
                Reach { theirs: self.counterparty.theirs, ..self.everything() },
            ),
            Side::Counterparty => (
                Direction::Received,
                self.scene.least_received_sat,
                Reach { ours: self.holder.ours, ..self.everything() },
            ),
        };
        let pending = self.truth(side, committed)?.pending;
        let (own, others): (Vec<Htlc>, Vec<Htlc>) =
            pending.iter().partition(|htlc| htlc.direction == direction);
        Some(match self.dice.random_range(0..10) {
            0 if self.scene.we_fund == (side == Side::Holder) => Change::Rate(
                *if self.scene.we_fund { &[1, 5, 20][..] } else { &[1, 50, 100, 400] }
                    .choose(&mut self.dice)?,
            ),
            1 if self.scene.has_twins => Change::Add(*own.choose(&mut self.dice)?),
            2..6 if own.len() < 30 => {
                let sat = *[100, 340, 400, 500, 900, 3_000, 4_000, 8_000, 12_000, 100_000]
                    .choose(&mut self.dice)?;
                let amount_msat = sat.max(least_sat) * 1000 + self.dice.random_range(0..1000);
                Change::Add(Htlc {
                    direction,
                    amount_msat,
                    payment_hash: PaymentHash(self.dice.random()),
                    cltv_expiry: 900,
                })
            }
            _ => {
                let htlc = *others.choose(&mut self.dice)?;
                let is_free = self.scene.fails_paid_twins || side == Side::Counterparty;
                let settles = if is_free { self.dice.random() } else { htlc.payment_hash.0[0] < 128 };
                if settles { Change::Settle(htlc) } else { Change::Fail(htlc) }
            }
        })
    }

    fn sign_theirs(&mut self) -> Option<u64> {
        let signed = self.counterparty.ours;
        let mut refused =
            self.save(Side::Counterparty, Reach { theirs: self.holder.theirs, ..self.everything() })?;
        // The node takes back the HTLCs and the fee rates that it has not sent.
        let unsent = self.ours.split_off(signed);
        self.ours
            .extend(unsent.iter().filter(|change| matches!(change, Change::Settle(_) | Change::Fail(_))));
        if self.ours.len() < signed + unsent.len() {
            refused =
                self.save(Side::Counterparty, Reach { theirs: self.holder.theirs, ..self.everything() })?;
        }
        Some(refused)
    }

    fn hear_peer(&mut self) -> Option<u64> {
        match self.from_peer.pop_front()? {
            Message::Signed(reach) => self.save(Side::Holder, reach),
            Message::Revoked => {
                self.awaits_revocation = false;
                None
            }
        }
    }

    /// Returns the holder's money in the fee, if the ledger refuses.
    fn save(&mut self, side: Side, reach: Reach) -> Option<u64> {
        let Some(Truth { mut commitment, ours_in_fee_sat, .. }) = self.truth(side, reach) else {
            return Some(u64::MAX);
        };
        commitment.number = self.state.seq + 1;
        let step = step(side, commitment, self.state.params.holder.keys.funding);
        let update = Update::after(self.state.id, Some(&self.state), step.clone());
        let Ok(next) = self.ledger.admit(&update, &limits(), true) else { return Some(ours_in_fee_sat) };
        assert!(
            ours_in_fee_sat <= limit_sat() + ROUNDING_SAT,
            "{ours_in_fee_sat} sat of ours in the fee of {side:?}"
        );
        let raised = next.mark().filter(|mark| Some(*mark) != self.ledger.mark());
        self.ledger = next;
        let mut lowered = self.ledger.lower_mark(update.seq + 1, &limits());
        if self.dice.random_ratio(1, 10) {
            self.stray_mark = lowered.take().or(self.stray_mark);
        }
        self.mark = [self.mark, raised, lowered].into_iter().flatten().reduce(FeeMark::joined);
        self.state.seq += 1;
        self.state.holder = step.holder.or(self.state.holder.take());
        if let Some(theirs) = step.counterparty {
            self.state.counterparty = vec![theirs];
            (self.counterparty, self.owes_revocation, self.awaits_revocation) = (reach, true, true);
        } else {
            self.holder = reach;
        }
        None
    }

    /// A new writer has only what the replicas store.
    fn restart(&mut self) -> Option<u64> {
        let stray = self.stray_mark.filter(|_| self.dice.random());
        let mark = self.mark.into_iter().chain(stray).reduce(FeeMark::joined);
        self.ledger = Ledger::of(&self.state, 0);
        mark.into_iter().for_each(|mark| self.ledger.recall(mark, &limits()));
        self.ledger.recall_preimages(&self.preimages.iter().copied().collect());
        None
    }
}

/// Plays each seed in a scene that `adapt` has narrowed, and returns those that closed with the fee within the limit.
fn needless_closes(adapt: impl Fn(&mut Scene)) -> Vec<u64> {
    let play = |seed| {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let mut scene = Scene {
            we_fund: dice.random_ratio(1, 4),
            our_dust_sat: *[354, 546].choose(&mut dice).unwrap(),
            their_dust_sat: *[354, 546, 5_000, 10_000].choose(&mut dice).unwrap(),
            least_offered_sat: 0,
            least_received_sat: 0,
            has_twins: dice.random(),
            has_restarts: dice.random(),
            fails_paid_twins: true,
        };
        // One that both sides trim shows only as fee, and no ledger can see it turn into the holder's.
        scene.least_received_sat = scene.our_dust_sat;
        adapt(&mut scene);
        match std::panic::catch_unwind(|| Model::new(scene, dice).run()) {
            Ok(Ending::Closed { ours_in_fee_sat }) if ours_in_fee_sat < limit_sat() - ROUNDING_SAT => {
                Some(seed)
            }
            Ok(_) => None,
            Err(_) => panic!("seed {seed}: {scene:?}"),
        }
    };
    (0..SEEDS).filter_map(play).collect()
}

#[test]
fn no_history_puts_more_of_our_money_in_a_fee_than_the_limit() {
    // Each step that is saved is judged on the way.
    needless_closes(|_| {});
}

#[test]
fn no_history_without_dust_of_ours_closes_a_channel() {
    let closes = needless_closes(|scene| {
        scene.least_offered_sat = scene.our_dust_sat.max(scene.their_dust_sat);
        scene.least_received_sat = scene.least_offered_sat;
        scene.fails_paid_twins = false;
    });
    assert!(closes.is_empty(), "these seeds closed: {closes:?}");
}

#[test]
fn dust_at_the_usual_limits_closes_no_channel() {
    let closes = needless_closes(|scene| {
        scene.our_dust_sat = scene.our_dust_sat.min(546);
        scene.their_dust_sat = scene.their_dust_sat.min(546);
        (scene.least_received_sat, scene.we_fund, scene.fails_paid_twins) = (0, false, false);
    });
    assert!(closes.is_empty(), "these seeds closed: {closes:?}");
}
