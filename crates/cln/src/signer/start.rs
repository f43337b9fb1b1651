//! The checks of a start, which run while `lightningd` waits for its plugins and has no peer yet.

use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use channel::{Direction, Point};
use client::{ConnectError, Error, Operator, Refusal, Writer};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::{
    channel::Channel,
    loading::Loaded,
    log,
    node::{Lightningd, Node, Slot},
    payments::Incoming,
    rpc::Rpc,
    stranded,
    takeover::tenure,
};
use crate::{
    protocol::{
        listing::{Hex, Listed, Phase},
        peer::BoltId,
    },
    rules::{
        entry::{Entry, Order, Recovery},
        guarded::{Guarded, Stage},
        refunds::Arrival,
        settings::Settings,
        standing,
    },
    secret,
};

/// Channels read at once. Well under what one writer admits.
pub const AT_ONCE: usize = 256;
/// After this the node starts without the cluster, and its guarded channels wait.
const PATIENCE: Duration = Duration::from_secs(10);
/// For a start that cannot do without it. `lightningd` gives a plugin 60 s.
const UTMOST_PATIENCE: Duration = Duration::from_secs(50);
const ASK_IF_BEHIND_EVERY: Duration = Duration::from_secs(2);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(200);

pub type Listing = HashMap<BoltId, Listed>;
type Survey = Vec<(Arc<Channel>, Arc<client::Channel>)>;

impl Node {
    /// A daemon starts only after the plugins have, so without one of ours the checks would never run.
    pub async fn await_start(&self) {
        if timeout(PATIENCE, self.lightningd.wait()).await.is_err() {
            log::stop(anyhow!(
                "the plugin is not running: add every line that `quorumwatch-cln setup` prints"
            ))
            .await
        }
        self.started.wait().await;
    }

    pub async fn start(&'static self, rpc: Rpc) -> Result<()> {
        let cluster = &self.config.cluster;
        let configs = rpc.call("listconfigs", json!({})).await?;
        let settings = Settings::check(&configs["configs"], cluster.network, &cluster.limits)?;
        let Hex(id) = Hex::deserialize(&rpc.call("getinfo", json!({})).await?["id"])?;
        let listing: Listing =
            rpc.channels(json!({})).await?.into_iter().map(|one| (one.id(), one)).collect();
        _ = self.lightningd.set(Lightningd { rpc, id: Point(id), settings });
        let loaded = self.load_journal(&listing).await?;
        if !loaded.is_stored && listing.is_empty() {
            self.admit_empty_database()?;
        }
        if tenure().is_copy().unwrap_or(true) {
            self.doubt_folder().await;
        }
        let (kept, need) = (loaded.preimages.clone(), self.need_of_cluster(&loaded));
        let is_tied = self.check_tie(&listing).await?;
        incoming(&listing).for_each(|incoming| self.payments.lock().insert(incoming, Arrival::Earlier));
        self.payments.lock().stored_at_start.extend(incoming(&listing).map(|one| (one.channel, one.id)));

        if self.is_stranded() {
            self.strand(&listing, loaded.is_stored).await?;
        } else {
            self.judge(listing, loaded, is_tied, need).await?;
        }
        _ = self.started.set(());
        self.early.end();
        tokio::spawn(self.save_missed_preimages(kept));
        tokio::spawn(self.do_chores());
        tokio::spawn(self.tell_tips());
        Ok(())
    }

