# Damage to a channel's history on all five replicas at once was a lasting alarm to close it, even if no row is lost

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `no_channel_is_condemned_while_each_of_its_rows_is_left_on_four` in `crates/consensus/tests/protocol/disks.rs`

**How it showed.** Five stopped replicas each had one bit flipped, in a different file of the young table. With the bit in an index, all 150 channels got the alarm for lost history, for good. With it in a data block, 68 did. Each replica kept asking for those rows, at a fifth of a core. Penalties took every HTLC. Five lost manifests do the same.

**Cause.** A gap is a range of keys, and each file of the young table spans all channels, so different files leave the same gap. The replicas store the union of their rows, which is complete, and nothing shows them that it is.

**Tried.** Three fixes were rejected.

- Closing a gap once all five have answered is what 0.3.0 did. It [hid real losses](mended-without-rows.md).
- Counting the rows against the record's `past_htlcs` proves nothing for a channel that is older than that count: with all its older rows gone, the two agree exactly. After 65,536 HTLCs, the rows that list every pending HTLC spoil the sum too.
- Building a lost index again from the data blocks would mend only that case, and data blocks are nearly all of a file.

**Fix.** A channel's record counts its rows. A replica that no peer can mend counts those that it holds, and closes the gap if none is missing.
A running hash was the plan. But a row is the same everywhere and has its own checksum, so a count proves as much, and costs an update one addition.
A channel from before 0.5.0 has no count, and keeps the alarm.

On real processes with 10 channels, a flipped bit on all five and a lost manifest on all five were both mended within 20 s, with no alarm. With the history deleted on all five, all 10 channels got the alarm.
