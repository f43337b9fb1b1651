//! A forward waits in a backup, and is made afterwards. An old manager would refund it, or make it a second time.
//!
//! Each scene is judged by B's coins on chain, which a revoked commitment, a refund or a repeat would leave short.

use std::{fs, mem, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use client::Trust;
use lab::Cluster;
use ldk_rig::{
    closes,
    disk::Image,
    node::{Identity, Node},
    old_cluster,
    payments::{self, Hop, Path, Payment},
    scene::{self, Guarded},
    world::CHANNEL_SAT,
};
use lightning::sign::KeysManager;
use quorumwatch_ldk::StartError;
use trace::Op;
use wire::Member;

use crate::{images::is_told_to_stop, recoveries::expect_swept, refunds};

const SAT: u64 = 1_000_000;

type Peer = Node<KeysManager>;

/// B is off, and C holds the payment.
struct Lost {
    world: Guarded,
    payment: Payment,
    backup: Image,
    newest: Image,
    /// What B has in its channels if the forward is paid at both ends, or at neither.
    balance_sat: u64,
}

/// Without a copy, B starts on the store that the cluster has.
fn copy_of_b(world: &Guarded, has_copies: bool) -> Result<Image> {
    if has_copies { world.back_up_b() } else { Ok(Image::new()) }
}

/// Of B's store, and of the replicas' disks.
fn back_up(world: &Guarded, has_copies: bool) -> Result<Image> {
    let copy = copy_of_b(world, has_copies)?;
    let at = |name| world.cluster.bundle(Member::Node).with_file_name(name);
    old_cluster::back_up(world)?;
    fs::rename(at("snapshots"), at("whole"))?;
    world.on(0..5, |replica| Op::Snapshot { replica, store_only: true })?;
    Ok(copy)
}

fn forward(
    mut world: Guarded,
    payment: Payment,
    over: &Hop,
    backup: Image,
    balance_sat: u64,
) -> Result<Lost> {
    world.connect_a()?;
    closes::hold(&mut world, &payment)?;
    ensure!(!world.c.channel(over.id)?.pending_inbound_htlcs.is_empty(), "B has used another channel");
    world.save_b()?;
    Lost::at_a_crash(world, payment, backup, balance_sat)
}

/// LDK forwards over the smallest channel with a peer, whichever the payer has named.
pub fn open_another_channel(world: &mut Guarded, first: &Hop, sat: u64) -> Result<Hop> {
    world.offer_c_a_channel(sat, 0)?;
    closes::mine_until(world, "the channel", |world| {
        let ends = [
            world.c.manager.list_channels(),
            world.b().manager.list_channels_with_counterparty(&world.c.id()),
        ];
        Ok(ends.iter().flatten().filter(|end| end.is_usable).count() == 4)
    })?;
    let other = world.c.manager.list_channels().into_iter().find(|it| it.channel_id != first.id);
    Hop::of(&world.b().channel(other.context("C has no new channel")?.channel_id)?)
}

/// The world has two peers, so C and D take turns in C's place. The other one reads nothing meanwhile.
fn swap_in(world: &mut Guarded, other: &mut Peer) -> Result<()> {
    mem::swap(&mut world.c, other);
    world.c.follow_chain(&world.cluster)
}

/// Returns with C in its place, D, and D's channel with B.
fn start_with_d(cluster: &Arc<Cluster>) -> Result<(Guarded, Path, Peer, Hop)> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    let identity = Identity { name: 'D', seed: rand::random(), ..world.c.identity };
    let mut other = Node::start(identity, Image::new(), cluster)?;
    swap_in(&mut world, &mut other)?;
    world.connect_c()?;
    world.save_b()?;
    world.offer_c_a_channel(CHANNEL_SAT, 0)?;
    closes::mine_until(&mut world, "D's channel", |world| {
        Ok(world.c.manager.list_usable_channels().len() == 1
            && world.b().manager.list_usable_channels().len() == 3)
    })?;
    let bd = Hop::of(&world.b().channel(world.c.manager.list_channels()[0].channel_id)?)?;
    world.save_b()?;
    swap_in(&mut world, &mut other)?;
    world.save_b()?;
    Ok((world, path, other, bd))
}

