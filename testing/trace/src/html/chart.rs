//! A line chart in SVG: time across, a logarithmic scale up, and the faults marked.

use std::fmt::Write;

use maud::{Markup, html};

use crate::Event;

const WIDTH: f64 = 960.0;
const LEFT: f64 = 72.0;
const RIGHT: f64 = WIDTH - 20.0;
const TOP: f64 = 34.0;
const AXIS_HEIGHT: f64 = 22.0;
/// The least distance between two labels.
const LABEL_SPACE: f64 = 16.0;

pub struct Series {
    pub name: String,
    pub class: &'static str,
    /// Seconds, and the value if one is known.
    pub points: Vec<(f64, Option<f64>)>,
}

pub struct Chart<'a> {
    pub seconds: f64,
    /// With no unit the values are counts, and the bottom of the scale stands for zero.
    pub unit: &'static str,
    pub height: f64,
    pub series: Vec<Series>,
    /// The scale reaches at least this high, so that charts can share one.
    pub least_top: f64,
    pub faults: &'a [Event],
}

impl Chart<'_> {
    pub fn render(&self) -> Markup {
        let top_power = self.top_power();
        let bottom = self.bottom();
        let decade = (bottom - TOP) / f64::from(top_power + 1);
        let powers = (-1..=top_power).step_by((LABEL_SPACE / decade).ceil() as usize);
        html! {
            svg viewBox=(format!("0 0 {WIDTH} {}", self.height)) role="img" {
                title { @for series in &self.series { (series.name) " " } "over time" }
                @for (from, to) in self.series.iter().flat_map(|series| self.silences(series)) {
                    rect.silence x=(from) y=(TOP) width=((to - from).max(1.0)) height=(bottom - TOP) {}
                }
                @for power in powers {
                    @let y = (bottom - decade * f64::from(power + 1)).round();
                    line.grid x1=(LEFT) x2=(RIGHT) y1=(y) y2=(y) {}
                    text x=(LEFT - 6.0) y=(y + 4.0) text-anchor="end" { (self.level(power)) }
                }
                @for second in self.ticks() {
                    text x=(self.x(second)) y=(bottom + 16.0) text-anchor="middle" { (second) " s" }
                }
                (self.fault_marks())
                @for (index, series) in self.series.iter().enumerate() {
                    path class=(series.class) d=(self.path(series, decade)) {}
                    text class=(series.class) x=(LEFT + 70.0 * index as f64) y="12" { (series.name) }
                }
            }
        }
    }

    fn bottom(&self) -> f64 {
        self.height - AXIS_HEIGHT
    }

    fn x(&self, second: f64) -> f64 {
        (10.0 * (LEFT + (RIGHT - LEFT) * second / self.seconds)).round() / 10.0
    }

    fn visible<'s>(&self, series: &'s Series) -> impl Iterator<Item = &'s (f64, Option<f64>)> {
        series.points.iter().filter(|(second, _)| (0.0..=self.seconds).contains(second))
    }

    /// The scale runs from 0.1 up to ten to this power.
    fn top_power(&self) -> i32 {
        let values =
            self.series.iter().flat_map(|series| self.visible(series)).filter_map(|(_, value)| *value);
        values.fold(self.least_top.max(10.0), f64::max).log10().ceil() as i32
    }

    fn level(&self, power: i32) -> String {
        match power {
            -1 if self.unit.is_empty() => "0".into(),
            _ => format!("{} {}", 10f64.powi(power), self.unit),
        }
    }

    /// Whole, round numbers of seconds, about ten of them.
    fn ticks(&self) -> impl Iterator<Item = f64> {
        let unit = 10f64.powf((self.seconds / 12.0).log10().floor()).max(1.0);
        let step =
            [1.0, 2.0, 5.0].into_iter().find(|step| self.seconds / (step * unit) <= 12.0).unwrap_or(10.0);
        (0u32..).map(move |tick| f64::from(tick) * step * unit).take_while(|second| *second <= self.seconds)
    }

    fn path(&self, series: &Series, decade: f64) -> String {
        let mut path = String::new();
        let mut is_drawing = false;
        for (second, value) in self.visible(series) {
            if let Some(value) = value {
                let (x, y) = (self.x(*second), self.bottom() - decade * (value.max(0.1).log10() + 1.0));
                // The empty stroke after a move makes a lone point show as a dot.
                let (command, dot) = if is_drawing { ("L", "") } else { ("M", "h0") };
                write!(path, "{command}{x} {y:.1}{dot}").expect("a string takes any text");
            }
            is_drawing = value.is_some();
        }
        path
    }

    /// Where the series has no values, as distances across.
    fn silences(&self, series: &Series) -> Vec<(f64, f64)> {
        let points: Vec<_> = self.visible(series).collect();
        let runs = points.chunk_by(|a, b| a.1.is_none() == b.1.is_none()).filter(|run| run[0].1.is_none());
        runs.map(|run| (self.x(run[0].0), self.x(run[run.len() - 1].0))).collect()
    }

    /// A line for each fault, numbered as in the page's list where there is room.
    fn fault_marks(&self) -> Markup {
        let mut labelled_to = f64::NEG_INFINITY;
        let mut has_room = |x: f64| {
            let has_room = x >= labelled_to + LABEL_SPACE;
            labelled_to = if has_room { x } else { labelled_to };
            has_room
        };
        html! {
            @for (index, fault) in self.faults.iter().enumerate() {
                @let x = self.x(fault.t / 1000.0);
                line.fault x1=(x) x2=(x) y1=(TOP) y2=(self.bottom()) { title { (fault.op) } }
                @if has_room(x) { text x=(x) y=(TOP - 4.0) text-anchor="middle" { (index + 1) } }
            }
        }
    }
}
