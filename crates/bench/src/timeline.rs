//! Draws `timeline.svg`: throughput by result, p99 by operation class and the faults, on one time axis.

use std::path::Path;

use anyhow::{Context, Result};
use plotters::coord::Shift;
use plotters::coord::ranged1d::Ranged;
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;
use zonemeta_testbed::Action;

use crate::report::{Report, format_action};
use crate::statistics::{ResultCounts, Statistics};
use crate::target::MAX_P99_MS;
use crate::workload::{OperationClass, ZONE_COUNT};

const FONT: (&str, u32) = ("sans-serif", 16);
const TITLE_FONT: (&str, u32) = ("sans-serif", 20);
// The Okabe-Ito palette, which stays distinct with color vision deficiency.
const BLUE: RGBColor = RGBColor(0, 114, 178);
const SKY_BLUE: RGBColor = RGBColor(86, 180, 233);
const GREEN: RGBColor = RGBColor(0, 158, 115);
const ORANGE: RGBColor = RGBColor(230, 159, 0);
const VERMILION: RGBColor = RGBColor(213, 94, 0);
const PURPLE: RGBColor = RGBColor(204, 121, 167);
const GRAY: RGBColor = RGBColor(150, 150, 150);
const ACTION_COLORS: [(Action, RGBColor); 8] = [
    (Action::Kill, VERMILION),
    (Action::Wipe, PURPLE),
    (Action::Restart, GREEN),
    (Action::Stop, GRAY),
    (Action::Pause, SKY_BLUE),
    (Action::Partition, BLUE),
    (Action::SlowDisk, ORANGE),
    (Action::PacketLoss, RGBColor(0, 128, 128)),
];
const MIN_LATENCY_MS: f64 = 0.1;
/// A higher or infinite percentile is drawn at this value.
const MAX_LATENCY_MS: f64 = 100_000.0;
const LEGEND_WIDTH: u32 = 150;

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Chart<'a, 'b, Y> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, Y>>;

/// One value per second.
struct Series {
    name: &'static str,
    color: RGBColor,
    values: Vec<f64>,
}

pub fn write_timeline(path: &Path, report: &Report, statistics: &Statistics) -> Result<()> {
    let draw_panels = || -> Result<()> {
        let root = SVGBackend::new(path, (1280, 860)).into_drawing_area();
        root.fill(&WHITE)?;
        let title =
            format!("{}, {} nodes, {} ops/s", report.workload, report.node_count, report.offered_ops_per_s);
        let panels =
            root.margin(10, 0, 0, 0).titled(&title, TITLE_FONT)?.split_by_breakpoints([0u32; 0], [320, 640]);
        draw_throughput(&panels[0], report, statistics)?;
        draw_latency(&panels[1], report, statistics)?;
        draw_faults(&panels[2], report, statistics.count_seconds() as f64)?;
        Ok(root.present()?)
    };
    draw_panels().with_context(|| format!("cannot write {}", path.display()))
}

fn create_builder<'a, 'b, 'c>(area: &'a Area<'c>) -> ChartBuilder<'a, 'b, SVGBackend<'c>> {
    let mut builder = ChartBuilder::on(area);
    builder.margin(12).margin_right(LEGEND_WIDTH).x_label_area_size(40).y_label_area_size(90);
    builder
}

fn draw_axes<Y: Ranged<ValueType = f64> + plotters::coord::ranged1d::ValueFormatter<f64>>(
    chart: &mut Chart<'_, '_, Y>,
    y_title: &str,
    format_y: &dyn Fn(&f64) -> String,
) -> Result<()> {
    let mut mesh = chart.configure_mesh();
    mesh.max_light_lines(0).bold_line_style(GRAY.mix(0.25)).label_style(FONT).axis_desc_style(FONT);
    mesh.x_labels(16).x_label_formatter(&|time_s| format!("{} s", (time_s * 100.0).round() / 100.0));
    Ok(mesh.y_labels(8).y_desc(y_title).y_label_formatter(format_y).draw()?)
}

fn draw_legend(area: &Area, entries: impl Iterator<Item = (String, RGBColor)>) -> Result<()> {
    let left = (area.dim_in_pixel().0 - LEGEND_WIDTH) as i32 + 16;
    for (top, (name, color)) in (14..).step_by(22).zip(entries) {
        area.draw(&Rectangle::new([(left, top), (left + 12, top + 12)], color.filled()))?;
        area.draw(&Text::new(name, (left + 20, top), FONT))?;
    }
    Ok(())
}

