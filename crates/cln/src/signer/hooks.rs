//! The plugin's hooks and commands.

use anyhow::{Context, Result, anyhow, bail, ensure};
use bitcoin::Address;
use channel::{PaymentHash, Point, Preimage, Side};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{io::BufReader, net::UnixListener};

use super::{arrivals, close_to, health, json, log, node::Node, rpc::Rpc, stranded};
use crate::{
    protocol::{
        listing::{Hex, Listed},
        peer::{self, BoltId},
    },
    rules::{feerates, settings::Terms},
};

const INVALID_PARAMS: i32 = -32602;
/// Its place among the parameters of `fundchannel_start`.
const CLOSE_TO: usize = 4;

pub fn manifest() -> Value {
    json!({
        "dynamic": false,
        "nonnumericids": true,
        "options": [
            {
                "name": close_to::OPTION,
                "type": "string",
                "description": "A descriptor that has a fresh address for each guarded channel's cooperative close",
            },
            {
                "name": health::METRICS_OPTION,
                "type": "string",
                "description": "An IP address and a port, at which anyone who reaches it can read /metrics",
            },
        ],
        "subscriptions": ["block_added", "invoice_payment"],
        "hooks": [
            "openchannel",
            "htlc_accepted",
            "invoice_payment",
            // Every way to open, to splice or to order a close goes through one of these.
            { "name": "rpc_command", "filters": ["fundchannel_start", "splice_init", "stfu_channels", "close"] },
        ],
        "rpcmethods": [
            { "name": "quorumwatch-channels", "usage": "", "description": "Shows which channels are guarded" },
            { "name": "quorumwatch-leave", "usage": "", "description": "Lets the node start without the connector" },
            {
                "name": "quorumwatch-may-settle",
                "usage": "payment_hash",
                "description": "Fails unless the cluster could collect this payment from a silent payer",
            },
            {
                "name": "quorumwatch-preimage",
                "usage": "preimage",
                "description": "Saves a preimage in the cluster, before a plugin settles an HTLC with it",
            },
        ],
    })
}

pub async fn serve(
    node: &'static Node,
    listener: UnixListener,
    (replies, mut outbox): log::Outbox,
) -> Result<()> {
    let (calls, mut plugin) = listener.accept().await?.0.into_split();
    drop(listener);
    tokio::spawn(async move {
        while let Some(object) = outbox.recv().await {
            _ = json::write(&mut plugin, &object).await;
        }
    });
    let mut calls = BufReader::new(calls);
    loop {
        let (mut call, replies) = (json::read(&mut calls).await?, replies.clone());
        tokio::spawn(async move {
            let params = call["params"].take();
            let (key, value) = match answer(node, call["method"].as_str().unwrap_or_default(), params).await {
                Ok(result) => ("result", result),
                Err(cause) => ("error", error(cause)),
            };
            if !call["id"].is_null() {
                _ = replies.send(json!({ "jsonrpc": "2.0", "id": call["id"], key: value }));
            }
        });
    }
}

fn error(cause: anyhow::Error) -> Value {
    json!({ "code": INVALID_PARAMS, "message": format!("{cause:#}") })
}

async fn answer(node: &'static Node, method: &str, mut params: Value) -> Result<Value> {
    Ok(match method {
        "init" => {
            // It may be relative, to the folder that the signer runs in.
            let rpc = Rpc(params["configuration"]["rpc-file"].as_str().unwrap_or_default().into());
            if let Err(cause) = start(node, rpc, &params["options"]).await {
                log::stop(cause).await
            }
            json!({})
        }
        "block_added" => {
            node.chores.notify_one();
            Value::Null
        }
        "openchannel" => match accept(node, &params["openchannel"]) {
            Ok(()) => json!({ "result": "continue" }),
            Err(cause) => {
                tracing::info!(
                    "declined a channel with {}: {cause}",
                    params[method]["id"].as_str().unwrap_or("a peer")
                );
                json!({ "result": "reject", "error_message": cause.to_string() })
            }
        },
        "htlc_accepted" => {
            arrivals::judge(node, &params).await.unwrap_or_else(|| json!({ "result": "continue" }))
        }
        "invoice_payment" if params[method].is_object() => {
            node.save_preimages(vec![preimage(&params[method]["preimage"])?], None).await;
            Value::Null
        }
        // The hook of that name saves nothing, since another plugin can still decline. An error would end the node.
        "invoice_payment" => {
            let Ok(paid) = preimage(&params["payment"]["preimage"]) else {
                return Ok(json!({ "result": "continue" }));
            };
            match node.admit_payment(paid.hash()).await {
                Ok(()) => json!({ "result": "continue" }),
                Err(cause) => {
                    tracing::warn!("a payment is failed back: {cause}");
                    node.health.note_declined_payment();
                    json!({ "failure_message": arrivals::TEMPORARY_NODE_FAILURE })
                }
            }
        }
        "rpc_command" => {
            let verdict = judge_command(node, params["rpc_command"].take()).await;
            verdict.unwrap_or_else(|cause| json!({ "return": { "error": error(cause) } }))
        }
        "quorumwatch-may-settle" => {
            let Hex(hash) = Hex::deserialize(param(&params, "payment_hash", 0))
                .map_err(|_| anyhow!("a payment hash is 64 hex digits"))?;
            node.admit_payment(PaymentHash(hash)).await?;
            json!({})
        }
        "quorumwatch-preimage" => {
            json!({ "channels": node.save_preimages(vec![preimage(param(&params, "preimage", 0))?], None).await })
        }
        "quorumwatch-leave" => node.leave().await.map(|()| json!({}))?,
        "quorumwatch-channels" => {
            let channels = node.rpc().await.channels(json!({})).await?;
            json!({ "channels": channels.iter().map(|listed| describe(node, listed)).collect::<Vec<_>>() })
        }
        _ => bail!("there is no method {method}"),
    })
}

