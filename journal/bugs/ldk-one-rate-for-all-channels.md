# An LDK node's older or adopted channels decide the fee rate of its new ones, which can close those in a fee spike

- State: open
- Harm: stops
- Found by: a developer of the connectors
- Test: `a_guarded_channel_beside_an_adopted_one_keeps_within_its_limit` in `crates/ldk/tests/node/spikes.rs`

**How it showed.** Beside an adopted channel, a guarded one went to 150 sat/vB, where a payer who fills its slots passes its fee limit. That begins at 104 sat/vB, or at 36 for a channel from 0.5.0.
By reading, the reverse holds with no adopted channel. One from 0.5.0 holds all to 35 sat/vB, and a small one from 0.4.0 to 25, which peers may refuse.

**Cause.** LDK 0.2 asks for one rate, and sets it on every live channel that the node funds.

**Tried.** Only on paper. LDK skips a channel's `update_fee` if that would pass its cap on dust. But a fee counts as dust only over `MaximumFeeEstimate`, which is also one for all channels, and lowering that closes those that peers fund.

**Meanwhile.** Once the estimate is high enough to matter, an `Alarm` names the channels to replace.
