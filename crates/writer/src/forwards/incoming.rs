//! Telling the node's own payments from forwards without a round, while the fee wallet is short.
//!
//! An HTLC that the node has received was either saved before a listing began, so that any majority lists it, or has
//! passed through this writer since. A hash that is in neither is no forward's. One that is may be resolved by now, so
//! only the replicas' word refuses a step.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use channel::{Direction, Htlc, Side, Step};
use quorum::{Answer, Epoch, HashPrefix, Inquiry, Insight, Request, Time, Vector, prefix};

use crate::{
    GIVE_UP,
    call::{Call, Ending},
    link::Link,
    tracker::Owner,
};

/// After so long without a use, nothing is kept or listed.
const KEPT_FOR: Duration = Duration::from_secs(60);
/// So that listing a large node takes a small part of the writer's time.
const BETWEEN_PAGES: Duration = Duration::from_millis(5);
/// Resolved hashes go with the next listing, which begins once they may outnumber the rest by this many.
const SPARE_HASHES: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Incoming {
    /// With how many it had when its listing ended.
    whole: Option<(BTreeSet<HashPrefix>, usize)>,
    listing: Option<Listing>,
    wanted_until: Time,
    /// Those of steps that a freeze may yet adopt, each until its caller has had an answer.
    shut_out: VecDeque<(Time, HashPrefix)>,
}

struct Listing {
    hashes: BTreeSet<HashPrefix>,
    epoch: Epoch,
    id: u64,
    page: Call,
    asks_at: Time,
}

impl Incoming {
    /// Those of `offers` that may pay an incoming HTLC onward.
    pub fn suspects(&mut self, now: Time, offers: &[Htlc]) -> Vec<Htlc> {
        self.wanted_until = now + KEPT_FOR;
        let is_suspect = |htlc: &&Htlc| {
            self.whole.as_ref().is_none_or(|(hashes, _)| hashes.contains(&prefix(&htlc.payment_hash)))
        };
        offers.iter().filter(is_suspect).copied().collect()
    }

    /// For every step that goes out.
    pub fn note(&mut self, step: &Step) {
        let whole = self.whole.iter_mut().map(|(hashes, _)| hashes);
        for hashes in whole.chain(self.listing.iter_mut().map(|listing| &mut listing.hashes)) {
            hashes.extend(received(step));
        }
    }

    pub fn note_shut_out(&mut self, now: Time, step: &Step) {
        self.note(step);
        self.shut_out.extend(received(step).map(|hash| (now + GIVE_UP, hash)));
    }

    /// Begins a listing, if one is needed. `in_flight` are the steps that have gone out and may not be saved yet.
    pub fn tick<'a>(&mut self, link: &mut Link, epoch: Epoch, in_flight: impl Iterator<Item = &'a Step>) {
        while self.shut_out.pop_front_if(|(until, _)| *until < link.now).is_some() {}
        if link.now >= self.wanted_until {
            return self.forget(link);
        }
        let is_good = self.whole.as_ref().is_some_and(|(all, listed)| all.len() < 2 * listed + SPARE_HASHES);
        if !is_good && self.listing.is_none() && link.has_majority() {
            let hashes = in_flight.flat_map(received).chain(self.shut_out.iter().map(|(_, hash)| *hash));
            let (id, page, asks_at) = (link.next_id(), page_from(link, epoch, 0), link.now);
            self.listing = Some(Listing { hashes: hashes.collect(), epoch, id, page, asks_at });
            self.drive(link);
        }
    }

    /// Another writer may have come between two epochs.
    pub fn forget(&mut self, link: &mut Link) {
        self.listing.take().into_iter().for_each(|listing| link.tracker.end(listing.id));
        (self.whole, self.wanted_until) = (None, Time::ZERO);
    }

    pub fn hear(&mut self, link: &mut Link, from: u8, vector: &Vector, answer: Answer) {
        if let Some(listing) = &mut self.listing {
            listing.page.hear(link, from, vector, answer);
        }
        self.drive(link);
    }

    pub fn drive(&mut self, link: &mut Link) {
        let Some(mut listing) = self.listing.take() else { return };
        let Listing { hashes, epoch, id, page, asks_at } = &mut listing;
        match page.ending(link) {
            Some(Ending::Agreed) => {
                link.tracker.end(*id);
                let Some(next) = take_page(page, hashes) else {
                    let count = hashes.len();
                    return self.whole = Some((listing.hashes, count));
                };
                (*id, *page, *asks_at) =
                    (link.next_id(), page_from(link, *epoch, next), link.now + BETWEEN_PAGES);
            }
            None if !page.is_hopeless(link) => {}
            // Until it is wanted again, each step asks for itself.
            _ => {
                link.tracker.end(*id);
                return self.wanted_until = Time::ZERO;
            }
        }
        if link.now >= *asks_at {
            page.ask(link, *id);
        }
        link.tracker.wake_at(*id, Owner::Incoming, page.next_due(link).clamp(*asks_at, page.give_up_at()));
        self.listing = Some(listing);
    }
}

fn page_from(link: &Link, epoch: Epoch, first: HashPrefix) -> Call {
    Call::new(link, Request::Inquire(Inquiry::Received { epoch, first }))
}

/// Returns the first hash that some replica of the majority has yet to list.
fn take_page(page: &Call, all: &mut BTreeSet<HashPrefix>) -> Option<HashPrefix> {
    let nexts = page.poll.answers().filter_map(|(_, answer)| {
        let Answer::Insight(Insight::Received { hashes, next }) = answer else { return Some(0) };
        all.extend(hashes);
        *next
    });
    nexts.min()
}

fn received(step: &Step) -> impl Iterator<Item = HashPrefix> {
    let commitments = [Side::Holder, Side::Counterparty].into_iter().filter_map(|side| step.commitment(side));
    let htlcs = commitments.flat_map(|commitment| commitment.htlcs.iter());
    htlcs.filter(|htlc| htlc.direction == Direction::Received).map(|htlc| prefix(&htlc.payment_hash))
}
