//! The thread that carries the machine's requests to the bucket, so that nothing else waits for it.

use std::{
    io,
    sync::mpsc::{self, Receiver, Sender},
    thread,
    time::{Duration, Instant},
};

use consensus::{MarkCall, MarkReply, MarkRequest, ObjectVersion, Replica};
use marks::{MarkStore, Version};
use tracing::{error, info};

use crate::Handle;

const WAIT_FOR_LAST_MARK: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(2);

/// `None` ends the thread. The machine has one request out at a time, so the queue stays short.
pub(crate) type Requests = Sender<Option<MarkRequest>>;

pub(crate) fn queue() -> (Requests, Receiver<Option<MarkRequest>>) {
    mpsc::channel()
}

/// Nobody joins the thread, since its last call may hang. A put that lands late is safe.
pub(crate) fn start(
    store: MarkStore,
    queue: Receiver<Option<MarkRequest>>,
    replica: Handle,
) -> io::Result<()> {
    let carry = move || {
        let (mut logged, mut surprises) = (None, 0);
        while let Ok(Some(request)) = queue.recv() {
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

/// Once no message comes in. An image from before this mark cannot pass for the stopped disk.
pub(crate) fn finish(replica: &Handle) {
    let deadline = Instant::now() + WAIT_FOR_LAST_MARK;
    replica.drive(Replica::mark_last);
    while replica.drive(|machine, _| machine.is_marked()) == Some(false) && Instant::now() < deadline {
        thread::sleep(ASK_EVERY);
    }
    _ = replica.dispatcher().marks.send(None);
}