fn over_a_newer_channel(cluster: &Arc<Cluster>, has_copies: bool) -> Result<Lost> {
    const SMALLER_SAT: u64 = CHANNEL_SAT - 700_000;
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    let payment = world.leave_a_forward_waiting(&path, SAT)?;
    let backup = back_up(&world, has_copies)?;
    let newer = open_another_channel(&mut world, &path.bc, SMALLER_SAT)?;
    forward(world, payment, &newer, backup, CHANNEL_SAT + SMALLER_SAT)
}

fn over_a_channel_that_has_closed(cluster: &Arc<Cluster>, has_copies: bool) -> Result<Lost> {
    const LARGER_SAT: u64 = CHANNEL_SAT + 700_000;
    let mut world: Guarded = scene::start(cluster)?;
    let first = world.open_path()?;
    let path = Path { ab: first.ab, bc: open_another_channel(&mut world, &first.bc, LARGER_SAT)? };
    let payment = world.leave_a_forward_waiting(&path, SAT)?;
    let backup = back_up(&world, has_copies)?;
    let mut lost = forward(world, payment, &first.bc, backup, CHANNEL_SAT + LARGER_SAT)?;
    scene::publish_the_close_of_c(&mut lost.world, &first.bc)?;
    lost.world.mine(refunds::BURIED_BLOCKS)?;
    Ok(lost)
}

/// The replicas' backups have a later state of C's channel than B's has.
fn after_two_backups(cluster: &Arc<Cluster>, has_copies: bool) -> Result<Lost> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    let payment = world.leave_a_forward_waiting(&path, SAT)?;
    let backup = copy_of_b(&world, has_copies)?;
    world.pay_c(&path.bc, 5_000)?;
    back_up(&world, has_copies)?;
    forward(world, payment, &path.bc, backup, CHANNEL_SAT - 5_000)
}

/// The forward goes to D, and B has paid C since the backup.
fn to_a_third_peer(cluster: &Arc<Cluster>, has_copies: bool) -> Result<Lost> {
    let (mut world, path, mut other, bd) = start_with_d(cluster)?;
    swap_in(&mut world, &mut other)?;
    let payment = world.leave_a_forward_waiting(&Path { ab: path.ab, bc: bd }, SAT)?;
    let backup = back_up(&world, has_copies)?;
    swap_in(&mut world, &mut other)?;
    world.pay_c(&path.bc, 5_000)?;
    swap_in(&mut world, &mut other)?;
    forward(world, payment, &bd, backup, 2 * CHANNEL_SAT - 5_000)
}

/// A pays one hash to D over a channel that then closes, and to C over another.
fn beside_an_orphaned_offer(cluster: &Arc<Cluster>, has_copies: bool) -> Result<Lost> {
    let (mut world, path, d, bd) = start_with_d(cluster)?;
    world.a.manager.create_channel(world.b().id(), CHANNEL_SAT, 0, 0, None, None).map_err(scene::refused)?;
    closes::mine_until(&mut world, "the channel", |world| {
        Ok(world.a.manager.list_usable_channels().len() == 2
            && world.b().manager.list_usable_channels().len() == 4)
    })?;
    let closed = world.a.manager.list_channels().into_iter().find(|it| it.channel_id != path.ab.id);
    let closed = Hop::of(&closed.context("A has no new channel")?)?;
    world.save_b()?;
    let payment = payments::invoice(&world.c, SAT)?;
    let over = |world: &Guarded, ab: &Hop, next, onward: &Hop, sat: u64| {
        let hops = [(world.b().id(), ab, 1_000), (next, onward, sat * 1000)];
        payments::send_again(&world.a, &hops, &world.c, &payment, 500)
    };
    over(&world, &closed, d.id(), &bd, 5_000)?;
    world.run_until("the offer to D", |world| {
        world.b().manager.process_pending_htlc_forwards();
        world.has_htlcs(bd.id)
    })?;
    world.books.expects_closes = true;
    closes::force_close(world.b(), &closed)?;
    world.save_b()?;
    // In a plain turn B then forwards nothing.
    world.c.disconnect();
    world.b.as_mut().context("B is off")?.lose_peer(1);
    over(&world, &path.ab, world.c.id(), &path.bc, payment.sat)?;
    world.run_until("the HTLC", |world| world.b().manager.needs_pending_htlc_processing())?;
    world.run_for(Duration::from_secs(1))?;
    let backup = back_up(&world, has_copies)?;
    world.books.held.insert(payment.hash, false);
    world.connect_c()?;
    world.run_until("C to get it", |world| {
        world.b().manager.process_pending_htlc_forwards();
        world.books.held[&payment.hash]
    })?;
    Lost::at_a_crash(world, payment, backup, 2 * CHANNEL_SAT - 5_000)
}

