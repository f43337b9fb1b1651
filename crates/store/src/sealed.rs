//! Small files that end in a checksum of the rest.

use borsh::BorshSerialize;

pub(crate) fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("encoding to memory cannot fail")
}

pub(crate) fn seal(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = encode(value);
    bytes.extend(blake3::hash(&bytes).as_bytes());
    bytes
}

pub(crate) fn unseal(bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk::<32>()?;
    (blake3::hash(body) == *checksum).then_some(body)
}
