//! Relays what the peer says to one `openingd`. No hook shows its answer to a channel that the node funds.

use std::future::pending;

use super::daemons::Tapped;
use crate::{protocol::peer, rules::settings::Terms};

/// It outlives the daemon, which hands the peer's socket on to the channel's first `channeld`.
pub async fn relay(Tapped { mut outer, mut daemon }: Tapped) {
    let (peer, openingd) = (outer.sender.clone(), daemon.sender.clone());
    let down = async {
        while let Some(mut frame) = outer.frame().await {
            if let Some((id, sat)) = peer::accepted_dust_limit(frame.bytes())
                && let Err(cause) = Terms::admit_dust_limit(sat)
            {
                let error = peer::error(id, &format!("quorumwatch declines this channel: {cause}"));
                peer.send(error.clone()).await;
                frame = error.into();
            }
            openingd.send(frame).await;
        }
        openingd.finish();
        pending().await
    };
    let up = async {
        while let Some(frame) = daemon.frame().await {
            peer.send(frame).await;
        }
    };
    tokio::select! { () = down => {}, () = up => {} }
}
