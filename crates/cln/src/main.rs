use std::{path::PathBuf, process::ExitCode};

use quorumwatch_cln::{commands, plugin, say, signer, stock::Daemon, tap};

fn main() -> ExitCode {
    let program = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    let daemon = Daemon::ALL.into_iter().find(|daemon| program.ends_with(daemon.program()));
    let outcome = match daemon {
        Some(daemon) if std::env::args_os().any(|argument| argument == "--version") => daemon.print_version(),
        Some(Daemon::Hsmd) => signer::run(),
        Some(Daemon::Channeld) => tap::channeld(),
        Some(Daemon::Onchaind) => tap::onchaind(),
        Some(Daemon::Openingd) => tap::openingd(),
        // lightningd follows the link of a plugin before it starts one.
        None if std::env::var_os("LIGHTNINGD_PLUGIN").is_some() => plugin::run(),
        None => commands::run(),
    };
    outcome.map_or_else(
        |error| {
            say(format_args!("{error:#}"));
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}
