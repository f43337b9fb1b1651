//! The connections, the replica's messages to itself, and the clock. The nodes' writers have a thread to themselves.

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use consensus::{Action, RESTING_TICK};
use parking_lot::Mutex;
use quorum::{Address, Body, CloseKind, Head, Message, Peers, Refusal, Request, Role, Trust};
use tokio::{net::TcpListener, runtime, sync::mpsc, task::JoinSet, time::MissedTickBehavior};
use tracing::{debug, error, info, warn};
use wire::{
    Connection, Credentials, Deframer, Dialer, FrameError, Link, Member, Pace, Purpose, ReplicaConfig, Rota,
};

use crate::{Handle, handle::Load, lanes::new_client, routes::Route, settings::Agreement, step, successors};

const TICK: Duration = Duration::from_millis(5);
const LOG_TRUST_EVERY: Duration = Duration::from_millis(200);
/// Own messages fed back at a time, about as many as one read from a socket gives.
const OWN_BATCH: usize = 128;
/// Pages of channels or events, or decisions, for one read from a socket, which could hold thousands of such requests.
/// Each has a large answer, which is made under the lock and may wait for a flush.
const PAGES_PER_READ: usize = 8;
/// No standard output script is longer. An order keeps its scripts until the channel is frozen.
const MAX_SCRIPT_BYTES: usize = 128;

/// Serves until it is dropped.
pub(crate) async fn serve(
    config: &ReplicaConfig,
    credentials: Credentials,
    (listener, writers): (TcpListener, runtime::Handle),
    own_messages: mpsc::Receiver<Message>,
    replica: &Handle,
    directory: &wire::Directory,
) {
    let mut tasks = JoinSet::new();
    let agreement = Arc::new(Mutex::new(Agreement::new(config)));
    for (peer, entry) in (0..).zip(&config.cluster.replicas).filter(|(peer, _)| *peer != config.index) {
        let dialer = || {
            Dialer::new(credentials.clone(), peer, entry.address.clone())
                .remembering_in(&config.data)
                .following(directory, &entry.candidates)
        };
        tasks.spawn(keep_asking(replica.clone(), peer, [dialer(), dialer().to_copy()], agreement.clone()));
    }
    let (answering, observers) = (replica.clone(), Arc::new(Pace::default()));
    let watched = replica.clone();
    let nodes = Rota::new(move || watched.is_congested());
    let own_name = config.identity.member;
    tasks.spawn(wire::accept(
        listener,
        credentials,
        config.cluster.settings(),
        directory.clone(),
        writers,
        async move |mut connection| {
            // Its own messages never cross the network, so this caller has its certificate by mistake.
            if connection.peer() == own_name {
                return error!("refused a caller with this replica's own certificate");
            }
            match connection.purpose() {
                Purpose::Successor(slot) => return successors::lend(&answering, connection, slot).await,
                Purpose::Writer => connection.take_turns(&nodes).await,
                Purpose::Peer(_) | Purpose::Observer => {}
            }
            let pace = (connection.purpose() == Purpose::Observer).then_some(&*observers);
            converse(&answering, connection, Route::Answering, pace).await;
        },
    ));
    tasks.spawn(feed_back(replica.clone(), config.index, own_messages));
    tasks.spawn(tick(replica.clone()));
    tasks.spawn(crate::bundle_check::keep_checking(
        replica.clone(),
        config.bundle.clone(),
        config.cluster_file.clone(),
    ));
    tasks.spawn(log_trust(replica.clone()));
    tasks.join_next().await;
}

