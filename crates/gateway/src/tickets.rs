//! Tickets, which show that a step left its node after the channel's last read or step had come here.
//!
//! Each read and each step voids, for its channel, every ticket given out so far. So once one of them is answered, no
//! copy of a step that is still on its way can be saved. Nothing is stored: a restart voids them all.

use std::{
    collections::HashMap,
    mem,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use client::ChannelId;
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

/// A ticket lasts until at least this many other channels have been used. It bounds the floors to about 20 MB.
const CHANNELS_REMEMBERED: usize = 1 << 17;
/// How long reads wait for a step that was sent back for its ticket. Without that, steady reads would starve it.
const RESEND_WITHIN: Duration = Duration::from_millis(500);

pub(crate) struct Tickets {
    book: Mutex<Book>,
    resent: Notify,
}

/// A step's ticket is void, and this is the newest.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct StaleTicket(pub u64);

struct Book {
    newest: u64,
    young: Generation,
    old: Generation,
}

struct Generation {
    /// The newest ticket when it began.
    since: u64,
    floors: HashMap<ChannelId, Floor>,
}

#[derive(Clone, Copy)]
struct Floor {
    least: u64,
    resend_due: Option<Instant>,
}

impl Tickets {
    /// Each run counts from a random number, so another run's tickets lie outside the valid range. So does 0.
    pub fn new() -> Self {
        let newest = rand::random_range(1..u64::MAX / 2);
        let [young, old] = [(); 2].map(|()| Generation { since: newest, floors: HashMap::new() });
        Self { book: Mutex::new(Book { newest, young, old }), resent: Notify::new() }
    }

    pub fn newest(&self) -> u64 {
        self.book().newest
    }

    /// `hand_over` gives the step to the writer, which thus has it before any read that would have voided it.
    pub fn admit<T>(
        &self,
        channel: ChannelId,
        ticket: u64,
        hand_over: impl FnOnce() -> T,
    ) -> Result<T, StaleTicket> {
        let mut book = self.book();
        let floor = book.floor(channel);
        if !(floor.least..=book.newest).contains(&ticket) {
            book.set(channel, Floor { resend_due: Some(Instant::now() + RESEND_WITHIN), ..floor });
            return Err(StaleTicket(book.newest));
        }
        book.void(channel, None);
        if floor.resend_due.is_some() {
            self.resent.notify_waiters();
        }
        Ok(hand_over())
    }

    /// To be awaited before the writer is given the read.
    pub async fn void_for_read(&self, channel: ChannelId) {
        let resend_due = || self.book().floor(channel).resend_due;
        if let Some(due) = resend_due() {
            loop {
                let resent = self.resent.notified();
                if resend_due().is_none() || timeout_at(due, resent).await.is_err() {
                    break;
                }
            }
        }
        let mut book = self.book();
        let resend_due = book.floor(channel).resend_due.filter(|due| *due > Instant::now());
        book.void(channel, resend_due);
    }

    fn book(&self) -> MutexGuard<'_, Book> {
        self.book.lock().expect("no holder panics")
    }
}

impl Book {
    /// A floor that is forgotten was no higher than the start of the old generation.
    fn floor(&self, channel: ChannelId) -> Floor {
        let known = self.young.floors.get(&channel).or_else(|| self.old.floors.get(&channel));
        known.copied().unwrap_or(Floor { least: self.old.since, resend_due: None })
    }

    fn void(&mut self, channel: ChannelId, resend_due: Option<Instant>) {
        self.newest += 1;
        self.set(channel, Floor { least: self.newest, resend_due });
    }

    fn set(&mut self, channel: ChannelId, floor: Floor) {
        if self.young.floors.len() == CHANNELS_REMEMBERED {
            mem::swap(&mut self.young, &mut self.old);
            self.young.floors.clear();
            self.young.since = self.newest;
        }
        self.young.floors.insert(channel, floor);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::poll;

    use super::*;

    const A: ChannelId = ChannelId(u64::MAX);
    const B: ChannelId = ChannelId(u64::MAX - 1);

    fn is_taken(tickets: &Tickets, channel: ChannelId, ticket: u64) -> bool {
        tickets.admit(channel, ticket, || ()).is_ok()
    }

    #[tokio::test]
    async fn a_read_or_a_step_voids_the_earlier_tickets_of_its_own_channel() {
        let tickets = Tickets::new();
        let early = tickets.newest();
        tickets.void_for_read(A).await;
        for ticket in [early, 0, tickets.newest() + 1, Tickets::new().newest()] {
            assert_eq!(tickets.admit(A, ticket, || ()), Err(StaleTicket(tickets.newest())));
        }
        assert!(is_taken(&tickets, B, early) && !is_taken(&tickets, B, early));
        assert!(is_taken(&tickets, A, tickets.newest()));
    }

    #[tokio::test]
    async fn a_floor_that_is_forgotten_still_holds() {
        let tickets = Tickets::new();
        let early = tickets.newest();
        tickets.void_for_read(A).await;
        for other in 0..3 * CHANNELS_REMEMBERED as u64 {
            assert!(is_taken(&tickets, ChannelId(other), tickets.newest()));
        }
        assert!(!tickets.book().old.floors.contains_key(&A));
        assert!(!is_taken(&tickets, A, early) && is_taken(&tickets, A, tickets.newest() - 1000));
    }

    #[tokio::test]
    async fn a_read_lets_a_step_that_was_sent_back_go_first() {
        let tickets = Tickets::new();
        let StaleTicket(fresh) = tickets.admit(A, 0, || ()).unwrap_err();
        let mut read = pin!(tickets.void_for_read(A));
        assert!(poll!(&mut read).is_pending());
        assert!(is_taken(&tickets, A, fresh) && poll!(&mut read).is_ready());
    }
}
