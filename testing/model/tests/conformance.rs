//! Holds the model's acceptor to the real replica: from every state that it can reach, both get every
//! request, and must give the same answer and keep the same record.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bitcoin::hashes::Hash;
use bitcoin::{ScriptBuf, WPubkeyHash};
use channel::{ChannelName, ChannelState, Digest, HistoryRow};
use consensus::{Action, Replica};
use counterparty::Peer;
use quorum::{Address, Answer, Body, Channel, Condition, Image, Message, Request, Time};
use quorumwatch_model::Rules;
use quorumwatch_model::acceptor::Acceptor;
use quorumwatch_model::record::{Choice, Record, Stamp, Tail, Update};
use signer::{Seed, Signer};

const ID: ChannelName = ChannelName::of_first_node(1);

#[derive(Clone, Copy, Debug)]
enum Input {
    Read { epoch: u8 },
    Accept(Tail),
    Veto { epoch: u8, tip: Update },
    Settle(Update),
    Judge,
    Look,
    Seal { ballot: u8 },
    Choose { ballot: u8, update: Update },
    Copy(Record),
}

#[derive(Debug, PartialEq)]
enum Output {
    Nothing,
    Shown { saved: Update, tail: Option<Tail> },
    Share { passes_check: bool },
    Vote,
    Vetoed,
    Accepts(Stamp),
}

fn shown(record: Record) -> Output {
    Output::Shown { saved: record.saved, tail: record.tail }
}

fn model(acceptor: &mut Acceptor, input: Input) -> Output {
    let rules = Rules::default();
    let mut output = None;
    match input {
        Input::Read { epoch } => output = acceptor.read(epoch, rules).map(shown),
        Input::Accept(Tail { stamp, update, .. }) => {
            output = acceptor.accept(stamp, update, rules).map(|passes_check| Output::Share { passes_check });
        }
        Input::Veto { epoch, tip } => output = acceptor.veto(epoch, tip, rules).then_some(Output::Vetoed),
        Input::Settle(update) => acceptor.settle(update, rules),
        Input::Judge => acceptor.judge(),
        Input::Look => output = acceptor.accept_tail_again(rules).map(|tail| Output::Accepts(tail.stamp)),
        Input::Seal { ballot } => output = acceptor.seal(ballot, rules).map(shown),
        Input::Choose { ballot, update } => {
            output = acceptor.choose(ballot, update, rules).then_some(Output::Vote)
        }
        Input::Copy(copy) => acceptor.copy(&copy, rules),
    }
    output.unwrap_or(Output::Nothing)
}

struct NoHistory;

impl quorum::History for NoHistory {
    fn rows_from(&self, _: ChannelName, _: (u64, u64), _: usize) -> Vec<HistoryRow> {
        Vec::new()
    }

    fn rows_back(&self, _: ChannelName, _: (u64, u64), _: usize) -> Vec<HistoryRow> {
        Vec::new()
    }
}

/// A real signer, and a really signed update for each of the model's.
struct Real {
    signer: Arc<Signer>,
    updates: HashMap<Update, (Arc<channel::Update>, Arc<ChannelState>)>,
}

