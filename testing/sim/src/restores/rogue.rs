//! A node that keeps no rule, beside honest ones and replaced disks. It sees every record of its own, and shows only the
//! secrets and receipts that it was really given.

use std::{collections::BTreeMap, sync::Arc};

use channel::{ChannelId, ChannelName, Direction, Htlc, NodeId, Point, Preimage, Revocation, Step, Update};
use quorum::{
    Answer, Channel, CloseKind, Duties, Epoch, Fact, FactSet, Have, Inquiry, Intent, MAX_FACTS, MAX_PROOFS,
    Position, Proof, Proposal, REPLICAS, ReplicaSet, Request, Stamp,
};
use signer::{LockedRelease, Share};
use store::sim::Machine;
use writer::Operation;

use super::{CHANNELS, Restores, node::Book};
use crate::dice::ms;

const ROGUE: NodeId = NodeId(0xbad);
const OWN_CHANNELS: usize = 2;
const HTLCS: usize = 480;
/// Each replica may take other junk before they merge.
const MOST_FACTS: usize = REPLICAS * 3 * MAX_FACTS;

#[derive(Clone, Copy, Debug)]
enum Trick {
    Update,
    Veto,
    Withdraw,
    Read,
    Settle,
    Prove,
    Close,
    OddFacts,
    LongList,
}

#[derive(Default)]
struct Rogue {
    books: Vec<Book>,
    opened: u64,
    stamp: Stamp,
    /// By the request's id.
    attempts: BTreeMap<u64, Attempt>,
    tips: Vec<(ChannelName, Position)>,
    proofs: Vec<Proof>,
}

#[derive(Default)]
struct Attempt {
    channel: ChannelName,
    update: Option<Arc<Update>>,
    shares: Vec<(u8, Share)>,
    lock: Option<LockedRelease>,
}

impl Rogue {
    fn begin(&mut self, channel: ChannelName, update: Option<Arc<Update>>) -> u64 {
        let id = self.attempts.len() as u64 + 1;
        self.attempts.insert(id, Attempt { channel, update, ..Attempt::default() });
        id
    }

    fn hear(&mut self, from: u8, id: u64, answer: Answer) -> Option<()> {
        let attempt = self.attempts.get_mut(&id)?;
        let channel = attempt.channel;
        match answer {
            Answer::Tip { saved, .. } => return saved.map(|tip| self.keep(channel, tip)),
            Answer::Accepted(share) => attempt.shares.push((from, share)),
            Answer::Checked(lock) => attempt.lock = Some(lock),
            _ => return None,
        }
        let release = attempt.lock.as_ref()?.open(*attempt.shares.last_chunk()?)?;
        let update = attempt.update.take()?;
        let secret = release.secret.map(|(number, secret)| Revocation { number, secret });
        self.proofs.extend(secret.map(|revocation| Proof::Secret { channel, revocation }));
        self.keep(
            channel,
            Position {
                seq: update.seq,
                digest: update.digest(),
                previous: update.previous,
                receipt: release.receipt,
            },
        );
        Some(())
    }

    fn keep(&mut self, channel: ChannelName, tip: Position) {
        self.proofs.push(Proof::Receipt { channel, seq: tip.seq, digest: tip.digest, receipt: tip.receipt });
        self.tips.push((channel, tip));
    }
}

/// Only their commitment, with an HTLC for each of these.
fn receiving(step: Step, preimages: &[Preimage]) -> Step {
    let mut step = Step { holder: None, ..step };
    let commitment = &mut Arc::make_mut(step.counterparty.as_mut().expect("it moves theirs")).commitment;
    let htlc = |preimage: &Preimage| Htlc {
        direction: Direction::Received,
        amount_msat: 1_000_000,
        payment_hash: preimage.hash(),
        cltv_expiry: 5000,
    };
    commitment.htlcs = commitment.htlcs.iter().copied().chain(preimages.iter().map(htlc)).collect();
    commitment.to_holder_sat -= 1000 * preimages.len() as u64;
    step
}

/// Only a signer's check finds it invalid.
fn spoilt(mut step: Step) -> Step {
    step.holder.iter_mut().for_each(|ours| Arc::make_mut(ours).counterparty_signatures.commitment.0[40] ^= 1);
    step.counterparty.iter_mut().for_each(|theirs| Arc::make_mut(theirs).point = Point([0; 33]));
    step
}

fn facts(channel: ChannelName, facts: impl IntoIterator<Item = Fact>, least_saved: u64) -> Request {
    Request::Facts(FactSet {
        channel,
        receipt: None,
        facts: Vec::from_iter(facts),
        least_saved,
        voucher: None,
    })
}

