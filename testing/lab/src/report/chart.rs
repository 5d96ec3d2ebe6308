//! A line chart over the run's time, as inline SVG, with faults and flash sales shaded behind it.

use std::fmt::{self, Write};
use std::ops::Range;

const WIDTH: f64 = 1080.0;
const LEFT: f64 = 56.0;
const RIGHT: f64 = WIDTH - 12.0;
const PLOT_HEIGHT: f64 = 210.0;
const TOP: f64 = 10.0;
const AXIS_HEIGHT: f64 = 26.0;
const LANE_HEIGHT: f64 = 22.0;
/// About how wide a character of a band's label is.
const CHARACTER_WIDTH: f64 = 6.3;

/// Something that went on for a while.
pub(super) struct Band {
    pub span: Range<f64>,
    pub label: String,
    /// Its class in the style sheet.
    pub class: &'static str,
}

/// One value for each second of the run, where there was one. It may be infinite.
pub(super) struct Series {
    pub name: &'static str,
    pub values: Vec<Option<f64>>,
}

pub(super) struct Chart<'a> {
    pub title: &'a str,
    pub series: Vec<Series>,
    pub is_logarithmic: bool,
}

/// The time axis that all of a page's charts share.
pub(super) struct Timeline {
    pub duration_s: f64,
    pub bands: Vec<Band>,
}

impl Timeline {
    fn x(&self, at_s: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (at_s / self.duration_s).clamp(0.0, 1.0)
    }

