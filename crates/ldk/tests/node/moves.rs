//! A stock node moves into the cluster.

use std::{fs, sync::Arc};

use anyhow::{Result, ensure};
use bitcoin::{ScriptBuf, secp256k1::Secp256k1};
use lab::Cluster;
use ldk_rig::{
    by_hand, closes,
    scene::{self, refused},
    services,
};
use lightning::{
    ln::msgs::BaseMessageHandler,
    sign::{KeysManager, OutputSpender},
    util::persist::KVStoreSync,
};
use lightning_persister::fs_store::FilesystemStore;
use quorumwatch_ldk::{Guard, Notice, StartError};

pub fn a_move_that_cannot_retire_the_old_store_leaves_it_as_it_was(cluster: &Arc<Cluster>) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let files = FilesystemStore::new(folder.path().to_owned());
    files.write("", "", "manager", b"manager".to_vec())?;
    files.write("monitors", "", "first", b"monitor".to_vec())?;
    // The second of the two folders cannot be put aside.
    let obstacle = folder.path().join("monitor_updates_moved_to_quorumwatch");
    fs::create_dir(&obstacle)?;
    assert!(matches!(Guard::move_in(&cluster.node()?, &files), Err(StartError::Store(_))));
    ensure!(files.read("", "", "manager")? == b"manager", "the old node cannot start");
    ensure!(files.read("monitors", "", "first")? == b"monitor", "the old node has lost its monitor");
    fs::remove_dir(obstacle)?;
    ensure!(Guard::move_in(&cluster.node()?, &files)? == 2, "the next move has not copied both keys");
    Ok(())
}

pub fn the_node_can_sign_for_every_output_that_is_its_to_sweep(cluster: &Arc<Cluster>) -> Result<()> {
    let mut stock = scene::start::<KeysManager>(cluster)?;
    let with_upfront_script = stock.open_path()?.bc;
    let mut config = services::config();
    config.channel_handshake_config.commit_upfront_shutdown_pubkey = false;
    stock.b().manager.set_current_config(config);
    let without = stock.open_path()?.bc;
    let mut world = stock.move_in()?;
    world.books.expects_closes = true;
    for hop in [with_upfront_script, without] {
        world.b().manager.close_channel(&hop.id, &world.c.id()).map_err(refused)?;
    }
    closes::mine_until(&mut world, "both closes", |world| Ok(world.books.outputs_of_b.len() == 2))?;

    let guard = &world.b().signing;
    let outputs = world.books.outputs_of_b.iter();
    let outputs = outputs.filter(|(id, output)| guard.is_adopted(*id) && guard.is_nodes_to_sweep(output));
    let outputs: Vec<_> = outputs.map(|(_, output)| output).collect();
    let keys = KeysManager::new(&world.b_identity.seed, 0, 0, true);
    let sweep =
        keys.spend_spendable_outputs(&outputs, Vec::new(), ScriptBuf::new(), 253, None, &Secp256k1::new());
    ensure!(outputs.len() == 1 && sweep.is_ok(), "the node cannot sweep its {} outputs", outputs.len());
    Ok(())
}

pub fn a_second_greeting_on_an_adopted_channel_proves_nothing(cluster: &Arc<Cluster>) -> Result<()> {
    let mut stock = scene::start::<KeysManager>(cluster)?;
    let unused = stock.open_path()?.bc;
    let mut world = stock.move_in()?;
    let payment = world.pay_from_b(&unused, 5_000)?;
    world.run_until("B's payment", |world| world.has_ended(&payment) && !world.has_htlcs(unused.id))?;
    let b = world.b();
    world.c.manager.peer_disconnected(b.id());
    b.handler.handle_channel_reestablish(world.c.id(), &by_hand::rehearse(&world.c, b)?);
    let notices = b.signing.process(&*b.manager);
    ensure!(!notices.contains(&Notice::Behind { channel: unused.id }), "C has stopped a current node");
    Ok(())
}
