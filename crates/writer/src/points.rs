//! Finding the point of each released secret, so that the caller can check the one against the other.
//!
//! A commitment's point comes with the answer to the update before it. That leaves out a channel's first
//! commitment, and the two that are current when a writer takes over, so those are fetched.

use channel::{ChannelName, Point};
use rustc_hash::FxHashMap;

use super::{Error, Reply, Saved, Ticket, link::Link};

/// The secret's point, and the next one for the channel's next update.
pub(super) const POINTS_FOR_AN_UPDATE: u32 = 2;
/// Past this many channels, an update whose point is not kept costs one more round trip.
const MAX_CHANNELS: usize = 1 << 21;

/// A request for points that no caller has made.
pub(super) struct Fetch {
    pub channel: ChannelName,
    pub first: u64,
    /// The result that waits for the first of them.
    pub result: Option<Box<(Ticket, Saved)>>,
}

/// Each in the slot of its number modulo 3.
type LastThree = [Option<(u64, Point)>; 3];

#[derive(Default)]
pub(super) struct Points {
    known: FxHashMap<ChannelName, Box<LastThree>>,
    /// To be sent as errands.
    pub wanted: Vec<Fetch>,
}

impl Points {
    pub fn keep(&mut self, channel: ChannelName, number: u64, point: Point) {
        if self.known.len() < MAX_CHANNELS || self.known.contains_key(&channel) {
            self.known.entry(channel).or_default()[(number % 3) as usize] = Some((number, point));
        }
    }

    /// For a channel that may be about to open.
    pub fn keep_first(&mut self, channel: ChannelName, point: Point) {
        if !self.known.contains_key(&channel) {
            self.keep(channel, 0, point);
        }
    }

    /// A cold channel is read before it is updated, and its points can come in the same round trip.
    pub fn fetch_ahead(&mut self, channel: ChannelName, holder_number: Option<u64>) {
        let revoked = holder_number.and_then(|number| number.checked_sub(1));
        if let Some(first) = revoked.filter(|number| self.get(channel, *number).is_none()) {
            self.wanted.push(Fetch { channel, first, result: None });
        }
    }

    /// Gives the caller its result, as soon as that has its point.
    pub fn hand_over(&mut self, link: &mut Link, ticket: Ticket, channel: ChannelName, mut saved: Saved) {
        saved.secret_point = saved.secret.and_then(|(number, _)| self.get(channel, number));
        match saved.secret {
            Some((first, _)) if saved.secret_point.is_none() => {
                self.wanted.push(Fetch { channel, first, result: Some(Box::new((ticket, saved))) })
            }
            _ => link.finish(ticket, Ok(Reply::Saved(saved))),
        }
    }

    pub fn fetched(&mut self, link: &mut Link, fetch: Fetch, reply: Result<Reply, Error>) {
        let secret_point = match reply {
            Ok(Reply::Keys { points, .. }) => {
                (fetch.first..)
                    .zip(&points)
                    .for_each(|(number, point)| self.keep(fetch.channel, number, *point));
                Ok(points.first().copied())
            }
            Err(Error::Fenced) => Err(Error::Fenced),
            // The update is saved, so a refusal must not be passed on as "nothing changed".
            _ => Err(Error::Unknown),
        };
        if let Some((ticket, saved)) = fetch.result.map(|result| *result) {
            link.finish(
                ticket,
                secret_point.map(|secret_point| Reply::Saved(Saved { secret_point, ..saved })),
            );
        }
    }

    fn get(&self, channel: ChannelName, number: u64) -> Option<Point> {
        let (known, point) = self.known.get(&channel)?[(number % 3) as usize]?;
        (known == number).then_some(point)
    }
}