    /// Returns once the start is level, or may go on without the cluster.
    async fn judge(
        &'static self,
        listing: Listing,
        loaded: Loaded,
        is_tied: bool,
        need: Option<&str>,
    ) -> Result<()> {
        // Even then the cluster is shown the last secrets first, since it may have been restored too.
        let alone = match need {
            Some(need) => Err(anyhow!("{need} needs a majority of the cluster")),
            None => self.compare_with_journal(&listing).map_err(old_state),
        };
        let needs_cluster = need.is_some();
        tokio::spawn(async move {
            match self.get_level(listing, loaded, is_tied).await {
                Ok(()) => {}
                // As beside a cluster that is away. Only a node that runs can see its guarded channels close.
                Err(cause) if is_removal(&cause) && !needs_cluster => tracing::error!(
                    "{cause:#}. Once the guarded channels' closes have confirmed, run `quorumwatch-cln setup` with \
                     a new bundle"
                ),
                Err(cause) => log::stop(cause).await,
            }
        });
        let level = timeout(if need.is_some() { UTMOST_PATIENCE } else { PATIENCE }, self.level.wait());
        let is_level = tokio::select! {
            level = level => level.is_ok(),
            seen = self.await_behind(), if need.is_some() => return seen.and(Err(anyhow!(stranded::ADVICE))),
        };
        if !is_level {
            match self.all().iter().find(|channel| channel.stage() == Stage::Lost) {
                Some(lost) => alone
                    .with_context(|| format!("the cluster has lost updates of channel {}", lost.bolt_id))?,
                None => alone?,
            }
            tracing::warn!("the cluster has not answered, so the guarded channels wait");
        }
        Ok(())
    }

    async fn await_behind(&self) -> Result<()> {
        // Most starts are level by then, and need no second client.
        sleep(ASK_IF_BEHIND_EVERY).await;
        let cluster = Operator::connect(&self.config).await?;
        while !stranded::is_behind(&cluster).await {
            sleep(ASK_IF_BEHIND_EVERY).await;
        }
        Ok(())
    }

