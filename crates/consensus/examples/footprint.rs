//! The memory that a replica's image takes for each channel, as its channels get more and more updates.

use std::error::Error;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelName, Side, SideSecrets, Step, Update};
use counterparty::{Peer, State};
use quorum::{Change, Fact, Image, Stamp};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const CHANNELS: usize = 200_000;
const UPDATES_EACH: usize = 32;
/// Channels share this many planned histories, so that the plans take no memory to speak of.
const HISTORIES: u64 = 512;
const LONGEST_HISTORY: usize = 80;

fn main() -> Result<(), Box<dyn Error>> {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let histories: Vec<_> = (0..HISTORIES).map(|seed| history(seed, &mut random)).collect();
    let ids: Vec<_> = (0..CHANNELS).map(|_| ChannelName::of_first_node(random.random())).collect();
    let (mut image, before) = (Image::default(), resident_bytes()?);
    for round in 0..=UPDATES_EACH {
        for turn in 0..CHANNELS {
            let index = if round == 0 { turn } else { random.random_range(0..CHANNELS) };
            update(&mut image, ids[index], &histories[index % histories.len()])?;
        }
        if round == 0 || round.is_power_of_two() {
            println!("{round:2} updates each: {} bytes a channel", (resident_bytes()? - before) / CHANNELS);
        }
    }
    Ok(())
}

/// Steps with 2 HTLCs on average, each with the revocation that follows it.
fn history(seed: u64, random: &mut impl Rng) -> Vec<(Step, Option<Fact>)> {
    let holder = SideSecrets::from_hash(Side::Holder, blake3::Hasher::new().finalize_xof());
    let mut peer = Peer::named(seed, ChannelName::of_first_node(seed), holder.basepoints(), true);
    let mut states = vec![peer.state()];
    for _ in 0..LONGEST_HISTORY {
        states.push(peer.advance((0..200).filter(|_| random.random_ratio(1, 100)).count(), 1000));
    }
    let revoked = |state: &State| {
        state.number().checked_sub(1).map(|number| Fact::Revocation(state.revocation_of(number)))
    };
    let point = holder.commitment_point(0);
    states.iter().map(|state| (state.step(point), revoked(state))).collect()
}

fn update(image: &mut Image, channel: ChannelName, history: &[(Step, Option<Fact>)]) -> std::io::Result<()> {
    let saved = image.channels.get(&channel).and_then(|record| record.saved.clone());
    let (step, fact) = &history[saved.as_ref().map_or(0, |state| state.seq as usize + 1)];
    let update = as_received(&Update::after(channel, saved.as_deref(), step.clone()))?.into();
    image.apply(Change::Accept { update, stamp: Stamp::default() });
    image.apply(Change::Settle(channel));
    image.apply(Change::Facts { channel, facts: fact.iter().copied().collect() });
    Ok(())
}

fn as_received<T: BorshSerialize + BorshDeserialize>(value: &T) -> std::io::Result<T> {
    borsh::from_slice(&borsh::to_vec(value)?)
}

fn resident_bytes() -> Result<usize, Box<dyn Error>> {
    Ok(procfs::process::Process::myself()?.status()?.vmrss.unwrap_or_default() as usize * 1024)
}