impl Restores {
    pub fn meet_rogue(&mut self) {
        use Trick::*;
        self.found();
        let mut rogue = Rogue::default();
        rogue.stamp.epoch = Epoch::default().next(1);
        let rare = [
            (Veto, 3),
            (Withdraw, 4),
            (Read, 4),
            (Settle, 4),
            (Prove, 6),
            (Close, 1),
            (OddFacts, 1),
            (LongList, 1),
        ];
        let mut tricks = self.dice().swarm(&rare);
        tricks.0.push((Update, 16));
        for _ in 0..3 {
            rogue.books = (0..OWN_CHANNELS).map(|_| self.open_for(&mut rogue)).collect();
            for _ in 0..40 {
                let trick = tricks.draw(self.dice()).expect("updates are always drawn");
                self.play(&mut rogue, trick);
            }
            match self.dice().below(40) {
                0 => self.heap_junk(&mut rogue),
                1 => self.pay_a_crowd(&mut rogue),
                _ => {}
            }
            if self.dice().percent(50) {
                let (index, seed) = (self.dice().replica(), self.dice().bits());
                self.cluster.stop(index, true);
                self.cluster.machines[usize::from(index)] = Machine::new(seed, index);
                self.cluster.start(index);
            }
            self.wait(ms(200));
            require!(self.record, self.behind() == 0, "no sound cluster trips", "{} have", self.behind());
            self.await_trust();
            self.trade(0..CHANNELS, 4);
        }
        for proofs in rogue.proofs.clone().chunks(MAX_PROOFS) {
            self.send_raw(&mut rogue, ReplicaSet::ALL, 0, Request::Prove(proofs.to_vec()));
        }
        self.wait(ms(200));
        self.close_all();
    }

    fn send_raw(&mut self, rogue: &mut Rogue, to: ReplicaSet, id: u64, request: Request) {
        note!(self.record, "ROGUE to {to:?}: {:.200}", format!("{request:?}"));
        to.iter().for_each(|index| self.cluster.tell_as(ROGUE, index, id, request.clone()));
        let pause = self.dice().pick(&[1, 2, 2, 5, 5, 80]);
        self.listen(rogue, pause);
    }

    fn listen(&mut self, rogue: &mut Rogue, milliseconds: u32) {
        (0..milliseconds).for_each(|_| self.cluster.step_by(ms(1)));
        self.cluster.raw_answers.drain(..).for_each(|(from, id, answer)| _ = rogue.hear(from, id, answer));
    }

    fn record_on_any(&mut self, id: ChannelName) -> Channel {
        let index = self.dice().replica();
        let record = self.cluster.replica(index).and_then(|replica| replica.image().channels.get(&id));
        record.map_or(Channel::empty(id), |record| Channel::clone(record))
    }

    fn propose(&mut self, rogue: &mut Rogue, to: ReplicaSet, after: &Channel, step: Step) {
        let update = Arc::new(Update::after(after.id, after.saved.as_deref(), step));
        let (id, expiry_delta) =
            (rogue.begin(after.id, Some(update.clone())), self.dice().pick(&[36, 36, 0, u16::MAX]));
        let proposal = Proposal { update, expiry_delta, stamp: rogue.stamp, receipt: None, is_trial: false };
        let duties =
            Duties { check: proposal.update.step.holder.is_some() || self.dice().percent(50), sign: false };
        self.send_raw(rogue, to, id, Request::Update(proposal, duties));
    }

    fn next_opening(&self, rogue: &mut Rogue) -> (Book, Step) {
        rogue.opened += 1;
        match Book::open(ROGUE.channel(ChannelId(rogue.opened)), &self.signer) {
            (book, Operation::Update { step, .. }) => (book, step),
            _ => unreachable!("an opening is an update"),
        }
    }

    fn open_for(&mut self, rogue: &mut Rogue) -> Book {
        let (book, step) = self.next_opening(rogue);
        self.propose(rogue, ReplicaSet::ALL, &Channel::empty(book.id), step);
        self.listen(rogue, 10);
        let settle = Request::Settle(Vec::from_iter(rogue.tips.last().map(|(id, tip)| (*id, tip.receipt))));
        self.send_raw(rogue, ReplicaSet::ALL, 0, settle);
        self.listen(rogue, 10);
        book
    }

    fn step_after(&mut self, book: &mut Book, record: &Channel, moves_ours: bool) -> Option<Step> {
        book.stand_at(record.saved.as_deref());
        let Operation::Update { step, .. } = book.next(&mut self.cluster.dice, &self.signer, moves_ours)
        else {
            return None;
        };
        Some(step)
    }

