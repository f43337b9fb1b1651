//! What a run leaves behind: its verdict, what it covered, and a log for a person.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    fmt,
    hash::{Hash, Hasher},
};

use quorum::Time;
use rustc_hash::FxHasher;

use crate::Outcome;

/// Prints a line in a verbose run.
macro_rules! note {
    ($record:expr, $($text:tt)*) => {
        if $record.verbose {
            println!("{:11.6} {}", $record.now.get().as_secs_f64(), format_args!($($text)*));
        }
    };
}

/// Fails the run under `rule` unless the condition holds.
macro_rules! require {
    ($record:expr, $holds:expr, $rule:literal, $($text:tt)*) => {
        if !$holds {
            $record.fail($rule, format_args!($($text)*));
        }
    };
}

/// How often each fault, answer and rare path was met, by group and name.
pub type Coverage = BTreeMap<(&'static str, &'static str), u64>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub rule: &'static str,
    pub detail: String,
    pub at: Time,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{}] at {:.6} s: {}", self.rule, self.at.as_secs_f64(), self.detail)
    }
}

/// Shared by every part of one run.
#[derive(Default)]
pub struct Record {
    pub verbose: bool,
    pub now: Cell<Time>,
    violation: RefCell<Option<Violation>>,
    coverage: RefCell<Coverage>,
    fingerprint: RefCell<FxHasher>,
}

impl Record {
    pub fn new(verbose: bool) -> Self {
        Self { verbose, ..Self::default() }
    }

    pub fn fail(&self, rule: &'static str, detail: impl fmt::Display) {
        note!(self, "VIOLATION [{rule}] {detail}");
        let violation = || Violation { rule, detail: detail.to_string(), at: self.now.get() };
        self.violation.borrow_mut().get_or_insert_with(violation);
    }

    /// A breach that no node could prevent, as `journal/bugs/<name>.md` explains. The run goes on, so that it hides no
    /// other. See [`crate::ceiling`].
    pub fn limit(&self, name: &'static str, detail: impl fmt::Display) {
        note!(self, "LIMIT [{name}] {detail}");
        self.hit("limit", name);
    }

    pub fn has_failed(&self) -> bool {
        self.violation.borrow().is_some()
    }

    pub fn hit(&self, group: &'static str, name: &'static str) {
        self.add(group, name, 1);
    }

    pub fn add(&self, group: &'static str, name: &'static str, amount: u64) {
        if amount > 0 {
            *self.coverage.borrow_mut().entry((group, name)).or_default() += amount;
        }
    }

    /// Counts a rare path, if it was taken.
    pub fn path(&self, taken: bool, name: &'static str) {
        if taken {
            self.hit("path", name);
        }
    }

    pub fn mix(&self, what: impl Hash) {
        (self.now.get(), what).hash(&mut *self.fingerprint.borrow_mut());
    }

    pub fn outcome(&self) -> Outcome {
        Outcome {
            violation: self.violation.take(),
            coverage: self.coverage.take(),
            fingerprint: self.fingerprint.borrow().finish(),
        }
    }
}
