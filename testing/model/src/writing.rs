//! Writers: reading the channel, proposing updates, and opening the secret.
//!
//! A writer here needs no promises to start. Its reads raise them, so the takeover only removes runs.

use crate::Rule;
use crate::record::{Record, Stamp, Tail, Update};
use crate::state::{Asker, Stage, State, Writer};
use crate::steps::Steps;

impl Steps<'_> {
    pub fn writer_steps(&mut self) {
        let state = self.state;
        for (epoch, writer) in state.writers().take(self.bounds.epochs.into()) {
            let has_attempts = writer.attempts < self.bounds.attempts;
            if let Stage::Ready(saved) = writer.stage {
                self.show(epoch, saved);
            }
            match writer.stage {
                Stage::Reading if has_attempts => self.read(epoch),
                Stage::Ready(saved) if has_attempts => self.propose_after(epoch, saved),
                Stage::Saving => self.end_save(epoch, writer, has_attempts),
                _ => {}
            }
        }
        state.proposals().for_each(|proposal| self.accept(proposal));
        state.vetoes().for_each(|veto| self.take_veto(veto));
    }

    fn read(&mut self, epoch: u8) {
        let (asker, rules) = (Asker::Writer { epoch }, self.rules);
        self.deliver(|steps, mut next, replica, vector| {
            if !next.is_wanted(asker, replica, vector, rules) {
                return;
            }
            let Some(shown) = next.replicas[replica].acceptor.read(epoch, rules) else { return };
            let may_differ = next.answers(asker) > 0 && steps.bounds.has_read;
            let poll = next.count(asker, replica, vector, rules);
            poll.is_marked |= may_differ && poll.view.record.saved != shown.saved;
            poll.view.record.merge(&shown);
            if next.answers(asker) == rules.quorum(Rule::ThreeReads) {
                let poll = next.end_poll(asker);
                let Record { saved, tail, .. } = poll.view.record;
                let is_new = next.writer(epoch).glimpsed.take() != Some(saved);
                match tail.filter(|_| rules.hold(Rule::AdoptTail)) {
                    Some(tail) => next.propose(epoch, tail.update),
                    None if poll.is_marked && is_new && rules.hold(Rule::ConfirmTip) => {
                        next.writer(epoch).glimpsed = Some(saved)
                    }
                    None => next.writer(epoch).stage = Stage::Ready(saved),
                }
            }
            steps.emit(
                next,
                format_args!("writer {epoch} reads {:?} under vector {vector:b}", shown.newest()),
            );
        });
    }

    fn show(&mut self, epoch: u8, saved: Update) {
        let mut next = *self.state;
        if !self.bounds.has_read || next.shown.is_some() {
            return;
        }
        if saved.origin() == epoch || !self.rules.hold(Rule::OutrankUnseenTails) {
            next.shown = Some((epoch, saved));
            self.emit(next, format_args!("writer {epoch} shows its node {saved:?}"));
        } else if next.vetoes().next().is_none() {
            (next.writer(epoch).stage, next.writer(epoch).vetoed_after) = (Stage::Vetoing, Some(saved));
            self.emit(next, format_args!("writer {epoch} sends a veto after {saved:?}"));
        }
    }

    /// It arrives with the receipt for its tip, which a replica that is behind fetches.
    fn take_veto(&mut self, Record { saved, veto: epoch, .. }: Record) {
        let (asker, rules) = (Asker::Writer { epoch }, self.rules);
        self.deliver(|steps, mut next, replica, vector| {
            let acceptor = &mut next.replicas[replica].acceptor;
            acceptor.record.merge(&Record { saved, ..Record::default() });
            if !acceptor.veto(epoch, saved, rules) {
                return;
            }
            if next.writer(epoch).stage == Stage::Vetoing && next.would_count(asker, replica, vector, rules) {
                next.count(asker, replica, vector, rules);
                if next.answers(asker) == rules.quorum(Rule::ThreeVetoes) {
                    next.end_poll(asker);
                    next.writer(epoch).stage = Stage::Ready(saved);
                    next.shown.get_or_insert((epoch, saved));
                }
            } else if vector != steps.state.replicas[replica].vector {
                return;
            }
            steps.emit(
                next,
                format_args!("a replica takes the veto of writer {epoch} under vector {vector:b}"),
            );
        });
    }

    fn propose_after(&mut self, epoch: u8, saved: Update) {
        let used = self.state.used;
        for valid in [true, false] {
            if saved.seq() < self.bounds.updates && (valid || used.invalid < self.bounds.invalid) {
                let mut next = *self.state;
                let update =
                    Update::new(saved.seq() + 1, Stamp::new(epoch, next.writer(epoch).attempts), valid);
                next.used.invalid += u8::from(!valid);
                next.propose(epoch, update);
                self.emit(next, format_args!("writer {epoch} proposes {update:?}"));
            }
        }
        if saved.seq() > 0 && used.retries < self.bounds.retries {
            let mut next = *self.state;
            next.used.retries += 1;
            next.propose(epoch, saved);
            self.emit(next, format_args!("writer {epoch} sends {saved:?} again"));
        }
    }

    fn end_save(&mut self, epoch: u8, writer: &Writer, has_attempts: bool) {
        let (asker, update) = (Asker::Writer { epoch }, writer.proposals[usize::from(writer.attempts - 1)]);
        let mut ended = *self.state;
        let is_checked = ended.end_poll(asker).is_marked || !self.rules.hold(Rule::CheckBeforeRelease);
        let with_stage = |stage| {
            let mut next = ended;
            next.writer(epoch).stage = stage;
            next
        };
        if is_checked && self.state.answers(asker) >= self.rules.quorum(Rule::ThreeShares) {
            let mut next = with_stage(Stage::Ready(update));
            next.note_saved(update);
            self.emit(next, format_args!("writer {epoch} opens the secret with {update:?}"));
        }
        if has_attempts && !update.is_valid() {
            let next = with_stage(Stage::Ready(ended.before(update)));
            self.emit(next, format_args!("writer {epoch} is refused {update:?}"));
        }
        // The real writer gives up a valid update only on a frozen channel. Nothing but a look depends on that.
        let may_give_up = ended.frozen.is_some()
            || !update.is_valid()
            || self.bounds.looks == 0
            || !self.rules.hold(Rule::KeepUntilSaved);
        if has_attempts && may_give_up && ended.used.retries < self.bounds.retries {
            let mut next = with_stage(Stage::Reading);
            next.used.retries += 1;
            self.emit(next, format_args!("writer {epoch} gives up on {update:?}"));
        }
    }

    /// The proposal arrives with the receipt for the update before, which a replica that is behind fetches.
    fn accept(&mut self, Tail { stamp, update, .. }: Tail) {
        let (asker, rules) = (Asker::Writer { epoch: stamp.epoch() }, self.rules);
        let previous = Record { saved: self.state.before(update), ..Record::default() };
        self.deliver(|steps, mut next, replica, vector| {
            let acceptor = &mut next.replicas[replica].acceptor;
            acceptor.settle(previous.saved, rules);
            acceptor.record.merge(&previous);
            let Some(passes_check) = acceptor.accept(stamp, update, rules) else { return };
            let is_tail = acceptor.record.tail.is_some_and(|tail| tail.stamp == stamp);
            next.replicas[replica].has_accepted |= is_tail && steps.bounds.looks > 0;

            let writer = *next.writer(stamp.epoch());
            let is_awaited = writer.stage == Stage::Saving && writer.attempts == stamp.attempt() + 1;
            // With the rules in force, shares for an invalid update open nothing and need not be counted.
            let matters = update.is_valid() || rules.without.is_some();
            if is_awaited && matters && next.would_count(asker, replica, vector, rules) {
                next.count(asker, replica, vector, rules).is_marked |= passes_check;
            } else if vector != steps.state.replicas[replica].vector {
                return;
            }
            steps.emit(
                next,
                format_args!("a replica accepts {update:?} at {stamp:?} under vector {vector:b}"),
            );
            if !rules.hold(Rule::FlushBeforeAnswer) {
                next.replicas[replica].acceptor = steps.state.replicas[replica].acceptor;
                steps.emit(
                    next,
                    format_args!("a replica answers for {update:?}, and crashes before the flush"),
                );
            }
        });
    }
}

impl State {
    fn propose(&mut self, epoch: u8, update: Update) {
        let writer = self.writer(epoch);
        writer.proposals[usize::from(writer.attempts)] = update;
        writer.attempts += 1;
        writer.stage = Stage::Saving;
    }
}