    fn play(&mut self, rogue: &mut Rogue, trick: Trick) {
        let (place, to) = (self.dice().below(OWN_CHANNELS), self.dice().replicas(1..6));
        let record = self.record_on_any(rogue.books[place].id);
        match self.dice().below(6) {
            0 => rogue.stamp.epoch.counter += 1,
            1 | 2 => {}
            _ => rogue.stamp.attempt += 1,
        }
        let (channel, epoch) = (record.id, rogue.stamp.epoch);
        let tip =
            rogue.tips.iter().rev().filter(|(id, _)| *id == channel).nth(self.dice().pick(&[0, 0, 0, 1, 2]));
        let tip = tip.map(|(_, tip)| tip.clone());
        let request = match trick {
            Trick::Update => {
                let moves_ours = self.dice().percent(60);
                let Some(step) = self.step_after(&mut rogue.books[place], &record, moves_ours) else {
                    return;
                };
                let step = if self.dice().percent(35) { spoilt(step) } else { step };
                return self.propose(rogue, to, &record, step);
            }
            Trick::Veto => Request::Veto { channel, epoch, tip: tip.map(Box::new) },
            Trick::Withdraw => Request::Withdraw(channel),
            Trick::Read if self.dice().percent(30) => {
                Request::Look { have: Have::of(&Channel::empty(channel)), trusted_only: true }
            }
            Trick::Read => Request::Read { channel, epoch },
            Trick::Settle => Request::Settle(Vec::from_iter(tip.map(|tip| (channel, tip.receipt)))),
            Trick::Prove => {
                Request::Prove(rogue.proofs.iter().rev().take(1 + self.dice().below(4)).copied().collect())
            }
            Trick::Close => {
                let kind = self.dice().pick(&[CloseKind::Ordered, CloseKind::Unasked]);
                Request::Close { channel, within_blocks: self.dice().pick(&[0, 6, u32::MAX]), kind }
            }
            Trick::OddFacts => {
                let odd = [
                    Fact::KeepUntil(u64::MAX),
                    Fact::HeldClose(Intent::ordered(0)),
                    Fact::Preimage(Preimage([1; 32])),
                ];
                facts(channel, [self.dice().pick(&odd)], self.dice().pick(&[0, 3, u64::MAX]))
            }
            Trick::LongList => Request::Inquire(Inquiry::Incoming(vec![0; 1 << self.dice().below(17)])),
        };
        let id = rogue.begin(channel, None);
        self.send_raw(rogue, to, id, request);
        self.record.path(record.is_forked(), "a rogue forks its channel");
        self.record.path(record.is_outdated(), "a rogue strands its channel");
    }

    fn draw_preimages(&mut self) -> Vec<Preimage> {
        (0..HTLCS).map(|_| Preimage(std::array::from_fn(|_| self.dice().bits() as u8))).collect()
    }

    fn show(&mut self, rogue: &mut Rogue, channel: ChannelName, preimages: Vec<Preimage>) {
        self.send_raw(
            rogue,
            ReplicaSet::ALL,
            0,
            facts(channel, preimages.into_iter().map(Fact::Preimage), 0),
        );
    }

    fn heap_junk(&mut self, rogue: &mut Rogue) {
        let mut book = self.open_for(rogue);
        for _ in 0..2 * MOST_FACTS / HTLCS {
            let (record, preimages) = (self.record_on_any(book.id), self.draw_preimages());
            let Some(step) = self.step_after(&mut book, &record, false) else { return };
            rogue.stamp.attempt += 1;
            self.propose(rogue, ReplicaSet::ALL, &record, spoilt(receiving(step, &preimages)));
            self.show(rogue, book.id, preimages);
        }
        let most = self.records(book.id).map(|record| record.facts.len()).max().unwrap_or(0);
        self.record.path(most >= HTLCS, "a rogue heaps up junk");
        require!(self.record, most <= MOST_FACTS, "a record is bounded", "{most} facts");
    }

    /// All at once, since catching up would find the openings invalid.
    fn pay_a_crowd(&mut self, rogue: &mut Rogue) {
        self.record.path(true, "a rogue has one hash on many channels");
        let (preimages, first) = (self.draw_preimages(), ROGUE.channel(ChannelId(rogue.opened + 1)));
        for _ in 0..100 {
            let (book, step) = self.next_opening(rogue);
            let update = Arc::new(Update::after(book.id, None, spoilt(receiving(step, &preimages))));
            let proposal =
                Proposal { update, expiry_delta: 36, stamp: rogue.stamp, receipt: None, is_trial: false };
            let request = Request::Update(proposal, Duties::default());
            ReplicaSet::ALL.iter().for_each(|index| self.cluster.tell_as(ROGUE, index, 0, request.clone()));
        }
        self.cluster.step_by(ms(2));
        self.show(rogue, first, preimages);
        (0..200).for_each(|_| self.cluster.step_by(ms(1) / 10));
    }
}