impl Lost {
    fn at_a_crash(mut world: Guarded, payment: Payment, backup: Image, balance_sat: u64) -> Result<Self> {
        world.books.expects_closes = true;
        let newest = copy_of_b(&world, !backup.is_empty())?;
        world.crash_b();
        Ok(Self { world, payment, backup, newest, balance_sat })
    }

    fn recover(mut self) -> Result<Self> {
        ensure!(!self.world.try_start_b(self.backup.clone())?, "B has started from an old backup");
        self.world.recover_b(self.backup.clone())?;
        self.world.connect_b()?;
        self.world.forward_for(Duration::from_secs(1))?;
        Ok(self)
    }

    /// All five stores go back too. No node gets anywhere on those, and once the real ones are back the operator closes
    /// every channel, with B running.
    fn restore_the_cluster(mut self) -> Result<Self> {
        let (cluster, world) = (self.world.cluster.clone(), &mut self.world);
        let folders =
            |replica| ["data", "real"].map(|name| cluster.bundle(Member::Replica(replica)).join(name));
        world.on(0..5, |replica| Op::PowerOff { replica })?;
        (0..5).map(folders).try_for_each(|[data, real]| fs::rename(data, real))?;
        world.on(0..5, |replica| Op::Restore { replica })?;
        world.on(0..5, |replica| Op::Start { replica })?;
        ensure!(world.start_b(self.backup.clone()).is_err(), "B has started on restored stores");
        ensure!(world.recover_b(self.backup.clone()).is_err(), "B has recovered on restored stores");

        world.on(0..5, |replica| Op::PowerOff { replica })?;
        for [data, real] in (0..5).map(folders) {
            fs::remove_dir_all(&data)?;
            fs::rename(real, data)?;
        }
        world.on(0..5, |replica| Op::Start { replica })?;
        old_cluster::await_readiness(world)?;
        self.close_with_b_running()
    }

    fn close_with_b_running(mut self) -> Result<Self> {
        let (cluster, world) = (self.world.cluster.clone(), &mut self.world);
        world.restart_b(self.newest.clone())?;
        world.forward_for(Duration::from_secs(1))?;
        for channel in pollster::block_on(cluster.observer().list_all())? {
            world.run_until("a freeze", |_| cluster.observer().close(channel.id, 6).wait().is_ok())?;
        }
        Ok(self)
    }

    /// All five machines go back to whole images.
    fn swap_in_images(&mut self) -> Result<()> {
        let at = |name| self.world.cluster.bundle(Member::Node).with_file_name(name);
        fs::remove_dir_all(at("snapshots"))?;
        fs::rename(at("whole"), at("snapshots"))?;
        old_cluster::swap_in_images(&mut self.world)
    }

    /// B starts on them from its backup.
    fn start_on_images(mut self) -> Result<Self> {
        self.swap_in_images()?;
        old_cluster::await_readiness(&mut self.world)?;
        if !self.world.try_start_b(self.backup.clone())? {
            ensure!(self.world.start_b(self.newest.clone()).is_err(), "B's newest store has proved nothing");
        }
        Ok(self)
    }

    /// The payer connects first. Then a proof stops the images, and the real disks come back. They serve unless B has
    /// written on the images, and `end` follows.
    fn stop_the_images(mut self, end: fn(Self) -> Result<()>) -> Result<()> {
        let world = &mut self.world;
        if world.b.is_some() {
            world.connect_a()?;
            world.run_for(Duration::from_secs(1))?;
            world.b.as_mut().context("B is off")?.connect(&mut world.c)?;
            world.run_until("the proof", old_cluster::is_proven_behind)?;
            world.forward_for(Duration::from_secs(1))?;
            world.crash_b();
        }
        world.run_until("the proof", old_cluster::is_proven_behind)?;
        ensure!(!world.has_ended(&self.payment), "B has refunded A on the images");
        old_cluster::expect_refusal(world, &[])?;
        old_cluster::bring_real_disks_back_unmarked(world)?;
        end(self.close_with_b_running()?)
    }

