//! The node's settings that a guarded channel depends on, and the terms on which one is opened.

use anyhow::{Context, Result, bail, ensure};
use bitcoin::{Address, Amount, Network};
use channel::{Basepoints, ChannelLimits, ChannelParams, Party, Side};
use policy::{FeeRoom, Limits, Node};
use serde_json::Value;

use crate::{folder, protocol::hsm::Setup, stock::Daemon};

pub const LEAST_DELTA: u16 = 36;
/// The cluster closes a channel 18 blocks before a paid HTLC expires, so a payment must arrive with more to spare.
const LEAST_FINAL: u64 = 24;
/// Fewer slots leave more of the fee limit for a higher rate.
const RECOMMENDED_SLOTS: u16 = 10;
const UNSUPPORTED: [&str; 3] =
    ["experimental-dual-fund", "experimental-simple-close", "experimental-shutdown-wrong-funding"];

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub delta: u16,
    /// The node has one number of slots and one cap on dust, so every new channel gets these.
    pub channel: ChannelLimits,
}

pub fn recommended(limits: &Limits) -> String {
    let delay = limits.min_counterparty_delay.max(144);
    format!(
        "cltv-delta=72\ncltv-final=42\nwatchtime-blocks={delay}\nmax-concurrent-htlcs={RECOMMENDED_SLOTS}\n"
    )
}

impl Settings {
    /// `configs` is from `listconfigs`.
    pub fn check(configs: &Value, network: Network, limits: &Limits) -> Result<Self> {
        let has = |name: &str, start: &str, program: &str| {
            let mut values =
                configs[name]["values_str"].as_array().into_iter().flatten().filter_map(Value::as_str);
            let path = format!("/{}/{program}", folder::NAME);
            let is_ours = |value: &str| value.starts_with(start) && value.ends_with(&path);
            ensure!(
                values.clone().any(is_ours),
                "the line {name}={start}...{path} is missing: add every line that `quorumwatch-cln setup` prints"
            );
            // The node runs every plugin, and only the last program that is named for a daemon.
            if let Some(last) = values.rfind(|value| !start.is_empty() && value.starts_with(start)) {
                ensure!(is_ours(last), "the line {name}={last} replaces the connector's: remove it");
            }
            Ok(())
        };
        for daemon in Daemon::ALL {
            has("subdaemon", &format!("{}:", daemon.name()), &daemon.program())?;
        }
        has("important-plugin", "", folder::PLUGIN)?;

        let nodes = configs["network"]["value_str"].as_str().unwrap_or_default();
        ensure!(
            nodes == network.to_string(),
            "the node's network is {nodes}, and the cluster's is {network}"
        );
        for name in UNSUPPORTED {
            ensure!(
                configs[name]["set"] != true,
                "{name} is set, and the cluster cannot sign its transactions"
            );
        }
        let number = |name: &str, field: &str| {
            configs[name][field].as_u64().with_context(|| format!("the node does not show its {name}"))
        };
        let at_least = |name: &str, least: u64, why: &str| {
            let value = number(name, "value_int")?;
            ensure!(value >= least, "{name} is {value}, and must be at least {least} {why}");
            Ok(value)
        };
        let delta = at_least("cltv-delta", LEAST_DELTA.into(), "to leave time for a claim")?;
        at_least("cltv-final", LEAST_FINAL, "or a payment to the node can close its channel")?;
        at_least("watchtime-blocks", limits.min_counterparty_delay.into(), "to leave time for a penalty")?;
        let (slots, most) =
            (number("max-concurrent-htlcs", "value_int")?, ChannelLimits::USUAL.htlcs_each_way);
        ensure!(
            slots <= most.into(),
            "max-concurrent-htlcs is {slots}, and must be at most {most} or a peer can make a close too dear"
        );
        let dust_sat =
            number("max-dust-htlc-exposure-msat", "value_msat")?.div_ceil(1000) + FeeRoom::SPARE_DUST_SAT;
        let channel = ChannelLimits { htlcs_each_way: slots as u16, dust_sat, ..ChannelLimits::USUAL };
        let limit_sat = limits.fee_limit_sat(u64::MAX, 0, Side::Holder, Node::AsksFirst);
        ensure!(
            channel.fee_sat() <= limit_sat,
            "max-concurrent-htlcs and max-dust-htlc-exposure-msat allow a fee of {} sat, and the limit for any \
             channel is {limit_sat} sat",
            channel.fee_sat()
        );
        Ok(Self { delta: delta.try_into().context("cltv-delta is too large")?, channel })
    }
}

/// What the node and the cluster ask of a new channel.
#[derive(Clone)]
pub struct Terms {
    pub sweep: Address,
    /// The cluster file's `close_script_nodes` names this node.
    pub may_close_elsewhere: bool,
    pub cluster: Limits,
    pub channel: ChannelLimits,
}

impl Terms {
    pub fn admit_size(&self, funding_sat: u64, funder: Side) -> Result<()> {
        let fits =
            |sat| self.channel.fee_sat() <= self.cluster.fee_limit_sat(sat, 0, funder, Node::AsksFirst);
        if fits(funding_sat) {
            return Ok(());
        }
        let (mut too_small, mut enough) = (funding_sat, Amount::MAX_MONEY.to_sat());
        ensure!(
            fits(enough),
            "max-concurrent-htlcs and max-dust-htlc-exposure-msat fit no channel's fee limit"
        );
        while too_small + 1 < enough {
            let middle = too_small.midpoint(enough);
            *(if fits(middle) { &mut enough } else { &mut too_small }) = middle;
        }
        bail!("a channel must have at least {enough} sat")
    }

    pub fn admit_close_script(&self, script: &[u8]) -> Result<()> {
        ensure!(
            script == self.sweep.script_pubkey().as_bytes()
                || (self.may_close_elsewhere && !script.is_empty()),
            "a guarded channel closes only to the sweep address, {}, unless the cluster file's close_script_nodes \
             names this node",
            self.sweep
        );
        Ok(())
    }

    pub fn admit_dust_limit(sat: u64) -> Result<()> {
        let most_sat = FeeRoom::MOST_DUST_LIMIT_SAT;
        ensure!(sat <= most_sat, "dust_limit_satoshis must be at most {most_sat}");
        Ok(())
    }

    pub fn params(&self, keys: Basepoints, setup: &Setup) -> Result<ChannelParams> {
        ensure!(setup.has_anchors, "a guarded channel needs option_anchors");
        self.admit_close_script(&setup.close_to)?;
        let params = ChannelParams {
            funding: setup.funding,
            holder_is_funder: setup.holder_is_funder,
            holder: Party { keys, to_self_delay: setup.holder_delay },
            counterparty: setup.counterparty,
            limits: Some(self.channel),
            // Also if it is the sweep address, which may change.
            close_script: setup.close_to.clone(),
        };
        channel::check_params(&params)?;
        self.cluster.admit_opening(&params, 0, Node::AsksFirst)?;
        Ok(params)
    }
}
