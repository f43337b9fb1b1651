//! Callers whose wakers run on the client's own threads, and loads that pass its turns from one thread to the other.

use std::{
    pin::Pin,
    sync::{Arc, Mutex, mpsc},
    task::{Context, Wake, Waker},
    time::Duration,
};

use client::{Error, Operator, Pending, Saved, Step, Writer};

use crate::cluster::{Channel, Cluster, settled};

/// Only a call that nothing will ever end takes so long.
const FOR_EVER: Duration = Duration::from_secs(120);

type Then<T> = Box<dyn FnOnce(Result<T, Error>) + Send>;

/// An executor that polls on whichever thread wakes it.
struct Callback<T>(Mutex<Option<(Pending<T>, Then<T>)>>);

impl<T: Send + 'static> Wake for Callback<T> {
    fn wake(self: Arc<Self>) {
        let (waker, mut slot) = (Waker::from(self.clone()), self.0.lock().unwrap());
        let Some((pending, _)) = slot.as_mut() else { return };
        if let std::task::Poll::Ready(result) = Pin::new(pending).poll(&mut Context::from_waker(&waker)) {
            let (_, then) = slot.take().unwrap();
            drop(slot);
            then(result);
        }
    }
}

fn when_done<T: Send + 'static>(pending: Pending<T>, then: impl FnOnce(Result<T, Error>) + Send + 'static) {
    Arc::new(Callback(Mutex::new(Some((pending, Box::new(then)))))).wake();
}

async fn open(writer: &Writer, count: usize) -> Vec<Channel> {
    let mut channels = Vec::new();
    for _ in 0..count {
        channels.push(Channel::open(writer).await);
    }
    channels
}

/// Signed first, so that they are all in flight together.
fn burst(writer: &Writer, channels: &mut [Channel]) -> Vec<(Pending<Saved>, Step)> {
    let steps = Vec::from_iter(channels.iter_mut().map(|channel| (channel.id, channel.next_step(0))));
    steps.into_iter().map(|(id, step)| (writer.update(id, step.clone()), step)).collect()
}

/// Up to commitment 10.
fn update_in_chain(writer: Writer, mut channel: Channel, step: Step, done: mpsc::Sender<()>) {
    when_done(writer.update(channel.id, step.clone()), move |saved| {
        if saved.as_ref().is_err_and(Error::is_transient) {
            return update_in_chain(writer, channel, step, done);
        }
        channel.check(channel.peer.number(), &saved.unwrap());
        if channel.peer.number() == 10 {
            return done.send(()).unwrap();
        }
        let next = channel.next_step(0);
        update_in_chain(writer, channel, next, done)
    });
}

#[tokio::test]
async fn a_caller_may_call_again_from_its_waker_and_drop_the_client_there() {
    let cluster = Cluster::running().await;
    let (writer, (done, ended)) = (cluster.writer().await, mpsc::channel());
    for mut channel in open(&writer, 40).await {
        let step = channel.next_step(0);
        update_in_chain(writer.clone(), channel, step, done.clone());
    }
    drop((writer, done));
    assert!((0..40).all(|_| ended.recv_timeout(FOR_EVER) == Ok(())));
}

#[tokio::test]
async fn bursts_between_single_calls_leave_no_call_waiting_nor_does_a_shutdown_amid_one() {
    let cluster = Cluster::running().await;
    let writer = cluster.writer().await;
    let mut channels = open(&writer, 100).await;
    for count in [1, 100].repeat(5) {
        for ((pending, step), channel) in burst(&writer, &mut channels[..count]).into_iter().zip(&channels) {
            let mut saved = tokio::time::timeout(FOR_EVER, pending).await.unwrap();
            if saved.as_ref().is_err_and(Error::is_transient) {
                saved = settled(|| writer.update(channel.id, step.clone())).await;
            }
            channel.check(channel.peer.number(), &saved.unwrap());
        }
    }
    let mut last = burst(&writer, &mut channels).into_iter().map(|(pending, _)| pending);
    _ = last.next().unwrap().await;
    writer.shutdown();
    for pending in last {
        let ended = tokio::time::timeout(FOR_EVER, pending).await.unwrap();
        assert!(
            ended.as_ref().err().is_none_or(|why| *why == Error::Stopped || why.is_transient()),
            "{ended:?}"
        );
    }
}

#[tokio::test]
async fn a_waker_that_panics_stops_its_own_client_and_none_that_shares_its_threads() {
    let cluster = Cluster::running().await;
    let (writer, mut others) = (cluster.writer().await, Vec::new());
    // More than there are crews.
    for _ in 0..16 {
        others.push(Operator::connect(&cluster.client_config("operator")).await.unwrap());
    }
    let (mut channel, own_thread) = (Channel::open(&writer).await, std::thread::current().id());
    loop {
        let (tell, ran_elsewhere) = mpsc::channel();
        when_done(writer.update(channel.id, channel.next_step(0)), move |_| {
            let is_elsewhere = std::thread::current().id() != own_thread;
            tell.send(is_elsewhere).unwrap();
            assert!(!is_elsewhere, "a caller's own fault");
        });
        if ran_elsewhere.recv_timeout(FOR_EVER).unwrap() {
            break;
        }
    }
    let next = tokio::time::timeout(FOR_EVER, writer.update(channel.id, channel.next_step(0)));
    assert_eq!(next.await.unwrap(), Err(Error::Stopped));
    for other in others {
        settled(|| other.read(channel.id)).await.unwrap();
    }
}
