//! What a replica still does while its log cannot be flushed: it says so, and takes part in penalties.
//!
//! A look that doubted replicas may join promises nothing, so its answer needs no flush.

use std::collections::VecDeque;

use channel::ChannelName;
use quorum::{Answer, Have, Request, Summary};

use crate::{
    Action, Notice,
    core::Core,
    job::{ReplyTo, Work},
};

/// More looks than the watcher ever has out.
const REMEMBERED_LOOKS: usize = 1024;

/// Every other request would wait for the disk, and take up memory meanwhile.
pub(crate) fn needs_no_disk(request: &Request) -> bool {
    matches!(
        request,
        Request::Ping
            | Request::Status
            | Request::Nudge
            | Request::Stance
            | Request::Gossip(_)
            | Request::Look { trusted_only: false, .. }
    )
}

/// Shows the record with no history, since the newest rows have not reached the store.
pub(crate) fn look(core: &mut Core, reply: ReplyTo, have: Have) {
    let record = core.record(have.summary.id);
    match Summary::of(&record).adds_to(&have.summary) {
        true => core.work_now(reply, Work::RecordAlone { record, history_from: have.history_from }),
        false => core.answer_now(reply, Answer::Record { copy: None, accepts: None, gave: None }),
    }
}

/// The latest looks whose results were left to follow a flush.
#[derive(Default)]
pub(crate) struct Undelivered(VecDeque<(u64, ChannelName)>);

impl Undelivered {
    pub fn note(&mut self, token: u64, id: ChannelName) {
        if self.0.len() == REMEMBERED_LOOKS {
            self.0.pop_front();
        }
        self.0.push_back((token, id));
    }

    /// Has the watcher look again. It ignores the end of a look that has ended already.
    pub fn fail(&mut self, core: &mut Core) {
        let failed =
            self.0.drain(..).map(|(token, id)| Notice::Looked { token, id, view: None, is_flushed: false });
        core.effects.now.extend(failed.map(Action::Notify));
    }
}
