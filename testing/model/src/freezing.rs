//! Freezes: seal, choose, certify. The look before them only removes runs, and is left out.

use crate::record::{Record, Update};
use crate::state::{Asker, State};
use crate::steps::Steps;
use crate::{Property, Rule};

impl Steps<'_> {
    pub fn freezer_steps(&mut self) {
        for (ballot, freezer) in self.state.freezers().take(self.bounds.ballots.into()) {
            match freezer.choice {
                None => self.seal(ballot),
                Some(update) => self.vote(ballot, update, freezer.is_certified),
            }
        }
        self.recall();
    }

    /// A replica gives out the secret below its choice. That changes no state, so only the harm is a step.
    fn recall(&mut self) {
        let Some(frozen) = self.state.frozen else { return };
        let choices = self.state.replicas.iter().filter_map(|replica| replica.acceptor.record.choice);
        let mut recalled =
            choices.filter(|choice| choice.certified || !self.rules.hold(Rule::RecallNeedsCertificate));
        if let Some(later) = recalled.find(|choice| choice.update.seq() > frozen.seq()) {
            let mut next = *self.state;
            next.broken = Some(Property::NeverRevoked);
            self.emit(next, format_args!("a replica gives the answer to {:?}", later.update));
        }
    }

    fn seal(&mut self, ballot: u8) {
        let (asker, rules) = (Asker::Freezer { ballot }, self.rules);
        self.deliver(|steps, mut next, replica, vector| {
            if !next.is_wanted(asker, replica, vector, rules) {
                return;
            }
            let Some(shown) = next.replicas[replica].acceptor.seal(ballot, rules) else { return };
            next.count(asker, replica, vector, rules).view.record.merge(&shown);
            if next.answers(asker) < rules.quorum(Rule::ThreeSeals) {
                steps.emit(next, format_args!("ballot {ballot} seals a replica under vector {vector:b}"));
            } else {
                steps.choose(next, ballot);
            }
        });
    }

    /// A freezer's view also holds its own record, the look, and answers under other vectors. So any one
    /// further record may decide the choice, short of a choice with a higher ballot, which would outbid it.
    fn choose(&mut self, mut next: State, ballot: u8) {
        let answers = next.end_poll(Asker::Freezer { ballot }).view.record;
        for mut view in
            self.copies().into_iter().filter(|copy| copy.ballot < ballot).chain([Record::default()])
        {
            view.merge(&answers);
            let accepted = view.choice.filter(|_| self.rules.hold(Rule::ChooseAccepted));
            let newest = if self.rules.hold(Rule::ChooseTail) { view.newest() } else { view.saved };
            let update = accepted.map_or(newest, |choice| choice.update);
            let mut next = next;
            let is_by_name = accepted.is_some_and(|choice| next.freezer(choice.ballot).is_by_name);
            if is_by_name && ![view.saved, view.newest()].contains(&update) {
                next.broken = Some(Property::NamedStateIsFound);
            }
            next.freezer(ballot).choice = Some(update);
            next.freezer(ballot).is_by_name = view.saved == update || !self.rules.hold(Rule::NameOnlySaved);
            if self.is_no_state(update) && !self.rules.hold(Rule::VoteOnNoState) {
                next.note_certified(update);
            }
            self.emit(
                next,
                format_args!("ballot {ballot} seals the last replica it needs, and chooses {update:?}"),
            );
        }
    }

    pub fn is_no_state(&self, update: Update) -> bool {
        self.bounds.is_unopened && update == Update::default()
    }

    fn vote(&mut self, ballot: u8, update: Update, is_certified: bool) {
        let (asker, rules) = (Asker::Freezer { ballot }, self.rules);
        self.deliver(|steps, mut next, replica, vector| {
            if !next.replicas[replica].acceptor.choose(ballot, update, rules) {
                return;
            }
            if !is_certified && next.would_count(asker, replica, vector, rules) {
                next.count(asker, replica, vector, rules);
            } else if vector != steps.state.replicas[replica].vector {
                return;
            }
            if next.answers(asker) == rules.quorum(Rule::ThreeVotes) {
                next.end_poll(asker);
                next.freezer(ballot).is_certified = true;
                next.note_certified(update);
            }
            steps.emit(
                next,
                format_args!("a replica votes for {update:?} in ballot {ballot} under vector {vector:b}"),
            );
        });
    }
}
