//! A second thread that encrypts and writes, for when the client's own is busy.
//!
//! Sending an update five times is a third of the client's work. Waking a thread for it would add to a
//! lone update's wait, so only large turns are handed over.

use std::{
    io,
    sync::mpsc::{self, SyncSender, TrySendError},
    thread,
};

use quorum::REPLICAS;
use wire::Link;

/// A turn with this many messages shows that they arrive faster than one at a time can be sent.
const BUSY_MESSAGES: usize = 8;

type Links = [Option<Link>; REPLICAS];

/// Its thread ends when this is dropped.
pub(crate) struct Courier(SyncSender<Links>);

impl Courier {
    pub fn start() -> io::Result<Self> {
        let (sender, requests) = mpsc::sync_channel::<Links>(1);
        let work = move || requests.iter().for_each(|links| flush(&links));
        thread::Builder::new().name("quorum-courier".to_owned()).spawn(work)?;
        Ok(Self(sender))
    }

    /// Writes what `messages` has just queued on the links, on this thread or the courier's.
    pub fn deliver(&self, links: &Links, messages: usize) {
        if messages == 0 {
            return;
        }
        // A request that is still waiting will carry these messages too.
        if messages < BUSY_MESSAGES
            || matches!(self.0.try_send(links.clone()), Err(TrySendError::Disconnected(_)))
        {
            flush(links);
        }
    }
}

fn flush(links: &Links) {
    links.iter().flatten().for_each(Link::flush);
}
