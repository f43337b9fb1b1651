//! Finding out now, and not at the next start, that the bundle has become one that a start refuses.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use tracing::error;
use wire::ReplicaConfig;

use crate::Handle;

const CHECK_EVERY: Duration = Duration::from_secs(2);

pub(crate) async fn keep_checking(replica: Handle, bundle: PathBuf) {
    let mut reported = None;
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        let bundle = bundle.clone();
        let Ok(obstacle) = tokio::task::spawn_blocking(move || obstacle_in(&bundle)).await else { continue };
        if obstacle != reported {
            if let Some(obstacle) = &obstacle {
                error!("this replica would not start again: {obstacle}");
            }
            reported.clone_from(&obstacle);
            replica.drive(|machine, _| machine.set_start_obstacle(obstacle));
        }
    }
}

fn obstacle_in(bundle: &Path) -> Option<String> {
    match ReplicaConfig::load(bundle) {
        Ok(config) => store::require_in_memory(&config.witness).err().map(|cause| cause.to_string()),
        Err(cause) => Some(cause.to_string()),
    }
}
