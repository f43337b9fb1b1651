//! Prints a shell's completion script.

use std::io::Write;

use clap::CommandFactory;

#[derive(clap::Args)]
pub struct Args {
    shell: clap_complete::Shell,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // The generator panics when a write fails.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut crate::Cli::command(), "quorumwatch", &mut script);
    crate::output::write(|mut stdout| stdout.write_all(&script))?;
    Ok(())
}
