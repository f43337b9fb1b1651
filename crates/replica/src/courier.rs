//! The thread that hands in the results of low-priority jobs.
//!
//! On a full machine a low-priority thread can lose its core for tens of milliseconds. If it held the replica's lock or a
//! socket's at that moment, every update would wait as long.

use std::{
    io,
    sync::mpsc::{SyncSender, sync_channel},
    thread::{self, JoinHandle},
};

use crate::{Handle, handle::Finished};

/// A result may be a megabyte of copies. Past this many, workers wait.
const MAX_WAITING: usize = 64;

/// The thread ends when the last sender is dropped.
pub(crate) fn start(replica: Handle) -> io::Result<(SyncSender<Finished>, JoinHandle<()>)> {
    let (sender, results) = sync_channel(MAX_WAITING);
    let hand_in = move || {
        wire::take_short_slices();
        results.iter().for_each(|result| replica.dispatcher().perform(replica.hand_in(result)));
    };
    Ok((sender, thread::Builder::new().name("courier".to_owned()).spawn(hand_in)?))
}
