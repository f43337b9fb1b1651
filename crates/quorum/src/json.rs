//! Carries a type that `status --json` prints inside a borsh message, so that it needs only one encoding.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

pub fn write(value: &impl serde::Serialize, writer: &mut impl io::Write) -> io::Result<()> {
    serde_json::to_vec(value)?.serialize(writer)
}

pub fn read<T: serde::de::DeserializeOwned>(reader: &mut impl io::Read) -> io::Result<T> {
    Ok(serde_json::from_slice(&Vec::deserialize_reader(reader)?)?)
}
