//! Prints a shell's completion script.

use clap::CommandFactory;

#[derive(clap::Args)]
pub struct Args {
    shell: clap_complete::Shell,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    clap_complete::generate(args.shell, &mut crate::Cli::command(), "quorumwatch", &mut std::io::stdout());
    Ok(())
}
