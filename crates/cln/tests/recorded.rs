//! Replays what Core Lightning has asked of the signer, with a crash at every point, and compares each reply.
//!
//! `PYTHONPATH=testing python -m faults.rig.cln.record` makes the recording.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use bitcoin::{Address, Network};
use channel::{
    Basepoints, ChannelId, ChannelLimits, ChannelName, ChannelState, CommitmentSignatures, Point, Secret,
    Side, Signature, Step, Update, tx::CommitmentTx,
};
use client::{Limits, Saved};
use quorumwatch_cln::{
    protocol::{
        Reader,
        daemon::{Init, Order},
        hsm::{self, Request},
    },
    release::profile::Profile,
    rules::{
        entry::Entry,
        guarded::{Guarded, Next},
        settings::Terms,
    },
};

fn name() -> ChannelName {
    ChannelName::of_first_node(1)
}

/// The messages of one kind, for each channel.
fn recorded(wanted: &str) -> Vec<Vec<Vec<u8>>> {
    let mut channels: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for line in include_str!("recording.txt").lines() {
        let [dbid, kind, message] = line.split(' ').collect::<Vec<_>>()[..] else { panic!("{line}") };
        channels.entry(dbid).or_default().extend((kind == wanted).then(|| hex::decode(message).unwrap()));
    }
    channels.into_values().collect()
}

/// One channel's traffic, and what the real cluster gave for it.
#[derive(Default)]
struct Script {
    exchanges: Vec<(Request, Vec<u8>)>,
    points: BTreeMap<u64, Point>,
    secrets: HashMap<u64, Secret>,
    signatures: BTreeMap<u64, CommitmentSignatures>,
}

fn scripts() -> Vec<(Entry, Script)> {
    let channels = recorded("request").into_iter().zip(recorded("reply")).zip(recorded("basepoints"));
    let keys = |reply: &[u8]| hsm::basepoints(&mut Reader(&reply[2..])).unwrap();
    channels
        .map(|((requests, replies), basepoints)| script(keys(&basepoints[0]), requests, replies))
        .collect()
}

fn script(keys: Basepoints, requests: Vec<Vec<u8>>, replies: Vec<Vec<u8>>) -> (Entry, Script) {
    let (mut entry, mut script) = (None, Script::default());
    assert_eq!(requests.len(), replies.len());
    for (request, reply) in requests.iter().map(|bytes| Request::parse(bytes).unwrap()).zip(replies) {
        let r = &mut Reader(&reply[2..]);
        match &request {
            Request::Setup(setup) => {
                let sweep =
                    Address::from_script(bitcoin::Script::from_bytes(&setup.close_to), Network::Regtest)
                        .unwrap();
                let terms = Terms {
                    sweep,
                    may_close_elsewhere: false,
                    cluster: Limits::default(),
                    channel: ChannelLimits::USUAL,
                };
                let params = Arc::new(terms.params(keys, setup).unwrap());
                entry = Some(Entry::new(ChannelId(1), Some(1), params, setup.close_to.clone()));
                continue;
            }
            Request::Point(number) => _ = script.points.insert(*number, r.point().unwrap()),
            Request::Validate(ours, _) => {
                _ = script.points.insert(ours.number + 1, Reader(&r.0[1..]).point().unwrap())
            }
            Request::Revoke(number) => {
                script.secrets.insert(*number, Secret(r.array().unwrap()));
                script.points.insert(number + 2, r.point().unwrap());
            }
            Request::SignCommitment(theirs, _) => {
                let signed =
                    CommitmentSignatures { commitment: Signature(r.array().unwrap()), htlcs: Vec::new() };
                script.signatures.insert(theirs.number, signed);
            }
            Request::SignHtlc(_) => {
                script.signatures.last_entry().unwrap().get_mut().htlcs.push(Signature(r.array().unwrap()))
            }
            _ => {}
        }
        script.exchanges.push((request, reply));
    }
    (entry.unwrap(), script)
}

/// All that outlives a crash.
#[derive(Clone, Default)]
struct World {
    journal: Vec<u8>,
    cluster: Option<ChannelState>,
    /// The number of our commitment in the node's database.
    stored: u64,
}

impl World {
    /// Gives up after that many writes and calls, with the last one done and its answer lost.
    fn ask(
        &mut self,
        rules: &mut Guarded,
        script: &Script,
        request: &Request,
        lasts: usize,
    ) -> Option<Vec<u8>> {
        if let Request::Revoke(number) = request {
            self.stored = self.stored.max(number + 1);
        }
        for _ in 0..lasts {
            match rules.next(request, &Limits::default()).unwrap() {
                Next::Reply(reply) => {
                    if let Request::Revocation(theirs) = request {
                        assert_eq!(
                            self.cluster.as_ref()?.revocations.get(theirs.number),
                            Some(theirs.secret)
                        );
                    }
                    return Some(reply);
                }
                Next::Write => {
                    let (entry, edits) = rules.to_write();
                    self.journal = borsh::to_vec(&entry).unwrap();
                    rules.written(edits);
                }
                Next::Points(first) => {
                    rules.learn_points(first, script.points.range(first..).map(|(_, point)| *point))
                }
                Next::Save(step) => rules.saved(&step, self.save(script, &step)).unwrap(),
                Next::SignClose(closing) => {
                    let params = &rules.entry().params;
                    let sighash =
                        channel::tx::funding_sighash(params, &channel::tx::closing_tx(params, &closing));
                    let key = params.holder.keys.funding.parse().unwrap();
                    let closes = script
                        .exchanges
                        .iter()
                        .filter(|(request, _)| matches!(request, Request::SignClose(_)));
                    let mut signatures =
                        closes.filter_map(|(_, reply)| Reader(&reply[2..]).array().map(Signature));
                    let fitting =
                        signatures.find(|signature| channel::curve::verify(&sighash, signature, &key));
                    rules.close_signed(&closing, fitting.unwrap());
                }
                other => panic!("{other:?}"),
            }
        }
        None
    }