/// A peer's settings are known before any answer of its counts, so no majority's read can precede them.
async fn keep_asking(
    replica: Handle,
    peer: u8,
    [mut dialer, copier]: [Dialer; 2],
    agreement: Arc<Mutex<Agreement>>,
) {
    let mut connection = tokio::select! {
        connection = connect(&mut dialer) => connection,
        never = successors::copy(&replica, copier) => match never {},
    };
    loop {
        let shares_network = {
            let mut agreement = agreement.lock();
            let before = agreement.report().differences;
            agreement.hear(peer, dialer.settings().clone());
            replica.follow(&agreement);
            for difference in agreement.report().differences.iter().filter(|line| !before.contains(line)) {
                error!("{difference}");
            }
            agreement.shares_network_with(peer)
        };
        if shares_network {
            converse(&replica, connection, Route::Asking, None).await;
        } else {
            // Nothing is asked, so the connection ends in a silence, and the peer is heard again.
            connection.run(|frames| while frames.next_frame::<()>().is_some() {}).await;
        }
        connection = connect(&mut dialer).await;
    }
}

async fn connect(dialer: &mut Dialer) -> Connection {
    loop {
        if let Ok(connection) = dialer.dial().await {
            return connection;
        }
    }
}

pub(crate) async fn converse(
    replica: &Handle,
    connection: Connection,
    route: fn(Address) -> Route,
    pace: Option<&Pace>,
) {
    let client = new_client(connection.purpose());
    let (peer, link) = (connection.peer(), connection.link());
    let from = if let Member::Replica(index) = peer { Address::Replica(index) } else { client };
    let role = peer.role();
    let routes = &replica.dispatcher().routes;
    if let Route::Asking(_) = route(from) {
        routes.point(route(from), &link);
    }
    debug!(%peer, "connected");
    if let Member::AddedNode(name) = peer {
        replica.drive(|machine, _| machine.name_node(name.id(), name.to_string()));
    }
    if role == Role::Operator {
        replica.drive(|machine, _| machine.name_operator(from, quorum::OperatorName::new(&peer.to_string())));
    }
    let answer_here = || routes.point(route(from), &link);
    let is_writer = connection.purpose() == Purpose::Writer;
    let mut admitted = Vec::new();
    let take = |frames: &mut Deframer| {
        let has_whole_frame =
            take_frames(replica, (from, role, is_writer), &link, frames, &mut admitted, answer_here);
        if let (false, Route::Asking(Address::Replica(peer))) = (has_whole_frame, route(from)) {
            replica.drive(|machine, now| machine.hear_part_of_answer(now, peer));
        }
    };
    let cause = connection.run_paced(pace, take).await;
    routes.remove(route(from), &link);
    if let Some(node) = role.node() {
        replica.dispatcher().perform(replica.dispatcher().lanes.forget(node, from));
    }
    if role == Role::Operator {
        replica.drive(|machine, _| machine.name_operator(from, None));
    }
    if matches!(role, Role::Operator | Role::Reader) {
        debug!(%peer, %cause, "disconnected")
    } else {
        info!(%peer, %cause, "disconnected")
    }
}

