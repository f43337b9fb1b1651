//! Finding out now, and not at the next start, that the bundle has become one that a start refuses.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use marks::MarkStore;
use tracing::{error, warn};
use wire::{ConfigError, Credentials, ReplicaConfig};

use crate::{Handle, server::store_config};

const CHECK_EVERY: Duration = Duration::from_secs(2);

pub(crate) async fn keep_checking(replica: Handle, bundle: PathBuf, cluster_file: PathBuf) {
    let mut reported = None;
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        let (bundle, cluster_file) = (bundle.clone(), cluster_file.clone());
        let Ok(obstacle) = tokio::task::spawn_blocking(move || obstacle_in(&bundle, &cluster_file)).await
        else {
            continue;
        };
        if obstacle != reported {
            if let Some(obstacle) = &obstacle {
                error!("this replica would not start again: {obstacle}");
            }
            reported.clone_from(&obstacle);
            replica.drive(|machine, _| machine.set_start_obstacle(obstacle));
        }
    }
}

fn obstacle_in(bundle: &Path, cluster_file: &Path) -> Option<String> {
    match Credentials::load(bundle).and_then(|_| ReplicaConfig::load_with(bundle, cluster_file)) {
        Ok(config) => check_places(&config).err().map(|cause| match cause {
            store::Error::WitnessMisplaced(..) => format!("it could only punish, since {cause}"),
            _ => cause.to_string(),
        }),
        Err(cause) => Some(cause.to_string()),
    }
}

/// Checks where the witnesses lie, and writes nothing.
fn check_places(config: &ReplicaConfig) -> store::Result<()> {
    store::require_stores_user(&config.data)?;
    store::require_in_memory(&config.witness)?;
    store::require_well_placed(&store_config(config))
}

#[derive(Debug, thiserror::Error)]
pub enum Unfit {
    #[error(transparent)]
    Certificates(#[from] ConfigError),
    #[error(transparent)]
    Folders(#[from] store::Error),
    #[error(transparent)]
    Choice(#[from] marks::Error),
    #[error("marks at {place}: {cause}")]
    Marks { place: String, cause: marks::Error },
}

/// Also writes beside the durable witness, and beside the marks if it tries those. The replica may be running meanwhile.
pub fn check_host(config: &ReplicaConfig, tries_marks: bool) -> Result<(), Unfit> {
    let marks = MarkStore::of(&config.cluster, &config.bundle);
    // The environment can move the marks too, which the caller may not see.
    let tries_marks = tries_marks || marks.as_ref().is_some_and(|marks| marks.is_a_move_for(config));
    if tries_marks {
        marks::require_chosen(&config.cluster, &config.bundle)?;
    }
    check_places(config)?;
    Credentials::load(&config.bundle)?;
    match store::doubt_about_place(&store_config(config)) {
        Some(doubt) if store::holds_a_store(&config.data) => warn!("{doubt}"),
        Some(doubt) => return Err(doubt.into()),
        None => {}
    }
    store::require_writable(&config.durable_witness)?;
    let Some(marks) = marks else { return Ok(()) };
    let proven = match tries_marks {
        true => marks.prove(&format!("check-{}-{}", config.identity.cluster, config.index)),
        false => marks::require_keys(&config.cluster, &config.bundle),
    };
    proven.map_err(|cause| Unfit::Marks { place: marks.place().to_string(), cause })
}
