//! The thread that carries the machine's requests to the bucket, so that nothing else waits for it.

use std::{
    io,
    sync::mpsc::{self, Receiver, Sender},
    thread,
    time::{Duration, Instant},
};

use consensus::{MarkCall, MarkReply, MarkRequest, ObjectVersion, Replica};
use marks::{LeftBehind, MarkStore, Version};
use quorum::{LeftMark, MarkStatus, Trust};
use tracing::{error, info, warn};
use wire::ReplicaConfig;

use crate::Handle;

/// For the call in flight and the last put, each at its slowest.
const WAIT_FOR_LAST_MARK: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const VOID_AGAIN_AFTER: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(2);

/// `None` ends the thread. The machine has one request out at a time, so the queue stays short.
pub(crate) type Requests = Sender<Option<MarkRequest>>;

pub(crate) fn queue() -> (Requests, Receiver<Option<MarkRequest>>) {
    mpsc::channel()
}

/// Nobody joins the thread, since its last call may hang. A put that lands late is safe.
pub(crate) fn start(
    (config, store): (ReplicaConfig, MarkStore),
    queue: Receiver<Option<MarkRequest>>,
    replica: Handle,
) -> io::Result<()> {
    let carry = move || {
        let (mut logged, mut surprises, mut is_noted) = (None, 0, false);
        while let Ok(Some(request)) = queue.recv() {
            if !is_noted && matches!(request.call, MarkCall::Put { .. }) {
                // A full disk must not stop the marks.
                is_noted = store.note_use(&config, &request.name).is_ok();
            }
            let reply = perform(&store, &request);
            let Some(status) = replica.drive(|machine, now| {
                machine.marked(now, request.id, reply);
                machine.status(now).recovery.marks
            }) else {
                return;
            };
            let place = store.place();
            match &status.failure {
                same if *same == logged => {}
                Some(cause) => error!(%place, cause, "marks fail, so a blackout would soon need `attest`"),
                None => info!(%place, "marks land again"),
            }
            if status.surprises > surprises {
                error!(%place, "this replica's mark was removed, put back or written by another");
            }
            (logged, surprises) = (status.failure, status.surprises);
        }
    };
    thread::Builder::new().name("marks".to_owned()).spawn(carry).map(drop)
}

fn perform(store: &MarkStore, MarkRequest { name, call, .. }: &MarkRequest) -> MarkReply {
    let reply = match call {
        MarkCall::Get => store.get(name).map(|found| {
            found.map_or(MarkReply::Absent, |object| {
                MarkReply::Found(object.bytes, ObjectVersion(object.version.0))
            })
        }),
        MarkCall::Put { bytes, replaces } => {
            let expected = replaces.as_ref().map(|version| Version(version.0.clone()));
            store.swap(name, expected.as_ref(), bytes).map(|stored| match stored {
                Some(Version(version)) => MarkReply::Stored(ObjectVersion(version)),
                None => MarkReply::Failed("the object is not as this replica left it".to_owned()),
            })
        }
    };
    reply.unwrap_or_else(|cause| MarkReply::Failed(cause.to_string()))
}

/// Only a trusted replica does it, since an image that is booted by mistake must leave the real disk its mark.
pub(crate) fn void_left_behind(config: &ReplicaConfig, replica: Handle) -> io::Result<()> {
    let mut left = LeftBehind::all(config);
    if left.is_empty() {
        return Ok(());
    }
    let report = |replica: &Handle, what| replica.drive(|machine, _| machine.set_mark_left_behind(what));
    report(&replica, Some(LeftMark::Pending));
    let void = move || {
        let await_a_mark = || {
            let began = Instant::now();
            let is_over = |waited: Duration, marks: MarkStatus| {
                let is_newer =
                    marks.confirmed_ms_ago.is_some_and(|ms| u128::from(ms) + 1 < waited.as_millis());
                is_newer || !marks.is_kept || marks.failure.is_some()
            };
            while replica.status().is_some_and(|status| !is_over(began.elapsed(), status.recovery.marks)) {
                thread::sleep(LOOK_EVERY);
            }
        };
        while let Some(status) = replica.status() {
            if status.trust != Trust::Trusted {
                thread::sleep(LOOK_EVERY);
                continue;
            }
            let mut failure = None;
            // The operator removes the note of a bucket that is gone.
            left.retain(|mark| {
                let Some(cause) = mark.note.exists().then(|| mark.void(await_a_mark).err()).flatten() else {
                    return false;
                };
                let (place, note) = (mark.place(), mark.note.display());
                failure = Some(format!("{place}: {cause}. Delete the objects there, and then {note}"));
                true
            });
            report(&replica, failure.clone().map(LeftMark::Failed));
            let Some(cause) = failure else { return };
            warn!(cause, "cannot void the mark that this replica has left behind");
            thread::sleep(VOID_AGAIN_AFTER);
        }
    };
    thread::Builder::new().name("old-marks".to_owned()).spawn(void).map(drop)
}

/// Once no message comes in. An image from before this mark cannot pass for the stopped disk.
///
/// Fails with the cause if the mark has not landed.
pub(crate) fn finish(replica: &Handle) -> Result<(), String> {
    let deadline = Instant::now() + WAIT_FOR_LAST_MARK;
    let go_on = |machine: &mut Replica, now| {
        machine.mark_last(now);
        machine.is_marked()
    };
    let outcome = loop {
        if replica.drive(go_on) != Some(false) {
            break Ok(());
        }
        if Instant::now() >= deadline {
            let failure = replica.status().and_then(|status| status.recovery.marks.failure);
            break Err(failure.unwrap_or_else(|| "the bucket or the witness's disk is too slow".to_owned()));
        }
        thread::sleep(ASK_EVERY);
    };
    _ = replica.dispatcher().marks.send(None);
    outcome
}
