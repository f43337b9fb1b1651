//! What the log says of a replica's trust.

use quorum::Trust;
use tracing::{error, info, warn};

use crate::{Handle, clock::LOG_TRUST_EVERY};

/// Logs when the replica becomes trusted or doubted, whom a rejoin waits for, and any loss of updates.
pub(crate) async fn log_trust(replica: Handle) {
    let (mut logged, mut losses) = (None, Vec::new());
    while let Some(mut status) = replica.status() {
        let known = std::mem::replace(&mut losses, status.recovery.alarms().collect());
        losses.iter().filter(|loss| !known.contains(loss)).for_each(|loss| error!("{loss}"));
        if let Trust::Doubted { channels_trusted, .. } = &mut status.trust {
            // Progress alone is not worth a line.
            *channels_trusted = 0;
        }
        match &status.trust {
            _ if logged == Some((status.birth, status.trust.clone(), status.recovery.awaits_replace)) => {}
            Trust::Trusted => info!(incarnation = status.incarnation, "trusted"),
            Trust::Doubted { too_many_lost: true, .. } => {
                error!("three stores are empty or damaged, so no rejoin is safe")
            }
            Trust::Doubted { .. } if status.recovery.awaits_replace => {
                error!(
                    "the store is lost, and counts only after `quorumwatch replace`: see `quorumwatch status` first"
                )
            }
            Trust::Doubted { .. } if status.birth.is_none() => {
                warn!(
                    "the store is empty: waiting for three peers of one birth, or for `quorumwatch bootstrap`"
                )
            }
            Trust::Doubted { blank, awaiting, .. } => info!(blank, ?awaiting, "doubted, and rejoining"),
        }
        logged = Some((status.birth, status.trust, status.recovery.awaits_replace));
        replica.clock().next(LOG_TRUST_EVERY).await;
    }
}
