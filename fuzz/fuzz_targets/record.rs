//! Any bytes, read as each record with an encoding of its own, in any version. What is read can be written and read again.

#![no_main]

use borsh::{BorshDeserialize, BorshSerialize};
use quorum::{Channel, Greeting, Intent, Meta, PackedStory};

fn survives<T: BorshDeserialize + BorshSerialize + PartialEq>(mut data: &[u8]) {
    if let Ok(read) = T::deserialize(&mut data) {
        assert!(borsh::from_slice::<T>(&borsh::to_vec(&read).unwrap()).unwrap() == read);
    }
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    survives::<Channel>(data);
    survives::<Meta>(data);
    survives::<Intent>(data);
    survives::<Greeting>(data);
    survives::<channel::Update>(data);
    borsh::from_slice::<PackedStory>(&borsh::to_vec(data).unwrap()).unwrap().unpack();
});
