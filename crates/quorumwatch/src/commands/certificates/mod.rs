//! Issues, revokes and replaces the certificates in the bundles that `init` made.

mod revocations;

use std::path::{Path, PathBuf};

use anyhow::Context;
use tokio::runtime::Runtime;
use wire::{IDENTITY_FILE, NodeName, REVOKED_FILE, RotationStep, TRUSTED_FILE};

use crate::{
    output::say,
    text::{named, quoted},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// The folder that `init` made, with `authority` in it
    #[arg(long, global = true, default_value = super::DEFAULT_CLUSTER)]
    dir: PathBuf,
    /// Which cell, if that is a pool's folder
    #[arg(long, global = true)]
    cell: Option<pool::Name>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a bundle for one more operator. No replica needs a restart
    Add {
        /// Up to 20 lowercase letters, digits, `-` or `_`
        name: NodeName,
        /// It can see the status, channels, claims and ledger, and change nothing
        #[arg(long)]
        read_only: bool,
    },
    /// Show the members, and who has been revoked. With a bundle as --dir, added members show only once revoked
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
    Rotate,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let dir = match args.action {
        Action::List => crate::operator::folder_or_bundle(args.dir.clone(), args.cell.as_ref())?,
        _ => super::pool::cluster_folder(args.dir.clone(), args.cell.as_ref())?,
    };
    let again = "\nWhen every host has them, run this command again.";
    let is_offline = matches!(args.action, Action::Renew | Action::Rotate)
        && !Runtime::new()?.block_on(revocations::catch_up(&dir))?;
    let caveat = is_offline.then(|| {
        format!(
            "\nNo majority answered, so only this folder's revocations count. If another copy has revoked a member, \
             first append `{REVOKED_FILE}` from a replica's store to the one in `authority`, and run `certificates renew`."
        )
    });
    let report = |done: &str, next| {
        let done = done.to_owned() + caveat.as_deref().unwrap_or_default();
        report(&done, args.cell.as_ref().map(|cell| (&*args.dir, cell)), next)
    };
    match args.action {
        Action::Add { name, read_only } => {
            let bundle = wire::add_operator(&dir, name, read_only).context("no operator was added")?;
            Ok(say!("Wrote {}. Give it to nobody else, and name it with --dir.", quoted(&bundle))
                .map(drop)?)
        }
        Action::List => Runtime::new()?.block_on(revocations::list(&dir)),
        Action::Revoke { name, yes } => Runtime::new()?.block_on(revocations::revoke(&dir, &name, yes)),
        Action::Renew => {
            wire::renew_certificates(&dir)?;
            report("Every member has a new certificate.", "")
        }
        Action::Rotate => wire::rotate_authority(&dir, |step| match step {
            RotationStep::Introduced => {
                report("Step 1 of 3: every member also trusts a new authority.", again)
            }
            RotationStep::Reissued => {
                report("Step 2 of 3: every certificate is from the new authority.", again)
            }
            RotationStep::Retired => report("Step 3 of 3: the old authority is no longer trusted.", ""),
        }),
    }
}

fn report(done: &str, in_pool: Option<(&Path, &pool::Name)>, next: &str) -> anyhow::Result<()> {
    let copy = match in_pool {
        None => format!("Copy {TRUSTED_FILE} and {IDENTITY_FILE} from each bundle to its host."),
        Some((folder, cell)) => {
            let folder = pool::Folder::open(folder)?;
            folder.hand_out()?;
            let hosts = named("host", &Vec::from_iter(&folder.layout().cell(cell)?.hosts));
            format!(
                "Copy the bundles of the operator, of each node of {cell} and of {hosts} to their machines."
            )
        }
    };
    say!("{done}\n{copy}{next}")?;
    Ok(())
}
