//! `put_values BUNDLE TEXT...` saves each text as the node's value 1, 2 and so on. It takes over from any other writer.

use std::{env, error::Error};

use quorumwatch_client::{ClientConfig, ValueId, Writer};

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = env::args().skip(1);
    let bundle = arguments.next().ok_or("usage: put_values BUNDLE TEXT...")?;
    let writer = Writer::connect_blocking(&ClientConfig::load(bundle.as_ref())?)?;
    for (id, text) in (1..).zip(arguments) {
        writer.put_value(ValueId(id), text.into_bytes().into()).wait()?;
    }
    Ok(())
}
