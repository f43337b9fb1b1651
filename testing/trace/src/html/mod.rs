//! The report as one page with no scripts and no outside files. `maud` escapes all text.

mod chart;

use maud::{DOCTYPE, Markup, PreEscaped, html};

use crate::report::{Period, Status};
use crate::{REPLICAS, Report};
use chart::{Chart, Series};

pub fn page(report: &Report) -> String {
    let name = if report.name.is_empty() { "a trace" } else { &report.name };
    let seconds = report.waits_over_time.iter().map(|period| (period.second + period.seconds) as f64);
    let seconds = seconds.chain(report.faults.iter().map(|fault| fault.t / 1000.0)).fold(1.0, f64::max);
    let most_lag = report.lag.iter().flat_map(|sample| sample.behind).flatten().max().unwrap_or(0) as f64;
    let chart = |unit, height, least_top, series| {
        Chart { seconds, unit, height, series, least_top, faults: &report.faults }.render()
    };
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "quorumwatch: " (name) }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                h1 { "Replay of " (name) }
                @if report.passed() {
                    p.outcome.kept { "No promise was broken." }
                } @else {
                    p.outcome.broken { "The run failed." }
                    ul { @for violation in &report.violations { li { (violation) } } }
                }
                (verdicts(report))
                h2 { "Figures" }
                table {
                    @for (label, figure) in report.figures() { tr { th { (label) } td { (figure) } } }
                    @for note in &report.notes { tr { th { "note" } td { (note) } } }
                }
                h2 { "Wait of an update" }
                p.aside { "By the second in which it was offered. Dashed lines are faults, listed below." }
                (chart("ms", 280.0, 0.0, wait_series(report)))
                h2 { "Lag of each replica" }
                @if report.lag.is_empty() {
                    p.aside { "The record has no samples of lag." }
                } @else {
                    p.aside { "Updates behind the others. A grey band is where the replica did not answer." }
                    @for replica in 0..REPLICAS { (chart("", 110.0, most_lag, vec![lag_series(report, replica)])) }
                }
                (faults(report))
                (usage(report))
            }
        }
    }
    .into_string()
}

fn verdicts(report: &Report) -> Markup {
    let class = |status| match status {
        Status::Kept => "kept",
        Status::Broken | Status::Stalled => "broken",
        Status::Untested => "aside",
    };
    html! {
        h2 { "Promises" }
        table {
            @for verdict in &report.verdicts {
                tr {
                    th class=(class(verdict.status)) { (verdict.status.word()) }
                    td { (verdict.promise) }
                    td.aside { (verdict.evidence) }
                }
            }
        }
    }
}

fn wait_series(report: &Report) -> Vec<Series> {
    let series = |name: &str, class, value: fn(&Period) -> f64| {
        let middle = |period: &Period| period.second as f64 + period.seconds as f64 / 2.0;
        let points = report.waits_over_time.iter().map(|period| (middle(period), Some(value(period))));
        Series { name: name.into(), class, points: points.collect() }
    };
    vec![
        series("longest", "third", |period| period.wait_ms.max),
        series("p99", "second", |period| period.wait_ms.p99),
        series("p50", "first", |period| period.wait_ms.p50),
    ]
}

fn lag_series(report: &Report, replica: usize) -> Series {
    let points =
        report.lag.iter().map(|sample| (sample.t / 1000.0, sample.behind[replica].map(|lag| lag as f64)));
    Series { name: format!("replica {replica}"), class: "first", points: points.collect() }
}

fn faults(report: &Report) -> Markup {
    html! {
        @if !report.faults.is_empty() {
            h2 { "Faults" }
            ol.faults {
                @for fault in &report.faults {
                    li { (fault.op) span.aside { (format!(" at {:.2} s", fault.t / 1000.0)) } }
                }
            }
        }
    }
}

fn usage(report: &Report) -> Markup {
    html! {
        @if !report.replicas.is_empty() {
            h2 { "Resources" }
            table.numbers {
                tr { th { "replica" } th { "CPU, s" } th { "peak memory, MiB" } th { "disk, MiB" } }
                @for (replica, usage) in report.replicas.iter().enumerate() {
                    tr {
                        td { @match usage.who {
                            Some(who) => { (who.replica) " of cell " (who.cell) " on host " (who.host) }
                            None => { (replica) }
                        } }
                        td { (format!("{:.1}", usage.cpu_s)) }
                        td { (format!("{:.0}", usage.rss_max_mib)) }
                        td { (usage.disk_bytes >> 20) }
                    }
                }
            }
        }
    }
}
