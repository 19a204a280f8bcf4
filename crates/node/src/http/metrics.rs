//! The Prometheus text format. Machines name their own metrics, and the host adds the lane label.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::LazyLock;

use veract_compute::Busiest;
use veract_config::{LaneReport, format_lane};
use veract_health::{Assessment, DISTURBANCE_COUNTERS, Disks, LaneLatencies};
use veract_protocol::{LaneId, NodeRole, SECOND};
use veract_state_machine::{LATENCY_BUCKET_BOUNDS, LATENCY_HISTOGRAMS};

use crate::host::Snapshot;
use crate::monitor::{LocalState, WORKLOAD_PERIOD};

/// Every node exports the problems of the whole network, so their series are bounded.
const MAX_NODES_PER_PROBLEM: usize = 16;
/// What `define_histogram!` adds to a histogram's name for its counters.
const BUCKET_INFIX: &str = "_bucket_";
const SUM_SUFFIX: &str = "_sum_microseconds";

/// Each line of the file has the name of a metric without `veract_`, a space, and its `HELP` text.
static HELP_TEXTS: LazyLock<BTreeMap<&str, &str>> = LazyLock::new(|| {
    include_str!("metric_help.txt").lines().filter_map(|line| line.split_once(' ')).collect()
});

/// The text of each metric family by name. The format requires a family's samples to be adjacent.
#[derive(Default)]
struct Families(BTreeMap<String, String>);

impl Families {
    fn add_gauge(&mut self, name: &str, labels: &str, value: impl Display) {
        self.add_sample(&format!("veract_{name}"), "gauge", labels, value);
    }

    fn add_counter(&mut self, name: &str, labels: &str, value: u64) {
        let name = format!("veract_{}_total", name.trim_end_matches("_total"));
        self.add_sample(&name, "counter", labels, value);
    }

    /// `suffix` holds the labels, after the name of the series in the case of a histogram.
    fn add_sample(&mut self, name: &str, kind: &str, suffix: &str, value: impl Display) {
        let text = self.0.entry(name.to_owned());
        *text.or_insert_with(|| format_header(name, kind)) += &format!("{name}{suffix} {value}\n");
    }

