//! JSON-RPC as `lightningd` frames it, with an empty line after each object.

use anyhow::{Result, ensure};
use serde_json::Value;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite, AsyncWriteExt};

pub async fn read(from: &mut (impl AsyncBufRead + Unpin)) -> Result<Value> {
    let mut text = Vec::new();
    loop {
        ensure!(from.read_until(b'\n', &mut text).await? > 0, "lightningd has hung up");
        if text.ends_with(b"\n\n") {
            // A peer's words, which are quoted in places, need not be UTF-8.
            match serde_json::from_str(&String::from_utf8_lossy(&text)) {
                Err(error) if error.is_eof() => {}
                parsed => return Ok(parsed?),
            }
        }
    }
}

pub async fn write(to: &mut (impl AsyncWrite + Unpin), object: &Value) -> Result<()> {
    Ok(to.write_all(format!("{object}\n\n").as_bytes()).await?)
}
