//! Axes, legends and number formats.

use std::ops::Range;

use flushline_protocol::Timestamp;
use maud::{Markup, html};

const WIDTH: f64 = 1200.0;
/// The horizontal extent of every plot area, so that the time axes of all charts line up.
pub const X_RANGE: Range<f64> = 64.0..WIDTH - 24.0;
pub const TOP_MARGIN: f64 = 8.0;
const BOTTOM_MARGIN: f64 = 24.0;

/// Maps values to coordinates.
pub struct Axis {
    values: Range<f64>,
    coordinates: Range<f64>,
    is_logarithmic: bool,
    pub ticks: Vec<(f64, String)>,
}

impl Axis {
    /// Covers 0 to `max`, with at most `max_tick_count` ticks above 0, all at integers.
    pub fn new_linear(max: f64, max_tick_count: u32, unit: &str, coordinates: Range<f64>) -> Self {
        let max = max.max(1.0);
        let step = round_up_step(max / f64::from(max_tick_count));
        let ticks = (0..=(max / step) as u32).map(|index| f64::from(index) * step);
        let ticks = ticks.map(|value| (value, format_count(value as u64) + unit)).collect();
        Self { values: 0.0..max, coordinates, is_logarithmic: false, ticks }
    }

    /// Covers the powers of ten around the positive `values`.
    pub fn new_logarithmic(values: Range<f64>, unit: &str, coordinates: Range<f64>) -> Self {
        let first = values.start.log10().floor() as i32;
        let last = (values.end.log10().ceil() as i32).max(first + 1);
        let ticks = (first..=last).map(|exponent| 10f64.powi(exponent));
        let ticks = ticks.map(|value| (value, format!("{value}{unit}"))).collect();
        Self { values: first.into()..last.into(), coordinates, is_logarithmic: true, ticks }
    }

    /// Clamps `value` to the axis. The result has one decimal.
    pub fn to_coordinate(&self, value: f64) -> f64 {
        let value = if self.is_logarithmic { value.log10() } else { value };
        let fraction = (value - self.values.start) / (self.values.end - self.values.start);
        let Range { start, end } = self.coordinates;
        ((start + fraction.clamp(0.0, 1.0) * (end - start)) * 10.0).round() / 10.0
    }
}

/// Returns the smallest of 1, 2, 5, 10, 20 and so on that is at least `minimum`.
pub fn round_up_step(minimum: f64) -> f64 {
    let magnitude = 10f64.powf(minimum.max(1.0).log10().floor());
    let steps = [1.0, 2.0, 5.0].map(|factor| factor * magnitude);
    steps.into_iter().find(|&step| step >= minimum).unwrap_or(10.0 * magnitude)
}

pub struct Plot<'a> {
    pub x: &'a Axis,
    pub y: &'a Axis,
}

impl Plot<'_> {
    /// Draws `content` on the grid and the tick labels.
    pub fn render_frame(&self, label: &str, content: Markup) -> Markup {
        let bottom = self.y.coordinates.start.max(self.y.coordinates.end);
        html! {
            .scroll tabindex="0" { svg.chart viewBox={ "0 0 " (WIDTH) " " (bottom + BOTTOM_MARGIN) } role="img" aria-label=(label) {
                @for (value, text) in &self.x.ticks {
                    @let x = self.x.to_coordinate(*value);
                    line.grid x1=(x) x2=(x) y1=(TOP_MARGIN) y2=(bottom + 4.0) {}
                    text x=(x) y=(bottom + 18.0) text-anchor="middle" { (text) }
                }
                @for (value, text) in &self.y.ticks {
                    @let y = self.y.to_coordinate(*value);
                    line.grid x1=(X_RANGE.start) x2=(X_RANGE.end) y1=(y) y2=(y) {}
                    text x=(X_RANGE.start - 6.0) y=(y + 4.0) text-anchor="end" { (text) }
                }
                (content)
            } }
        }
    }

    pub fn render_line(&self, class: &str, points: impl Iterator<Item = (f64, f64)>) -> Markup {
        let format_point =
            |(x, y)| format!("{},{} ", self.x.to_coordinate(x), self.y.to_coordinate(y));
        html! { polyline class=(class) points=(points.map(format_point).collect::<String>()) {} }
    }

    /// The rectangle is visible even if `x` is empty.
    pub fn render_rectangle(
        &self,
        class: &str,
        x: Range<f64>,
        y: Range<f64>,
        tooltip: &str,
    ) -> Markup {
        let [left, right] = [x.start, x.end].map(|value| self.x.to_coordinate(value));
        let [first, second] = [y.start, y.end].map(|value| self.y.to_coordinate(value));
        let [width, height] =
            [(right - left).max(1.5), (first - second).abs()].map(|size| format!("{size:.1}"));
        html! {
            rect class=(class) x=(left) y=(first.min(second)) width=(width) height=(height) {
                title { (tooltip) }
            }
        }
    }
}

/// Each entry is a class of the style sheet and its meaning.
pub fn render_legend(entries: &[(&str, &str)]) -> Markup {
    html! { p.legend { @for (class, text) in entries { span { i class=(class) {} (text) } } } }
}

/// Separates thousands with commas.
pub fn format_count(count: u64) -> String {
    match count / 1000 {
        0 => count.to_string(),
        thousands => format!("{},{:03}", format_count(thousands), count % 1000),
    }
}

/// Returns the signed number of seconds from `origin` to `time`.
pub fn subtract_times(time: Timestamp, origin: Timestamp) -> f64 {
    (time - origin).as_secs_f64() - (origin - time).as_secs_f64()
}
