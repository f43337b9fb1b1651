//! Revokes a member's certificates, and asks the replicas which revocations they have stored.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Context, bail, ensure};
use futures_util::future::join_all;
use quorum::{MAJORITY, REPLICAS, Role};
use wire::{
    ClientConfig, Credentials, Dialer, Directory, IDENTITY_FILE, Identity, LeastSeries, LinkError, Member,
};

use crate::{
    operator::bundle_at,
    output::{self, say},
    text::{quoted, table},
};

/// What each replica has on its disk.
struct Stored(Vec<Result<LeastSeries, LinkError>>);

impl Stored {
    /// Shows the certificate of `bundle`, at the addresses that `guide` knows.
    async fn ask(bundle: &Path, guide: &Path) -> anyhow::Result<Self> {
        let config = ClientConfig::load(guide).context("--dir must name the folder that `init` made")?;
        let (credentials, directory) = (Credentials::load(bundle)?, Directory::of_client(guide));
        loop {
            let known = directory.roster();
            let answers = join_all((0..).zip(&config.cluster.replicas).map(async |(replica, entry)| {
                let dialer = Dialer::new(credentials.clone(), replica, entry.address.clone());
                dialer.following(&directory, &[]).audit().await
            }));
            let answers = answers.await;
            // Otherwise one of them has told of a move.
            if directory.roster() == known {
                return Ok(Self(answers));
            }
        }
    }

    fn naming_the_silent(self) -> Self {
        for (replica, cause) in (0..).zip(&self.0).filter_map(|(n, it)| Some((n, it.as_ref().err()?))) {
            output::note(format!("replica{replica} does not answer: {cause}"));
        }
        self
    }

    fn series_of(&self, member: Member) -> impl Iterator<Item = u64> {
        self.0.iter().flatten().filter_map(move |least| least.get(&member).copied())
    }
}

/// Comes before anything is issued, since another copy of the folder may have revoked more. Returns whether a majority
/// has answered.
pub async fn catch_up(dir: &Path) -> anyhow::Result<bool> {
    let reader = wire::passing_reader(dir)?;
    // A renewal also mends the operator's bundle, which has the addresses.
    let Ok(Stored(answers)) = Stored::ask(reader.path(), &bundle_at(dir)).await else { return Ok(false) };
    answers.iter().flatten().try_for_each(|stored| wire::note_revocations(dir, stored))?;
    Ok(answers.iter().flatten().count() >= MAJORITY)
}

pub async fn list(dir: &Path) -> anyhow::Result<()> {
    let bundle = bundle_at(dir);
    let stored = Stored::ask(&bundle, &bundle).await?.naming_the_silent();
    ensure!(stored.0.iter().any(Result::is_ok), "no replica answers");
    let mut members = BTreeSet::from_iter(wire::members(dir)?);
    members.extend(stored.0.iter().flatten().flat_map(LeastSeries::keys));
    // The replicas tell a node only of its own.
    let asker = Identity::load(&bundle)?.member;
    members.retain(|member| asker.node().is_none() || *member == asker);
    let row = |member: Member| {
        let role = match member.role() {
            Role::Replica => "replica",
            Role::Node(_) => "node",
            Role::Operator => "operator",
            Role::Reader => "read-only",
        };
        let revoked = stored.series_of(member).max().map_or("never".to_owned(), |newest| {
            let holders = stored.series_of(member).filter(|series| *series == newest).count();
            format!("stored on {holders} of {REPLICAS} replicas")
        });
        [member.to_string(), role.to_owned(), revoked]
    };
    output::print(table(["MEMBER", "ROLE", "REVOKED"], &[], members.into_iter().map(row)))?;
    Ok(())
}

pub async fn revoke(dir: &Path, name: &str, yes: bool) -> anyhow::Result<()> {
    ensure!(
        dir.join("authority").is_dir(),
        "nothing was changed: {} has no `authority`. --dir must name the folder that `init` made",
        quoted(dir)
    );
    let member = wire::members(dir)?.into_iter().find(|member| member.to_string() == name);
    let member = member.with_context(|| {
        format!("nothing was changed: {} has no member {name:?}. See `certificates list`", quoted(dir))
    })?;
    let series = match member.role() {
        Role::Replica => bail!(
            "nothing was changed: a replica's bundle holds the seed, which no revocation takes back. If it was stolen, \
             close every channel and move to a new cluster"
        ),
        Role::Node(_) if !yes => bail!(
            "nothing was changed: {name} would save nothing until its host has the new {IDENTITY_FILE}.\n\
             To go on, run this again with --yes"
        ),
        _ => {
            catch_up(dir).await?;
            wire::revoke_certificates(dir, member)?
        }
    };
    let bundle = dir.join(name);
    say!("Wrote a new {}. Hand it out only if {name} is to go on.", quoted(&bundle.join(IDENTITY_FILE)))?;
    let stored = Stored::ask(&bundle, &bundle_at(dir)).await?.naming_the_silent();
    let holders = stored.series_of(member).filter(|stored| *stored >= series).count();
    ensure!(
        holders >= MAJORITY,
        "the old certificates may still work, since only {holders} of the replicas stored the revocation, and it takes \
         {MAJORITY}.\nOn a machine that reaches them, run `quorumwatch certificates list --dir` with the new bundle"
    );
    match holders {
        REPLICAS => say!("Every replica refuses the earlier certificates of {name}.")?,
        _ => say!(
            "{holders} of the replicas refuse the earlier certificates of {name}. The others learn it before they take an order."
        )?,
    };
    Ok(())
}
