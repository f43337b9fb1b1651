//! Finds out which host a connection to a proxy comes from.
//!
//! Replicas pass each other's addresses on, so all callers use the same one. The kernel knows whose each socket is.

use std::{collections::HashMap, net::SocketAddr, sync::Weak};

use anyhow::Result;
use crossbeam_channel::{Receiver, Sender, unbounded};
use futures_util::{FutureExt, future::BoxFuture};
use tokio::sync::oneshot;

use super::Parts;
use crate::cluster::network::Host;

pub struct Question {
    /// The caller's end and the proxy's.
    ends: (SocketAddr, SocketAddr),
    answer: oneshot::Sender<Host>,
}

#[derive(Clone)]
pub struct Callers(Sender<Question>);

impl Callers {
    /// Each connection asks once, which bounds the queue.
    pub fn new() -> (Self, Receiver<Question>) {
        let (sender, questions) = unbounded();
        (Self(sender), questions)
    }

    /// Whoever is no replica is the client.
    pub fn identify(&self, source: SocketAddr, proxy: SocketAddr) -> BoxFuture<'static, Host> {
        let (questions, (answer, answered)) = (self.0.clone(), oneshot::channel());
        async move {
            let _ = questions.send(Question { ends: (source, proxy), answer });
            answered.await.unwrap_or(Host::Client)
        }
        .boxed()
    }
}

/// Reading the kernel's tables is slow, so each reading answers all who wait.
pub fn answer(parts: &Weak<Parts>, questions: &Receiver<Question>) {
    while let (Ok(first), Some(parts)) = (questions.recv(), parts.upgrade()) {
        parts.report(answer_all(&parts, [first].into_iter().chain(questions.try_iter()).collect()));
    }
}

fn answer_all(parts: &Parts, questions: Vec<Question>) -> Result<()> {
    let sockets = procfs::net::tcp()?.into_iter();
    let inodes: HashMap<_, _> =
        sockets.map(|socket| ((socket.local_address, socket.remote_address), socket.inode)).collect();
    let tasks: Vec<_> = parts
        .roster
        .lock()
        .members
        .iter()
        .filter_map(|member| Some((member.task()?, member.who.host)))
        .collect();
    let owners: HashMap<_, _> =
        tasks.iter().flat_map(|(task, host)| task.sockets().map(|inode| (inode, *host))).collect();
    for Question { ends, answer } in questions {
        let host = inodes.get(&ends).and_then(|inode| owners.get(inode));
        let _ = answer.send(host.map_or(Host::Client, |host| Host::Replica(*host)));
    }
    Ok(())
}
