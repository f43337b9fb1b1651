# A peer with 48 channels can nearly fill the disks with payments that fail

- State: open
- Harm: stops
- Found by: a developer, by calculation
- Test: `a_peer_s_48_channels_cannot_take_most_of_the_free_disk` in `crates/quorum/tests/protocol/disks.rs`

**How it showed.** Each channel may use a sixteenth of the free disk. Forty-eight that do so in turn leave a tenth of it or less, and the falling limit closes the oldest honest channels. Full disks stop updates, but no close or penalty.

**Cause.** The limit is for each channel, and the cluster does not know whose a channel is.

**Tried.** A smaller share only needs more channels. An unreleased trial had the writer slow down failed payments once the disks are half full, which stopped a flood on 100 channels. It is new behaviour for every node, and has not been taken over. A fix of that kind needs a test that sends the flood.