    /// Whether B refunds A or pays C a second time.
    fn loses_the_forward(mut self) -> Result<bool> {
        let world = &mut self.world;
        let offers = |world: &Guarded| {
            world.c.manager.list_channels().iter().map(|it| it.pending_inbound_htlcs.len()).sum::<usize>()
        };
        world.connect_b()?;
        ensure!(offers(world) == 0, "the first offer's channel is still open");
        world.run_until("the forward, or a proof", |world| {
            world.b().manager.process_pending_htlc_forwards();
            offers(world) > 0 || world.has_ended(&self.payment) || world.has_alarm("is proven to be behind")
        })?;
        Ok(!world.has_alarm("is proven to be behind"))
    }

    /// B stops for good, and the cluster closes none of its channels.
    fn keeps_the_forward(mut self) -> Result<()> {
        let world = &mut self.world;
        if world.b.is_some() {
            if !world.a.is_connected() {
                world.connect_b()?;
            }
            world.run_until("B to stop", |world| {
                world.b().manager.process_pending_htlc_forwards();
                is_told_to_stop(world)
            })?;
            world.forward_for(Duration::from_secs(1))?;
            world.crash_b();
        }
        ensure!(!world.has_ended(&self.payment), "B has refunded A");
        let channels = world.c.manager.list_channels();
        ensure!(channels.iter().all(|it| it.pending_inbound_htlcs.is_empty()), "B has paid C again");
        world.run_until("all five to have the doubt", |world| {
            let alarms = old_cluster::statuses(world).into_iter().flat_map(|status| status.chain.alarms);
            alarms.filter(|alarm| alarm.contains("in doubt)")).count() == 5
        })?;
        ensure!(!world.try_start_b(Image::new())?, "B starts again");
        let error = world.recover_b(Image::new()).err().and_then(|error| error.downcast().ok());
        ensure!(matches!(error, Some(StartError::ClusterInDoubt(_))), "the recovery ended with {error:?}");
        Ok(())
    }

    fn claim(mut self) -> Result<()> {
        self.world.c.claim(self.payment.preimage);
        scene::publish_the_htlc_claim_of_c(&mut self.world)?;
        refunds::expect_collected(&mut self.world, &self.payment)?;
        expect_swept(&mut self.world, self.balance_sat)
    }

    /// The payee can only let it expire.
    fn fail(mut self) -> Result<()> {
        self.world.c.manager.fail_htlc_backwards(&self.payment.hash);
        expect_swept(&mut self.world, self.balance_sat)
    }
}

pub fn a_recovery_repeats_none_over_a_newer_channel(cluster: &Arc<Cluster>) -> Result<()> {
    over_a_newer_channel(cluster, true)?.recover()?.claim()
}

pub fn a_recovery_repeats_none_over_a_channel_that_has_closed(cluster: &Arc<Cluster>) -> Result<()> {
    over_a_channel_that_has_closed(cluster, true)?.recover()?.claim()
}

pub fn a_recovery_refunds_none_over_a_channel_that_has_moved(cluster: &Arc<Cluster>) -> Result<()> {
    after_two_backups(cluster, true)?.recover()?.claim()
}

pub fn a_recovery_refunds_none_beside_an_orphaned_offer(cluster: &Arc<Cluster>) -> Result<()> {
    beside_an_orphaned_offer(cluster, true)?.recover()?.claim()
}

pub fn a_recovery_loses_none_that_a_third_peer_fails(cluster: &Arc<Cluster>) -> Result<()> {
    to_a_third_peer(cluster, true)?.recover()?.fail()
}

pub fn restored_stores_repeat_none_over_a_newer_channel(cluster: &Arc<Cluster>) -> Result<()> {
    over_a_newer_channel(cluster, false)?.restore_the_cluster()?.claim()
}

pub fn restored_stores_repeat_none_over_a_channel_that_has_closed(cluster: &Arc<Cluster>) -> Result<()> {
    over_a_channel_that_has_closed(cluster, false)?.restore_the_cluster()?.claim()
}

pub fn restored_stores_refund_none_that_is_newer_than_both_backups(cluster: &Arc<Cluster>) -> Result<()> {
    after_two_backups(cluster, true)?.restore_the_cluster()?.claim()
}

pub fn restored_stores_refund_none_beside_an_orphaned_offer(cluster: &Arc<Cluster>) -> Result<()> {
    beside_an_orphaned_offer(cluster, false)?.restore_the_cluster()?.claim()
}