    /// What keeps this start from going on without the cluster, if anything does.
    fn need_of_cluster(&self, loaded: &Loaded) -> Option<&'static str> {
        let needs = [
            (self.is_recovery_due(), "a recovery"),
            // It cannot tell yet which channels are guarded, or whether an earlier release's journal is the newest.
            (!loaded.is_stored || self.header.lock().unguarded.is_none(), "the first start"),
            // Nothing on this host would keep an unguarded channel's revoked commitment from being signed.
            (!self.notes.lock().has_been_level, "a start with a restored or a new folder"),
            (self.standby.is_some(), "a standby"),
        ];
        needs.into_iter().find_map(|(holds, need)| holds.then_some(need))
    }

    /// It may be as old as the database, and so be no guard against that until a start is level.
    pub async fn doubt_folder(&'static self) {
        self.edit_notes(|notes| notes.has_been_level = false).await
    }

    fn is_recovery_due(&self) -> bool {
        self.notes.lock().order == Order::Recover || self.header.lock().recovery == Recovery::UnderWay
    }

    /// A row may have been given out twice, and belongs to the channel that the database lists.
    pub fn adopt_rows(&self, listing: &Listing) {
        let mut listed = self.all();
        listed.retain(|channel| listing.contains_key(&channel.bolt_id));
        let row =
            |channel: Arc<Channel>| Some((channel.with(|rules| rules.entry().dbid)?, Slot::Guarded(channel)));
        *self.slots.lock() = listed.into_iter().filter_map(row).collect();
    }

    fn compare_with_journal(&self, listing: &Listing) -> Result<()> {
        let unguarded = self.header.lock().unguarded.clone();
        for (id, listed) in listing {
            match self.guarded(*id) {
                Some(channel) => {
                    _ = channel.with(|rules| standing::resumed_at(rules.entry(), Some(listed)))?
                }
                None => ensure!(
                    listed.is_stub() || unguarded.as_ref().is_none_or(|ids| ids.contains(id)),
                    "the journal lacks channel {id}"
                ),
            }
        }
        Ok(())
    }

    async fn get_level(&'static self, listing: Listing, loaded: Loaded, is_tied: bool) -> Result<()> {
        let writer = self.connect(&listing).await?;
        let events = writer.events();
        self.check_bundle(&listing, is_tied).await?;
        let (mut survey, strangers) = tokio::select! {
            survey = self.survey(&listing) => survey?,
            never = self.note_if_stalled() => match never {},
        };
        self.read_receipts(&listing).await?;
        let has_pruned = survey.iter().any(|(_, record)| record.pruned);
        let backup = if has_pruned { self.rpc().await.backup().await? } else { HashMap::new() };

        let compare = || {
            let recovery = self.header.lock().recovery;
            ensure!(recovery != Recovery::UnderWay, "a recovery was cut short");
            ensure!(recovery != Recovery::WithoutCluster, "the node has run without its cluster");
            self.compare_with_journal(&listing)?;
            if let Some((stranger, _)) = strangers.first() {
                bail!("the journal lacks channel {}, which the cluster has", stranger.bolt_id);
            }
            if !self.notes.lock().has_recovered {
                listing.values().try_for_each(|listed| self.payments.lock().receipts.check(listed))?;
            }
            survey.iter().try_for_each(|(channel, record)| {
                let (listed, backed) = (listing.get(&channel.bolt_id), backup.get(&channel.bolt_id));
                channel.with(|rules| standing::check(rules.entry(), listed, backed, record))
            })
        };
        let (verdict, is_recovery_due) = (compare(), self.is_recovery_due());
        let recovers = verdict.is_err();
        if let Err(cause) = verdict {
            if !is_recovery_due {
                self.doubt_folder().await;
                return Err(old_state(cause));
            }
            tracing::warn!("closing every guarded channel, since {cause}");
            survey.extend(strangers);
            self.recover(&survey, &listing).await?;
        }
        secret::seal(&self.bundle_name())?;
        self.store_journal(loaded, &listing, recovers, is_recovery_due).await;
        if !is_tied {
            self.tie_to_bundle().await?;
        }

        self.note_earned(&survey, &listing);
        self.drop_finished(&mut survey, &listing);
        let resumed: Vec<_> = survey
            .iter()
            .map(|(channel, record)| self.resume(channel, record, listing.get(&channel.bolt_id)))
            .collect();
        stream::iter(resumed).for_each_concurrent(AT_ONCE, |resumed| resumed).await;
        self.stock_up().await;
        _ = self.level.set(());
        tracing::info!("the node is level with the cluster, which guards {} channels", survey.len());
        self.chores.notify_one();
        tokio::spawn(self.keep_stocked());
        tokio::spawn(self.keep_noting_secrets());
        tokio::spawn(self.follow(events));
        Ok(())
    }

    async fn connect(&'static self, listing: &Listing) -> Result<Writer> {
        // A forward that the last run took under a lower delta may not have been saved yet.
        let has_offers = listing.values().any(|listed| listed.htlcs(Direction::Offered).next().is_some());
        let earlier = self.header.lock().delta.filter(|_| has_offers);
        let delta = self.lightningd.wait().await.settings.delta.min(earlier.unwrap_or(u16::MAX));
        // It is written before the start is level, and so before any forward.
        self.header.lock().delta = Some(delta);

        let writer = self.take_over().await?;
        writer.set_cltv_expiry_delta(delta);
        client::insist(|| writer.ask_before_forwarding()).await?;
        _ = self.writer.set(writer.clone());
        Ok(writer)
    }

    /// Under another node's or cluster's bundle every channel would seem unknown, and so to owe nothing. A spent one
    /// binds no bundle, unless its cluster may yet have to claim an HTLC, or to allow a forward's refund. It is lost, and
    /// the chain ends what it offered.
    async fn check_bundle(&'static self, listing: &Listing, is_tied: bool) -> Result<()> {
        let height = self.rpc().await.height().await?;
        // Once the node has moved, a new payment with an old hash must not stop its start.
        let sources = incoming(listing).filter(|one| !is_tied && one.htlc.cltv_expiry > height);
        let sources = Vec::from_iter(sources.map(|one| one.htlc.payment_hash));
        let binds = |channel: &Channel, listed: &Listed| {
            listed.phase() < Phase::Spent
                || listed.htlcs(Direction::Received).any(|(_, htlc)| htlc.cltv_expiry > height)
                || channel.with(|rules| sources.iter().any(|hash| rules.has_offered(*hash)))
        };
        let check = |(channel, binds): (Arc<Channel>, bool)| async move {
            let keys = self.insist(|writer| writer.keys(channel.id)).await;
            if keys.is_ok_and(|keys| keys.basepoints != channel.params.holder.keys) {
                ensure!(
                    !binds,
                    "channel {} was opened with another bundle: run `quorumwatch-cln setup` with that one",
                    channel.bolt_id
                );
                channel.reach(Stage::Lost);
            }
            Ok(())
        };
        let guarded = listing.values().filter_map(|listed| {
            let channel = self.guarded(listed.id())?;
            let binds = binds(&channel, listed);
            Some((channel, binds))
        });
        // The open ones are all of one bundle.
        let (open, closing): (Vec<_>, Vec<_>) =
            guarded.partition(|(channel, _)| listing[&channel.bolt_id].phase() == Phase::Open);
        let checks = Vec::from_iter(open.into_iter().take(1).chain(closing).map(check));
        stream::iter(checks).buffer_unordered(AT_ONCE).try_collect().await
    }

    async fn note_if_stalled(&'static self) -> Infallible {
        for channel in self.all().iter().cycle() {
            sleep(LOOK_AGAIN_AFTER).await;
            if self.writer.wait().await.view(channel.id).await.is_ok_and(|view| view.awaits_replica) {
                _ = self.stalled.set(());
                break;
            }
        }
        std::future::pending().await
    }

    /// The journal's channels with their records, and those that only the cluster has.
    async fn survey(&'static self, listing: &Listing) -> Result<(Survey, Survey)> {
        let briefs = self.insist(|writer| writer.list_all()).await?;
        let saved: &HashSet<_> = &briefs.iter().map(|brief| brief.id).collect();
        let look_up = |channel: Arc<Channel>| async move {
            // Full disks cannot rule out an opening that a crash cut short, so its entry is left to a later start.
            let is_unused = !saved.contains(&channel.id)
                && !listing.contains_key(&channel.bolt_id)
                && channel.with(|rules| rules.entry().secrets.is_empty());
            let is_left = |error: &Error| is_unused && *error == Error::Refused(Refusal::DisksFull);
            let record = match self.read_but_for(is_left, channel.id).await {
                Err(error) if is_left(&error) => return Ok(None),
                record => record?,
            };
            self.load_record(&channel, &record).await;
            anyhow::Ok(Some((channel, record)))
        };
        let looks: Vec<_> = self.all().into_iter().map(look_up).collect();
        let looks: Vec<_> = stream::iter(looks).buffer_unordered(AT_ONCE).try_collect().await?;
        let survey: Survey = looks.into_iter().flatten().collect();

        let known: HashSet<_> = self.all().iter().map(|channel| channel.id).collect();
        let mut strangers = Vec::new();
        for brief in &briefs {
            if !brief.pruned && !known.contains(&brief.id) {
                let record = self.read(brief.id).await?;
                let Some(state) = record.current() else { continue };
                let entry = Entry::new(brief.id, None, state.params.clone(), Vec::new());
                strangers.push((Channel::new(Guarded::unwritten(entry)), record));
            }
        }
        self.recall_secrets(&Vec::from_iter(strangers.iter().map(|(channel, _)| channel.clone()))).await;
        for (channel, record) in &strangers {
            self.load_record(channel, record).await;
        }
        Ok((survey, strangers))
    }

    async fn load_record(&'static self, channel: &Channel, record: &client::Channel) {
        channel.with(|rules| rules.load(record));
        if let Some(released) = channel.with(|rules| standing::last_released(rules.entry(), record)) {
            self.check_secret(channel, released).await;
        }
    }

    /// The cluster publishes its own newest commitments, and settles both ends of each forward on chain.
    /// Nothing is written until all are frozen, so a recovery that is interrupted runs again.
    async fn recover(&'static self, survey: &Survey, listing: &Listing) -> Result<()> {
        let open = survey
            .iter()
            .filter(|(channel, record)| channel.stage() == Stage::Open && record.current().is_some());
        let closes: Vec<_> = open.map(|(channel, _)| self.freeze(channel, true)).collect();
        stream::iter(closes).for_each_concurrent(AT_ONCE, |close| close).await;
        listing.values().for_each(warn_of_payments);
        let backup = self.rpc().await.backup().await?;
        for (channel, _) in survey {
            channel.reach(Stage::Closing);
            channel.with(|rules| {
                let entry = rules.edit();
                (entry.is_abandoned, entry.dbid) =
                    (true, backup.get(&channel.bolt_id).map(|one| one.dbid).or(entry.dbid));
            });
            self.channels.lock().insert(channel.bolt_id, channel.clone());
        }
        self.adopt_rows(listing);
        Ok(())
    }

    fn note_earned(&self, survey: &Survey, listing: &Listing) {
        let preimages = survey.iter().flat_map(|(_, record)| record.preimages());
        let paid: HashMap<_, _> = preimages.map(|preimage| (preimage.hash(), preimage)).collect();
        let earned = |one: Incoming| Some(((one.channel, one.id), *paid.get(&one.htlc.payment_hash)?));
        self.payments.lock().earned.extend(incoming(listing).filter_map(earned));
    }

    async fn read_receipts(&'static self, listing: &Listing) -> Result<()> {
        let values = self.insist(|writer| writer.read_values()).await?;
        let pending: HashSet<_> =
            incoming(listing).map(|one| ((one.channel, one.id), one.htlc.payment_hash)).collect();
        let mut payments = self.payments.lock();
        for (id, bytes) in &values.values {
            let Some((key, preimage)) = payments.receipts.read(*id, bytes)? else { continue };
            if pending.contains(&(key, preimage.hash())) {
                payments.earned.insert(key, preimage);
            }
        }
        Ok(())
    }

    /// An entry goes once neither the database nor the cluster has its channel.
    fn drop_finished(&self, survey: &mut Survey, listing: &Listing) {
        let finished: Survey = survey
            .extract_if(.., |(channel, record)| {
                record.current().is_none() && !listing.contains_key(&channel.bolt_id)
            })
            .collect();
        finished.iter().for_each(|(channel, _)| _ = self.channels.lock().remove(&channel.bolt_id));
        self.journal().remove(finished.iter().map(|(channel, _)| channel.row()));
    }

    async fn resume(
        &'static self,
        channel: &Arc<Channel>,
        record: &client::Channel,
        listed: Option<&Listed>,
    ) {
        if let Some(listed) = listed {
            _ = self.writer.wait().await.name_peer(channel.id, &hex::encode(listed.peer().0));
            *channel.label.lock() = record.label();
            self.label(channel, listed.peer(), listed.short_id());
        }
        let listed = listed.filter(|_| !channel.with(|rules| rules.entry().is_abandoned));
        let txid = listed.and_then(Listed::commitment_txid);
        match listed.map(Listed::phase) {
            // Before the cluster can close at a commitment that the node would not recognise.
            Some(Phase::Open) if channel.stage() == Stage::Open => self.catch_up(channel, txid).await,
            // Nothing is left to show that the database has its last state.
            Some(Phase::Open) if record.pruned => listed.into_iter().for_each(warn_of_payments),
            Some(Phase::Open | Phase::Cooperating) => {}
            Some(Phase::Forced) | None if !record.is_closing() => self.force_close(channel.clone(), txid),
            _ => channel.reach(Stage::Closing),
        }
    }
}

fn incoming(listing: &Listing) -> impl Iterator<Item = Incoming> {
    listing.iter().flat_map(|(&channel, listed)| {
        listed.htlcs(Direction::Received).map(move |(id, htlc)| Incoming { channel, id, htlc })
    })
}

pub fn warn_of_payments(listed: &Listed) {
    for (_, htlc) in listed.htlcs(Direction::Offered) {
        tracing::warn!(
            "payment {:?} may have been paid, even if the node comes to show it failed",
            htlc.payment_hash
        );
    }
}

fn is_removal(cause: &anyhow::Error) -> bool {
    matches!(
        cause.downcast_ref(),
        Some(ConnectError::Cluster { cause: Error::Refused(Refusal::NodeRemoved), .. })
    )
}

fn old_state(cause: anyhow::Error) -> anyhow::Error {
    anyhow!(
        "the node's state is old, since {cause}. Start from the newest, or else run `quorumwatch-cln recover`, \
         which closes every guarded channel"
    )
}