/// Draws each second as a horizontal step, and each fault's start as a vertical line.
fn draw_series<Y: Ranged<ValueType = f64>>(
    area: &Area,
    chart: &mut Chart<'_, '_, Y>,
    report: &Report,
    series: &[Series],
) -> Result<()> {
    let y_range = chart.y_range();
    chart.draw_series(report.faults.iter().map(|fault| {
        PathElement::new(
            [(fault.started_s, y_range.start), (fault.started_s, y_range.end)],
            VERMILION.mix(0.3),
        )
    }))?;
    for Series { color, values, .. } in series {
        let steps = values
            .iter()
            .zip(0..)
            .flat_map(|(&value, second)| [second, second + 1].map(|x| (f64::from(x), value)));
        let width = if values.len() > 300 { 1 } else { 2 };
        chart.draw_series(LineSeries::new(steps, color.stroke_width(width)))?;
    }
    draw_legend(area, series.iter().map(|series| (series.name.to_owned(), series.color)))
}

fn draw_throughput(area: &Area, report: &Report, statistics: &Statistics) -> Result<()> {
    let counts: Vec<ResultCounts> = (0..statistics.count_seconds())
        .map(|second| statistics.summarize_seconds(second..second + 1, |_| true).counts)
        .collect();
    let build_series = |name, color, get_count: fn(&ResultCounts) -> u64| Series {
        name,
        color,
        values: counts.iter().map(|counts| get_count(counts) as f64).collect(),
    };
    let series = [
        build_series("offered", GRAY, |counts| counts.offered),
        build_series("other errors", PURPLE, |counts| counts.other_errors),
        build_series("retry_later", ORANGE, |counts| counts.retry_later),
        build_series("timed_out", VERMILION, |counts| counts.timed_out),
        build_series("succeeded", GREEN, |counts| counts.succeeded),
    ];
    let max_rate = 1.1 * series[0].values.iter().copied().fold(10.0, f64::max);
    let mut chart = create_builder(area).build_cartesian_2d(0.0..counts.len() as f64, 0.0..max_rate)?;
    draw_axes(&mut chart, "operations/s, by scheduled time", &|rate| format!("{rate:.0}"))?;
    draw_series(area, &mut chart, report, &series)
}

fn draw_latency(area: &Area, report: &Report, statistics: &Statistics) -> Result<()> {
    let second_count = statistics.count_seconds();
    let build_series = |name, color, class| {
        let get_p99_ms =
            |second| statistics.summarize_class(second..second + 1, class).get_percentile_ms(990);
        let clamp_latency =
            |p99_ms: Option<f64>| p99_ms.unwrap_or(f64::INFINITY).clamp(MIN_LATENCY_MS, MAX_LATENCY_MS);
        Series { name, color, values: (0..second_count).map(get_p99_ms).map(clamp_latency).collect() }
    };
    let series = [
        Series { name: "50 ms target", color: GRAY, values: vec![MAX_P99_MS; second_count] },
        build_series("list", ORANGE, OperationClass::List),
        build_series("lookup", GREEN, OperationClass::Lookup),
        build_series("write", BLUE, OperationClass::Write),
    ];
    let latencies_ms = (MIN_LATENCY_MS..1.5 * MAX_LATENCY_MS).log_scale();
    let mut chart = create_builder(area).build_cartesian_2d(0.0..second_count as f64, latencies_ms)?;
    draw_axes(&mut chart, "p99 latency, ms", &|&latency_ms| match latency_ms < 0.99 * MAX_LATENCY_MS {
        true => format!("{}", (latency_ms * 10.0).round() / 10.0),
        false => "failed".to_owned(),
    })?;
    draw_series(area, &mut chart, report, &series)
}

/// Draws one row per node, grouped by zone.
fn draw_faults(area: &Area, report: &Report, duration_s: f64) -> Result<()> {
    let mut chart =
        create_builder(area).build_cartesian_2d(0.0..duration_s, -0.5..ZONE_COUNT as f64 - 0.5)?;
    draw_axes(&mut chart, "faults", &|&zone| match zone.fract() == 0.0 {
        true => format!("zone {}", zone.abs()),
        false => String::new(),
    })?;
    let row_height = 0.9 / (report.node_count / ZONE_COUNT) as f64;
    let used_actions = ACTION_COLORS
        .iter()
        .filter(|(action, _)| report.faults.iter().any(|report| report.fault.action == *action));
    for &(action, color) in used_actions.clone() {
        for fault in report.faults.iter().filter(|report| report.fault.action == action) {
            let end_s = if action == Action::Restart { 0.0 } else { fault.reverted_s.unwrap_or(duration_s) };
            // The minimum width keeps a restart visible.
            let end_s = end_s.max(fault.started_s + duration_s / 500.0);
            chart.draw_series(fault.fault.get_targets(report.node_count).into_iter().map(|index| {
                let bottom = fault.fault.zone as f64 - 0.45 + (index / ZONE_COUNT) as f64 * row_height;
                Rectangle::new(
                    [(fault.started_s, bottom), (end_s, bottom + 0.9 * row_height)],
                    color.filled(),
                )
            }))?;
        }
    }
    draw_legend(area, used_actions.map(|(action, color)| (format_action(*action), *color)))
}
