//! Marks a test's judgement as expected to fail, for as long as the bug in `journal/bugs/<name>.md` is open.
//!
//! A mark names the right result and today's wrong one. It excuses nothing else: not a worse result, and no panic.

/// For a bug that shows on every run. Both results are patterns, and the right one fails the test too.
///
/// ```
/// let lost_sat = 40_000;
/// quorumwatch_open_bug::expect_failure!("example", lost_sat, right: 0, today: 39_000..=41_000);
/// ```
#[macro_export]
macro_rules! expect_failure {
    ($bug:literal, $found:expr, right: $right:pat, today: $today:pat $(,)?) => {
        assert!(
            $crate::shows!($bug, $found, $right, $today),
            "the open bug {} did not show: if it is fixed, unmark this test and say so in its file",
            $bug
        )
    };
}

/// For a bug that only a race shows. The right result is reported, and fails nothing.
#[macro_export]
macro_rules! expect_race {
    ($bug:literal, $found:expr, right: $right:pat, today: $today:pat $(,)?) => {
        if !$crate::shows!($bug, $found, $right, $today) {
            eprintln!("note: the open bug {} did not show in this run", $bug);
        }
    };
}

#[doc(hidden)]
#[macro_export]
macro_rules! shows {
    ($bug:literal, $found:expr, $right:pat, $today:pat) => {{
        let found = $found;
        let is_right = matches!(found, $right);
        assert!(is_right || matches!(found, $today), "{found:?} is neither right nor the open bug {}", $bug);
        !is_right
    }};
}

#[cfg(test)]
mod tests {
    use std::panic::{UnwindSafe, catch_unwind};

    fn passes(test: impl FnOnce() + UnwindSafe) -> bool {
        catch_unwind(test).is_ok()
    }

    #[test]
    fn a_mark_excuses_only_todays_wrong_result() {
        let always =
            [0, 5, 9].map(|lost| passes(|| expect_failure!("example", lost, right: 0, today: 4..=6)));
        let racy = [0, 5, 9].map(|lost| passes(|| expect_race!("example", lost, right: 0, today: 4..=6)));
        assert_eq!((always, racy), ([false, true, false], [true, true, false]));
    }
}
