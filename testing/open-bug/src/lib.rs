//! Marks a test's judgement as expected to fail, for as long as the bug in `journal/bugs/<name>.md` is open.
//!
//! Wrap only the assertion of the right result. A scene that cannot be set then still fails its test.

use std::{
    io::Write,
    panic::{AssertUnwindSafe, catch_unwind},
};

/// For a bug that shows on every run. Panics if `judge` does not.
#[track_caller]
pub fn expect_failure(bug: &str, judge: impl FnOnce()) {
    assert!(
        !passes(judge),
        "the open bug {bug} did not show: if it is fixed, unmark this test and say so in the journal and README"
    );
}

/// For a bug that only a race shows. A pass is reported, and fails nothing.
pub fn expect_race(bug: &str, judge: impl FnOnce()) {
    if passes(judge) {
        // Unlike `eprintln!`, this gets past the harness's capture.
        let _ = writeln!(std::io::stderr(), "note: the open bug {bug} did not show in this run");
    }
}

fn passes(judge: impl FnOnce()) -> bool {
    catch_unwind(AssertUnwindSafe(judge)).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bug_that_does_not_show_fails_its_test_unless_it_is_a_race() {
        assert!(passes(|| expect_failure("example", || panic!("wrong"))));
        assert!(!passes(|| expect_failure("example", || ())));
        assert!(passes(|| expect_race("example", || panic!("wrong"))));
        assert!(passes(|| expect_race("example", || ())));
    }
}
