//! Joins the protocol's state machine to the five links and to the callers that wait.
//!
//! Whichever thread has a call or an answer runs the machine itself, because waking another thread for it
//! would take longer than the work. Sockets are written and callers woken outside the lock.

use std::time::Instant;

use futures_channel::oneshot;
use parking_lot::Mutex;
use quorum::{Message, Operation, REPLICAS, Refusal, ReplicaSet, Role, Time};
use tokio::sync::mpsc;
use wire::{Deframer, Link, MAX_REQUEST_BYTES, encode_frame};

use crate::{
    Event,
    callers::Callers,
    courier::{Courier, Round},
    pending::Outcome,
};

pub(crate) struct Driver {
    /// `None` once stopped.
    running: Mutex<Option<Running>>,
    courier: Courier,
    started: Instant,
}

struct Running {
    machine: quorum::Writer,
    links: [Option<Link>; REPLICAS],
    callers: Callers,
    subscribers: Vec<mpsc::Sender<Event>>,
    frame: Vec<u8>,
    lazy: Vec<Link>,
}

#[derive(Clone, Copy, PartialEq)]
enum Sending {
    Now,
    WhenWorthIt,
}

impl Driver {
    pub fn new(role: Role, courier: Courier) -> Self {
        let running = Running {
            machine: quorum::Writer::new(role, rand::random(), Time::ZERO),
            links: Default::default(),
            callers: Callers::default(),
            subscribers: Vec::new(),
            frame: Vec::new(),
            lazy: Vec::new(),
        };
        Self { running: Mutex::new(Some(running)), courier, started: Instant::now() }
    }

    /// A stopped driver drops `caller`, which reads as [`Error::Stopped`](crate::Error::Stopped).
    pub fn submit(&self, operation: Operation, caller: oneshot::Sender<Outcome>) {
        self.take_turn(Sending::WhenWorthIt, true, |running, now| {
            running.callers.submit(&mut running.machine, now, operation, caller)
        });
    }

    pub fn subscribe(&self, subscriber: mpsc::Sender<Event>) {
        self.take_turn(Sending::Now, false, |running, _| {
            running.subscribers.push(subscriber);
            running.machine.subscribe();
        });
    }

    pub fn set_link(&self, replica: u8, link: Option<Link>) {
        self.take_turn(Sending::Now, false, |running, _| {
            if link.is_some() {
                running.machine.connected(replica);
            }
            running.links[usize::from(replica)] = link;
        });
    }

    pub fn tick(&self) {
        self.take_turn(Sending::Now, false, |running, now| running.machine.tick(now));
    }

    pub fn receive(&self, replica: u8, frames: &mut Deframer) {
        let mut messages = Vec::new();
        while let Some((id, frame)) = frames.next_frame() {
            match frame {
                Ok((vector, body)) => messages.push(Message { id, vector, body }),
                Err(cause) => tracing::warn!(replica, id, %cause, "dropped an answer"),
            }
        }
        self.take_turn(Sending::WhenWorthIt, false, |running, now| {
            messages.into_iter().for_each(|message| running.machine.receive(now, replica, message))
        });
    }

    /// Ends every call in flight, and every later one.
    pub fn stop(&self) {
        let running = self.running.lock().take();
        drop(running);
    }

    /// Runs `step` on the machine, then sends and delivers what the machine has produced.
    fn take_turn(&self, sending: Sending, caller: bool, step: impl FnOnce(&mut Running, Time)) {
        let mut guard = self.running.lock();
        let Some(running) = guard.as_mut() else { return };
        let now = self.started.elapsed();
        step(running, now);
        let round = running.take_round(now, sending);
        drop(guard);
        if caller && quorum::knob!("QW_DIRECT", 1) == 0 {
            return self.courier.hand(round);
        }
        self.courier.take(round);
    }
}

impl Running {
    fn take_round(&mut self, now: Time, sending: Sending) -> Round {
        let results = self.callers.take_results(&mut self.machine, now);
        let hold = sending == Sending::WhenWorthIt && self.machine.sends_can_wait();
        let sends = if hold { Vec::new() } else { self.machine.take_sends() };
        let messages = sends.len();
        let mut links = self.queue(now, sends);
        if sending == Sending::Now {
            links.append(&mut self.lazy);
        } else if links.len() > quorum::knob!("QW_EAGER", 5) {
            self.lazy.extend(links.drain(quorum::knob!("QW_EAGER", 5)..));
        }
        for event in self.machine.take_events() {
            self.subscribers.retain(|subscriber| subscriber.try_send(event.clone()).is_ok());
        }
        Round { links, messages, results }
    }

    /// Returns the links used, in the machine's order, which puts the replicas with a duty first.
    fn queue(&mut self, now: Time, sends: Vec<(ReplicaSet, Message)>) -> Vec<Link> {
        let mut used: Vec<Link> = Vec::new();
        for (to, Message { id, vector, body }) in sends {
            self.frame.clear();
            let encoded = encode_frame(&mut self.frame, id, &(vector, body), MAX_REQUEST_BYTES);
            for replica in to.iter() {
                if let Err(cause) = &encoded {
                    // The replica would say the same, after the bytes had held up everything else.
                    let refusal = Message::refusal(id, Refusal::BadRequest(cause.to_string()));
                    self.machine.receive(now, replica, refusal);
                } else if let Some(link) = &self.links[usize::from(replica)] {
                    // The machine sends again what a slow replica missed, if it is still needed.
                    let _ = link.queue_frame(&self.frame);
                    if !used.iter().any(|used| used.is_same(link)) {
                        used.push(link.clone());
                    }
                }
            }
        }
        used
    }
}
