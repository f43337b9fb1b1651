//! Everything that one replica hears in a short, busy life, and a way to play it back changed.
//! The fuzzer uses this file too.

use std::{
    cell::RefCell,
    rc::Rc,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bitcoin::{ScriptBuf, WPubkeyHash, hashes::Hash};
use borsh::{BorshDeserialize, BorshSerialize};
use signer::{Seed, Signer};

use crate::bench::prelude::*;
use crate::bench::{A, B, Bench, Disk};

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Heard {
    /// A replica's number, or else the node.
    from: u8,
    /// The time that passes afterwards.
    milliseconds: u8,
    pub message: Message,
}

pub struct Recording {
    signer: Arc<Signer>,
    disk: Disk,
    start: Time,
    condition: Condition,
    pub heard: Vec<Heard>,
}

/// Of a replica that starts trusted and behind, and of one that has to rejoin.
pub static RECORDINGS: LazyLock<[Recording; 2]> =
    LazyLock::new(|| [Condition::Witnessed, Condition::Unproven].map(Recording::make));

impl Recording {
    fn make(condition: Condition) -> Self {
        let mut bench = Bench::new();
        bench.advance(0, A, 1);
        bench.kill(0);
        bench.advance(0, A, 2);
        let sweep = ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros());
        let signer = Arc::new(Signer::new(&Seed([7; 32]), 0, sweep));
        let recording =
            Self { signer, disk: bench.disks[0].clone(), start: bench.now, condition, heard: Vec::new() };
        bench.replicas[0] = Some(recording.replica());

        let heard = Rc::new(RefCell::new(Vec::new()));
        let tap = heard.clone();
        bench.pass_only(move |from, to, message| {
            if to == Address::Replica(0) {
                let from = if let Address::Replica(index) = from { index } else { u8::MAX };
                tap.borrow_mut().push(Heard { from, milliseconds: 0, message: message.clone() });
            }
            // Its peers keep their tails, so that some of the copies have one.
            to == Address::Replica(0) || !matches!(message.body, Body::Request(Request::Settle(_)))
        });
        for millisecond in 0..120 {
            match millisecond {
                70 | 75 => bench.advance(0, A, 1),
                80 => {
                    let writer = bench.new_writer();
                    bench.advance(writer, B, 1);
                }
                85 => {
                    let facts = bench.peers[&B].state().preimages().map(Fact::Preimage).collect();
                    bench.run(1, Operation::Facts { channel: B, facts }).unwrap();
                }
                90 => _ = bench.close(1, A).unwrap(),
                100 => _ = bench.close(1, B).unwrap(),
                _ => {}
            }
            if let Some(last) = heard.borrow_mut().last_mut() {
                last.milliseconds += 1;
            }
            bench.wait(1);
        }
        Self { heard: heard.take(), ..recording }
    }

    fn replica(&self) -> Replica {
        Replica::new(
            0,
            self.signer.clone(),
            self.disk.image.clone(),
            self.condition,
            99,
            self.start,
            Date::default(),
        )
    }

    /// Whatever it hears, a replica must not panic, and its log alone must rebuild its image.
    /// Returns both.
    pub fn play(&self, heard: impl IntoIterator<Item = Heard>) -> (Image, Vec<Change>) {
        let (mut replica, mut now, mut log) = (self.replica(), self.start, Vec::new());
        now += Duration::from_millis(1);
        replica.tick(now);
        for Heard { from, milliseconds, message } in heard {
            let (from, role) = match replicas().contains(&from) {
                true => (Address::Replica(from), Role::Replica),
                false => (Address::Client(0), Role::FIRST_NODE),
            };
            if !matches!(&message.body, Body::Request(request) if !request.allowed_for(role)) {
                replica.receive(now, from, message);
            }
            self.carry_out(&mut replica, now, &mut log);
            if milliseconds > 0 {
                now += Duration::from_millis(milliseconds.into());
                replica.tick(now);
            }
        }
        self.carry_out(&mut replica, now, &mut log);
        let mut replayed = self.disk.image.clone();
        for change in &log {
            replayed.apply(borsh::from_slice(&borsh::to_vec(change).unwrap()).unwrap());
        }
        assert!(replayed == *replica.image());
        (replayed, log)
    }

    fn carry_out(&self, replica: &mut Replica, now: Time, log: &mut Vec<Change>) {
        let mut effects = replica.take_effects();
        while !(effects.writes.is_empty() && effects.now.is_empty() && effects.after_flush.is_empty()) {
            log.extend(effects.writes.into_iter().map(|write| write.change));
            for action in effects.now.into_iter().chain(effects.after_flush) {
                if let Action::Run(job) = action
                    && let (_, Some(outcome)) = job.run(&self.signer, &self.disk)
                {
                    replica.finished(now, outcome);
                }
            }
            effects = replica.take_effects();
        }
    }
}