/// Decodes outside the lock, then feeds the whole batch to the machine at once. Returns whether there was any.
fn take_frames(
    replica: &Handle,
    (from, role, is_writer): (Address, Role, bool),
    link: &Link,
    frames: &mut Deframer,
    admitted: &mut Vec<Message>,
    if_any: impl Fn(),
) -> bool {
    let load = replica.load();
    let mut refusals = Vec::new();
    let mut pages = 0;
    while let Some((id, frame)) = frames.next_frame() {
        let is_page = matches!(
            frame,
            Ok((
                _,
                Body::Request(
                    Request::List { .. }
                        | Request::Events { .. }
                        | Request::Decide(_)
                        | Request::Nodes
                        | Request::Claims(_)
                        | Request::Stories(_)
                )
            ))
        );
        pages += usize::from(is_page);
        let screened = if is_page && pages > PAGES_PER_READ {
            Err(Refusal::Overloaded)
        } else {
            screen(frame, role, load)
        };
        match screened {
            // One that was away or cut off may not know yet that the caller is revoked.
            Ok(Some((_, Body::Request(request))))
                if request.needs_word_of().is_some_and(|peers| !is_known_unrevoked(replica, link, peers)) =>
            {
                refusals.push(Action::Send(from, Message::refusal(id, Refusal::NoMajority)))
            }
            Ok(Some((head, body))) => admitted.push(Message { id, head, body }),
            Ok(None) => {}
            Err(refusal) => refusals.push(Action::Send(from, Message::refusal(id, refusal))),
        }
    }
    let has_any = !admitted.is_empty() || !refusals.is_empty();
    if has_any {
        if_any();
    }
    let ping = admitted.iter().rfind(|message| matches!(message.body, Body::Request(Request::Ping)));
    let pinged_as = ping.map(|ping| ping.head.birth);
    let count = admitted.len();
    feed(replica, from, admitted);
    if pinged_as.is_some() {
        // An idle node keeps no room from its last burst.
        admitted.shrink_to(4 * count);
    }
    if is_writer && frames.has_backlog {
        replica.drive(|machine, now| machine.hear_of_backlog(now));
    }
    if let Some((birth, node)) = pinged_as.zip(role.node()).filter(|_| is_writer) {
        replica.drive(|machine, now| {
            // A node of another birth saves nothing here, however well it reaches us.
            if birth.zip(machine.image().meta.birth).is_none_or(|(its, ours)| its == ours) {
                machine.hear_node(now, node);
            }
        });
    }
    replica.dispatcher().perform(refusals);
    has_any
}

/// In this order, since a peer's word closes a revoked caller's link before that peer counts.
fn is_known_unrevoked(replica: &Handle, caller: &Link, peers: Peers) -> bool {
    let linked = replica.dispatcher().routes.linked_peers();
    let has_heard = match peers {
        Peers::Majority => 1 + linked.len() >= quorum::MAJORITY,
        Peers::AllOrTrusted(_) if 1 + linked.len() == quorum::REPLICAS => true,
        Peers::AllOrTrusted(count) => {
            let serving = replica.drive(|machine, now| machine.serving_peers(now)).unwrap_or_default();
            linked.iter().filter(|peer| serving.contains(*peer)).count() >= count
        }
    };
    has_heard && !caller.is_closed()
}

/// Lets a frame through to the machine, drops it, or refuses it.
fn screen(
    frame: Result<(Head, Body), FrameError>,
    role: Role,
    load: Load,
) -> Result<Option<(Head, Body)>, Refusal> {
    let mut frame = frame.map_err(|cause| Refusal::BadRequest(cause.to_string()))?;
    if role != Role::Replica {
        frame.0.node = role.node();
    }
    match (&frame.1, load) {
        (Body::Answer(_), _) if role != Role::Replica => Err(Refusal::Forbidden),
        (Body::Request(request), _) if !request.allowed_for(role) => Err(Refusal::Forbidden),
        (Body::Request(Request::Close { kind: CloseKind::Cooperative(closing), .. }), _)
            if closing.holder_script.len().max(closing.counterparty_script.len()) > MAX_SCRIPT_BYTES =>
        {
            Err(Refusal::BadRequest(format!("a closing script may have up to {MAX_SCRIPT_BYTES} bytes")))
        }
        (Body::Answer(_), Load::Stalled) => Ok(None),
        (Body::Request(_), Load::Stalled)
        | (Body::Request(Request::Update(..) | Request::PutValues { .. }), Load::Busy) => {
            Err(Refusal::Overloaded)
        }
        _ => Ok(Some(frame)),
    }
}

fn feed(replica: &Handle, from: Address, messages: &mut Vec<Message>) {
    if !messages.is_empty() {
        replica.drive(|machine, now| machine.receive_all(now, from, messages));
    }
    messages.clear();
}

async fn feed_back(replica: Handle, index: u8, mut own_messages: mpsc::Receiver<Message>) {
    let mut batch = Vec::new();
    while own_messages.recv_many(&mut batch, OWN_BATCH).await > 0 {
        if replica.load() == Load::Stalled {
            batch.clear();
        }
        feed(&replica, Address::Replica(index), &mut batch);
        tokio::task::yield_now().await;
    }
}

