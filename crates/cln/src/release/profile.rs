//! A recording of one `channeld`'s three sockets, with the layout of its release's messages.
//!
//! ```text
//! release v26.12.1
//! layout FUNDING_BYTES RATE_BYTES COUNTER_BYTES OFFER_REPLY_BYTES
//! short-id 207x1x0
//! from lightningd HEX
//! to signer HEX
//! ```

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use client::ShortChannelId;

use crate::protocol::{
    Reader,
    daemon::{self, Init, Layout},
};

const SHIPPED: [&str; 2] =
    [include_str!("../../profiles/26.12.txt"), include_str!("../../profiles/26.06.txt")];
/// The other ends of the sockets, as a profile names them.
pub const ENDS: [&str; 3] = ["lightningd", "peer", "signer"];

pub struct Profile {
    pub release: String,
    pub layout: Layout,
    pub messages: Vec<Message>,
}

pub struct Message {
    /// The daemon sends it.
    pub is_output: bool,
    /// Its place in [`ENDS`].
    pub end: usize,
    pub bytes: Vec<u8>,
}

impl Profile {
    /// The newest first.
    pub fn shipped() -> impl Iterator<Item = Self> {
        SHIPPED.into_iter().map(|text| Self::parse(text).expect("a test reads each"))
    }

    pub fn load(path: &Path) -> Result<Self> {
        let read = || Self::parse(&wire::read_text(path)?)?.if_in_known_order();
        read().with_context(|| format!("cannot use the profile {path:?}"))
    }

    /// Any daemon passes its own recording. But the connector's safety rests on what is stored before what is sent.
    fn if_in_known_order(self) -> Result<Self> {
        ensure!(
            Self::shipped().any(|known| known.outputs().eq(self.outputs())),
            "its channeld sends other messages, or in another order, which needs another release of quorumwatch"
        );
        Ok(self)
    }

    /// The kinds that it sends between one wait and the next. Within that, only each socket's own order shows.
    fn outputs(&self) -> impl Iterator<Item = Vec<(usize, Option<u16>)>> {
        let runs = self.messages.split(|message| !message.is_output).filter(|run| !run.is_empty());
        runs.map(|run| {
            let mut kinds = Vec::from_iter(run.iter().map(|one| (one.end, Reader(&one.bytes).u16())));
            kinds.sort_by_key(|(end, _)| *end);
            kinds
        })
    }

    fn parse(text: &str) -> Result<Self> {
        let (mut release, mut layout, mut short_id, mut messages) = (None, None, None, Vec::new());
        for (line, number) in text.lines().zip(1..) {
            let mut read = || {
                match Vec::from_iter(line.split_whitespace())[..] {
                    [] => {}
                    ["release", name] => release = Some(name.to_owned()),
                    ["layout", funding, rates, counters, offer_reply] => {
                        layout = Some(Layout {
                            funding: funding.parse()?,
                            rates: rates.parse()?,
                            counters: counters.parse()?,
                            offer_reply: offer_reply.parse()?,
                        })
                    }
                    ["short-id", id] => short_id = id.parse::<ShortChannelId>().ok(),
                    [way @ ("from" | "to"), end, bytes] => messages.push(Message {
                        is_output: way == "to",
                        end: ENDS
                            .iter()
                            .position(|known| *known == end)
                            .context("there is no such socket")?,
                        bytes: hex::decode(bytes)?,
                    }),
                    _ => bail!("it is of no known kind"),
                }
                Ok(())
            };
            read().with_context(|| format!("line {number}"))?;
        }
        let ((release, layout), short_id) =
            release.zip(layout).zip(short_id).context("it lacks its release, layout or short-id")?;
        let profile = Self { release, layout, messages };
        ensure!(profile.fits_layout(short_id), "its layout does not fit its messages");
        Ok(profile)
    }

    /// The recorded channel has one HTLC, and accepts an offer.
    fn fits_layout(&self, short_id: ShortChannelId) -> bool {
        let init = self.messages.first().and_then(|first| Init::parse(&first.bytes, self.layout));
        let reply = self.messages.iter().find(|one| one.end == 0 && daemon::is_offer_reply(&one.bytes));
        init.is_some_and(|init| init.short_id == Some(short_id.0.get()) && init.htlcs.len() == 1)
            && reply.is_some_and(|reply| {
                reply.bytes.len() == daemon::BARE_OFFER_REPLY_BYTES + self.layout.offer_reply
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shipped_ones_have_the_same_order() {
        let [new, old] = SHIPPED.map(|text| Profile::parse(text).unwrap());
        assert!(new.outputs().eq(old.outputs()) && new.outputs().count() > 30);
    }

    #[test]
    fn another_releases_layout_does_not_pass() {
        for layout in ["52 25 40 1", "56 25 32 1", "56 20 40 1", "56 25 40 0"] {
            let text = SHIPPED[0].replace("layout 56 25 40 1", &format!("layout {layout}"));
            assert!(
                Profile::parse(&text).is_err_and(|error| error.to_string().contains("does not fit")),
                "{layout}"
            );
        }
    }

    #[test]
    fn a_recording_in_another_order_is_refused() {
        let mut profile = Profile::parse(SHIPPED[0]).unwrap().if_in_known_order().unwrap();
        let place =
            |kind| profile.messages.iter().position(|one| Reader(&one.bytes).u16() == Some(kind)).unwrap();
        // The peer's commitment is signed before it is stored, as up to 26.06.9.
        let (stored, signed) = (place(1020), place(19));
        assert!(stored < signed);
        profile.messages.swap(stored, signed);
        assert!(profile.if_in_known_order().is_err());
    }
}
