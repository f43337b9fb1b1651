//! Numbers, lists and tables as people read them.

use std::{fmt::Display, iter::repeat_n, path::Path};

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
    let rows = Vec::from_iter([header.map(str::to_owned)].into_iter().chain(rows));
    let width = |cell: &str| if cell.is_ascii() { cell.len() } else { console::measure_text_width(cell) };
    let widths =
        rows.iter().fold([0; N], |most, row| std::array::from_fn(|at| most[at].max(width(&row[at]))));
    let mut text = String::new();
    for row in rows {
        let start = text.len();
        for (at, cell) in row.iter().enumerate() {
            let spare = widths[at] - width(cell);
            let before = if numeric.contains(&at) { spare } else { 0 };
            text.extend(repeat_n(' ', before));
            text.push_str(cell);
            text.extend(repeat_n(' ', spare - before + 2));
        }
        text.truncate(start + text[start..].trim_end().len());
        text.push('\n');
    }
    text.pop();
    text
}

/// A path as one word of a shell command.
pub fn quoted(path: &Path) -> String {
    shlex::try_quote(&path.to_string_lossy()).expect("a path holds no NUL").into_owned()
}
