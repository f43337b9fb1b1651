//! Joins the protocol's state machine to the five links and to the callers that wait.

use std::{mem, time::Instant};

use futures_channel::oneshot;
use quorum::{Birth, Body, Message, Operation, REPLICAS, Refusal, ReplicaSet, Request, Role};
use tokio::sync::{mpsc, watch};
use wire::{Deframer, Link, MAX_REQUEST_BYTES, encode_frame};

use crate::{
    Event,
    callers::Callers,
    courier::{Courier, Round},
    pending::Outcome,
};

pub(crate) enum Command {
    Submit(Operation, oneshot::Sender<Outcome>),
    Subscribe(mpsc::Sender<Event>),
}

pub(crate) struct Driver {
    machine: quorum::Writer,
    started: Instant,
    links: [Option<Link>; REPLICAS],
    callers: Callers,
    subscribers: Vec<mpsc::Sender<Event>>,
    courier: Courier,
    frame: Vec<u8>,
    /// Since the last turn.
    has_ticked: bool,
    fenced: watch::Sender<bool>,
}

impl Driver {
    pub fn new(role: Role, birth: Option<Birth>, courier: Courier, fenced: watch::Sender<bool>) -> Self {
        Self {
            machine: quorum::Writer::for_birth(birth, role, rand::random(), quorum::Time::ZERO),
            started: Instant::now(),
            links: Default::default(),
            callers: Callers::default(),
            subscribers: Vec::new(),
            courier,
            frame: Vec::new(),
            has_ticked: false,
            fenced,
        }
    }

    pub fn set_link(&mut self, replica: u8, link: Option<Link>) {
        if link.is_some() {
            self.machine.connected(replica);
        }
        self.links[usize::from(replica)] = link;
    }

    pub fn tick(&mut self) {
        self.machine.tick(self.started.elapsed());
        self.has_ticked = true;
    }

    pub fn receive(&mut self, replica: u8, frames: &mut Deframer) {
        let now = self.started.elapsed();
        while let Some((id, frame)) = frames.next_frame() {
            match frame {
                Ok((head, body)) => self.machine.receive(now, replica, Message { id, head, body }),
                Err(cause) => tracing::warn!(replica, id, %cause, "dropped an answer"),
            }
        }
    }

    /// Takes in new calls, then sends and delivers all that the machine has produced since the last turn.
    pub fn take_turn(&mut self, commands: impl Iterator<Item = Command>) {
        let now = self.started.elapsed();
        for command in commands {
            match command {
                Command::Submit(operation, caller) => {
                    self.callers.submit(&mut self.machine, now, operation, caller)
                }
                Command::Subscribe(subscriber) => {
                    self.subscribers.retain(|earlier| !earlier.is_closed());
                    self.subscribers.push(subscriber);
                    self.machine.subscribe();
                }
            }
        }
        let results = self.callers.take_results(&mut self.machine, now);
        let must_send = mem::take(&mut self.has_ticked) || !self.machine.sends_can_wait();
        let sends = if must_send { self.machine.take_sends() } else { Vec::new() };
        let messages = sends.len();
        let (links, bytes) = self.queue(now, sends);
        self.courier.take(Round { links, messages, bytes, results });
        if self.machine.is_fenced() {
            self.fenced.send_if_modified(|fenced| !mem::replace(fenced, true));
        }
        for event in self.machine.take_events() {
            self.subscribers.retain(|subscriber| subscriber.try_send(event.clone()).is_ok());
        }
    }

    /// Returns the links used, in the machine's order, which puts the replicas with a duty first, and the bytes.
    fn queue(&mut self, now: quorum::Time, sends: Vec<(ReplicaSet, Message)>) -> (Vec<Link>, usize) {
        let (mut used, mut bytes) = (Vec::<Link>::new(), 0);
        for (to, Message { id, head, body }) in sends {
            // A node saves its own state just before the update that follows from it.
            let keeps_order = matches!(body, Body::Request(Request::PutValues { .. }));
            self.frame.clear();
            let encoded = encode_frame(&mut self.frame, id, &(head, body), MAX_REQUEST_BYTES);
            for replica in to.iter() {
                if let Err(cause) = &encoded {
                    // The replica would say the same, after the bytes had held up everything else.
                    let refusal = Message::refusal(id, Refusal::BadRequest(cause.to_string()));
                    self.machine.receive(now, replica, refusal);
                } else if let Some(link) = &self.links[usize::from(replica)] {
                    // The machine sends again what a slow replica missed, if it is still needed.
                    let _ = if keeps_order {
                        link.queue_frame_in_order(&self.frame)
                    } else {
                        link.queue_frame(&self.frame)
                    };
                    bytes += self.frame.len();
                    if !used.iter().any(|used| used.is_same(link)) {
                        used.push(link.clone());
                    }
                }
            }
        }
        (used, bytes)
    }
}
