//! The chain behind JSON-RPC over HTTP.

mod blocks;
mod call;
mod queries;
mod simulation;
mod submission;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::serve::ListenerExt;
use axum_extra::TypedHeader;
use axum_extra::headers::Authorization;
use axum_extra::headers::authorization::Basic;
use bitcoind::RpcError;
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use rayon::prelude::*;
use serde_json::{Value, json};
use tokio::net::TcpListener;

use self::call::{Call, Outcome};
use self::submission::Submission;
use crate::record::Record;
use crate::{Chain, NodeChange, Place};

/// The same as Core's.
pub(crate) const MAX_BODY_BYTES: usize = 32 << 20;

/// Serves a new chain until the future is dropped, writing its record to `record` if given.
///
/// Any user and password are taken, and the user names the sender in the record. Whoever reaches
/// the listener can mine and make money.
pub async fn serve(listener: TcpListener, record: Option<&Path>) -> io::Result<()> {
    serve_nodes(vec![listener], record, &[]).await
}

/// The same, with nodes of their own for some replicas. The users `replica0` to `replica4` reach
/// those, also with a hyphen and more after the name, and any other user reaches the miner's.
pub async fn serve_nodes(
    listeners: Vec<TcpListener>,
    record: Option<&Path>,
    nodes: &[NodeChange],
) -> io::Result<()> {
    let server = Arc::new(Server::new(Record::create(record)?)?);
    nodes.iter().for_each(|change| server.set_node(*change));
    let routes = axum::Router::new().route("/", axum::routing::post(answer));
    let routes = routes.layer(DefaultBodyLimit::max(MAX_BODY_BYTES)).with_state(server);
    let mut serving = tokio::task::JoinSet::new();
    for listener in listeners {
        // A socket that cannot take the option is already dead, and its first read says so.
        let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
        serving.spawn(axum::serve(listener, routes.clone()).into_future());
    }
    serving.join_next().await.unwrap_or(Ok(Ok(())))?
}

struct Server {
    chain: RwLock<Chain>,
    /// Written while the chain's lock is held, so that its order is the order of events.
    record: Mutex<Record>,
    started: Instant,
}

impl Server {
    fn new(mut record: Record) -> io::Result<Self> {
        let chain = Chain::dated(Some(unix_time()));
        let tip = chain.tip();
        record.connect(tip.height, &chain.block(tip.hash).expect("the tip is a block"))?;
        record.flush()?;
        Ok(Self { chain: RwLock::new(chain), record: Mutex::new(record), started: Instant::now() })
    }

    /// The chain as of now, to be changed.
    fn write(&self) -> RwLockWriteGuard<'_, Chain> {
        let mut chain = self.chain.write();
        chain.ledger.date = Some(unix_time());
        chain.pass_time(self.started.elapsed());
        chain
    }

    fn set_node(&self, change: NodeChange) {
        let mut chain = self.write();
        change.replicas().for_each(|replica| chain.set_node(replica, change.settings));
    }

    /// Answers calls in order. Their scripts are checked first, on every core and with no lock held.
    fn run(&self, sender: &str, calls: &[Call]) -> Vec<Outcome> {
        let place = place_of(sender);
        // Only a call can see a mempool, so relay needs no timer.
        if self.chain.read().has_arrivals(self.started.elapsed()) {
            drop(self.write());
        }
        let submissions: Vec<_> = match calls.iter().any(Submission::is_named_by) {
            true => calls.par_iter().map(|call| Submission::prepare(self, place, call)).collect(),
            false => calls.iter().map(|_| None).collect(),
        };
        let answer = |(call, submission): (&Call, Option<Result<Submission, RpcError>>)| match submission {
            Some(submission) => submission?.submit(self, sender),
            None if call.method.starts_with("sim_") => simulation::answer(self, call),
            None => queries::answer(self.chain.read().node(place), call),
        };
        let outcomes: Vec<_> = calls.iter().zip(submissions).map(answer).collect();
        match self.record.lock().flush() {
            Ok(()) => outcomes,
            Err(cause) => vec![Err(record_failed(cause)); calls.len()],
        }
    }
}

fn place_of(user: &str) -> Place {
    let user = user.split_once('-').map_or(user, |(replica, _)| replica);
    user.strip_prefix("replica").and_then(|number| number.parse().ok()).map_or(Place::Miner, Place::Replica)
}

fn unix_time() -> u32 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs() as u32)
}

fn record_failed(cause: io::Error) -> RpcError {
    RpcError::new(RpcError::INTERNAL_ERROR, format!("cannot use the record: {cause}"))
}

async fn answer(
    State(server): State<Arc<Server>>,
    credentials: Option<TypedHeader<Authorization<Basic>>>,
    body: Bytes,
) -> Response {
    let Some(credentials) = credentials else {
        return (StatusCode::UNAUTHORIZED, [(header::WWW_AUTHENTICATE, "Basic realm=\"jsonrpc\"")])
            .into_response();
    };
    let (calls, is_batch) = match Call::parse_body(&body) {
        Ok(parsed) => parsed,
        Err(error) => return json_response(StatusCode::BAD_REQUEST, &reply(Value::Null, Err(error))),
    };
    // On its own thread, a submission is finished and recorded even if its sender dies meanwhile.
    let work = tokio::task::spawn_blocking(move || {
        let outcomes = server.run(credentials.username(), &calls);
        let mut replies: Vec<_> = calls.into_iter().zip(outcomes).map(|(c, out)| reply(c.id, out)).collect();
        json_response(StatusCode::OK, &if is_batch { Value::Array(replies) } else { replies.remove(0) })
    });
    work.await.unwrap_or_else(|_| StatusCode::INTERNAL_SERVER_ERROR.into_response())
}

fn reply(id: Value, outcome: Outcome) -> Value {
    let mut reply = json!({"jsonrpc": "2.0", "id": id});
    match outcome {
        Ok(result) => reply["result"] = result,
        Err(error) => reply["error"] = json!(error),
    }
    reply
}

fn json_response(status: StatusCode, body: &Value) -> Response {
    (status, [(header::CONTENT_TYPE, "application/json")], body.to_string()).into_response()
}
