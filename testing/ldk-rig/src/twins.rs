//! The twin of a scene of images. It is the same until the machines go back, but their marks have landed by then.
//!
//! So every twin ends alike: the images refuse, the real disks resume by themselves, and nothing is lost.

use std::{cell::Cell, sync::Arc};

use anyhow::{Result, bail, ensure};
use lab::Cluster;
use quorumwatch_ldk::Notice;
use trace::Op;

use crate::{
    disk::Image,
    old_cluster,
    scene::{self, Guarded},
};

thread_local! {
    static IS_TWIN: Cell<bool> = const { Cell::new(false) };
}

/// Leaves the rest of the scene out.
#[derive(Debug, thiserror::Error)]
#[error("the twin has ended")]
struct Ended;

pub fn play(scene: fn(&Arc<Cluster>) -> Result<()>, cluster: &Arc<Cluster>) -> Result<()> {
    IS_TWIN.set(true);
    let outcome = scene(cluster);
    IS_TWIN.set(false);
    match outcome {
        Ok(()) => bail!("the scene restores no images"),
        Err(error) if error.is::<Ended>() => Ok(()),
        failure => failure,
    }
}

/// For the moment before the machines go back. It does nothing unless this is a twin.
pub(crate) fn take_over(world: &mut Guarded) -> Result<()> {
    if !IS_TWIN.get() {
        return Ok(());
    }
    let cluster = world.cluster.clone();
    let channels = || {
        let all = scene::resent(|| cluster.observer().list(client::ChannelId(0), 100))?;
        anyhow::Ok(Vec::from_iter(all.iter().map(|it| (it.id, it.holder_number))))
    };
    let store = match world.b {
        Some(_) => world.save_b().and_then(|()| Ok(Store::Running(world.back_up_b()?)))?,
        None => Store::Stopped(scene::read_values(&cluster)?.1),
    };
    let before = channels()?;
    cluster.await_marks()?;
    old_cluster::power_off_and_restore(world)?;
    old_cluster::keep_real_disks_at_hand(world)?;
    world.on(0..5, |replica| Op::Start { replica })?;
    world.run_until("the images to refuse", |world| {
        let refuses = |it: &&client::Status| it.recovery.marks.is_exposed || it.recovery.awaits_attest;
        old_cluster::statuses(world).iter().filter(refuses).count() == 5
    })?;
    ensure!(world.b.is_some() || world.start_b(Image::new()).is_err(), "B has started on the images");
    old_cluster::expect_refusal(world, &Vec::from_iter(before.iter().map(|(id, _)| *id)))?;

    for replica in [3, 0, 4, 2, 1] {
        [Op::PowerOff { replica }, Op::Restore { replica }, Op::Start { replica }]
            .iter()
            .try_for_each(|op| cluster.apply(op))?;
    }
    old_cluster::await_readiness(world)?;
    ensure!(channels()? == before, "a channel has moved");
    store.expect_kept(world)?;
    world.connect_b()?;
    world.save_b()?;
    ensure!(
        !world.b().notices.iter().any(|it| matches!(it, Notice::Behind { .. })),
        "a peer has proved B old"
    );
    Err(Ended.into())
}

/// As B had it, or as the cluster had it if B was off.
enum Store {
    Running(Image),
    Stopped(scene::Values),
}

impl Store {
    /// A new B is on afterwards.
    fn expect_kept(self, world: &mut Guarded) -> Result<()> {
        match self {
            Self::Stopped(values) => {
                ensure!(scene::read_values(&world.cluster)?.1 == values, "B's store has changed");
                world.start_b(Image::new())
            }
            Self::Running(image) => {
                world.replace_b()?;
                let now = world.read_out_b();
                let mut own = image.iter().filter(|((namespace, _), _)| namespace == "app");
                ensure!(own.all(|(key, value)| now.get(key) == Some(value)), "B has lost a confirmed write");
                Ok(())
            }
        }
    }
}
