//! Asks the replicas which files each member has.

use std::path::Path;

use anyhow::Context;
use futures_util::future::join_all;
use quorum::Role;
use wire::{ClientConfig, Credentials, Dialer, Directory, Holdings, LinkError, Member, Papers, RotationStep};

use crate::text::table;

/// One answer from each replica.
pub struct Survey(Vec<Result<Papers, LinkError>>);

impl Survey {
    /// Shows the certificate of `bundle`, at the addresses that `guide` knows.
    pub async fn take(bundle: &Path, guide: &Path) -> anyhow::Result<Self> {
        let config = ClientConfig::load(guide).context("--dir must name the folder that `init` made")?;
        let (credentials, directory) = (Credentials::load(bundle)?, Directory::of_client(guide));
        loop {
            let known = directory.roster();
            let answers = join_all((0..).zip(&config.cluster.replicas).map(async |(replica, entry)| {
                let dialer = Dialer::new(credentials.clone(), replica, entry.address.clone());
                dialer.following(&directory, &[]).survey().await
            }));
            let answers = answers.await;
            // Otherwise one of them has told of a move.
            if directory.roster() == known {
                return Ok(Self(answers));
            }
        }
    }

    pub fn is_answered(&self) -> bool {
        self.0.iter().any(Result::is_ok)
    }

    pub fn failures(&self) -> impl Iterator<Item = String> {
        let failures =
            self.0.iter().enumerate().filter_map(|(replica, answer)| Some((replica, answer.as_ref().err()?)));
        failures.map(|(replica, cause)| format!("replica{replica} does not answer: {cause}"))
    }

    /// What each replica has seen of the member's files.
    pub fn of(&self, member: Member) -> impl Iterator<Item = &Holdings> {
        let seen = self.0.iter().flatten().flat_map(|papers| &papers.holdings);
        seen.filter(move |(holder, _)| *holder == member).map(|(_, held)| held)
    }

    /// A line for each of `members`, and for each other that a replica has seen.
    pub fn render(&self, mut members: Vec<Member>) -> String {
        for (member, _) in self.0.iter().flatten().flat_map(|papers| &papers.holdings) {
            if !members.contains(member) {
                members.push(*member);
            }
        }
        let row = |member: &Member| {
            let mut revoked = self.0.iter().flatten().flat_map(|papers| &papers.least_series);
            [
                member.to_string(),
                role_of(*member).to_owned(),
                distinct(self.of(*member).map(|held| hex::encode(held.issuer))),
                distinct(self.of(*member).map(|held| step_of(held).to_owned())),
                if revoked.any(|(whose, _)| whose == member) { "earlier ones" } else { "none" }.to_owned(),
            ]
        };
        table(["MEMBER", "ROLE", "AUTHORITY", "ROTATION", "REVOKED"], &[], members.iter().map(row))
    }
}

fn distinct(words: impl Iterator<Item = String>) -> String {
    let words = Vec::from_iter(std::collections::BTreeSet::from_iter(words));
    if words.is_empty() { "not seen".to_owned() } else { words.join(" or ") }
}

fn role_of(member: Member) -> &'static str {
    match member.role() {
        Role::Replica => "replica",
        Role::Node(_) => "node",
        Role::Operator => "operator",
        Role::Reader => "read-only",
    }
}

fn step_of(held: &Holdings) -> &'static str {
    match held.step() {
        RotationStep::Introduced => "step 1",
        RotationStep::Reissued => "step 2",
        RotationStep::Retired => "none",
    }
}
