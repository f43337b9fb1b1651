//! Replaces the certificates in the bundles that `init` made.

use std::path::{Path, PathBuf};

use wire::{IDENTITY_FILE, RotationStep, TRUSTED_FILE};

use crate::{output::say, text::named};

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
    /// Give every member a new key and certificate. The old ones stay valid until they expire
    Renew,
    /// Take the next of three steps that replace the authority, after which old certificates are refused
    Rotate,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let dir = super::pool::cluster_folder(args.dir.clone(), args.cell.as_ref())?;
    let again = "\nWhen every host has them, run this command again.";
    let report = |done, next| report(done, args.cell.as_ref().map(|cell| (&*args.dir, cell)), next);
    match args.action {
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
