//! Leaves out states that cannot do more than some other state that the search visits.
//!
//! Once no restart is left, promises, seals and vectors only rise, so a poll can be seen to be hopeless.

use crate::state::{Asker, REPLICAS, Stage, State};
use crate::{Bounds, Rule, Rules};

/// Without any of these, a poll that looks hopeless may not be.
const RELIED_ON: [Rule; 16] = [
    Rule::ThreeVetoes,
    Rule::VetoAsAnUpdate,
    Rule::FlushBeforeAnswer,
    Rule::ThreeShares,
    Rule::ThreeReads,
    Rule::RefuseLowerEpoch,
    Rule::SealStopsUpdates,
    Rule::CopyKeepsSeal,
    Rule::ThreeSeals,
    Rule::RefuseLowerBallot,
    Rule::ThreeVotes,
    Rule::TombstoneNeverVotes,
    Rule::IdenticalVectors,
    Rule::ThreeAcceptances,
    Rule::LookHeedsPromise,
    Rule::LookHeedsSeal,
];

impl State {
    /// False if a read, a seal, a look or a rejoin has answers but can never get three. Those answers only took
    /// options away, so the run without them does all that this one can. Shares and votes leave records
    /// behind, so a hopeless poll for them is merely emptied.
    pub fn prune(&mut self, bounds: &Bounds, rules: Rules) -> bool {
        if self.used.restarts < bounds.restarts || !RELIED_ON.iter().all(|rule| rules.hold(*rule)) {
            return true;
        }
        let writers = (1..=bounds.epochs).map(|epoch| Asker::Writer { epoch });
        let freezers = (1..=bounds.ballots).map(|ballot| Asker::Freezer { ballot });
        let rejoins = (0..bounds.restarts).map(|restart| Asker::Rejoin { restart });
        for asker in writers.chain(freezers).chain(rejoins).chain([Asker::Look]) {
            if self.answers(asker) == 0 || self.has_hope(asker) {
                continue;
            }
            match asker {
                Asker::Writer { epoch } if self.writer(epoch).stage != Stage::Reading => {}
                Asker::Freezer { ballot } if self.freezer(ballot).choice.is_some() => {}
                _ => return false,
            }
            self.end_poll(asker);
        }
        true
    }

    fn has_hope(&self, asker: Asker) -> bool {
        let could_answer = |replica: usize| {
            let acceptor = &self.replicas[replica].acceptor;
            let is_willing = match asker {
                Asker::Writer { epoch } => acceptor.promised <= epoch && acceptor.record.ballot == 0,
                Asker::Freezer { ballot } => acceptor.record.ballot <= ballot,
                Asker::Look => {
                    let tail = self.polls[asker.index()].view.record.tail;
                    acceptor.record.ballot == 0
                        && (self.replicas[replica].has_accepted
                            || tail.is_some_and(|tail| acceptor.promised <= tail.stamp.epoch()))
                }
                Asker::Rejoin { restart } => self.replicas[replica].rejoining != Some(restart),
            };
            is_willing && self.could_hold(replica, self.polls[asker.index()].vector)
        };
        (0..REPLICAS).filter(|replica| self.is_counted(asker, *replica) || could_answer(*replica)).count()
            >= 3
    }
}
