//! All five replicas are up, and their disks take no update and no value.

use std::{fs, sync::Arc};

use anyhow::{Result, ensure};
use lab::Cluster;
use ldk_rig::{closes, disk::Image, old_cluster, scene::Guarded, world::PATIENCE};
use rustix::fs::{FallocateFlags, fallocate};
use trace::Op;
use wire::Member;

use crate::adopted_backups::{adopt, signs_the_close_within};

const BUDGET_MIB: u64 = 128;
const FILLER_MIB: u64 = 85;

fn restart(world: &mut Guarded) -> Result<()> {
    world.on(0..5, |replica| Op::Kill { replica })?;
    world.on(0..5, |replica| Op::Start { replica })?;
    old_cluster::await_readiness(world)
}

pub fn an_adopted_channel_is_closed_and_no_successor_resumes_it(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt(cluster)?;
    world.pay_c(&path.bc, 50_000)?;
    let bundles = Vec::from_iter((0..5).map(|replica| cluster.bundle(Member::Replica(replica))));
    for file in bundles.iter().map(|bundle| bundle.join(wire::CLUSTER_FILE)) {
        let budget = format!("[[replica]]\ndisk_budget_mib = {BUDGET_MIB}\n");
        fs::write(&file, fs::read_to_string(&file)?.replace("[[replica]]\n", &budget))?;
    }
    restart(&mut world)?;
    world.pay_c(&path.bc, 50_000)?;
    let fillers = Vec::from_iter(bundles.iter().map(|bundle| bundle.join("data/filler")));
    for filler in &fillers {
        fallocate(fs::File::create(filler)?, FallocateFlags::empty(), 0, FILLER_MIB << 20)?;
    }
    world.run_until("full disks", |_| {
        let status = |replica| cluster.observer().status_of(replica).wait();
        (0..5).all(|replica| status(replica).is_ok_and(|status| !status.disk.takes_updates()))
    })?;

    world.books.expects_closes = true;
    closes::force_close(world.b(), &path.bc)?;
    ensure!(signs_the_close_within(&mut world, &path.bc, PATIENCE)?, "B withholds its commitment");
    world.crash_b();
    fillers.iter().try_for_each(fs::remove_file)?;
    restart(&mut world)?;
    world.start_b(Image::new())?;
    ensure!(world.b().channel(path.bc.id).is_err(), "a successor could revoke the commitment");
    ensure!(world.b().channel(path.ab.id).is_ok(), "B has closed another channel");
    Ok(())
}
