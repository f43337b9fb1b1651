//! Both ends of the connection on which a successor copies before it is accepted.

use std::{convert::Infallible, time::Duration};

use quorum::Message;
use tokio::time::sleep;
use wire::{Connection, Dialer};

use crate::{Handle, handle::Load, lanes::new_client, network::converse, routes::Route};

const REDIAL_AFTER: Duration = Duration::from_millis(200);

/// To be dropped once the peer has admitted this process as the holder of its slot.
pub(crate) async fn copy(replica: &Handle, mut dialer: Dialer) -> Infallible {
    while replica.is_new_successor() {
        if let Ok(connection) = dialer.dial().await {
            converse(replica, connection, Route::Asking, None).await;
        }
        sleep(REDIAL_AFTER).await;
    }
    std::future::pending().await
}

/// The successor gets an address of its own, so that nothing takes it for the slot's holder.
pub(crate) async fn lend(replica: &Handle, connection: Connection, slot: u8) {
    let (from, link) = (new_client(connection.purpose()), connection.link());
    replica.dispatcher().routes.point(Route::Answering(from), &link);
    let take = |frames: &mut wire::Deframer| {
        while let Some((id, frame)) = frames.next_frame() {
            if let (Ok((head, body)), Load::Normal | Load::Busy) = (frame, replica.load()) {
                replica.drive(|machine, now| machine.lend(now, slot, from, Message { id, head, body }));
            }
        }
    };
    connection.run(take).await;
    replica.dispatcher().routes.remove(Route::Answering(from), &link);
}
