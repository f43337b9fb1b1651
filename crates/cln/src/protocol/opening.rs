//! What `lightningd` and an `openingd` tell each other about where a channel closes to.

use super::{Reader, message, short};

const OFFER_REPLY: u16 = 6105;
const FUNDER_START_REPLY: u16 = 6102;

/// The order to fund a channel.
pub struct FunderStart {
    pub funding_sat: u64,
    pub close_script: Vec<u8>,
}

impl FunderStart {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let r = &mut Reader(bytes);
        r.u16().filter(|kind| *kind == 6002)?;
        Some(Self { funding_sat: r.u64()?, close_script: r.skip(8)?.short()?.to_vec() })
    }
}

/// The upfront shutdown script of a peer that offers a channel. It is empty if the peer names none.
pub fn offered_script(bytes: &[u8]) -> Option<&[u8]> {
    let r = &mut Reader(bytes);
    r.u16().filter(|kind| *kind == 6005)?;
    r.skip(6 * 8 + 4 + 2 + 2 + 1)?.short()
}

/// The plugins' consent to such an offer.
pub struct Consent<'a> {
    /// Empty unless one of them has named it.
    pub close_script: &'a [u8],
    /// The script's place in the node's wallet, and then the rest.
    wallet_index: &'a [u8],
    rest: &'a [u8],
}

impl<'a> Consent<'a> {
    /// `None` for a rejection too.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let r = &mut Reader(bytes);
        (r.u16()? == OFFER_REPLY && !r.flag()?).then_some(())?;
        let (close_script, wallet_index) = (r.short()?, r.0);
        let rest = r.skip_optional(4)?.0;
        Some(Self { close_script, wallet_index: &wallet_index[..wallet_index.len() - rest.len()], rest })
    }

    pub fn closing_to(&self, script: &[u8]) -> Vec<u8> {
        let wallet_index = if script == self.close_script { self.wallet_index } else { &[0] };
        message(OFFER_REPLY, &[&[0], &short(script), wallet_index, self.rest])
    }

    pub fn withdrawn(&self, why: &str) -> Vec<u8> {
        message(OFFER_REPLY, &[&[1], why.as_bytes(), &[0], &short(&[]), &[0], self.rest])
    }
}

/// `lightningd` forgets `close_to` unless this reply says that the peer knows `option_upfront_shutdown_script`.
/// `None` for any other message.
pub fn keeping_close_to(reply: &[u8]) -> Option<Vec<u8>> {
    let r = &mut Reader(reply);
    r.u16().filter(|kind| *kind == FUNDER_START_REPLY)?;
    let (length, mut edited) = (r.u8()?, reply.to_vec());
    *edited.get_mut(2 + 1 + usize::from(length))? = 1;
    Some(edited)
}
