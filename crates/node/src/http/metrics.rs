//! The Prometheus text format. Machines name their own metrics, and the host adds the lane label.

use std::collections::BTreeMap;

use veract_config::format_lane;

use crate::host::Snapshot;

/// The text of each metric family by name. The format requires a family's samples to be adjacent.
#[derive(Default)]
struct Families(BTreeMap<String, String>);

impl Families {
    fn add_gauge(&mut self, name: &str, labels: &str, value: u64) {
        self.add_sample(format!("veract_{name}"), "gauge", labels, value);
    }

    fn add_counter(&mut self, name: &str, labels: &str, value: u64) {
        let name = format!("veract_{}_total", name.trim_end_matches("_total"));
        self.add_sample(name, "counter", labels, value);
    }

    fn add_sample(&mut self, name: String, kind: &str, labels: &str, value: u64) {
        let sample = format!("{name}{labels} {value}\n");
        *self.0.entry(name).or_insert_with_key(|name| format!("# TYPE {name} {kind}\n")) += &sample;
    }
}

pub(super) fn format_metrics(snapshot: &Snapshot) -> String {
    let Snapshot { report, transport, queued_tasks, rejected_packet_count } = snapshot;
    let mut families = Families::default();
    // Names are printable ASCII, for which Rust and Prometheus escape alike.
    let identity = format!(
        r#"{{name={:?},role="{}",version={:?}}}"#,
        report.name, report.role, report.software_version
    );
    families.add_gauge("node_info", &identity, 1);
    for (name, value) in [
        ("ready", report.ready.into()),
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
    for lane in &report.lanes {
        let labels = format!(r#"{{lane="{}"}}"#, format_lane(lane.lane));
        families.add_gauge("lane_ready", &labels, lane.unready_reason.is_none().into());
        lane.gauges.iter().for_each(|(name, value)| families.add_gauge(name, &labels, *value));
        lane.counters.iter().for_each(|(name, value)| families.add_counter(name, &labels, *value));
    }
    families.0.into_values().collect()
}
