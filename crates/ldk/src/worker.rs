//! The task that takes one channel's requests to the cluster, one at a time.

use std::{
    convert::Infallible,
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use channel::{Closing, Step};
use client::{Error, Refusal};

use crate::{
    TIMINGS,
    desk::{Desk, Guarded},
    keys,
    ledger::{Stage, Work},
};

/// LDK force-closes when an HTLC is getting late, and leaves 18 blocks for the commitment to confirm.
const FORCE_CLOSE_BLOCKS: u32 = 6;
/// A day for the fee to be agreed and the close to confirm, after which the cluster force-closes.
const COOPERATIVE_CLOSE_BLOCKS: u32 = 144;
/// How often the closes that are waiting for their signatures ask whether there is a majority. They take turns, since
/// a thousand that each asked would keep the cluster from signing any.
const MAJORITY_PROBE: Duration = Duration::from_millis(50);
/// Past this a close counts as stalled, whatever the cause. LDK's ticks are a minute apart.
const CLOSING_PATIENCE: Duration = Duration::from_secs(10);

pub(crate) async fn run(desk: Arc<Desk>, channel: Arc<Guarded>) {
    let mut may_sign = desk.may_sign.subscribe();
    while may_sign.wait_for(|may| *may).await.is_ok() {
        let work = channel.ledger.lock().next_work();
        let is_force_close = matches!(work, Some(Work::ForceClose));
        let is_idle = work.is_none();
        let (outcome, _) = tokio::join!(carry_out(&desk, &channel, work), top_up_points(&desk, &channel));
        match outcome {
            Ok(()) if is_idle => channel.changed.notified().await,
            Ok(()) => {}
            Err(error @ (Error::Fenced | Error::Stopped)) => return desk.report(channel.id, error),
            Err(error) => {
                // LDK's monitor asks again with every block.
                channel.ledger.lock().wants_force_close &= !is_force_close;
                desk.report(channel.id, error);
            }
        }
    }
}

async fn carry_out(desk: &Desk, channel: &Guarded, work: Option<Work>) -> Result<(), Error> {
    match work {
        None => return Ok(()),
        Some(Work::Save(step)) => save(desk, channel, step).await?,
        Some(Work::SignClosing(closing)) => {
            let outcome = tokio::select! {
                outcome = sign_closing(desk, channel, closing) => outcome,
                never = report_stall(desk, channel) => match never {},
            };
            channel.ledger.lock().closing_is_stalled = false;
            outcome?;
        }
        Some(Work::ForceClose) => {
            desk.cluster.insist(|writer| writer.close(channel.id, FORCE_CLOSE_BLOCKS)).await?;
            channel.ledger.lock().reach(Stage::Frozen);
        }
    }
    let mut ledger = channel.ledger.lock();
    let name = mem::take(&mut ledger.is_awaited).then(|| ledger.ldk_name()).flatten();
    drop(ledger);
    name.into_iter().for_each(|name| desk.news.answered(name));
    Ok(())
}

async fn save(desk: &Desk, channel: &Guarded, step: Step) -> Result<(), Error> {
    let (earlier_facts, began) = (desk.barrier.earlier_facts(), Instant::now());
    let saved = desk.cluster.insist(|writer| writer.update(channel.id, step.clone())).await?;
    earlier_facts.await;
    tracing::trace!(target: TIMINGS, step_us = began.elapsed().as_micros());
    let mut ledger = channel.ledger.lock();
    ledger.saved(&step, saved);
    if step.holder.is_some() && !ledger.outbox.is_given_up {
        desk.contested.lock().remove(channel.id);
    }
    Ok(())
}

async fn sign_closing(desk: &Desk, channel: &Guarded, closing: Closing) -> Result<(), Error> {
    channel.ledger.lock().reach(Stage::Cooperating);
    // A revocation still in the node would leave the peer an old commitment to race the close with.
    desk.barrier.earlier_facts().await;
    let request = |writer: &client::Writer| {
        writer.close_cooperatively(channel.id, closing.clone(), COOPERATIVE_CLOSE_BLOCKS)
    };
    match desk.cluster.insist(request).await {
        Ok(signature) => channel.ledger.lock().closing.answer(&closing, signature),
        // The seal may be our own, for a cooperative close, so the force close still has to be ordered.
        Err(error @ Error::Closing) => desk.refuse(channel.id, error.to_string()),
        Err(error) => return Err(error),
    }
    Ok(())
}

/// LDK force-closes a channel whose closing fee is not agreed in two ticks of its timer, and so may the peer.
/// Neither counts the ticks while they are disconnected, so the node hangs up on a close that has to wait.
async fn report_stall(desk: &Desk, channel: &Guarded) -> Infallible {
    let began = Instant::now();
    let no_majority = async {
        loop {
            let mut missed_at = desk.majority_missed_at.lock().await;
            if *missed_at > Some(began) {
                return;
            }
            tokio::time::sleep(MAJORITY_PROBE).await;
            let answer = tokio::time::timeout(MAJORITY_PROBE, desk.cluster.writer.read(channel.id)).await;
            if let Ok(Err(Error::Refused(Refusal::NoMajority))) = answer {
                *missed_at = Some(Instant::now());
            }
        }
    };
    let _ = tokio::time::timeout(CLOSING_PATIENCE, no_majority).await;
    let name = {
        let mut ledger = channel.ledger.lock();
        ledger.closing_is_stalled = true;
        ledger.ldk_name()
    };
    name.into_iter().for_each(|name| desk.news.stalled(name));
    std::future::pending().await
}

/// A failure here costs only a wait, if LDK ever asks for the point.
async fn top_up_points(desk: &Desk, channel: &Guarded) {
    let first = {
        let mut ledger = channel.ledger.lock();
        let newest = ledger.outbox.holder_number().unwrap_or(0);
        // A start has fetched enough for the first step, and idle channels must not slow a takeover.
        let is_in_use = ledger.stage == Stage::New || ledger.secret.is_some();
        ledger.points.slide_to(newest).filter(|_| is_in_use && ledger.stage < Stage::Refused)
    };
    if let Some(first) = first
        && let Ok(points) = keys::fetch_points(&desk.cluster, channel.id, first).await
    {
        channel.ledger.lock().points.insert(first, points);
    }
}