    /// The recorded signatures fit only if the step describes the very transactions that the node has built.
    fn save(&mut self, script: &Script, step: &Step) -> Saved {
        let update = Update::after(name(), self.cluster.as_ref(), step.clone());
        let state = ChannelState::apply(self.cluster.as_ref(), &update, update.digest()).unwrap();
        assert!(state.holder_number() <= Some(self.stored), "the cluster is ahead of the database");
        let verify = |side, point, commitment, signatures| {
            let tx = CommitmentTx::build(&state.params, side, point, commitment).unwrap();
            tx.verify(&state.params, signatures).unwrap()
        };
        if let Some(ours) = &step.holder {
            let point = script.points[&ours.commitment.number];
            verify(Side::Holder, point, &ours.commitment, &ours.counterparty_signatures);
        }
        let signatures = step.counterparty.as_ref().map(|theirs| {
            let signatures = &script.signatures[&theirs.commitment.number];
            verify(Side::Counterparty, theirs.point, &theirs.commitment, signatures);
            signatures.clone()
        });
        let revoked = state.holder_number().and_then(|newest| newest.checked_sub(1));
        let secret = revoked.map(|number| (number, script.secrets[&number]));
        let seq = self.cluster.insert(state).seq;
        Saved { seq, secret, secret_point: None, signatures, next_point: script.points[&0] }
    }

    /// On a reconnect the node asks for the last secret that the peer has, and for the next if that is due.
    fn restart(&mut self, script: &Script) -> Guarded {
        let mut rules = Guarded::from_journal(borsh::from_slice(&self.journal).unwrap());
        let mut record = client::Channel::empty(name());
        record.saved = self.cluster.clone().map(Arc::new);
        rules.load(&record);
        for number in self.stored.saturating_sub(2)..self.stored {
            let reply = self.ask(&mut rules, script, &Request::Revoke(number), ENOUGH).unwrap();
            assert_eq!(reply, hsm::reply::revoked(script.secrets[&number], script.points[&(number + 2)]));
        }
        rules
    }

    fn play(&mut self, rules: &mut Guarded, script: &Script, exchanges: &[(Request, Vec<u8>)]) {
        for (request, reply) in exchanges {
            assert_eq!(self.ask(rules, script, request, ENOUGH).as_ref(), Some(reply), "{request:?}");
        }
    }
}

/// More writes and calls than any request takes.
const ENOUGH: usize = 5;

#[test]
fn every_reply_is_the_recorded_one_wherever_the_node_crashes() {
    let mut crashes = 0;
    for (entry, script) in scripts() {
        let exchanges = &script.exchanges[..];
        for (cut, (request, _)) in exchanges.iter().enumerate() {
            for lasts in 0..ENOUGH {
                let (mut world, mut rules) = (World::default(), Guarded::unwritten(entry.clone()));
                world.play(&mut rules, &script, &exchanges[..cut]);
                let is_answered = world.ask(&mut rules, &script, request, lasts).is_some();
                // An earlier crash ends the opening.
                if world.cluster.as_ref().is_some_and(|state| state.holder.is_some()) {
                    let again = exchanges[..=cut]
                        .iter()
                        .rposition(|(asked, _)| !matches!(asked, Request::SignHtlc(_)));
                    let mut rules = world.restart(&script);
                    world.play(&mut rules, &script, &exchanges[again.unwrap()..]);
                    crashes += 1;
                }
                if is_answered {
                    break;
                }
            }
        }
    }
    println!("{crashes} crashes");
    assert!(crashes > 150);
}

#[test]
fn a_refund_can_be_taken_out_of_a_channelds_first_message() {
    let (mut refunds, mut preimages, layout) = (0, 0, Profile::shipped().next().unwrap().layout);
    for message in recorded("init").concat() {
        let mut init = Init::parse(&message, layout).unwrap();
        assert_eq!(init.encode(), message);
        for htlc in &mut init.htlcs {
            if let Some(order) = htlc.take_refund() {
                assert!(matches!(Order::parse(&order), Some(Order::Refund { id }) if id == htlc.id));
                refunds += 1;
            }
            preimages +=
                usize::from(htlc.preimage.is_some_and(|preimage| preimage.hash() == htlc.htlc.payment_hash));
        }
        let rest = init.encode();
        let mut again = Init::parse(&rest, layout).unwrap();
        assert_eq!((again.htlcs.len(), again.short_id), (init.htlcs.len(), init.short_id));
        assert!(again.htlcs.iter_mut().all(|htlc| htlc.take_refund().is_none()));
    }
    assert_eq!((refunds, preimages), (1, 1));
}

#[test]
fn a_request_that_is_cut_short_is_not_misread() {
    for message in recorded("request").concat() {
        let whole = format!("{:?}", Request::parse(&message));
        for cut in (0..message.len()).map(|length| Request::parse(&message[..length])).filter(Option::is_some)
        {
            assert_eq!(format!("{cut:?}"), whole);
        }
    }
}