async fn start(node: &'static Node, rpc: Rpc, options: &Value) -> Result<()> {
    if let Some(descriptor) = options[close_to::OPTION].as_str() {
        node.close_to.load(descriptor, node.config.cluster.network, &rpc).await?;
    }
    if let Some(address) = options[health::METRICS_OPTION].as_str() {
        node.serve_metrics(address)?;
    }
    node.start(rpc).await
}

/// A command's parameters come by name or by place.
fn param<'a>(params: &'a Value, name: &str, place: usize) -> &'a Value {
    if params.is_array() { &params[place] } else { &params[name] }
}

fn preimage(text: &Value) -> Result<Preimage> {
    Hex::deserialize(text)
        .map(|Hex(bytes)| Preimage(bytes))
        .map_err(|_| anyhow!("a preimage is 64 hex digits"))
}

fn describe(node: &Node, listed: &Listed) -> Value {
    let guarded = node.guarded(listed.id());
    json!({
        "channel_id": listed.id().to_string(),
        "short_channel_id": listed.short_channel_id,
        "peer_id": hex::encode(listed.peer().0),
        "state": listed.state,
        "guarded": guarded.is_some(),
        "cluster_id": guarded.map(|channel| channel.id.to_string()),
    })
}

fn accept(node: &Node, offer: &Value) -> Result<()> {
    let (terms, sat) = (node.terms()?, |name: &str| offer[name].as_u64().unwrap_or(0) / 1000);
    let mut bits = offer["channel_type"]["bits"].as_array().into_iter().flatten();
    ensure!(bits.any(|bit| *bit == peer::ANCHORS), "this node needs option_anchors");
    terms.admit_size(sat("funding_msat"), Side::Counterparty)?;
    Terms::admit_dust_limit(sat("dust_limit_msat"))
}

async fn judge_command(node: &Node, mut command: Value) -> Result<Value> {
    ensure!(command.is_object(), "the command is not valid JSON");
    if command["method"] == "close" {
        ensure!(!node.is_stranded(), stranded::NO_CLOSE);
        return Ok(json!({ "result": "continue" }));
    }
    if command["method"] != "fundchannel_start" {
        ensure!(!names_guarded(node, &command["params"]), "a guarded channel cannot be spliced");
        return Ok(json!({ "result": "continue" }));
    }
    let (terms, params) = (node.terms()?, &mut command["params"]);

    // The signer would refuse it too, but cannot say why.
    let rates = node.rpc().await.call("feerates", json!({ "style": "perkw" })).await?;
    if let Ok(per_kw) = u32::deserialize(&rates["perkw"]["unilateral_anchor_close"]) {
        feerates::admit_opening(per_kw, terms.channel)?;
    }

    let id = param(params, "id", 0).as_str().context("missing required parameter: id")?;
    let peers = node.rpc().await.list("listpeers", json!({ "id": id }), "peers").await?;
    if let Some(features) = peers.first().and_then(|peer| hex::decode(peer["features"].as_str()?).ok()) {
        ensure!(
            peer::has_feature(&features, peer::ANCHORS),
            "a guarded channel needs a peer with option_anchors"
        );
    }

    let named = param(params, "close_to", CLOSE_TO);
    if !named.is_null() {
        let address = named.as_str().and_then(|text| text.parse::<Address<_>>().ok());
        let address = address.context("close_to is not an address")?.assume_checked();
        terms.admit_close_script(address.script_pubkey().as_bytes())?;
        return Ok(json!({ "result": "continue" }));
    }
    let Hex(peer_id) = Hex::deserialize(param(params, "id", 0)).context("id is not a node's id")?;
    let address = json!(node.next_close_address(&terms, Point(peer_id), &[])?.to_string());
    match params {
        Value::Array(list) => {
            list.resize(list.len().max(CLOSE_TO + 1), Value::Null);
            list[CLOSE_TO] = address;
        }
        named => named["close_to"] = address,
    }
    Ok(json!({ "replace": command }))
}

fn names_guarded(node: &Node, params: &Value) -> bool {
    match params {
        Value::Array(list) => list.iter().any(|item| names_guarded(node, item)),
        Value::Object(named) => named.values().any(|item| names_guarded(node, item)),
        item => Hex::deserialize(item).is_ok_and(|Hex(id)| node.guarded(BoltId(id)).is_some()),
    }
}
