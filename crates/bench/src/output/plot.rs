//! SVG plots of waits, on a logarithmic scale.

use std::path::Path;

use plotters::prelude::*;

use super::Figures;
use crate::error::{Error, Result};

type Curve = (&'static str, RGBColor, fn(&Figures) -> f64);

const CURVES: [Curve; 4] = [
    ("writes, longest", RGBColor(170, 170, 170), |figures| figures.chief_writes().longest_ms),
    ("writes, p99", RGBColor(213, 94, 0), |figures| figures.chief_writes().p99_ms),
    ("writes, median", RGBColor(0, 114, 178), |figures| figures.chief_writes().median_ms),
    ("lookups, p99", RGBColor(0, 158, 115), |figures| figures.lookups.p99_ms),
];

pub fn over_time(path: &Path, timeline: &[Figures]) -> Result<()> {
    let points: Vec<_> =
        timeline.iter().map(|second| (f64::from(second.from_second), second)).collect();
    draw(path, "Wait over time", "second in which the request was due", &points)
        .map_err(|e| Error::file(path, e))
}

pub fn against_load(path: &Path, mut rounds: Vec<&Figures>) -> Result<()> {
    rounds.sort_by_key(|figures| figures.offered_a_second);
    let offered = |figures: &Figures| figures.offered_a_second.unwrap_or(0) as f64;
    let points: Vec<_> = rounds.into_iter().map(|figures| (offered(figures), figures)).collect();
    draw(path, "Wait against load", "transactions offered a second", &points)
        .map_err(|e| Error::file(path, e))
}

fn draw(
    path: &Path,
    title: &str,
    across: &str,
    points: &[(f64, &Figures)],
) -> std::result::Result<(), Box<dyn std::error::Error>> {
    // A wait of zero means that there were no such requests.
    let curve = |wait: fn(&Figures) -> f64| {
        points.iter().map(move |(x, figures)| (*x, wait(figures))).filter(|(_, wait)| *wait > 0.0)
    };
    let waits = || CURVES.iter().flat_map(|(_, _, wait)| curve(*wait)).map(|(_, wait)| wait);
    let (lowest, highest) = (waits().fold(1.0, f64::min), waits().fold(25.0, f64::max));
    let widest = points.iter().map(|(x, _)| *x).fold(1.0, f64::max);

    let area = SVGBackend::new(path, (800, 450)).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area)
        .caption(title, ("sans-serif", 22))
        .margin(16)
        .x_label_area_size(45)
        .y_label_area_size(65)
        .build_cartesian_2d(0.0..widest * 1.02, (lowest / 2.0..highest * 4.0).log_scale())?;
    let label = |value: &f64| format!("{}", (value * 1000.0).round() / 1000.0);
    chart
        .configure_mesh()
        .max_light_lines(0)
        .label_style(("sans-serif", 15))
        .x_desc(across)
        .y_desc("wait, ms")
        .x_label_formatter(&label)
        .y_label_formatter(&label)
        .draw()?;
    for (name, colour, wait) in CURVES {
        let style = colour.filled().stroke_width(2);
        chart
            .draw_series(LineSeries::new(curve(wait), style).point_size(2))?
            .label(name)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::UpperLeft)
        .label_font(("sans-serif", 15))
        .background_style(WHITE.mix(0.85))
        .draw()?;
    Ok(area.present()?)
}
