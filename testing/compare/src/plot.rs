//! Wait against load, as an SVG with one panel for p50 and one for p99.

use anyhow::Result;
use plotters::coord::Shift;
use plotters::prelude::*;
use trace::report::Waits;

use crate::options::System;
use crate::results::{P99_LIMIT_MS, Results, Series};

/// Longer waits are drawn at the top edge: by then the system is past its capacity.
const LONGEST_MS: f64 = 1000.0;
const SHORTEST_MS: f64 = 0.1;
const FONT: &str = "sans-serif";

pub fn draw(results: &Results) -> Result<String> {
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, (1000, 440)).into_drawing_area();
        area.fill(&WHITE)?;
        let (left, right) = area.split_horizontally(500);
        panel(&left, results, "Median wait", |waits| waits.p50)?;
        panel(&right, results, "99th percentile", |waits| waits.p99)?;
        area.present()?;
    }
    Ok(svg)
}

/// From the Okabe-Ito palette, which colour-blind readers can tell apart.
fn colour(system: System) -> RGBColor {
    match system {
        System::Quorumwatch => RGBColor(0, 114, 178),
        System::Postgres => RGBColor(213, 94, 0),
        System::Etcd => RGBColor(0, 158, 115),
        System::Memory => RGBColor(204, 121, 167),
    }
}

fn panel(
    area: &DrawingArea<SVGBackend, Shift>,
    results: &Results,
    title: &str,
    at: fn(&Waits) -> f64,
) -> Result<()> {
    let rates = results.systems.iter().flat_map(Series::steady).map(|trial| trial.rate);
    let widest = f64::from(rates.max().unwrap_or(1)) * 1.05;
    let mut chart = ChartBuilder::on(area)
        .caption(title, (FONT, 20))
        .margin(14)
        .x_label_area_size(42)
        .y_label_area_size(52)
        .build_cartesian_2d(0.0..widest, (SHORTEST_MS..LONGEST_MS).log_scale())?;
    chart
        .configure_mesh()
        .x_desc("updates a second")
        .y_desc("milliseconds")
        .x_labels(7)
        .x_label_formatter(&|rate| format!("{rate:.0}"))
        .y_label_formatter(&|wait| format!("{}", *wait as f32))
        .label_style((FONT, 14))
        .light_line_style(TRANSPARENT)
        .bold_line_style(BLACK.mix(0.1))
        .draw()?;

    let on_scale = |wait: f64| wait.clamp(SHORTEST_MS, LONGEST_MS);
    for (name, wait) in
        [(format!("{P99_LIMIT_MS} ms"), P99_LIMIT_MS), ("floor".into(), results.floor.total(at))]
    {
        let line = [(0.0, on_scale(wait)), (widest, on_scale(wait))];
        chart.draw_series(DashedLineSeries::new(line, 4, 4, BLACK.mix(0.5).into()))?;
        let label = Text::new(name, (-42, 4), (FONT, 14));
        chart.draw_series([EmptyElement::at(line[1]) + label])?;
    }
    for series in &results.systems {
        let colour = colour(series.system);
        let points = series.steady().map(|trial| {
            let wait = if trial.measured.is_complete() { at(&trial.measured.wait_ms) } else { LONGEST_MS };
            (f64::from(trial.rate), on_scale(wait))
        });
        chart
            .draw_series(LineSeries::new(points, colour.filled().stroke_width(2)).point_size(3))?
            .label(series.system.name())
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], colour.stroke_width(2)));
    }
    let mut legend = chart.configure_series_labels();
    legend
        .position(SeriesLabelPosition::UpperRight)
        .label_font((FONT, 14))
        .background_style(WHITE.mix(0.8))
        .draw()?;
    Ok(())
}
