//! The forwards that a node has been told it may make. It may have sent them at once, so their step is not judged again.

use std::{collections::VecDeque, time::Duration};

use channel::Htlc;
use quorum::Time;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// Outlasts a step that is sent again through a short outage. A forward that is never made holds its room for as long.
const GRANT_LASTS: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Grants {
    /// When each was granted, oldest first, and what it has booked. Parts of one payment may be alike.
    unused: FxHashMap<Htlc, SmallVec<[(Time, u64); 1]>>,
    in_order: VecDeque<(Time, Htlc)>,
    pub booked_sat: u64,
}

impl Grants {
    pub fn add(&mut self, now: Time, htlc: Htlc, cost_sat: u64) {
        self.unused.entry(htlc).or_default().push((now, cost_sat));
        self.in_order.push_back((now, htlc));
        self.booked_sat += cost_sat;
    }

    pub fn end_lapsed(&mut self, now: Time) {
        while let Some((granted, htlc)) =
            self.in_order.pop_front_if(|(granted, _)| *granted + GRANT_LASTS < now)
        {
            self.take(&htlc, granted);
        }
    }

    /// Those of `htlcs` that have no grant.
    pub fn lacking(&self, htlcs: &[Htlc]) -> SmallVec<[Htlc; 2]> {
        let has_none = |(place, htlc): &(usize, &Htlc)| {
            self.unused.get(htlc).is_none_or(|grants| {
                grants.len() <= htlcs[..*place].iter().filter(|twin| twin == htlc).count()
            })
        };
        htlcs.iter().enumerate().filter(has_none).map(|(_, htlc)| *htlc).collect()
    }

    /// Ends the oldest grant for this HTLC, if it was made by then. Returns what it had booked.
    pub fn take(&mut self, htlc: &Htlc, made_by: Time) -> Option<u64> {
        let grants = self.unused.get_mut(htlc).filter(|grants| grants[0].0 <= made_by)?;
        let (_, cost_sat) = grants.remove(0);
        if grants.is_empty() {
            self.unused.remove(htlc);
        }
        self.booked_sat -= cost_sat;
        Some(cost_sat)
    }
}
