//! Numbers, lists and tables as people read them.

use std::{fmt::Display, path::Path};

use comfy_table::{CellAlignment, Table, presets};
use num_format::{Locale, ToFormattedString};

pub fn grouped(number: u64) -> String {
    number.to_formatted_string(&Locale::en)
}

/// "1 channel", "2,000 channels".
pub fn count(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", grouped(number), if number == 1 { "" } else { "s" })
}

/// "replica 1", "replicas 0, 1 and 4".
pub fn named(noun: &str, items: &[impl Display]) -> String {
    match items {
        [] => format!("no {noun}"),
        [only] => format!("{noun} {only}"),
        [first @ .., last] => {
            let first: Vec<_> = first.iter().map(ToString::to_string).collect();
            format!("{noun}s {} and {last}", first.join(", "))
        }
    }
}

/// Text from a file or a replica, with nothing left in it that a terminal would obey.
pub fn inert(text: &str) -> String {
    text.chars().map(|c| if c.is_control() { char::REPLACEMENT_CHARACTER } else { c }).collect()
}

/// Aligned columns with no rules, so that `awk` and `cut` can read them. `numeric` columns align right.
pub fn table<const N: usize>(
    header: [&str; N],
    numeric: &[usize],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header).add_rows(rows);
    for (index, column) in table.column_iter_mut().enumerate() {
        column.set_padding((0, 2));
        if numeric.contains(&index) {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table.trim_fmt()
}

/// A path as one word of a shell command.
pub fn quoted(path: &Path) -> String {
    shlex::try_quote(&path.to_string_lossy()).expect("a path holds no NUL").into_owned()
}
