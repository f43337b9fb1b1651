//! The flusher, and the store with its threads running.

use std::sync::mpsc;

use channel::ChannelName;
use quorum::{Change, Condition, History};
use quorumwatch_store::{Flusher, open, sim::Machine};

use crate::{files::Folders, model::Model, traffic};

#[test]
fn values_come_back_in_order_with_their_history_readable() {
    const UPDATES: u64 = 3000;
    let (folders, mut model) = (Folders::new(), Model::default());
    let store = open(&folders.config).unwrap().store;
    let history = store.history();
    let (sender, flushed) = mpsc::channel();
    let flusher = Flusher::start(store, move |freed| freed.for_each(|n| sender.send(n).unwrap()), |_| {});
    let reader = std::thread::spawn(move || {
        for expected in 0..UPDATES {
            assert_eq!(flushed.recv().unwrap(), Some(expected));
            assert_eq!(flushed.recv().unwrap(), None);
            let rows = history.rows_back(
                ChannelName::of_first_node(expected % 30),
                (expected / 30, u64::MAX),
                usize::MAX,
            );
            assert!(rows.iter().map(|row| row.number).eq((0..=expected / 30).rev()));
        }
    });
    for n in 0..UPDATES {
        let mut writes = vec![model.apply(traffic::meta(1, true))];
        writes.extend(model.update(n % 30));
        flusher.submit(writes, [Some(n)]);
        flusher.submit(Vec::new(), [None]);
    }
    reader.join().unwrap();
    drop(flusher);
    let opened = open(&folders.config).unwrap();
    assert_eq!((opened.condition, opened.image), (Condition::Witnessed, model.image));
}

#[test]
fn only_writes_that_need_a_flush_wait_for_one() {
    let (machine, mut model) = (Machine::new(1, 0), Model::default());
    let (sender, events) = mpsc::channel();
    let flushes = sender.clone();
    let done = move |freed: std::vec::Drain<_>| freed.for_each(|name| sender.send(name).unwrap());
    let flusher =
        Flusher::start(machine.open().unwrap().store, done, move |_| flushes.send("flush").unwrap());

    flusher.submit(Vec::new(), ["nothing"]);
    assert_eq!(events.recv(), Ok("nothing"));
    flusher
        .submit(vec![model.apply(traffic::accept(&model.image, ChannelName::of_first_node(1)))], ["accept"]);
    assert_eq!([events.recv(), events.recv()], [Ok("accept"), Ok("flush")]);
    flusher.submit(vec![model.apply(Change::Settle(ChannelName::of_first_node(1)))], ["settle"]);
    drop(flusher);
    assert!(events.iter().eq(["settle"]));
    assert_eq!(machine.open().unwrap().image, model.image, "stopping flushes the rest");
}
