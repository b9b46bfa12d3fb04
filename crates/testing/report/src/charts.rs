//! The charts over time, which counts from the start of the load, and the stall histogram.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use flushline_campaign::{FaultRecord, Percentiles, Report};
use flushline_checker::TIMELINE_INTERVAL;
use flushline_protocol::ShardId;
use maud::{Markup, html};

use crate::plot::{Axis, Plot, TOP_MARGIN, X_RANGE, render_legend, round_up_step, subtract_times};

const PLOT_BOTTOM: f64 = 170.0;
/// A longer timeline is drawn with several intervals per point.
const MAX_POINT_COUNT: usize = 1200;
const MAX_SHARD_ROWS_HEIGHT: f64 = 1024.0;
const HISTOGRAM_BIN_COUNT: f64 = 100.0;

/// The throughput of some intervals, and the highest latencies among them.
struct Point {
    time_s: f64,
    period_s: Range<f64>,
    ops_per_s: f64,
    latency_ms: Percentiles,
    /// Every shard was stalled throughout. The only results were then those of fsyncs that needed no
    /// server, whose latency says nothing about the cluster.
    is_outage: bool,
}

pub fn render_timelines(report: &Report) -> Markup {
    let points = list_points(report);
    let end_s = points.last().map_or(0.0, |point| point.time_s).max(report.load_s);
    let x = &Axis::new_linear(end_s, 16, " s", X_RANGE);
    html! {
        section #timeline {
            h2 { "Throughput " small { "results per second" } }
            (render_legend(&[("primary", "operations"), ("fault", "fault; darker where several overlap"), ("tertiary", "end of the load")]))
            (render_throughput(report, x, &points))
            h2 { "Latency " small { "from each operation's scheduled time" } }
            (render_legend(&[("primary", "p50"), ("secondary", "p99"), ("tertiary", "maximum"), ("outage", "every shard is stalled")]))
            (render_latency(report, x, &points))
            h2 { "Shards " small { "point at a mark for details" } }
            (render_legend(&[
                ("fault", "fault, until every replica has caught up"), ("torn", "client stall"),
                ("lost", "power loss"), ("primary", "new leader"), ("secondary", "spurious election"),
            ]))
            (render_shards(report, x))
        }
    }
}

/// Continues past the end of the load while results arrive, so that the last backlog is seen to drain.
fn list_points(report: &Report) -> Vec<Point> {
    let interval_s = TIMELINE_INTERVAL.as_secs_f64();
    let last_start_s = report
        .measurements
        .timeline
        .last()
        .map(|&(time, _)| subtract_times(time, report.load_start_time));
    let end_s = last_start_s.map_or(0.0, |start_s| start_s + interval_s).max(report.load_s);
    let interval_count = (end_s / interval_s) as usize;
    let mut intervals = vec![Percentiles::default(); interval_count];
    let mut offset_s = 0.0;
    for &(time, latency) in &report.measurements.timeline {
        let time_s = subtract_times(time, report.load_start_time);
        if time_s >= 0.0
            && let Some(interval) = intervals.get_mut((time_s / interval_s) as usize)
        {
            (*interval, offset_s) = (latency.into(), time_s % interval_s);
        }
    }
    let stalled_shard_counts = count_stalled_shards(report, offset_s);
    let is_outage = |index| {
        stalled_shard_counts.get(&index).is_some_and(|&count| count >= report.shard_count.into())
    };
    let chunk_size = interval_count.div_ceil(MAX_POINT_COUNT).max(1);
    let merge_chunk = |(index, chunk): (usize, &[Percentiles])| {
        let latency_ms = chunk.iter().fold(Percentiles::default(), |sum, next| Percentiles {
            count: sum.count + next.count,
            p50: sum.p50.max(next.p50),
            p99: sum.p99.max(next.p99),
            max: sum.max.max(next.max),
        });
        let duration_s = chunk.len() as f64 * interval_s;
        let first_index = index * chunk_size;
        let start_s = offset_s + first_index as f64 * interval_s;
        Point {
            time_s: start_s + duration_s / 2.0,
            period_s: start_s..start_s + duration_s,
            ops_per_s: latency_ms.count as f64 / duration_s,
            latency_ms,
            is_outage: (first_index..first_index + chunk.len()).all(is_outage),
        }
    };
    intervals.chunks(chunk_size).enumerate().map(merge_chunk).collect()
}

/// Returns how many shards were stalled throughout each interval. Interval 0 starts at `offset_s`.
fn count_stalled_shards(report: &Report, offset_s: f64) -> BTreeMap<usize, usize> {
    let to_index = |time| {
        (subtract_times(time, report.load_start_time) - offset_s) / TIMELINE_INTERVAL.as_secs_f64()
    };
    let mut shards = BTreeMap::<usize, BTreeSet<ShardId>>::new();
    for stall in &report.measurements.stalls {
        for index in
            to_index(stall.start).ceil() as usize..to_index(stall.start + stall.duration) as usize
        {
            shards.entry(index).or_default().insert(stall.shard);
        }
    }
    shards.into_iter().map(|(index, shards)| (index, shards.len())).collect()
}

