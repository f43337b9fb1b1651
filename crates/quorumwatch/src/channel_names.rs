//! How an operator names channels: on the command line, or one a line in a file.

use std::{fmt, path::Path, str::FromStr};

use anyhow::{anyhow, ensure};
use bitcoin::OutPoint;
use channel::{ChannelId, NodeId};
use quorum::ShortChannelId;

/// An id with fewer digits is refused, since it may have been cut short or read as a number by a spreadsheet.
const ID_DIGITS: usize = 16;
/// An id may have this before it, as it does in a ledger.
pub const ID_PREFIX: &str = "id:";
/// Enough of a bad entry to find it by.
const QUOTED_CHARS: usize = 80;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ChannelRef {
    Id(ChannelId),
    /// What Lightning nodes call the channel point.
    Funding(OutPoint),
    Short(ShortChannelId),
}

impl FromStr for ChannelRef {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.strip_prefix(ID_PREFIX).unwrap_or(text);
        let is_id = text.len() == ID_DIGITS && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let name = if is_id { text.parse().map(Self::Id).ok() } else { text.parse().map(Self::Funding).ok() };
        name.or_else(|| text.parse().map(Self::Short).ok()).ok_or_else(|| {
            let quoted: String = text.chars().take(QUOTED_CHARS).collect();
            format!("{quoted:?} is neither a channel id ({ID_DIGITS} hex digits) nor a funding txid:vout, nor a short id such as 800000x12x1")
        })
    }
}

/// Alarms and logs put an added node's id before its channel's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AnyNodesChannel(pub Option<NodeId>, pub ChannelRef);

impl FromStr for AnyNodesChannel {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once('.').map(|(node, id)| (node.parse(), id.parse())) {
            Some((Ok(ChannelRef::Id(node)), Ok(id @ ChannelRef::Id(_)))) => {
                Ok(Self(Some(NodeId(node.0)), id))
            }
            _ => Ok(Self(None, text.parse()?)),
        }
    }
}

impl fmt::Display for ChannelRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Id(id) => id.fmt(f),
            Self::Funding(outpoint) => outpoint.fmt(f),
            Self::Short(id) => id.fmt(f),
        }
    }
}

/// The channels in a file, each with its line number.
pub fn read_list(path: &Path) -> anyhow::Result<Vec<(usize, ChannelRef)>> {
    parse_list(&wire::read_text(path)?).map_err(|error| anyhow!("{}: {error}", path.display()))
}

fn parse_list(text: &str) -> anyhow::Result<Vec<(usize, ChannelRef)>> {
    let mut names = Vec::new();
    for (line, number) in text.lines().zip(1..) {
        let uncommented = line.split_once('#').map_or(line, |(entry, _)| entry);
        // Quotes and empty cells are what a spreadsheet or a pasted list leaves around a name.
        let entry = uncommented.trim_matches(|c: char| c.is_whitespace() || "\"',;".contains(c));
        if !entry.is_empty() {
            let hint = "write one channel a line, and start comments with #";
            names.push((number, entry.parse().map_err(|cause| anyhow!("line {number}: {cause}; {hint}"))?));
        }
    }
    ensure!(!names.is_empty(), "the file names no channel");
    Ok(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FUNDING: &str = "4a5e1e4baab89f3a32518a88c31bc87f618f76673e2cc77ab2127b7afdeda33b:1";

    fn read(bytes: &[u8]) -> anyhow::Result<Vec<String>> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, bytes)?;
        Ok(read_list(file.path())?.iter().map(|(_, name)| name.to_string()).collect())
    }

    #[test]
    fn a_list_reads_the_same_however_it_was_saved() {
        let plain = format!("# to close\n00000000000000ab\n{FUNDING}\n");
        let windows = format!("\u{feff}{}", plain.replace('\n', "\r\n"));
        let powershell = windows.encode_utf16().flat_map(u16::to_le_bytes).collect();
        let typed = format!("\n\t00000000000000AB\u{a0} # flapping\n\n  {}", FUNDING.to_uppercase());
        let spreadsheet = format!("\"00000000000000ab\";;\r\n;;\r\n\"{FUNDING}\";;\r\n");
        let texts = [plain.replace('\n', "\r"), plain, windows, typed, spreadsheet];
        for bytes in texts.map(String::into_bytes).into_iter().chain([powershell]) {
            assert_eq!(read(&bytes).unwrap(), ["00000000000000ab", FUNDING]);
        }
    }

    #[test]
    fn anything_doubtful_is_refused_with_its_line() {
        let two = "00000000000000ab 00000000000000ac";
        for bad in
            ["ab", "1.23457E+15", "+0000000000000ab", "00000000000000abc", "channel", two, &FUNDING[..64]]
        {
            let error = read(format!("00000000000000aa\r\n\r\n{bad}\r\n").as_bytes()).unwrap_err();
            assert!(error.to_string().contains(&format!("line 3: {bad:?} is neither")), "{error}");
        }
        assert!(read(b"# nothing\n").unwrap_err().to_string().contains("names no channel"));
    }
}
