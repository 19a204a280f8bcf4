//! Reads nodes' status reports over HTTP.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

use rustix::process::{FlockType, Pid, fcntl_getlk};
use veract_config::{NodeConfig, NodeReport};
use veract_protocol::NetworkId;

/// For each of connecting, sending, the response's headers and its body. The system's resolver has
/// its own timeouts, which let it pass a silent name server.
const STAGE_TIMEOUT: Option<Duration> = Some(Duration::from_secs(2));
const MAX_PARALLEL_REQUESTS: usize = 64;

pub(crate) type ProbeResult = Result<NodeReport, String>;

static AGENT: LazyLock<ureq::Agent> = LazyLock::new(|| {
    // A node's operator must not be able to redirect the probe elsewhere.
    let config = ureq::Agent::config_builder().proxy(None).max_redirects(0);
    let config = config.timeout_connect(STAGE_TIMEOUT).timeout_send_request(STAGE_TIMEOUT);
    let config = config.timeout_recv_response(STAGE_TIMEOUT).timeout_recv_body(STAGE_TIMEOUT);
    config.max_idle_connections(0).build().into()
});

/// Returns the report of the node of network `network_id` at `http_url`, or why there is none.
pub fn fetch_report(http_url: &str, network_id: NetworkId) -> Result<NodeReport, String> {
    let response = AGENT.get(format!("{}/status", http_url.trim_end_matches('/'))).call();
    let body = response.and_then(|mut response| response.body_mut().read_to_vec());
    let body = body.map_err(|error| format!("no answer from {http_url}: {error}"))?;
    let report: NodeReport = serde_json::from_slice(&body)
        .map_err(|error| format!("invalid status from {http_url}: {error}"))?;
    if report.network_id != network_id {
        return Err(format!("{http_url} serves network {}", report.network_id));
    }
    Ok(report)
}

/// Runs [`fetch_report`] for all `http_urls` in parallel, and returns the results in order.
pub fn fetch_reports(http_urls: &[&str], network_id: NetworkId) -> Vec<Result<NodeReport, String>> {
    let fetch_chunk =
        |urls: &[&str]| Vec::from_iter(urls.iter().map(|url| fetch_report(url, network_id)));
    std::thread::scope(|scope| {
        let chunks = http_urls.chunks(http_urls.len().div_ceil(MAX_PARALLEL_REQUESTS).max(1));
        let threads: Vec<_> = chunks.map(|urls| scope.spawn(|| fetch_chunk(urls))).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("probes do not panic")).collect()
    })
}

/// Like [`fetch_report`], for the node of `config` on this machine. A copy of that node, which has
/// its key and its ports but other data, does not count.
pub fn fetch_local_report(config: &NodeConfig, network_id: NetworkId) -> ProbeResult {
    let report = fetch_report(&config.get_local_http_url(), network_id)?;
    match &config.pid_file {
        Some(pid_file) => check_local_process(report, pid_file),
        None => Ok(report),
    }
}

/// Refuses a `report` that does not come from the process that has locked `pid_file`.
pub(crate) fn check_local_process(report: NodeReport, pid_file: &Path) -> ProbeResult {
    let holder = find_lock_holder(pid_file).map(|pid| pid.as_raw_pid().unsigned_abs());
    if holder.is_some() && report.pid.is_none_or(|pid| Some(pid) == holder) {
        return Ok(report);
    }
    Err(format!(
        "the port of {} is served by a process that does not hold {}, such as a copy of the node",
        report.name,
        pid_file.display()
    ))
}

pub(crate) fn find_lock_holder(pid_file: &Path) -> Option<Pid> {
    read_lock_holder(pid_file).ok()?
}

/// Returns the process that has locked `pid_file`. It fails if one may have, and cannot be named.
pub(crate) fn read_lock_holder(pid_file: &Path) -> io::Result<Option<Pid>> {
    let file = match File::open(pid_file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let lock = fcntl_getlk(&file, &FlockType::WriteLock.into())?;
    lock.map(|lock| lock.pid.ok_or_else(|| io::Error::other("it runs in another pid namespace")))
        .transpose()
}