fn render_throughput(report: &Report, x: &Axis, points: &[Point]) -> Markup {
    let max_rate = points.iter().map(|point| point.ops_per_s).fold(0.0, f64::max);
    let plot = Plot { x, y: &Axis::new_linear(1.05 * max_rate, 6, "", PLOT_BOTTOM..TOP_MARGIN) };
    let content = html! {
        (render_marks(report, &plot))
        (plot.render_line("primary", points.iter().map(|point| (point.time_s, point.ops_per_s))))
    };
    plot.render_frame("Throughput over time", content)
}

fn render_latency(report: &Report, x: &Axis, points: &[Point]) -> Markup {
    let segments = points.chunk_by(|first, second| first.is_outage == second.is_outage);
    let has_latency = |point: &&Point| point.latency_ms.count > 0 && !point.is_outage;
    let points = points.iter().filter(has_latency);
    let min_ms = points.clone().map(|point| point.latency_ms.p50).fold(1.0, f64::min).max(0.01);
    let max_ms = points.clone().map(|point| point.latency_ms.max).fold(1.0, f64::max);
    let plot =
        Plot { x, y: &Axis::new_logarithmic(min_ms..max_ms, " ms", PLOT_BOTTOM..TOP_MARGIN) };
    let render_series = |class, segment: &[Point], select: fn(Percentiles) -> f64| {
        let points = segment.iter().filter(has_latency);
        let mut points =
            Vec::from_iter(points.map(|point| (point.time_s, select(point.latency_ms))));
        // A line needs two points to be visible.
        if let [(time_s, latency_ms)] = points[..] {
            let margin_s = TIMELINE_INTERVAL.as_secs_f64() / 4.0;
            points = vec![(time_s - margin_s, latency_ms), (time_s + margin_s, latency_ms)];
        }
        plot.render_line(class, points.into_iter())
    };
    let content = html! {
        (render_marks(report, &plot))
        @for segment in segments {
            @if segment[0].is_outage {
                @let period_s = segment[0].period_s.start..segment[segment.len() - 1].period_s.end;
                (plot.render_rectangle("outage", period_s, 0.0..f64::MAX, "every shard is stalled"))
            } @else {
                (render_series("tertiary", segment, |latency| latency.max))
                (render_series("secondary", segment, |latency| latency.p99))
                (render_series("primary", segment, |latency| latency.p50))
            }
        }
    };
    plot.render_frame("Latency over time", content)
}

/// Marks the faults and violations over the whole height of `plot`.
fn render_marks(report: &Report, plot: &Plot) -> Markup {
    html! {
        @for fault in &report.faults {
            (plot.render_rectangle("fault band", fault.start_s..fault.end_s, 0.0..f64::MAX, &describe_fault(fault)))
        }
        (plot.render_rectangle("tertiary", report.load_s..report.load_s, 0.0..f64::MAX, "end of the load"))
        (render_violation_marks(report, plot))
    }
}

fn render_violation_marks(report: &Report, plot: &Plot) -> Markup {
    html! {
        @for violation in &report.violations {
            @let x = plot.x.to_coordinate(subtract_times(violation.time, report.load_start_time));
            a href={ "#" (violation.rule) } {
                path.violation d={ "M" (x) " 12l-7 -12h14z" } { title { "violation: " (violation.rule) } }
            }
        }
    }
}

fn describe_fault(FaultRecord { id, description, start_s, end_s, .. }: &FaultRecord) -> String {
    format!("fault {id}: {description}, {start_s:.2} to {end_s:.2} s")
}

