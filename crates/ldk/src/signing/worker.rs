//! The task that takes one channel's requests to the cluster, one at a time.

use std::{
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use channel::{Closing, Step};
use client::Error;

use crate::{
    TIMINGS,
    desk::{Desk, Guarded},
    losses::{behind, proofs},
    signing::{
        keys,
        ledger::{CloseWish, Stage, Work},
        outbox::Fate,
    },
    startup::survey,
};

/// LDK force-closes when an HTLC is getting late, and leaves 18 blocks for the commitment to confirm.
pub(crate) const FORCE_CLOSE_BLOCKS: u16 = 6;
/// A day for the fee to be agreed and the close to confirm, after which the cluster force-closes.
const COOPERATIVE_CLOSE_BLOCKS: u32 = 144;
/// How long a force close waits for the step before it. Full disks take no step, and still take a close.
const STEP_PATIENCE: Duration = Duration::from_secs(1);

pub(crate) async fn run(desk: Arc<Desk>, channel: Arc<Guarded>) {
    let mut may_sign = desk.may_sign.subscribe();
    while may_sign.wait_for(|may| *may).await.is_ok() {
        let work = next_work(&desk, &channel);
        let is_force_close = matches!(work, Some(Work::ForceClose));
        let is_idle = work.is_none();
        let round = async { tokio::join!(carry_out(&desk, &channel, work), top_up_points(&desk, &channel)) };
        let (outcome, _) = desk.stalls.watch(channel.id, round, || desk.news.notifier.notify()).await;
        match outcome {
            Ok(()) if is_idle => channel.changed.notified().await,
            Ok(()) => {}
            Err(error @ (Error::Fenced | Error::Stopped)) => return desk.report(channel.id, error),
            Err(error) => {
                // LDK's monitor asks again with every block.
                if is_force_close {
                    channel.ledger.lock().close_wish = CloseWish::Nobodys;
                }
                desk.report(channel.id, error);
            }
        }
    }
}

fn next_work(desk: &Desk, channel: &Guarded) -> Option<Work> {
    let limits = *desk.limiting.terms.limits.lock();
    let ledger = channel.ledger.lock();
    Some(match ledger.next_work()? {
        Work::Save(step) => Work::Save(Step { own_fees: ledger.own_fees(&step, &limits), ..step }),
        other => other,
    })
}

async fn carry_out(desk: &Desk, channel: &Guarded, work: Option<Work>) -> Result<(), Error> {
    let outcome = match work {
        None => return Ok(()),
        Some(Work::Decide) => unless_holding_up_a_close(channel, decide(desk, channel)).await,
        Some(Work::Save(step)) => unless_holding_up_a_close(channel, save(desk, channel, step)).await,
        Some(Work::SignClosing(closing)) => {
            unless_holding_up_a_close(channel, sign_closing(desk, channel, closing)).await
        }
        Some(Work::ForceClose) => None,
    };
    match outcome {
        Some(outcome) => outcome?,
        None => force_close(desk, channel).await?,
    }
    wake_ldk(desk, channel);
    Ok(())
}

fn wake_ldk(desk: &Desk, channel: &Guarded) {
    let mut ledger = channel.ledger.lock();
    let name = mem::take(&mut ledger.is_awaited).then(|| ledger.ldk_name()).flatten();
    drop(ledger);
    name.into_iter().for_each(|name| desk.news.answered(name));
}

/// Gives any other work up for a force close. LDK has had no secret or signature from it, so the close is safe with it or without.
async fn unless_holding_up_a_close<T>(channel: &Guarded, step: impl Future<Output = T>) -> Option<T> {
    let close_is_late = async {
        while !channel.ledger.lock().is_force_close_due() {
            channel.changed.notified().await;
        }
        tokio::time::sleep(STEP_PATIENCE).await;
    };
    tokio::select! {
        biased;
        outcome = step => Some(outcome),
        () = close_is_late => None,
    }
}

/// The fee wallet pays for an ordered close even if it brings nothing back, so a peer must not get to order one.
async fn force_close(desk: &Desk, channel: &Guarded) -> Result<(), Error> {
    let is_ordered = channel.ledger.lock().outbox.fate == Fate::Ordered;
    // Each try may be the first on restored stores.
    let close = async |writer: client::Writer| {
        proofs::show_secrets(&writer, channel).await?;
        match is_ordered {
            true => writer.close(channel.id, FORCE_CLOSE_BLOCKS.into()).await,
            false => writer.close_unordered(channel.id, FORCE_CLOSE_BLOCKS).await,
        }
    };
    desk.cluster.insist_unless_lost(channel.id, |writer| close(writer.clone())).await?;
    let mut ledger = channel.ledger.lock();
    ledger.reach(Stage::Frozen);
    if is_ordered {
        ledger.close_wish = CloseWish::Nobodys;
    }
    Ok(())
}

/// Finishes what the start has left for when there is room.
async fn decide(desk: &Desk, channel: &Guarded) -> Result<(), Error> {
    let record = desk.cluster.insist(|writer| writer.read(channel.id)).await?;
    let record = survey::save_tail(&desk.cluster, record, |_| false).await?;
    let (mut ledger, state) = (channel.ledger.lock(), record.current());
    ledger.signed = state.and_then(|state| behind::last_signed(&ledger.outbox, state));
    ledger.is_closable = state.is_some_and(|state| state.holder.is_some());
    ledger.is_undecided = false;
    desk.news.notifier.notify();
    Ok(())
}

async fn save(desk: &Desk, channel: &Guarded, step: Step) -> Result<(), Error> {
    let began = Instant::now();
    let counterparty_dust_limit_sat =
        step.open.as_ref().map(|params| desk.limiting.terms.peers_dust_limit_sat(params));
    let statement = || client::Statement { counterparty_dust_limit_sat, ..Default::default() };
    let update = || {
        desk.cluster.insist_unless_lost(channel.id, |writer| {
            writer.update_with(channel.id, step.clone(), statement())
        })
    };
    let saved = match desk.barrier.after_earlier_facts(update).await {
        // LDK or the peer has forgotten the shutdown. Only a force close ends the new step's payments.
        Err(error @ Error::Closing) if channel.ledger.lock().stage == Stage::Cooperating => {
            desk.refuse(channel.id, error.to_string());
            return Ok(());
        }
        saved => saved?,
    };
    tracing::trace!(target: TIMINGS, step_us = began.elapsed().as_micros());
    channel.ledger.lock().saved(&step, saved);
    Ok(())
}

async fn sign_closing(desk: &Desk, channel: &Guarded, closing: Closing) -> Result<(), Error> {
    // A standby must find the shutdown in the manager, or it would take the frozen channel for usable.
    if channel.ledger.lock().stage == Stage::Open {
        desk.commits.next_is_saved().await?;
    }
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
        let mut ledger = channel.ledger.lock();
        ledger.points.insert(first, points);
        // Until the first commitment is saved, LDK would use a point to send `channel_ready` too early.
        if ledger.is_closable && Some(first) <= ledger.outbox.holder_number().map(|newest| newest + 2) {
            drop(ledger);
            wake_ldk(desk, channel);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use channel::ChannelId;
    use tokio::time::timeout;

    use super::*;
    use crate::signing::ledger::Ledger;

    #[tokio::test]
    async fn a_step_that_is_never_saved_gives_way_to_a_force_close_and_to_nothing_else() {
        let ledger = Ledger { stage: Stage::Open, ..Ledger::default() }.into();
        let channel = Guarded { id: ChannelId(1), ledger, changed: <_>::default() };
        let mut step = Box::pin(unless_holding_up_a_close(&channel, pending::<()>()));
        assert!(timeout(2 * STEP_PATIENCE, &mut step).await.is_err());
        channel.ledger.lock().close_wish = CloseWish::Ldks;
        channel.changed.notify_one();
        assert_eq!(timeout(60 * STEP_PATIENCE, step).await, Ok(None));
    }
}
