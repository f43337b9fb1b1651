//! The jobs that answer a round. All five replicas may ask about one channel at once, as they do after a cheat.

use std::sync::Arc;

use crate::{
    Replica,
    job::{Export, Job, Work},
};

impl Job {
    /// Whether it answers a round, which a penalty or a close may be waiting for.
    pub fn is_for_round(&self) -> bool {
        matches!(self.work, Work::Record { .. } | Work::RecordAlone { .. })
    }
}

impl Replica {
    /// Spares a job the check of a tail that has been found valid while the job waited.
    pub fn pass_on_verdict(&self, job: &mut Job) {
        match &mut job.work {
            Work::Record { export: Export { record, .. }, .. } | Work::RecordAlone { record, .. } => {
                self.judge_if_known(record)
            }
            // After a blackout, four peers may ask for the same tails.
            Work::Copies { exports, .. } => {
                exports.iter_mut().for_each(|(_, export)| self.judge_if_known(&mut export.record))
            }
            _ => {}
        }
    }

    fn judge_if_known(&self, record: &mut Arc<crate::Channel>) {
        let Some(digest) = record.unchecked_tail().map(|tail| tail.state.digest) else { return };
        if self.core.record(record.id).valid_states().any(|state| state.digest == digest) {
            Arc::make_mut(record).judge_tail(true);
        }
    }
}