fn render_shards(report: &Report, x: &Axis) -> Markup {
    // `shards` includes the added ones.
    let shard_count = report.shards.len().max(report.shard_count.into()) as f64;
    let height = MAX_SHARD_ROWS_HEIGHT.min(20.0 * shard_count);
    let mut y = Axis::new_linear(shard_count, 64, "", TOP_MARGIN..TOP_MARGIN + height);
    let shards = y.ticks.iter().map(|tick| tick.0).filter(|&shard| shard < shard_count);
    y.ticks = shards.map(|shard| (shard + 0.5, format!("s{shard}"))).collect();
    let plot = Plot { x, y: &y };
    let to_row =
        |shard: ShardId, top, bottom| f64::from(shard.0) + top..f64::from(shard.0) + bottom;
    let to_seconds = |time| subtract_times(time, report.load_start_time);
    let content = html! {
        @for fault in &report.faults {
            @for shard in fault.targets.iter().map(|replica| replica.shard).collect::<BTreeSet<_>>() {
                (plot.render_rectangle("fault", fault.start_s..fault.end_s, to_row(shard, 0.12, 0.88), &describe_fault(fault)))
            }
        }
        @for stall in &report.measurements.stalls {
            @let times = to_seconds(stall.start)..to_seconds(stall.start + stall.duration);
            @let tooltip = format!("stall of {:.1} ms after {}", 1000.0 * stall.duration.as_secs_f64(), stall.action);
            (plot.render_rectangle("torn", times, to_row(stall.shard, 0.3, 0.7), &tooltip))
        }
        @for crash in &report.measurements.crashes {
            @let time_s = to_seconds(crash.time);
            (plot.render_rectangle("lost", time_s..time_s, to_row(crash.replica.shard, 0.12, 0.5), &crash.to_string()))
        }
        @for change in &report.measurements.leader_changes {
            @let time_s = to_seconds(change.time);
            @let class = if change.fault_id.is_some() { "primary" } else { "secondary" };
            @let tooltip = format!("{} leads term {}", change.leader, change.term);
            (plot.render_rectangle(class, time_s..time_s, to_row(change.leader.shard, 0.5, 0.88), &tooltip))
        }
        (render_violation_marks(report, &plot))
    };
    plot.render_frame("Faults, stalls and elections of each shard", content)
}

pub fn render_stalls(report: &Report) -> Markup {
    let stalls = report.measurements.stalls.iter();
    let stalls = stalls.filter_map(|stall| {
        Some((1000.0 * report.measure_stall(stall)?.as_secs_f64(), stall.is_quorum_intact))
    });
    let max_ms = stalls.clone().map(|(duration_ms, _)| duration_ms).fold(0.0, f64::max);
    let bin_ms = round_up_step(max_ms / HISTOGRAM_BIN_COUNT);
    // The number of stalls with an intact quorum, and of all stalls.
    let mut bins = BTreeMap::<u32, (f64, f64)>::new();
    for (duration_ms, is_quorum_intact) in stalls {
        let (intact_count, count) = bins.entry((duration_ms / bin_ms) as u32).or_default();
        *intact_count += f64::from(is_quorum_intact);
        *count += 1.0;
    }
    let max_count = bins.values().map(|&(_, count)| count).fold(0.0, f64::max);
    let plot = Plot {
        x: &Axis::new_linear(max_ms + bin_ms, 14, " ms", X_RANGE),
        y: &Axis::new_linear(1.05 * max_count, 6, "", PLOT_BOTTOM..TOP_MARGIN),
    };
    let content = html! {
        @for (index, (intact_count, count)) in bins {
            @let bin = f64::from(index) * bin_ms..f64::from(index + 1) * bin_ms;
            @let tooltip = format!("{} to {} ms: {count} stalls, {intact_count} with an intact quorum", bin.start, bin.end);
            (plot.render_rectangle("primary bar", bin.clone(), 0.0..intact_count, &tooltip))
            (plot.render_rectangle("tertiary bar", bin, intact_count..count, &tooltip))
        }
    };
    html! {
        section #stalls {
            h2 { "Client stalls " small { "from stopping a leader until a sync reply from a later term" } }
            (render_legend(&[("primary", "quorum intact"), ("tertiary", "quorum lost; from the return of the replicas")]))
            (plot.render_frame("Number of stalls by duration", content))
            (crate::tables::render_longest_stalls(report))
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use flushline_checker::Latency;
    use flushline_protocol::Timestamp;

    use super::*;

    #[test]
    fn timeline_includes_the_last_intervals_and_the_results_after_the_load() {
        let mut report = Report { load_s: 1.0, ..Report::default() };
        for index in 0..6 {
            let latency = Latency { operation_count: index.into(), ..Latency::default() };
            report.measurements.timeline.push((Timestamp(0) + TIMELINE_INTERVAL * index, latency));
        }
        assert!(list_points(&report).iter().map(|point| point.latency_ms.count).eq(0..6));
    }

    #[test]
    fn long_timeline_keeps_its_rate_outages_and_latency_spikes() {
        let load_start_time = Timestamp(5_000_000_000);
        let mut report = Report { load_s: 36_000.0, load_start_time, ..Report::default() };
        for index in (0..144_000).filter(|index| !(1000..2000).contains(index)) {
            let max = Duration::from_millis(if index == 77_777 { 900 } else { 1 });
            let latency = Latency { operation_count: 25, max, ..Latency::default() };
            let time = load_start_time + TIMELINE_INTERVAL * index;
            report.measurements.timeline.push((time, latency));
        }
        let points = list_points(&report);
        assert_eq!(points.len(), MAX_POINT_COUNT);
        assert_eq!([0, 10, 1199].map(|index| points[index].ops_per_s), [100.0, 0.0, 100.0]);
        assert_eq!(points[77_777 / 120].latency_ms.max, 900.0);
    }
}
