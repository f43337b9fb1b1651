//! Replaces the certificates in the bundles that `init` made.

use std::path::PathBuf;

use wire::{IDENTITY_FILE, RotationStep, TRUSTED_FILE};

use crate::output::say;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// The folder that `init` made, with `authority` in it
    #[arg(long, global = true, default_value = super::DEFAULT_CLUSTER)]
    dir: PathBuf,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Give every member a new key and certificate. The old ones stay valid until they expire
    Renew,
    /// Take the next of three steps that replace the authority, after which old certificates are refused
    Rotate,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let again = "\nWhen every host has them, run this command again.";
    let (done, next) = match args.action {
        Action::Renew => {
            wire::renew_certificates(&args.dir)?;
            ("Every member has a new certificate.", "")
        }
        Action::Rotate => match wire::rotate_authority(&args.dir)? {
            RotationStep::Introduced => ("Step 1 of 3: every member also trusts a new authority.", again),
            RotationStep::Reissued => ("Step 2 of 3: every certificate is from the new authority.", again),
            RotationStep::Retired => ("Step 3 of 3: the old authority is no longer trusted.", ""),
        },
    };
    say!("{done}\nCopy {TRUSTED_FILE} and {IDENTITY_FILE} from each bundle to its host.{next}")?;
    Ok(())
}
