//! The file in a replica's bundle that names the operator's other clusters, by their fee addresses.

use std::path::{Path, PathBuf};

use bitcoin::{Address, Network, ScriptBuf, address::NetworkUnchecked};

use crate::{
    CLUSTER_FILE, ClusterFile, Identity, Member, REPLICAS, SeedBytes,
    files::{ConfigError, InFile, read_text, write_private},
};

pub const SIBLINGS_FILE: &str = "siblings";

/// Gives every replica of these clusters the fee addresses of them all. `fee_script` derives one from a seed.
pub fn make_siblings(
    clusters: &[PathBuf],
    fee_script: impl Fn(&SeedBytes) -> ScriptBuf,
) -> Result<(), ConfigError> {
    let mut text = String::from("# The fee addresses of the clusters that share block space.\n");
    let (mut bundles, mut first_network) = (Vec::new(), None);
    for cluster in clusters {
        let bundle = cluster.join(Member::Replica(0).to_string());
        let network = ClusterFile::load(&bundle.join(CLUSTER_FILE))?.network;
        if *first_network.get_or_insert(network) != network {
            return Err(ConfigError::new(
                cluster,
                format!("it is on {network}, and the clusters before it are not"),
            ));
        }
        let seed = SeedBytes::load(&bundle, Identity::load(&bundle)?.cluster)?;
        text += &format!("{}\n", Address::from_script(&fee_script(&seed), network).in_file(cluster)?);
        bundles.extend(Member::all().take(REPLICAS).map(|member| cluster.join(member.to_string())));
    }
    bundles.iter().try_for_each(|bundle| write_private(&bundle.join(SIBLINGS_FILE), &text))
}

/// A cluster without the file has no siblings.
pub(crate) fn load(bundle: &Path, network: Network) -> Result<Vec<ScriptBuf>, ConfigError> {
    let path = bundle.join(SIBLINGS_FILE);
    let text = if path.try_exists().in_file(&path)? { read_text(&path)? } else { String::new() };
    let lines = (1..).zip(text.lines().map(|line| line.split('#').next().unwrap_or_default().trim()));
    let script = |(number, line): (u32, &str)| {
        let address = line.parse::<Address<NetworkUnchecked>>().and_then(|any| any.require_network(network));
        let script = address.ok().map(|address| address.script_pubkey()).filter(|script| script.is_p2wpkh());
        script.ok_or_else(|| {
            ConfigError::new(&path, format!("line {number} is not a fee address on {network}"))
        })
    };
    lines.filter(|(_, line)| !line.is_empty()).map(script).collect()
}
