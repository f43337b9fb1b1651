//! JSON-RPC as `lightningd` frames it, with an empty line after each object.

use anyhow::{Result, ensure};
use serde_json::Value;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite, AsyncWriteExt};

/// Fails only at the end. What cannot be read at all is null.
pub async fn read(from: &mut (impl AsyncBufRead + Unpin)) -> Result<Value> {
    let mut text = Vec::new();
    loop {
        ensure!(from.read_until(b'\n', &mut text).await? > 0, "lightningd has hung up");
        if text.ends_with(b"\n\n") {
            // A peer's words, which are quoted in places, need not be UTF-8.
            let text = String::from_utf8_lossy(&text);
            // Nor need a label's escapes be whole characters, or its control characters be escaped.
            let mended = |_| {
                let text = text.replace("\\ud", "\\u0").replace("\\uD", "\\u0");
                serde_json::from_str(&text.replace(|c: char| c.is_ascii_control(), " "))
            };
            match serde_json::from_str(&text).or_else(mended) {
                Err(error) if error.is_eof() => {}
                parsed => return Ok(parsed.ok().or_else(|| without_params(&text)).unwrap_or_default()),
            }
        }
    }
}

/// `lightningd` passes on a user's text that is no JSON, and waits for an answer all the same.
fn without_params(call: &str) -> Option<Value> {
    let (head, _) = call.split_once(r#""params""#)?;
    serde_json::from_str(&format!(r#"{head}"params":null}}"#)).ok()
}

pub async fn write(to: &mut (impl AsyncWrite + Unpin), object: &Value) -> Result<()> {
    Ok(to.write_all(format!("{object}\n\n").as_bytes()).await?)
}
