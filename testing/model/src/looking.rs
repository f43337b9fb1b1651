//! A look that finds a tail saved, with no word from its writer.

use crate::Rule;
use crate::state::{Asker, Replica};
use crate::steps::Steps;

impl Steps<'_> {
    /// Only answers that name the same valid tail are worth delivering.
    pub fn look_steps(&mut self) {
        let (asker, rules) = (Asker::Look, self.rules);
        self.deliver(|steps, mut next, replica, vector| {
            let Replica { acceptor, has_accepted, .. } = &mut next.replicas[replica];
            let earlier = acceptor.record.tail.filter(|_| *has_accepted && acceptor.record.ballot == 0);
            let accepted = acceptor.accept_tail_again(rules).or(earlier);
            let Some(tail) = accepted.filter(|tail| tail.passes_check()) else { return };
            let is_another = next.poll(asker).view.record.tail.is_some_and(|counted| counted != tail);
            if is_another || !next.is_wanted(asker, replica, vector, rules) {
                return;
            }
            next.count(asker, replica, vector, rules).view.record.tail = Some(tail);
            if next.answers(asker) == rules.quorum(Rule::ThreeAcceptances) {
                next.end_poll(asker);
                next.used.looks += 1;
                next.note_saved(tail.update);
            }
            steps.emit(
                next,
                format_args!("a look hears that {:?} is accepted under vector {vector:b}", tail.update),
            );
        });
    }
}