impl Real {
    /// Every update with `seq` 2 follows `saved`. Those with `seq` 1 are rival openings if `is_unopened`.
    fn new(updates: impl Iterator<Item = Update>, saved: Update, is_unopened: bool) -> Self {
        let sweep = ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros());
        let mut real =
            Self { signer: Arc::new(Signer::new(&Seed([7; 32]), 0, sweep)), updates: HashMap::new() };
        let mut peers = HashMap::<Update, counterparty::State>::new();
        let opening = (!is_unopened).then(Update::default);
        for (variant, name) in (1000..).zip(opening.into_iter().chain(updates)) {
            let previous = [None, opening, Some(saved)][usize::from(name.seq())];
            let peer = match previous {
                Some(previous) => peers[&previous].next(1, variant),
                None => Peer::named(variant.into(), ID, real.signer.basepoints(ID), true).state(),
            };
            // Signing for the wrong point leaves an update well formed, and wrong.
            let point = real.signer.commitment_point(ID, peer.number() + u64::from(!name.is_valid()));
            let previous = previous.map(|previous| real.updates[&previous].1.clone());
            let update = channel::Update::after(ID, previous.as_deref(), peer.step(point));
            let state = ChannelState::apply(previous.as_deref(), &update, update.digest()).unwrap();
            real.updates.entry(name).or_insert((Arc::new(update), Arc::new(state)));
            peers.entry(name).or_insert(peer);
        }
        real
    }

    fn name(&self, digest: Digest) -> Update {
        *self.updates.iter().find(|(_, (_, state))| state.digest == digest).unwrap().0
    }

    fn name_of(&self, state: Option<&ChannelState>) -> Update {
        state.map_or(Update::default(), |state| self.name(state.digest))
    }

    fn state(&self, update: Update) -> Option<Arc<ChannelState>> {
        self.updates.get(&update).map(|(_, state)| state.clone())
    }

    fn channel(&self, record: &Record, checked: bool) -> Channel {
        if *record == Record::TOMBSTONE {
            return Channel::tombstone(ID);
        }
        let tail = record.tail.map(|Tail { stamp, update, .. }| quorum::Tail {
            update: self.updates[&update].0.clone(),
            state: self.updates[&update].1.clone(),
            stamp: real_stamp(stamp),
            checked,
        });
        let choice = record.choice.map(|choice| quorum::Choice {
            ballot: ballot(choice.ballot),
            state: self.state(choice.update).into(),
            certificate: None,
        });
        let seal = (record.ballot > 0).then(|| quorum::Seal {
            ballot: ballot(record.ballot),
            intent: quorum::Intent::ordered(6),
            choice,
        });
        Channel {
            saved: self.state(record.saved),
            tail: tail.map(Arc::new),
            veto: (record.veto > 0).then(|| epoch(record.veto)),
            seal: seal.map(Arc::new),
            ..Channel::empty(ID)
        }
    }

    fn record(&self, channel: &Channel) -> Record {
        if channel.pruned {
            return Record::TOMBSTONE;
        }
        Record {
            saved: self.name_of(channel.saved.as_deref()),
            tail: channel
                .tail
                .as_ref()
                .map(|tail| Tail::new(model_stamp(tail.stamp), self.name(tail.state.digest))),
            veto: channel.veto.map_or(0, |veto| veto.counter as u8),
            ballot: channel.seal.as_ref().map_or(0, |seal| seal.ballot.counter as u8),
            choice: channel.choice().map(|choice| Choice {
                certified: choice.certificate.is_some(),
                ballot: choice.ballot.counter as u8,
                update: self.name_of(choice.state.whole().map(Arc::as_ref)),
            }),
        }
    }

    fn take(&self, acceptor: &mut Acceptor, input: Input) -> Output {
        let mut image = Image::default();
        image.meta.birth = Some(quorum::Birth::FIRST_RELEASE);
        (image.meta.trusted, image.meta.promised) = (true, epoch(acceptor.promised));
        let mut channel = self.channel(&acceptor.record, false);
        let have = quorum::Have { summary: quorum::Summary::of(&Channel::empty(ID)), history_from: None };
        let request = match input {
            Input::Read { epoch: number } => Request::Read { channel: ID, epoch: epoch(number) },
            Input::Accept(Tail { stamp, update, .. }) => {
                let (update, stamp) = (self.updates[&update].0.clone(), real_stamp(stamp));
                Request::Update(
                    quorum::Proposal { update, expiry_delta: 36, stamp, receipt: None, is_trial: false },
                    quorum::Duties { check: true, sign: false },
                )
            }
            Input::Settle(update) => {
                Request::Settle(vec![(ID, self.signer.receipt(&self.updates[&update].1))])
            }
            Input::Veto { epoch: number, tip } => {
                let saved = self.state(tip);
                let tip = saved.as_deref().map(|&ChannelState { seq, digest, previous, .. }| {
                    quorum::Position {
                        seq,
                        digest,
                        previous,
                        receipt: self.signer.receipt_for(ID, seq, &digest),
                    }
                    .into()
                });
                Request::Veto { channel: ID, epoch: epoch(number), tip }
            }
            Input::Judge => Request::Withdraw(ID),
            Input::Look => Request::Look { have, trusted_only: true },
            Input::Seal { ballot: number } => {
                Request::Seal { have, ballot: ballot(number), intent: quorum::Intent::ordered(6) }
            }
            Input::Choose { ballot: number, update } => Request::Choose {
                channel: ID,
                state: self.state(update),
                is_saved: false,
                ballot: ballot(number),
                intent: quorum::Intent::ordered(6),
            },
            Input::Copy(copy) => {
                channel.merge(&self.channel(&copy, true));
                Request::Ping
            }
        };
        *image.channels.slot(ID) = Arc::new(channel);
        let mut replica = Replica::new(
            0,
            self.signer.clone(),
            image,
            Condition::Witnessed,
            1,
            Time::ZERO,
            quorum::Date::default(),
        );
        let answers = self.answers(&mut replica, request, matches!(input, Input::Judge));
        let image = replica.image();
        *acceptor = Acceptor {
            record: self.record(&image.channels[&ID]),
            promised: image.meta.promised.counter as u8,
        };

        let passes_check = answers.iter().any(|answer| matches!(answer, Answer::Checked(_)));
        let output = answers.iter().find_map(|answer| match answer {
            Answer::Accepted(_) => Some(Output::Share { passes_check }),
            Answer::Vetoed => Some(Output::Vetoed),
            Answer::Vote(_) => Some(Output::Vote),
            Answer::Record { accepts, .. } if matches!(input, Input::Look) => {
                accepts.map(model_stamp).map(Output::Accepts)
            }
            Answer::Record { copy, .. } => Some(shown(self.record(&copy.as_ref()?.record))),
            Answer::Tip { saved, tail, .. } => Some(Output::Shown {
                saved: saved.as_ref().map_or(Update::default(), |saved| self.name(saved.digest)),
                tail: tail
                    .as_ref()
                    .map(|(stamp, update)| Tail::new(model_stamp(*stamp), self.name(update.digest()))),
            }),
            _ => None,
        });
        output.unwrap_or(Output::Nothing)
    }

    /// The model takes a job's verdict as a step of its own, so only that step hands verdicts back.
    fn answers(&self, replica: &mut Replica, request: Request, take_verdicts: bool) -> Vec<Answer> {
        let asker = Address::Client(1);
        replica.receive(
            Time::ZERO,
            asker,
            Message { id: 1, head: Default::default(), body: Body::Request(request) },
        );
        let effects = replica.take_effects();
        let sent = effects.now.into_iter().chain(effects.after_flush).filter_map(|action| match action {
            Action::Send(to, message) => Some((to, message)),
            Action::Run(job) => {
                let (answer, outcome) = job.run(&self.signer, &NoHistory);
                outcome
                    .filter(|_| take_verdicts)
                    .into_iter()
                    .for_each(|outcome| replica.finished(Time::ZERO, outcome));
                answer
            }
            Action::Notify(_) | Action::Mark(_) => None,
        });
        let answer = |(to, message): (Address, Message)| match message.body {
            Body::Answer(answer) if to == asker => Some(answer),
            _ => None,
        };
        sent.filter_map(answer).collect()
    }
}

