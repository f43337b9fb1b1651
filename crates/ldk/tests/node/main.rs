//! A guarded LDK node between two stock ones, on five replica processes. A pays C through B, as in `ldk_routing`,
//! whose nodes these are. `LDK_LOG=1` prints their logs.

mod declines;
mod proofs;
mod refunds;
mod scene;

#[allow(dead_code, reason = "the example uses more of it")]
#[path = "../../examples"]
mod rig {
    #[path = "ldk_routing/by_hand.rs"]
    pub mod by_hand;
    #[path = "common/chain.rs"]
    pub mod chain;
    #[path = "ldk_routing/closes.rs"]
    pub mod closes;
    #[path = "ldk_routing/crashes.rs"]
    pub mod crashes;
    #[path = "ldk_routing/disk.rs"]
    pub mod disk;
    #[path = "ldk_routing/faults.rs"]
    pub mod faults;
    #[path = "ldk_routing/link.rs"]
    pub mod link;
    #[path = "common/local_cluster.rs"]
    pub mod local_cluster;
    #[path = "ldk_routing/node.rs"]
    pub mod node;
    #[path = "ldk_routing/old_cluster.rs"]
    pub mod old_cluster;
    #[path = "ldk_routing/payments.rs"]
    pub mod payments;
    #[path = "common/services.rs"]
    pub mod services;
    #[path = "ldk_routing/signing.rs"]
    pub mod signing;
    #[path = "ldk_routing/world.rs"]
    pub mod world;
}

use std::{num::NonZero, sync::Arc, thread};

use anyhow::Result;
use clap::Parser;
use lab::Cluster;
use libtest_mimic::{Arguments, Trial};

use crate::rig::{
    by_hand, chain, closes, crashes, disk, faults, link, local_cluster, node, old_cluster, payments,
    services, signing, world,
};

/// Each test keeps about this many busy.
const CORES_FOR_EACH: usize = 4;

#[derive(Parser)]
struct Process {
    #[command(subcommand)]
    role: local_cluster::Role,
}

fn trial(name: &str, test: fn(&Arc<Cluster>) -> Result<()>) -> Trial {
    Trial::test(name, move || {
        let with_proxies =
            |options: &mut lab::ClusterOptions| (options.partitions, options.chain_cuts) = (true, true);
        local_cluster::run(with_proxies, |cluster, _| test(cluster))
            .map_err(|cause| format!("{cause:#}").into())
    })
}

macro_rules! trials {
    ($($test:path),* $(,)?) => { vec![$(trial(stringify!($test), $test)),*] };
}

fn main() -> Result<()> {
    if let Ok(process) = Process::try_parse() {
        return process.role.play();
    }
    let mut arguments = Arguments::from_args();
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    arguments.test_threads.get_or_insert(cores.div_ceil(CORES_FOR_EACH));
    let trials = trials![
        declines::the_first_forward_after_a_start_is_declined,
        proofs::a_proof_for_a_channel_that_ldk_has_closed_reaches_the_cluster,
        refunds::a_standby_refunds_nothing_that_a_cut_off_node_has_settled,
        refunds::a_standby_does_not_fail_its_own_payment_that_can_be_claimed,
        refunds::recovery_refunds_nothing_that_was_settled_since_the_backup,
        refunds::recovery_refunds_nothing_after_the_paying_channel_is_pruned,
        refunds::an_adopted_channel_refunds_nothing_that_a_lost_step_has_settled,
    ];
    libtest_mimic::run(&arguments, trials).exit()
}
