//! The local cluster's configuration.

use std::{net::SocketAddr, path::Path};

use anyhow::{Context, Result};
use bitcoin::{Address, Network::Regtest, ScriptBuf, WPubkeyHash, hashes::Hash};
use signer::{Seed, Signer};
use wire::{CLUSTER_FILE, ClusterFile, Member, ReplicaConfig};

use super::{
    ClusterOptions,
    network::{Host, Network},
    ports::Ports,
};

/// A replica's disk, inside its bundle.
pub const DATA: &str = "data";

/// Nobody has its key: what arrives there is only counted.
pub fn sweep_address() -> Result<Address> {
    Ok(Address::from_script(&ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(b"the operator")), Regtest)?)
}

pub fn layout(ports: &mut Ports, chain: SocketAddr, memory: &Path) -> Result<ClusterFile> {
    let addresses =
        [ports.reserve()?, ports.reserve()?, ports.reserve()?, ports.reserve()?, ports.reserve()?];
    let mut layout = ClusterFile::regtest(addresses, &url(chain), sweep_address()?);
    for (index, replica) in layout.replicas.iter_mut().enumerate() {
        replica.listen = Some(addresses[index]);
        replica.metrics = Some(ports.reserve()?);
        replica.data = Some(DATA.into());
        replica.witness = Some(memory.join(Member::Replica(index as u8).to_string()));
    }
    Ok(layout)
}

/// Points each bundle at proxies of its own, for the kinds of link that may be cut.
pub fn route(
    home: &Path,
    layout: &ClusterFile,
    chain: SocketAddr,
    network: &Network,
    options: &ClusterOptions,
) -> Result<()> {
    for member in Member::all() {
        let caller = if let Member::Replica(index) = member { Host::Replica(index) } else { Host::Client };
        let mut view = layout.clone();
        for (server, replica) in (0..).map(Host::Replica).zip(&mut view.replicas) {
            if options.partitions && server != caller {
                let target = replica.listen.context("the layout gives every replica a socket")?;
                replica.address = network.link(caller, server, target)?.into();
            }
        }
        if options.chain_cuts && caller != Host::Client {
            view.chain.url = url(network.link(caller, Host::Chain, chain)?);
        }
        view.save(&home.join(member.to_string()).join(CLUSTER_FILE))?;
    }
    Ok(())
}

/// The fee wallet's address, which has to be paid before any replica runs to tell it.
pub fn fee_script(home: &Path) -> Result<ScriptBuf> {
    let replica = ReplicaConfig::load(&home.join(Member::Replica(0).to_string()))?;
    Ok(Signer::new(&Seed(replica.seed.0), 0, replica.cluster.sweep_script()).fee_script().to_owned())
}

pub fn url(address: SocketAddr) -> String {
    format!("http://{address}")
}