fn epoch(number: u8) -> quorum::Epoch {
    quorum::Epoch { counter: number.into(), random: 0 }
}

fn ballot(number: u8) -> quorum::Ballot {
    quorum::Ballot { counter: number.into(), random: 0 }
}

fn real_stamp(stamp: Stamp) -> quorum::Stamp {
    quorum::Stamp { epoch: epoch(stamp.epoch()), attempt: stamp.attempt().into() }
}

fn model_stamp(stamp: quorum::Stamp) -> Stamp {
    Stamp::new(stamp.epoch.counter as u8, stamp.attempt as u8)
}

#[test]
fn the_models_acceptor_is_the_real_one() {
    compare(false);
}

#[test]
fn the_models_acceptor_is_the_real_one_before_the_opening() {
    compare(true);
}

fn compare(is_unopened: bool) {
    let new = |epoch, attempt, seq, valid| {
        let stamp = Stamp::new(epoch, attempt);
        Tail::new(stamp, Update::new(seq, stamp, valid))
    };
    let (first, rival) = (new(1, 1, 1, true), new(2, 0, 1, true));
    let adopted = Tail { stamp: Stamp::new(3, 0), ..first };
    let proposals = [
        new(1, 0, 1, false),
        first,
        rival,
        new(2, 1, 1, false),
        adopted,
        new(3, 1, 2, false),
        new(3, 2, 2, true),
    ];
    let real = Real::new(proposals.iter().map(|tail| tail.update), first.update, is_unopened);

    let mut inputs = vec![
        Input::Judge,
        Input::Look,
        Input::Settle(first.update),
        Input::Copy(Record { saved: first.update, ..Record::default() }),
    ];
    inputs.extend((1..=3).map(|epoch| Input::Read { epoch }));
    for (epoch, tip) in [(2, Update::default()), (3, first.update)] {
        inputs.extend([
            Input::Veto { epoch, tip },
            Input::Copy(Record { saved: tip, veto: epoch, ..Record::default() }),
        ]);
    }
    for tail in proposals {
        let saved = if tail.update.seq() == 1 { Update::default() } else { first.update };
        inputs.push(Input::Accept(tail));
        inputs.extend(tail.update.is_valid().then_some(Input::Copy(Record {
            saved,
            tail: Some(tail),
            ..Record::default()
        })));
    }
    inputs.extend(is_unopened.then_some(Input::Copy(Record::TOMBSTONE)));
    for (ballot, update) in
        [(1, rival.update), (2, if is_unopened { Update::default() } else { first.update })]
    {
        let choice = Some(Choice { certified: false, ballot, update });
        inputs.extend([
            Input::Seal { ballot },
            Input::Choose { ballot, update },
            Input::Copy(Record { ballot, choice, ..Record::default() }),
        ]);
    }

    let mut seen = HashSet::from([Acceptor::default()]);
    let mut waiting = vec![Acceptor::default()];
    while let Some(before) = waiting.pop() {
        for input in &inputs {
            let (mut modelled, mut actual) = (before, before);
            let expected = (model(&mut modelled, *input), modelled);
            assert_eq!((real.take(&mut actual, *input), actual), expected, "{input:?} to {before:?}");
            waiting.extend(seen.insert(modelled).then_some(modelled));
        }
    }
    assert!(seen.len() > 100, "only {} states", seen.len());
    println!("{} states, {} requests each", seen.len(), inputs.len());
}