async fn tick(replica: Handle) {
    let mut ticks = tokio::time::interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (mut stalled, mut is_resting) = (false, false);
    loop {
        if std::mem::take(&mut is_resting) {
            tokio::select! {
                () = step::next(RESTING_TICK) => {}
                () = replica.end_of_rest() => {}
            }
            ticks.reset();
        } else {
            ticks.tick().await;
        }
        let was_stalled = std::mem::replace(&mut stalled, replica.load() == Load::Stalled);
        match (was_stalled, stalled) {
            (false, true) => warn!("the disk is far behind, so every request is refused"),
            (true, false) => info!("the disk has caught up"),
            (true, true) => {}
            (false, false) => drop(replica.drive(|machine, now| {
                machine.set_clock(UNIX_EPOCH.elapsed().unwrap_or_default());
                machine.set_reading_wait(replica.dispatcher().reading_wait());
                machine.tick(now);
                is_resting = machine.is_resting();
            })),
        }
    }
}

/// Logs when the replica becomes trusted or doubted, whom a rejoin waits for, and any loss of updates.
async fn log_trust(replica: Handle) {
    let (mut logged, mut losses) = (None, Vec::new());
    while let Some(mut status) = replica.status() {
        let known = std::mem::replace(&mut losses, status.recovery.alarms().collect());
        losses.iter().filter(|loss| !known.contains(loss)).for_each(|loss| error!("{loss}"));
        if let Trust::Doubted { channels_trusted, .. } = &mut status.trust {
            // Progress alone is not worth a line.
            *channels_trusted = 0;
        }
        match &status.trust {
            _ if logged == Some((status.birth, status.trust.clone(), status.recovery.awaits_replace)) => {}
            Trust::Trusted => info!(incarnation = status.incarnation, "trusted"),
            Trust::Doubted { too_many_lost: true, .. } => {
                error!("three stores are empty or damaged, so no rejoin is safe")
            }
            Trust::Doubted { .. } if status.recovery.awaits_replace => {
                error!(
                    "the store is lost, and counts only after `quorumwatch replace`: see `quorumwatch status` first"
                )
            }
            Trust::Doubted { .. } if status.birth.is_none() => {
                warn!(
                    "the store is empty: waiting for three peers of one birth, or for `quorumwatch bootstrap`"
                )
            }
            Trust::Doubted { blank, awaiting, .. } => info!(blank, ?awaiting, "doubted, and rejoining"),
        }
        logged = Some((status.birth, status.trust, status.recovery.awaits_replace));
        step::next(LOG_TRUST_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use channel::{ChannelName, Digest, Update};
    use quorum::{Answer, Duties, Proposal, Stamp};

    use super::*;

    #[test]
    fn a_busy_disk_costs_updates_and_a_stalled_one_everything() {
        let channel = ChannelName::of_first_node(1);
        let update = Update { channel, seq: 0, previous: Digest::NONE, step: Default::default() }.into();
        let update = Request::Update(
            Proposal { update, expiry_delta: 36, stamp: Stamp::default(), receipt: None, is_trial: false },
            Duties::default(),
        );
        let close = Request::Close { channel, within_blocks: 6, kind: CloseKind::Ordered };
        let (passed, dropped, refused) = (Ok(true), Ok(false), Err(Refusal::Overloaded));
        for (body, role, expected) in [
            (Body::Request(update), Role::FIRST_NODE, [&passed, &refused, &refused]),
            (Body::Request(close), Role::Operator, [&passed, &passed, &refused]),
            (Body::Answer(Answer::Behind), Role::Replica, [&passed, &passed, &dropped]),
        ] {
            let outcomes = [Load::Normal, Load::Busy, Load::Stalled].map(|load| {
                screen(Ok((Head::default(), body.clone())), role, load).map(|frame| frame.is_some())
            });
            assert_eq!(outcomes.each_ref(), expected);
        }
    }
}
