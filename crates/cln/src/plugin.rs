//! The plugin's process. `lightningd` starts it before the signer, so it gives its manifest by itself. From then on
//! it is only a pipe.

use std::{
    io::{self, BufRead, Write},
    os::unix::net::UnixStream,
};

use anyhow::{Context, Result};
use serde_json::{Value, json};

use crate::{folder, signer};

pub fn run() -> Result<()> {
    let Some(asked) = next_call()? else { return Ok(()) };
    println!("{}\n", json!({ "jsonrpc": "2.0", "id": asked["id"], "result": signer::manifest() }));

    let Some(init) = next_call()? else { return Ok(()) };
    let mut signer = UnixStream::connect(folder::path(folder::SOCKET))
        .context("the signer is not running: add every line that `quorumwatch-cln setup` prints")?;
    write!(signer, "{init}")?;
    let mut answers = io::BufReader::new(signer.try_clone()?);
    std::thread::spawn(move || {
        _ = pipe(&mut io::stdin().lock(), &mut signer);
        std::process::exit(0)
    });
    Ok(pipe(&mut answers, &mut io::stdout().lock())?)
}

fn next_call() -> Result<Option<Value>> {
    Ok(serde_json::Deserializer::from_reader(io::stdin().lock()).into_iter().next().transpose()?)
}

/// `io::copy` may splice, which locks the pipe against `lightningd` for as long as the socket is silent.
fn pipe(from: &mut impl BufRead, to: &mut impl Write) -> io::Result<()> {
    while let bytes @ [_, ..] = from.fill_buf()? {
        let count = bytes.len();
        to.write_all(bytes)?;
        to.flush()?;
        from.consume(count);
    }
    Ok(())
}
