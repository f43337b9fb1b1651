//! The rows as CSV or JSON, and their totals.

use std::{io::Write, ops::RangeInclusive};

use bitcoin::{Address, Network};
use num_format::{Locale, ToFormattedString};
use serde::{Serialize, Serializer};
use time::{OffsetDateTime, UtcOffset, format_description::well_known::Rfc3339};

use super::entries::Entry;
use crate::{channel_names::ID_PREFIX, operator::outpoint, output, text::count, words};

const COLUMNS: [&str; 16] = [
    "time",
    "height",
    "kind",
    "swept_sat",
    "wallet_sat",
    "fee_sat",
    "close_fee_sat",
    "node",
    "channel",
    "funder",
    "closed_by",
    "ordered_by",
    "reason",
    "sweep_address",
    "txid",
    "funding",
];

enum Cell {
    Empty,
    Sum(Option<i64>),
    Text(String),
    /// A user chose it. In CSV the prefix keeps a spreadsheet from reading it as a number, a date or a formula.
    Name(&'static str, String),
}

impl Cell {
    fn into_csv(self) -> String {
        match self {
            Self::Empty => String::new(),
            Self::Sum(sum) => sum.map_or("unknown".to_owned(), |sum| sum.to_string()),
            Self::Text(text) => text,
            Self::Name(prefix, name) => format!("{prefix}{name}"),
        }
    }
}

impl Serialize for Cell {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Empty => serializer.serialize_none(),
            Self::Sum(sum) => sum.serialize(serializer),
            Self::Text(text) | Self::Name(_, text) => serializer.serialize_str(text),
        }
    }
}

fn cells(entry: &Entry, network: Network, zone: UtcOffset) -> anyhow::Result<[Cell; COLUMNS.len()]> {
    fn text(value: Option<impl ToString>) -> Cell {
        value.map_or(Cell::Empty, |value| Cell::Text(value.to_string()))
    }
    let channel = entry.channel.as_deref();
    Ok([
        Cell::Text(OffsetDateTime::from_unix_timestamp(entry.time.into())?.to_offset(zone).format(&Rfc3339)?),
        Cell::Sum(Some(entry.height.into())),
        text(Some(entry.kind)),
        Cell::Sum(entry.swept_sat),
        Cell::Sum(Some(entry.wallet_sat)),
        Cell::Sum(entry.fee_sat),
        Cell::Sum(Some(entry.close_fee_sat)),
        channel.map_or(Cell::Empty, |it| Cell::Name("node:", it.node.clone())),
        channel.map_or(Cell::Empty, |it| Cell::Name(ID_PREFIX, it.id.to_string())),
        text(channel.and_then(|it| Some(if it.story.holder_is_funder? { "holder" } else { "counterparty" }))),
        text(channel.map(|it| words::spender(it.story.close.by))),
        text(channel.map(|it| &it.order.by)),
        text(channel.map(|it| it.order.reason)),
        text(entry.paid_to.as_ref().and_then(|script| Address::from_script(script, network).ok())),
        text(Some(entry.txid)),
        text(channel.map(|it| outpoint(&it.story.close.funding))),
    ])
}

pub fn write(entries: &[Entry], network: Network, zone: UtcOffset, as_json: bool) -> anyhow::Result<()> {
    let (mut bytes, rows) = (Vec::new(), entries.iter().map(|entry| cells(entry, network, zone)));
    if as_json {
        for row in rows {
            serde_json::Serializer::new(&mut bytes).collect_map(COLUMNS.iter().zip(row?))?;
            bytes.push(b'\n');
        }
    } else {
        let mut csv = csv::Writer::from_writer(&mut bytes);
        csv.write_record(COLUMNS)?;
        for row in rows {
            csv.write_record(row?.map(Cell::into_csv))?;
        }
        csv.flush()?;
    }
    output::write(|mut stdout| stdout.write_all(&bytes))?;
    Ok(())
}

pub fn totals(entries: &[Entry], heights: RangeInclusive<u32>) -> String {
    if heights.is_empty() {
        return "The period has no block.".to_owned();
    }
    let total = |sum: fn(&Entry) -> Option<i64>| {
        let known = entries.iter().filter_map(sum).sum::<i64>().to_formatted_string(&Locale::en);
        match entries.iter().filter(|entry| sum(entry).is_none()).count() {
            0 => format!("{known} sat"),
            unknown => format!("{known} sat, and {}", count(unknown as u64, "unknown sum")),
        }
    };
    format!(
        "Blocks      {} to {}, with {}\nSwept       {}\nFee wallet  {}\nFees        {}\nClose fees  {}",
        heights.start(),
        heights.end(),
        count(entries.len() as u64, "row"),
        total(|entry| entry.swept_sat),
        total(|entry| Some(entry.wallet_sat)),
        total(|entry| entry.fee_sat),
        total(|entry| Some(entry.close_fee_sat)),
    )
}
