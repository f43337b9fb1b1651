//! A channel whose peer takes 483 HTLCs, as releases before 0.5.0 opened them.

use std::sync::Arc;

use anyhow::{Result, ensure};
use channel::ChannelLimits;
use lab::Cluster;
use ldk_rig::{
    closes,
    payments::Hop,
    scene::{self, Guarded},
    world::CHANNEL_SAT,
};
use lightning::ln::msgs::{BaseMessageHandler, ChannelMessageHandler, MessageSendEvent};

pub fn a_start_gives_an_old_channel_its_slots(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut config = world.c.manager.get_current_config();
    config.channel_handshake_config.our_max_accepted_htlcs = 483;
    world
        .c
        .manager
        .create_channel(world.b().id(), CHANNEL_SAT, CHANNEL_SAT * 500, 0, None, Some(config))
        .map_err(scene::refused)?;
    for message in world.c.manager.get_and_clear_pending_msg_events() {
        if let MessageSendEvent::SendOpenChannel { msg, .. } = message {
            world.b().manager.handle_open_channel(world.c.id(), &msg);
        }
    }
    closes::mine_until(&mut world, "the channel", |world| {
        Ok(world.b().manager.list_usable_channels().len() + world.c.manager.list_usable_channels().len() == 2)
    })?;
    world.save_b()?;
    world.replace_b()?;
    world.connect_c()?;
    let hop = Hop::of(&world.b().manager.list_channels()[0])?;
    (0..100).for_each(|_| drop(world.pay_from_b(&hop, 1_000)));
    let offered = world.b().channel(hop.id)?.pending_outbound_htlcs.len();
    ensure!(offered == usize::from(ChannelLimits::USUAL.htlcs_each_way), "B offers {offered} HTLCs");
    Ok(())
}
