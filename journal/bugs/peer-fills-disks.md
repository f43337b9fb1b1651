# A peer with 48 channels can nearly fill the disks with payments that fail

- State: fixed
- Harm: stops
- Found by: a developer, by calculation
- Test: `a_flood_on_48_channels_leaves_a_fifth_of_the_disk_and_holds_up_no_other_channel` in `crates/consensus/tests/protocol/rations.rs`

**How it showed.** Each channel may use a sixteenth of the free disk. Forty-eight that do so in turn leave a tenth of it or less, and the falling limit closes the oldest honest channels. Full disks stop updates, but no close or penalty.

**Cause.** The limit is for each channel, and the cluster does not know whose a channel is.

**Fix.** On half-full disks the writer [rations the HTLCs that nothing has paid for](../rations.md), which slows only the channels that they come by. A channel's limit no longer falls as others use the disk.
