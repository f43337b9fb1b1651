//! Times what an update, its receipt and its revocation cost inside one replica, with no sockets and no curve work.
//!
//! The protocol, the store and the watcher each have a thread, and run as fast as they can on a clock that the packets
//! set. The replica stands in for its peers, so it also lists its changes and reads those lists.

mod traffic;

use std::{
    mem,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use claims::{Engine, SimulatedNode};
use clap::Parser;
use consensus::{Action, Replica};
use quorum::{Address, Answer, Birth, Body, Channel, Condition, Image, Message, Meta, Time, Write};
use rustc_hash::FxHashMap;
use rustix::time::{ClockId, clock_gettime};
use signer::{Seed, Signer};

use crate::traffic::Traffic;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const TICK: Duration = Duration::from_millis(5);
const WATCH_EVERY: Duration = Duration::from_millis(20);

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(2000..))]
    channels: u32,
    /// Half of them warm the replica up, and the rest are timed
    #[arg(long, default_value_t = 240_000, value_parser = clap::value_parser!(u32).range(2000..))]
    updates: u32,
    /// Updates in a packet, and in a flush
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u32).range(1..=256))]
    batch: u32,
    /// Updates in a second of the replica's clock
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
}

/// A thread's CPU time since the replica's clock reached `from`.
#[derive(Clone, Copy)]
struct Meter {
    from: Time,
    began: Option<Duration>,
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

impl Meter {
    fn reach(&mut self, now: Time) {
        if now >= self.from {
            self.began.get_or_insert_with(thread_time);
        }
    }

    fn read(self) -> Duration {
        self.began.map_or(Duration::ZERO, |began| thread_time() - began)
    }
}

type Stage<T> = (mpsc::SyncSender<(Time, T)>, thread::JoinHandle<Duration>);

fn stage<T: Send + 'static>(
    name: &str,
    mut meter: Meter,
    mut take: impl FnMut(Time, T) + Send + 'static,
) -> Result<Stage<T>> {
    let (sender, inputs) = mpsc::sync_channel(2);
    let work = move || {
        for (now, input) in inputs {
            meter.reach(now);
            take(now, input);
        }
        meter.read()
    };
    Ok((sender, thread::Builder::new().name(name.to_owned()).spawn(work)?))
}

fn main() -> Result<()> {
    let Options { channels, updates, batch, rate } = Options::parse();
    let signer = Arc::new(Signer::new(&Seed([7; 32]), 0, Default::default()));
    let meta = Meta { trusted: true, birth: Some(Birth([1; 16])), ..Meta::default() };
    let image = Image { meta, ..Image::default() };
    let mut replica = Replica::new(0, signer.clone(), image, Condition::Witnessed, 1, Time::ZERO);
    let mut traffic = Traffic::new(signer.clone(), channels as usize);
    let (count, timed, gap) =
        ((channels + updates) / batch, updates / batch / 2, Duration::from_secs(1) * batch / rate);
    let packets = Vec::from_iter((0..count).map(|_| traffic.packet(batch as usize)));
    let meter = Meter { from: gap * (count - timed), began: None };

    let (folder, memory) = (tempfile::tempdir_in("/var/tmp")?, tempfile::tempdir_in("/dev/shm")?);
    let mut store = store::open(&store::Config {
        data: memory.path().join("data"),
        witness: memory.path().join("witness"),
        durable_witness: folder.path().join("witness"),
        after_reboot: Default::default(),
        owner: store::Owner { cluster: [0; 32], replica: 0 },
        sizes: Default::default(),
    })?
    .store;
    let (upkeep, history) = (store.upkeep().clone(), store.history());
    let (to_chores, chores) = stage("chores", meter, move |_, ()| {
        let due = store::Chore::ALL.into_iter().filter(|chore| upkeep.is_due(*chore));
        due.for_each(|chore| upkeep.run(chore).expect("the store works"));
    })?;
    let (to_store, flusher) = stage("store", meter, move |now, writes: Vec<Write>| {
        store.append(writes).and_then(|()| store.flush()).expect("the store works");
        if [store::Chore::Segments, store::Chore::Checkpoint]
            .iter()
            .any(|chore| store.upkeep().is_due(*chore))
        {
            _ = to_chores.try_send((now, ()));
        }
    })?;

    let (mut engine, mut chain) = (Engine::new(0, &signer, Time::ZERO), simchain::Chain::new());
    for funding in traffic.fundings {
        chain.deposit(funding);
    }
    (0..10).for_each(|_| drop(chain.mine()));
    let (to_watcher, watcher) = stage("watcher", meter, move |now, records: Vec<Arc<Channel>>| {
        engine.changed_all(&records);
        engine.tick(now);
        for task in engine.take_effects().tasks {
            engine.finished(now, task.run(&signer, &history, &SimulatedNode::new(Some(&mut chain))));
        }
    })?;

    let protocol = move || -> Result<Duration> {
        let (mut meter, mut messages, mut bytes, mut shares) = (meter, Vec::new(), Vec::new(), 0);
        let (mut tick_at, mut watch_at, mut changed) = (Time::ZERO, Time::ZERO, FxHashMap::default());
        let mut from_peers = Vec::new();
        for (now, mut packet) in (0..).map(|number| gap * number).zip(packets.iter().map(Vec::as_slice)) {
            meter.reach(now);
            while !packet.is_empty() {
                messages.push(Message::deserialize(&mut packet)?);
            }
            replica.receive_all(now, Address::Client(1), &mut messages);
            from_peers.drain(..).for_each(|(peer, message)| replica.receive(now, peer, message));
            if now >= tick_at {
                replica.tick(now);
                tick_at = now + TICK;
            }
            let effects = replica.effects();
            let records = effects.writes.iter().flat_map(|write| &write.channel);
            changed.extend(records.map(|record| (record.id, record.clone())));
            let room = Vec::with_capacity(effects.writes.capacity());
            to_store.send((now, mem::replace(&mut effects.writes, room)))?;
            for action in effects.now.drain(..).chain(effects.after_flush.drain(..)) {
                let Action::Send(to, message) = action else { continue };
                shares += u32::from(matches!(message.body, Body::Answer(Answer::Accepted(_))));
                bytes.clear();
                message.serialize(&mut bytes)?;
                if let Address::Replica(_) = to {
                    from_peers.push((to, borsh::from_slice(&bytes)?));
                }
            }
            if now >= watch_at {
                to_watcher.send((now, mem::take(&mut changed).into_values().collect()))?;
                watch_at = now + WATCH_EVERY;
            }
        }
        ensure!(shares == count * batch, "only {shares} of {} updates were accepted", count * batch);
        Ok(meter.read())
    };
    let protocol = thread::Builder::new().name("protocol".to_owned()).spawn(protocol)?;
    let protocol = protocol.join().expect("no thread panics")?;
    let [store, chores, watcher] =
        [flusher, chores, watcher].map(|one| one.join().expect("no thread panics"));
    let [protocol, store, chores, watcher] =
        [protocol, store, chores, watcher].map(|spent| spent.as_secs_f64() * 1e6 / f64::from(timed * batch));
    println!("µs an update: protocol {protocol:.2} store {store:.2} chores {chores:.2} watcher {watcher:.2}");
    Ok(())
}
