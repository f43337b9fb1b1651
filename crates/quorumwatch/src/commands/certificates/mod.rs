//! Issues, revokes and replaces the certificates in the bundles that `init` made.

mod survey;

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use quorum::Role;
use tokio::{
    runtime::Runtime,
    time::{Instant, sleep},
};
use wire::{Holdings, IDENTITY_FILE, Member, NodeName, RotationStep, TRUSTED_FILE};

use self::survey::Survey;
use crate::{
    output::{self, say},
    text::quoted,
};

/// A running node tells of its new files within 5 s.
const WAIT_FOR_NODES: Duration = Duration::from_secs(12);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// The folder that `init` made, with `authority` in it
    #[arg(long, global = true, default_value = super::DEFAULT_CLUSTER)]
    dir: PathBuf,
    /// Which cell, if that is a pool's folder. Run `pool renew` afterwards
    #[arg(long, global = true)]
    cell: Option<pool::Name>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a bundle for one more operator. No replica needs a restart
    Add {
        name: NodeName,
        /// It can see the status, channels and events, and change nothing
        #[arg(long)]
        read_only: bool,
    },
    /// Show which step of a rotation each member has. --dir may also be an operator's bundle
    List,
    /// Shut out every certificate that an operator or a node has had, and write it a new one
    Revoke {
        /// The name of its bundle
        name: String,
        /// For a node, which saves nothing from now until its host has the new file
        #[arg(long)]
        yes: bool,
    },
    /// Give every member a new key and certificate. The old ones stay valid until they expire
    Renew,
    /// Take the next of three steps that replace the authority, after which old certificates are refused
    Rotate {
        /// Go on although a replica or a node is not seen to have the last step. One that lacks it is cut off
        #[arg(long)]
        force: bool,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let dir = super::pool::cluster_folder(args.dir, args.cell.as_ref())?;
    match args.action {
        Action::Add { name, read_only } => {
            let bundle = wire::add_operator(&dir, name, read_only).context("no operator was added")?;
            say!("Wrote {}. Give it to nobody else, and name it with --dir.", quoted(&bundle))?;
            Ok(())
        }
        Action::List => Runtime::new()?.block_on(list(&dir)),
        Action::Revoke { name, yes } => Runtime::new()?.block_on(revoke(&dir, &name, yes)),
        Action::Renew => {
            wire::renew_certificates(&dir)?;
            report("Every member has a new certificate.", "")
        }
        Action::Rotate { force } => {
            if !force && wire::next_rotation_step_can_cut_off(&dir) {
                Runtime::new()?.block_on(require_last_step_everywhere(&dir))?;
            }
            rotate(&dir)
        }
    }
}

fn bundle_of(dir: &Path, member: Member) -> PathBuf {
    dir.join(member.to_string())
}

async fn list(dir: &Path) -> anyhow::Result<()> {
    let bundle = crate::operator::bundle_at(dir);
    let survey = Survey::take(&bundle, &bundle).await?;
    survey.failures().for_each(output::note);
    ensure!(survey.is_answered(), "no replica answers");
    output::print(survey.render(wire::members(dir)?))?;
    Ok(())
}

async fn revoke(dir: &Path, name: &str, yes: bool) -> anyhow::Result<()> {
    let member = wire::members(dir)?.into_iter().find(|member| member.to_string() == name);
    let member =
        member.with_context(|| format!("nothing was changed: {} has no member {name:?}", quoted(dir)))?;
    match member.role() {
        Role::Replica => bail!(
            "nothing was changed: a replica's bundle holds the seed, which no revocation takes back. If it was stolen, \
             close every channel and move to a new cluster"
        ),
        Role::Node(_) if !yes => bail!(
            "nothing was changed: {name} would save nothing until its host has the new {IDENTITY_FILE}.\n\
             To go on, run this again with --yes"
        ),
        _ => wire::revoke_certificates(dir, member)?,
    }
    let bundle = bundle_of(dir, member);
    say!("Wrote a new {}. Hand it out only if {name} is to go on.", quoted(&bundle.join(IDENTITY_FILE)))?;
    let survey = Survey::take(&bundle, &bundle_of(dir, Member::Operator)).await?;
    survey.failures().for_each(output::note);
    ensure!(
        survey.is_answered(),
        "no replica was reached, so the old certificates still work. They end when the new one is first used, for \
         instance by `quorumwatch status`"
    );
    match survey.failures().count() {
        0 => say!("Every replica refuses the earlier certificates of {name}.")?,
        missed => say!(
            "{} of the replicas refuse the earlier certificates of {name}. Each other will as soon as it reaches one of them.",
            quorum::REPLICAS - missed
        )?,
    };
    Ok(())
}

/// Members that are two steps apart refuse each other. An operator that is cut off
/// only has to copy two files.
async fn require_last_step_everywhere(dir: &Path) -> anyhow::Result<()> {
    let (bundle, members) = (bundle_of(dir, Member::Operator), wire::members(dir)?);
    let newest = Holdings::load(&bundle)?;
    let deadline = Instant::now() + WAIT_FOR_NODES;
    loop {
        let survey = Survey::take(&bundle, &bundle).await?;
        let serves = |member: &&Member| matches!(member.role(), Role::Replica | Role::Node(_));
        let behind =
            members.iter().filter(serves).filter(|member| survey.of(**member).any(|held| *held != newest));
        let causes: Vec<_> = behind
            .map(|member| format!("{member} lacks the files of the last step"))
            .chain(survey.failures())
            .collect();
        if causes.is_empty() {
            for unseen in members.iter().filter(serves).filter(|member| survey.of(**member).next().is_none())
            {
                output::note(format!(
                    "{unseen} is not running, and needs the newest files before it starts."
                ));
            }
            return Ok(());
        }
        ensure!(
            survey.is_answered() && Instant::now() < deadline,
            "nothing was changed, since the next step could cut a host off:\n  {}\n\
             See `quorumwatch certificates list`. To go on regardless, add --force",
            causes.join("\n  ")
        );
        sleep(ASK_AGAIN_AFTER).await;
    }
}

fn rotate(dir: &Path) -> anyhow::Result<()> {
    let again = "\nWhen every host has them, run this command again.";
    wire::rotate_authority(dir, |step| match step {
        RotationStep::Introduced => report("Step 1 of 3: every member also trusts a new authority.", again),
        RotationStep::Reissued => report("Step 2 of 3: every certificate is from the new authority.", again),
        RotationStep::Retired => report("Step 3 of 3: the old authority is no longer trusted.", ""),
    })
}

fn report(done: &str, next: &str) -> anyhow::Result<()> {
    say!(
        "{done}\nCopy {TRUSTED_FILE} and {IDENTITY_FILE} from each bundle to its host, and to a node's standbys.\nA gRPC client must then connect anew.{next}"
    )?;
    Ok(())
}