    /// The bands with their labels, each on the first lane that has room for it.
    pub fn draw_key(&self, page: &mut String) -> fmt::Result {
        let mut lane_ends = Vec::<f64>::new();
        let mut shapes = String::new();
        for Band { span, label, class } in &self.bands {
            let (from, to, label_width) =
                (self.x(span.start), self.x(span.end), label.len() as f64 * CHARACTER_WIDTH + 8.0);
            let label_x = from.min(WIDTH - label_width);
            let lane = lane_ends.iter().position(|&end| end <= label_x).unwrap_or(lane_ends.len());
            lane_ends.resize(lane_ends.len().max(lane + 1), 0.0);
            lane_ends[lane] = to.max(label_x + label_width);
            let (y, width) = (lane as f64 * LANE_HEIGHT, (to - from - 2.0).max(2.0));
            write!(
                shapes,
                r#"<rect class="{class} bar" x="{from:.1}" y="{:.0}" width="{width:.1}" height="4"/>"#,
                y + 15.0
            )?;
            write!(shapes, r#"<text class="label" x="{label_x:.1}" y="{:.0}">{label}</text>"#, y + 11.0)?;
        }
        writeln!(
            page,
            r#"<svg viewBox="0 0 {WIDTH} {}">{shapes}</svg>"#,
            lane_ends.len() as f64 * LANE_HEIGHT + 1.0
        )
    }

    pub fn draw(&self, chart: &Chart, page: &mut String) -> fmt::Result {
        let series: Vec<_> = chart
            .series
            .iter()
            .filter(|series| series.values.iter().flatten().any(|&value| value > 0.0))
            .collect();
        write!(page, r#"<h3>{}<span class="legend">"#, chart.title)?;
        for (index, series) in series.iter().enumerate() {
            write!(page, r#"<i class="series{index}"></i>{}"#, series.name)?;
        }
        write!(page, r#"</span></h3><svg viewBox="0 0 {WIDTH} {}">"#, TOP + PLOT_HEIGHT + AXIS_HEIGHT)?;
        for Band { span, label, class } in &self.bands {
            let (from, width) = (self.x(span.start), (self.x(span.end) - self.x(span.start)).max(1.0));
            write!(
                page,
                r#"<rect class="{class}" x="{from:.1}" y="{TOP}" width="{width:.1}" height="{PLOT_HEIGHT}"><title>{label}</title></rect>"#
            )?;
        }
        let values = series.iter().flat_map(|series| series.values.iter().flatten().copied());
        let scale = Scale::fitting(values.filter(|value| value.is_finite()), chart.is_logarithmic);
        self.draw_axes(&scale, page)?;
        for (index, series) in series.iter().enumerate() {
            self.draw_series(index, series, &scale, page)?;
        }
        writeln!(page, "</svg>")
    }

    fn draw_axes(&self, scale: &Scale, page: &mut String) -> fmt::Result {
        for &tick in &scale.ticks {
            let y = scale.y(tick);
            write!(page, r#"<line class="grid" x1="{LEFT}" x2="{RIGHT}" y1="{y:.1}" y2="{y:.1}"/>"#)?;
            write!(
                page,
                r#"<text x="{}" y="{:.1}" text-anchor="end">{}</text>"#,
                LEFT - 8.0,
                y + 4.0,
                tick as f32
            )?;
        }
        let step_s = round_step(self.duration_s / 12.0);
        for at_s in (0..).map(|step| f64::from(step) * step_s).take_while(|&at_s| at_s <= self.duration_s) {
            let (x, y) = (self.x(at_s).min(RIGHT - 6.0), TOP + PLOT_HEIGHT + 18.0);
            write!(page, r#"<text x="{x:.1}" y="{y}" text-anchor="middle">{} s</text>"#, at_s as f32)?;
        }
        Ok(())
    }

    /// A line that breaks where there is no value. An infinite one is a dot on the top edge.
    fn draw_series(&self, index: usize, series: &Series, scale: &Scale, page: &mut String) -> fmt::Result {
        let mut path = String::new();
        let mut is_drawing = false;
        for (second, value) in series.values.iter().enumerate() {
            let x = self.x(second as f64 + 0.5);
            match *value {
                Some(f64::INFINITY) => write!(
                    page,
                    r#"<circle class="series{index}" cx="{x:.1}" cy="{TOP}" r="3"><title>never</title></circle>"#
                )?,
                Some(value) => {
                    write!(path, "{}{x:.1} {:.1}h0", if is_drawing { 'L' } else { 'M' }, scale.y(value))?
                }
                None => {}
            }
            is_drawing = value.is_some_and(f64::is_finite);
        }
        write!(page, r#"<path class="series{index}" d="{path}"><title>{}</title></path>"#, series.name)
    }
}

/// A vertical axis, from its lowest tick to its highest.
struct Scale {
    ticks: Vec<f64>,
    is_logarithmic: bool,
}

impl Scale {
    fn fitting(values: impl Iterator<Item = f64>, is_logarithmic: bool) -> Self {
        let (least, most) =
            values.fold((f64::MAX, 1.0_f64), |(least, most), value| (least.min(value), most.max(value)));
        let ticks = if is_logarithmic {
            let lowest = least.clamp(1.0, most).log10().floor() as i32;
            (lowest..=(most.log10().ceil() as i32).max(lowest + 1)).map(|power| 10_f64.powi(power)).collect()
        } else {
            let step = round_step(most / 5.0);
            (0..=(most / step).ceil() as u32).map(|count| f64::from(count) * step).collect()
        };
        Self { ticks, is_logarithmic }
    }

    fn y(&self, value: f64) -> f64 {
        let (low, high) = (self.ticks[0], self.ticks[self.ticks.len() - 1]);
        let share =
            if self.is_logarithmic { (value.max(low) / low).ln() / (high / low).ln() } else { value / high };
        TOP + PLOT_HEIGHT * (1.0 - share)
    }
}

/// The least of 1, 2 or 5 times a power of ten that is no smaller than a number.
fn round_step(least: f64) -> f64 {
    let power = 10_f64.powf(least.log10().floor());
    [1.0, 2.0, 5.0].into_iter().map(|digit| digit * power).find(|&step| step >= least).unwrap_or(10.0 * power)
}