pub fn restored_stores_lose_none_that_a_third_peer_fails(cluster: &Arc<Cluster>) -> Result<()> {
    to_a_third_peer(cluster, false)?.restore_the_cluster()?.fail()
}

pub fn whole_images_refund_none_that_is_newer_than_both_backups(cluster: &Arc<Cluster>) -> Result<()> {
    after_two_backups(cluster, true)?.start_on_images()?.stop_the_images(Lost::claim)
}

pub fn whole_images_refund_none_over_a_channel_that_has_moved(cluster: &Arc<Cluster>) -> Result<()> {
    after_two_backups(cluster, false)?.start_on_images()?.stop_the_images(Lost::claim)
}

pub fn whole_images_refund_none_beside_an_orphaned_offer(cluster: &Arc<Cluster>) -> Result<()> {
    beside_an_orphaned_offer(cluster, false)?.start_on_images()?.stop_the_images(Lost::claim)
}

pub fn whole_images_lose_none_that_a_third_peer_fails(cluster: &Arc<Cluster>) -> Result<()> {
    to_a_third_peer(cluster, false)?.start_on_images()?.stop_the_images(Lost::fail)
}

/// This is the limit of the window: B gets the same bytes as after a blackout, in which it has to forward.
pub fn whole_images_repeat_one_over_a_newer_channel(cluster: &Arc<Cluster>) -> Result<()> {
    let is_lost = over_a_newer_channel(cluster, false)?.start_on_images()?.loses_the_forward()?;
    ensure!(is_lost, "something has shown B that the images are old, so this is no limit");
    Ok(())
}

/// Either B's start or B itself meets the doubt, whichever is first.
pub fn whole_images_repeat_none_over_a_channel_that_has_closed(cluster: &Arc<Cluster>) -> Result<()> {
    let mut lost = over_a_channel_that_has_closed(cluster, false)?;
    lost.swap_in_images()?;
    old_cluster::await_readiness(&mut lost.world)?;
    // One replica's doubt can refuse a start, and the next may read three that have none yet.
    _ = lost.world.try_start_b(Image::new())? || lost.world.try_start_b(Image::new())?;
    lost.keeps_the_forward()
}

/// B has read the close long before any replica, and its peers have greeted it.
pub fn nor_do_they_while_the_replicas_have_yet_to_see_that_close(cluster: &Arc<Cluster>) -> Result<()> {
    let mut lost = over_a_channel_that_has_closed(cluster, false)?;
    lost.world.on(0..5, |replica| Op::ChainOff { replica })?;
    lost.swap_in_images()?;
    lost.world.run_until("trust", |world| {
        old_cluster::statuses(world).iter().filter(|status| status.trust == Trust::Trusted).count() == 5
    })?;
    lost.world.start_b(Image::new())?;
    lost.world.connect_b()?;
    lost.world.forward_for(Duration::from_secs(8))?;
    ensure!(!is_told_to_stop(&lost.world), "the scene is not set");
    lost.world.on(0..5, |replica| Op::ChainOn { replica })?;
    lost.keeps_the_forward()
}

/// The machines lose nothing, and C closes while they are down.
pub fn a_close_in_a_plain_blackout_holds_no_forward(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let first = world.open_path()?;
    let path = Path { ab: first.ab, bc: open_another_channel(&mut world, &first.bc, CHANNEL_SAT + 700_000)? };
    let payment = world.leave_a_forward_waiting(&path, SAT)?;
    world.books.expects_closes = true;
    world.crash_b();
    world.on(0..5, |replica| Op::PowerOff { replica })?;
    scene::publish_the_close_of_c(&mut world, &first.bc)?;
    cluster.chain().mine(refunds::BURIED_BLOCKS)?;
    world.on(0..5, |replica| Op::Start { replica })?;
    old_cluster::await_readiness(&mut world)?;
    world.mine(1)?;
    world.start_b(Image::new())?;
    world.connect_b()?;
    world.run_until("the forward", |world| {
        world.b().manager.process_pending_htlc_forwards();
        world.has_ended(&payment)
    })?;
    ensure!(
        !is_told_to_stop(&world) && !world.record(&path.ab)?.is_in_doubt(),
        "the close is taken for a proof"
    );
    Ok(())
}