    fn add_histogram(&mut self, histogram: &str, lanes: &[LaneReport]) {
        let name = format!("veract_{histogram}_seconds");
        let sum_counter =
            |name: &str| lanes.iter().filter_map(|lane| lane.counters.get(name)).sum::<u64>();
        let bounds = LATENCY_BUCKET_BOUNDS.map(|bound| convert_to_seconds(bound).to_string());
        let mut count = 0;
        for (index, bound) in bounds.into_iter().chain(["+Inf".to_owned()]).enumerate() {
            count += sum_counter(&format!("{histogram}{BUCKET_INFIX}{index}"));
            self.add_sample(&name, "histogram", &format!(r#"_bucket{{le="{bound}"}}"#), count);
        }
        self.add_sample(
            &name,
            "histogram",
            "_sum",
            convert_to_seconds(sum_counter(&format!("{histogram}{SUM_SUFFIX}"))),
        );
        self.add_sample(&name, "histogram", "_count", count);
    }

    fn add_assessment(&mut self, state: &LocalState, assessment: &Assessment) {
        self.add_gauge("ready", "", u8::from(state.find_obstacle(assessment).is_none()));
        self.add_gauge("network_healthy", "", u8::from(assessment.healthy));
        self.add_gauge("network_can_settle", "", u8::from(assessment.can_settle));
        self.add_gauge("network_blocked_shards", "", assessment.blocked_shard_count);
        let audit = assessment.audit.filter(|audit| audit.unaudited_lane_count == 0);
        let audit_lag =
            audit.map_or("+Inf".to_owned(), |audit| (audit.lag_ms as f64 / 1e3).to_string());
        self.add_gauge("network_audit_lag_seconds", "", audit_lag);
        let mut label_sets = BTreeSet::new();
        for problem in state.problems.iter().chain(&assessment.problems) {
            let nodes = problem.nodes.iter().take(MAX_NODES_PER_PROBLEM).map(String::as_str);
            let (kind, severity) = (problem.kind, problem.severity);
            label_sets.extend(nodes.chain(problem.nodes.is_empty().then_some("")).map(|node| {
                format!(r#"{{kind="{kind}",severity="{severity}",node={}}}"#, quote_label(node))
            }));
        }
        label_sets.iter().for_each(|labels| self.add_gauge("problem", labels, 1));
    }

    fn add_disks(&mut self, disks: &Disks) {
        for (index, volume) in disks.volumes.iter().enumerate() {
            let labels = format!(r#"{{volume="{index}"}}"#);
            self.add_gauge("disk_size_bytes", &labels, volume.total_bytes);
            self.add_gauge("disk_available_bytes", &labels, volume.available_bytes);
            self.add_gauge(
                "disk_is_full",
                &labels,
                u8::from(volume.available_bytes < disks.reserve_bytes),
            );
            self.add_gauge("disk_has_failed", &labels, u8::from(volume.error.is_some()));
            self.add_gauge(
                "disk_pending_write_seconds",
                &labels,
                volume.pending_write_ms as f64 / 1e3,
            );
            self.add_gauge("disk_sync_seconds", &labels, volume.sync_ms as f64 / 1e3);
            let seconds =
                volume.seconds_until_full.map_or("+Inf".to_owned(), |time| time.to_string());
            self.add_gauge("disk_until_full_seconds", &labels, seconds);
        }
    }

    fn add_rates(&mut self, label: &str, unit: &str, totals: &[(impl Display, u64)]) {
        for (key, total) in totals {
            let rate = *total as f64 / WORKLOAD_PERIOD.as_secs_f64();
            self.add_gauge(
                &format!("{label}_{unit}_per_second"),
                &format!(r#"{{{label}="{key}"}}"#),
                rate,
            );
        }
    }
}

fn format_header(name: &str, kind: &str) -> String {
    let text = name.strip_prefix("veract_").and_then(|name| HELP_TEXTS.get(name));
    let help = text.map(|text| format!("# HELP {name} {text}\n")).unwrap_or_default();
    format!("{help}# TYPE {name} {kind}\n")
}

fn convert_to_seconds(microseconds: u64) -> f64 {
    microseconds as f64 / SECOND as f64
}

fn quote_label(value: &str) -> String {
    format!("\"{}\"", value.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n"))
}

fn get_histogram_name(counter: &str) -> Option<&str> {
    counter.strip_suffix(SUM_SUFFIX).or_else(|| Some(counter.rsplit_once(BUCKET_INFIX)?.0))
}

pub(super) fn format_metrics(
    state: &LocalState,
    assessment: &Assessment,
    busiest: &Busiest,
) -> String {
    let Snapshot {
        report, machine_reports, transport, queued_tasks, rejected_packet_count, ..
    } = &state.snapshot;
    let mut families = Families::default();
    let identity = format!(
        r#"{{name={},role="{}",version={}}}"#,
        quote_label(&report.name),
        report.role,
        quote_label(&report.software_version)
    );
    families.add_gauge("node_info", &identity, 1);
    families.add_assessment(state, assessment);
    families.add_gauge("stalled_ratio", "", f64::from(state.observation.stalled_percent) / 100.0);
    let wakeup_latency = convert_to_seconds(state.snapshot.wakeup_latency.into());
    families.add_gauge("wakeup_latency_seconds", "", wakeup_latency);
    for LaneLatencies { lane, commit, .. } in &state.observation.latencies {
        let labels = format!(r#"{{lane="{}"}}"#, format_lane(*lane));
        families.add_gauge("commit_usual_seconds", &labels, commit.usual_ms as f64 / 1e3);
    }
    families.add_disks(&state.observation.disks);
    if let Some(damage_count) = state.damage_count {
        families.add_counter("disk_damage_detections", "", damage_count);
    }
    families.add_rates("process", "slots", &busiest.processes);
    families.add_rates("owner", "slots", &busiest.owners);
    families.add_rates("owner", "fuel", &busiest.owner_fuel);
    let counters = machine_reports.iter().flat_map(|lane| lane.counters.keys());
    let mut histograms = BTreeSet::from_iter(counters.filter_map(|name| get_histogram_name(name)));
    if report.role == NodeRole::Scheduler {
        histograms.extend(LATENCY_HISTOGRAMS.map(|histogram| histogram.name));
    }
    for histogram in histograms {
        families.add_histogram(histogram, machine_reports);
    }
    for (name, value) in [
        ("uptime_seconds", report.uptime_ms / 1000),
        ("node_registry_version", report.registry_version),
        ("node_connections", transport.node_connection_count as u64),
        ("client_connections", transport.client_connection_count as u64),
        ("node_send_queue_bytes", transport.node_queued_bytes as u64),
        ("client_buffer_bytes", transport.client_buffer_bytes as u64),
    ] {
        families.add_gauge(name, "", value);
    }
    for (name, value) in [
        ("sent_frames", transport.sent_frame_count),
        ("sent_bytes", transport.sent_bytes),
        ("received_frames", transport.received_frame_count),
        ("received_bytes", transport.received_bytes),
        ("sent_datagrams", transport.sent_datagram_count),
        ("received_datagrams", transport.received_datagram_count),
        ("invalid_datagrams", transport.invalid_datagram_count),
        ("node_disconnects", transport.node_disconnect_count),
        ("failed_handshakes", transport.failed_handshake_count),
        ("rejected_packets", *rejected_packet_count),
    ] {
        families.add_counter(name, "", value);
    }
    for (pool, task_count) in queued_tasks {
        families.add_gauge("queued_tasks", &format!(r#"{{pool="{pool}"}}"#), *task_count as u64);
    }
    for lane in machine_reports {
        let labels = format!(r#"{{lane="{}"}}"#, format_lane(lane.lane));
        if !lane.lane.is_request_machine() {
            families.add_gauge("lane_ready", &labels, u8::from(lane.unready_reason.is_none()));
        }
        lane.gauges.iter().for_each(|(name, value)| families.add_gauge(name, &labels, *value));
        let mut counters = lane.counters.clone();
        counters.retain(|name, _| get_histogram_name(name).is_none());
        // A rate over a counter that starts at its first event misses that event.
        let rare_counters = match report.role {
            NodeRole::Compute if lane.lane != LaneId::CONTROL => {
                &["compute_failed_slots", "compute_traps"][..]
            }
            NodeRole::Storage if !lane.lane.is_request_machine() => {
                &DISTURBANCE_COUNTERS.map(|(name, _)| name)
            }
            _ => &[],
        };
        for name in rare_counters {
            counters.entry((*name).to_owned()).or_default();
        }
        counters.iter().for_each(|(name, value)| families.add_counter(name, &labels, *value));
    }
    families.0.into_values().collect()
}
