//! What to say of the marks, which tell a blackout from a rollback.

use std::time::Duration;

use quorum::{LeftMark, Status, Trust, Vouching};

use crate::{commands::decisions::BEFORE_ATTESTING, text::named};

/// A sound bucket confirms a mark within about one period.
const PERIODS_UNTIL_SLOW: u32 = 3;

fn those(answered: &[&Status], holds: impl Fn(&Status) -> bool) -> Vec<u8> {
    answered.iter().filter(|status| holds(status)).map(|status| status.replica).collect()
}

pub fn awaiting_attest(answered: &[&Status]) -> Vec<u8> {
    those(answered, |status| status.recovery.awaits_attest)
}

pub fn exposed(answered: &[&Status]) -> Vec<u8> {
    those(answered, |status| status.recovery.marks.is_exposed && status.trust != Trust::Trusted)
}

pub fn advice_on_exposed(answered: &[&Status]) -> Option<String> {
    let old = exposed(answered);
    let advice = || {
        format!(
            "The marks show an old image or backup on {}. Start each on its real disks, in any order.",
            named("replica", &old)
        )
    };
    (!old.is_empty()).then(advice)
}

pub fn advice_on_attesting(answered: &[&Status]) -> Vec<String> {
    let unvouched = || answered.iter().map(|status| &status.recovery).filter(|store| store.awaits_attest);
    let cause = if unvouched().any(|store| store.marks.is_kept && store.marks.failure.is_some()) {
        "The marks cannot be reached. If they had not lapsed, the cluster resumes by itself once they can."
    } else if unvouched().any(|store| !store.marks.is_kept) {
        "The cluster file names no bucket in `marks`, so only the operator can vouch."
    } else {
        "The marks had lapsed, or do not match: the bucket was changed, or the machines were rolled back."
    };
    let first =
        "After a blackout three stores must be vouched for, since images of the machines look the same.";
    let last = "Only for original disks, run `quorumwatch attest N --yes` for each in turn.";
    [first, cause].into_iter().chain(BEFORE_ATTESTING).chain([last]).map(str::to_owned).collect()
}

/// Before its first mark a blackout would need `attest`. A bucket that fails raises an alarm instead.
pub fn problem(status: &Status) -> Option<String> {
    let is_pending = status.trust == Trust::Trusted && status.recovery.marks.is_pending();
    match &status.vitals.mark_left_behind {
        _ if is_pending => Some("is writing its first mark".to_owned()),
        Some(LeftMark::Pending) => Some("is voiding the mark in its last bucket".to_owned()),
        Some(LeftMark::Failed(cause)) => {
            Some(format!("has left a mark that would vouch for an old image, at {cause}"))
        }
        None => None,
    }
}

pub fn alarm(status: &Status, period: Duration) -> Option<String> {
    let marks = &status.recovery.marks;
    let age = marks.confirmed_ms_ago.map(Duration::from_millis).filter(|_| status.trust == Trust::Trusted);
    match &marks.failure {
        Some(cause) if marks.is_unproven => {
            Some(format!("Marks have lapsed, so a blackout would wait for `attest`: {cause}."))
        }
        Some(cause) => Some(format!("Marks fail, and will lapse: {cause}.")),
        None => (age? > PERIODS_UNTIL_SLOW * period).then(|| {
            "Marks are slow, so an image of the last few seconds would pass for the disk.".to_owned()
        }),
    }
}

pub fn warnings(answered: &[&Status]) -> impl Iterator<Item = String> + use<> {
    let unmarked = those(answered, |status| !status.recovery.marks.is_kept);
    let unmarked = (!unmarked.is_empty()).then(|| {
        format!(
            "No marks are kept by {}, so a blackout will wait for `quorumwatch attest`. To end it unaided, set `marks` to a bucket.",
            named("replica", &unmarked)
        )
    });
    let surprised = those(answered, |status| status.recovery.marks.surprises > 0);
    let surprised = (!surprised.is_empty()).then(|| {
        format!(
            "The bucket was emptied, restored or written by another, under {}. The marks are back, but find out who did it.",
            named("replica", &surprised)
        )
    });
    unmarked.into_iter().chain(surprised)
}

/// Whether `attest` has nothing to add.
pub fn is_vouched_for(status: &Status) -> bool {
    !matches!(status.recovery.marks.vouching, Vouching::Nothing | Vouching::Passes)
}
