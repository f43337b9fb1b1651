//! What the peers have said of a put whose bytes are sought, and what follows from that. This is the safety rule.

use quorum::{Credit, MAJORITY, Put, REPLICAS, Unreadable, Value, ValueSummary, Vector};

pub(super) struct Case {
    pub put: ValueSummary,
    /// This replica holds its stamp.
    pub is_own: bool,
    pub is_leaving: bool,
    /// A rejoin or an exclusion waits for the verdict.
    pub is_awaited: bool,
    /// The newest of the earlier puts that peers have shown.
    pub before: Option<Result<Value, Unreadable>>,
    /// As with pages, only words that were asked for under one vector count together.
    vector: Vector,
    words: [Option<Word>; REPLICAS],
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Word {
    Lacks(Credit),
    Damaged,
    ReadFails,
}

pub(super) enum Verdict {
    NeverSaved,
    /// It may have been saved, and no peer can give it.
    NoBytes,
}

impl Case {
    pub fn of(put: ValueSummary) -> Self {
        let (is_own, is_leaving, is_awaited, before, vector, words) = Default::default();
        Self { put, is_own, is_leaving, is_awaited, before, vector, words }
    }

    pub fn hear(
        &mut self,
        peer: u8,
        vector: Vector,
        credit: Credit,
        theirs: Option<&Result<Value, Unreadable>>,
    ) {
        if std::mem::replace(&mut self.vector, vector) != vector {
            self.words = Default::default();
        }
        let stamp = |put: Option<&Result<_, _>>| put.map(|put| put.summary().stamp);
        self.words[usize::from(peer)] = Some(match theirs {
            _ if stamp(theirs) < Some(self.put.stamp) => {
                let rank = |put| (stamp(put), put.is_some_and(Result::is_ok));
                if rank(theirs) > rank(self.before.as_ref()) {
                    self.before = theirs.cloned();
                }
                Word::Lacks(credit)
            }
            Some(Err(Unreadable::Damaged(_))) => Word::Damaged,
            _ => Word::ReadFails,
        });
    }

    fn count(&self, word: Word) -> usize {
        self.words.iter().filter(|said| **said == Some(word)).count()
    }

    /// Whether the answer that is being heard may still show that.
    pub fn may_be_lone(&self) -> bool {
        self.is_own && self.count(Word::Lacks(Credit::Trusted)) >= MAJORITY - 1
    }

    pub fn three_trusted_lack_it(&self, vector: Vector) -> bool {
        self.vector == vector && self.count(Word::Lacks(Credit::Trusted)) >= MAJORITY
    }

    /// For a replica that lacks the put. Comparing all five takes whole stores at their word, as a rejoin does, but
    /// not against a copy that may read again.
    pub fn verdict(&self, vector: Vector, is_lost: bool) -> Option<Verdict> {
        let failing = self.count(Word::ReadFails);
        let lost = self.count(Word::Lacks(Credit::Lost)) + usize::from(is_lost);
        match () {
            () if self.three_trusted_lack_it(vector) => Some(Verdict::NeverSaved),
            () if self.vector != vector || self.words.iter().flatten().count() < REPLICAS - 1 => None,
            () if self.count(Word::Damaged) + failing + lost >= MAJORITY => Some(Verdict::NoBytes),
            () => (failing == 0).then_some(Verdict::NeverSaved),
        }
    }
}
