//! Values whose bytes are damaged on every replica that holds them.
//!
//! Those bytes may never return, and must not keep a replica from rejoining or catching up. Nor may it pass over the put, or a later read
//! would call a saved value absent. So it takes the stamp, and holds the value as damaged like its peers.

use std::time::Duration;

use quorum::{Answer, Change, MAJORITY, REPLICAS, Request, Time, ValueSummary};

use super::{core::Core, values};

/// After this long an inquiry gives way to the next.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct LostValues(Option<Inquiry>);

/// Asks all four peers, since the last sound copy may be on one that gave no page.
struct Inquiry {
    id: u64,
    expires: Time,
    wanted: Vec<ValueSummary>,
    /// What each peer has of the first of those.
    answers: [Option<Vec<Finding>>; REPLICAS],
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Finding {
    /// No put, or none that this replica still lacks.
    Nothing,
    Damaged(ValueSummary),
}

impl LostValues {
    /// For values that a peer could not give.
    pub fn inquire(&mut self, core: &mut Core, mut wanted: Vec<ValueSummary>) {
        wanted.retain(|value| core.image.values.lacks(value));
        let is_busy = self.0.as_ref().is_some_and(|inquiry| core.now < inquiry.expires);
        if wanted.is_empty() || is_busy {
            return;
        }
        let (id, ids) = (core.next_id(), Vec::from_iter(wanted.iter().map(|value| value.id)));
        core.peers().for_each(|peer| core.ask_after_flush(peer, id, Request::FetchValues(ids.clone())));
        self.0 = Some(Inquiry { id, expires: core.now + PATIENCE, wanted, answers: Default::default() });
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.0.as_ref().is_some_and(|inquiry| inquiry.id == id)
    }

    pub fn hear(&mut self, core: &mut Core, peer: u8, answer: Answer) {
        let Some(inquiry) = &mut self.0 else { return };
        inquiry.answers[usize::from(peer)] = Some(match answer {
            Answer::Damaged(values) => values.into_iter().map(Finding::Damaged).collect(),
            Answer::Copies { values, covered, .. } => {
                values.into_iter().for_each(|value| values::take_copy(core, value));
                vec![Finding::Nothing; inquiry.wanted.len().min(covered as usize)]
            }
            _ => return,
        });
        let Some(inquiry) =
            self.0.take_if(|inquiry| inquiry.answers.iter().flatten().count() == REPLICAS - 1)
        else {
            return;
        };
        for (place, value) in inquiry.wanted.into_iter().enumerate() {
            let findings =
                Vec::from_iter(inquiry.answers.iter().flatten().filter_map(|some| some.get(place)));
            let holders = findings.iter().filter(|finding| ***finding == Finding::Damaged(value)).count();
            // With fewer the put may be unsaved, and its stamp would displace the saved bytes everywhere.
            if findings.len() == REPLICAS - 1 && holders >= MAJORITY && core.image.values.lacks(&value) {
                core.commit(Change::DamagedValue(value));
            }
        }
    }
}
