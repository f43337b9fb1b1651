//! Compiles the .proto in Rust, so that building needs no protoc.

use std::{env, error::Error, fs, path::Path};

use prost::Message;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["quorumwatch/v1/gateway.proto"], ["proto"])?;
    fs::write(Path::new(&env::var("OUT_DIR")?).join("descriptors.bin"), descriptors.encode_to_vec())?;
    // These hold secrets, so they must not derive a Debug that prints them.
    let secret = ["Revocation", "SaveFactsRequest", "PreimageSeen", "Channel"]
        .map(|name| format!(".quorumwatch.v1.{name}"));
    Ok(tonic_prost_build::configure().skip_debug(secret).compile_fds(descriptors)?)
}
