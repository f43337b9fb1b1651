//! A penalty needs the HTLCs of an old commitment, and the reserve has no room for history. So a full replica
//! reads them from a peer, and hands them to its watcher.
//!
//! Any peer will do, trusted or not: the watcher uses only those that match an output of the close.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use channel::{ChannelName, PastHtlc};
use quorum::{Gap, HTLCS_BETWEEN_FULL_ROWS, Place, Request, Rows, Time};

use crate::{Action, Notice, Replica, core::Core};

/// Reaches back past the last row that lists every pending HTLC.
const HTLCS_KEPT: usize = 2 * HTLCS_BETWEEN_FULL_ROWS as usize;
/// For each page.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Readings {
    of: BTreeMap<ChannelName, Reading>,
    /// By the id of the request.
    awaited: BTreeMap<u64, ChannelName>,
}

#[derive(Default)]
struct Reading {
    /// Each goes to the next peer, since any one may lack rows too.
    tries: usize,
    request: u64,
    given_up_at: Time,
    wanted: (Place, Place),
    htlcs: VecDeque<PastHtlc>,
}

impl Replica {
    /// The watcher cannot explain some output of the counterparty's commitment with this number. It may get
    /// [`Notice::MissedHtlcs`], and must ask again for as long as it lacks any.
    pub fn read_missed_history(&mut self, now: Time, id: ChannelName, number: u64) {
        let core = &mut self.core;
        core.now = now;
        let live = Vec::from_iter(core.peers().filter(|peer| core.liveness.is_live(*peer, now)));
        if !core.disk.is_full || live.is_empty() {
            return;
        }
        let Readings { of, awaited } = &mut core.missed.readings;
        let mut reading = of.remove(&id).unwrap_or_default();
        if now >= reading.given_up_at {
            awaited.remove(&reading.request);
            let wanted = (Gap::FIRST_PLACE, (number, u64::MAX));
            reading = Reading { tries: reading.tries + 1, wanted, ..Reading::default() };
            ask(core, live[reading.tries % live.len()], id, &mut reading);
        }
        core.missed.readings.of.insert(id, reading);
    }
}

fn ask(core: &mut Core, peer: u8, id: ChannelName, reading: &mut Reading) {
    (reading.request, reading.given_up_at) = (core.next_id(), core.now + PATIENCE);
    core.missed.readings.awaited.insert(reading.request, id);
    let wanted = Gap { first: (id, reading.wanted.0), end: (id, reading.wanted.1) };
    core.ask(peer, reading.request, Request::Rows { wanted, least_saved: 0, receipt: None });
}

pub(crate) fn awaits(core: &Core, request: u64) -> bool {
    core.missed.readings.awaited.contains_key(&request)
}

pub(crate) fn hear(core: &mut Core, peer: u8, request: u64, Rows { rows, end, .. }: Rows) {
    let Readings { of, awaited } = &mut core.missed.readings;
    let Some((id, mut reading)) = awaited.remove(&request).and_then(|id| of.remove_entry(&id)) else {
        return;
    };
    reading.htlcs.extend(rows.into_iter().flat_map(|row| row.htlcs));
    reading.htlcs.drain(..reading.htlcs.len().saturating_sub(HTLCS_KEPT));
    if reading.wanted.0 < end && end < reading.wanted.1 {
        reading.wanted.0 = end;
        ask(core, peer, id, &mut reading);
    } else {
        reading.given_up_at = core.now;
        let htlcs = std::mem::take(&mut reading.htlcs).into();
        core.effects.now.push(Action::Notify(Notice::MissedHtlcs { id, htlcs }));
    }
    core.missed.readings.of.insert(id, reading);
}
