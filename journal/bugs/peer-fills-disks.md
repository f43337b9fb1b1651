# A peer with 48 channels can nearly fill the disks with payments that fail

- State: open
- Harm: stops
- Found by: a developer, by calculation
- Test: `a_peer_s_48_channels_cannot_take_most_of_the_free_disk` in `crates/quorum/tests/protocol/disks.rs`

**How it showed.** Each channel may use a sixteenth of the free disk. Forty-eight that do so in turn leave a tenth of it or less, and the falling limit closes the oldest honest channels. Full disks stop updates, but no close or penalty.

**Cause.** The limit is for each channel, and the cluster does not know whose a channel is.

**Tried.** A smaller share only needs more channels. An unreleased trial had the writer slow down failed payments once the disks are half full, which stopped a flood on 100 channels. It is new behaviour for every node, and has not been taken over. A fix of that kind needs a test that sends the flood.

A quota for each peer was worked out on paper, and not built.

- Node ids are free. The same 48 channels under 48 ids pass it, at no extra cost.
- A flood fills the onward peer's channels too. A quota on `past_htlcs` would so close every channel of an honest hub, where today it closes one. Avoiding that takes a stored count of received HTLCs, and each channel's peer in its record.

A share by funding cannot be dodged so. But it closes an average channel with an 800th of the traffic while the disk is half empty, unless it is so wide that it hardly bounds a flood.
The lead that is left is to close the channels that the falling limit has passed, as the LDK guard does. Once those are pruned, 48 channels leave about a third of the disk.
