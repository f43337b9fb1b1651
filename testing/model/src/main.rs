//! Runs the model check at bounds too large for a test.

use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, ValueEnum};
use quorumwatch_model::{Focus, Rule, Rules, explore};

/// Checks every run of the quorumwatch protocol within some bounds. RAYON_NUM_THREADS limits the cores.
#[derive(Parser)]
struct Args {
    /// Which searches to run [default: all, or small bounds that need the rule given to --without]
    focus: Vec<Focus>,
    /// Use the bounds of the tests
    #[arg(long)]
    small: bool,
    /// Change bounds, as in copies=2,ballots=1
    #[arg(long, value_delimiter = ',')]
    set: Vec<String>,
    /// Drop one rule, to see a shortest run that needs it
    #[arg(long)]
    without: Option<Rule>,
}

fn main() -> ExitCode {
    let Args { focus, small, set, without } = Args::parse();
    let sized = |focus: &Focus| (format!("{focus:?}"), if small { focus.small() } else { focus.large() });
    let searches = match (focus.as_slice(), without) {
        ([], Some(rule)) => vec![(format!("Without {rule:?}"), rule.needed_within())],
        ([], None) => Focus::value_variants().iter().map(sized).collect(),
        (chosen, _) => chosen.iter().map(sized).collect(),
    };
    for (name, mut bounds) in searches {
        if let Err(cause) = set.iter().try_for_each(|setting| bounds.set(setting)) {
            eprintln!("error: {cause}");
            return ExitCode::from(2);
        }
        println!("{name}: {bounds:?}");
        let start = Instant::now();
        let outcome = explore(&bounds, Rules { without });
        let (states, complete, depth) = (outcome.states, outcome.complete, outcome.depth);
        println!("  {states} states ({complete} with all work done), depth {depth}, {:.1?}", start.elapsed());
        match outcome.violation {
            Some(violation) => {
                print!("{violation}");
                return ExitCode::FAILURE;
            }
            None => println!("  every property holds"),
        }
    }
    ExitCode::SUCCESS
}
