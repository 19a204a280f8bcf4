//! Times `veract verify` in a new process, which shares no cache or connection with the benchmark.

use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use serde::Deserialize;
use veract_protocol::{Hash, ProcessId, Slot};
use veract_verifier::Level;

use crate::{BenchError, Result};

const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Deserialize)]
pub struct Verdict {
    pub valid: bool,
    pub state_root: Hash,
}

pub struct Verification {
    pub verdict: Verdict,
    pub elapsed: Duration,
    /// `None` on systems without `/proc`.
    pub peak_memory_bytes: Option<u64>,
}

pub fn run_verify_command(
    executable: &Path,
    network_file: &Path,
    process: ProcessId,
    slot: Slot,
    level: Level,
) -> Result<Verification> {
    let start_instant = Instant::now();
    let child = Command::new(executable)
        .args([
            "verify",
            &process.to_string(),
            "--slot",
            &slot.to_string(),
            "--level",
            &level.to_string(),
        ])
        .args(["--json", "--network"])
        .arg(network_file)
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
        .map_err(BenchError::from_io("start `veract verify`"))?;
    let pid = child.id();
    let waiter = thread::spawn(move || (child.wait_with_output(), start_instant.elapsed()));
    let mut peak_memory_bytes = None;
    while !waiter.is_finished() {
        thread::sleep(MEMORY_POLL_INTERVAL);
        peak_memory_bytes = read_peak_memory(pid).or(peak_memory_bytes);
    }
    let (output, elapsed) = waiter.join().expect("waiting for a child process does not panic");
    let output = output.map_err(BenchError::from_io("wait for `veract verify`"))?;
    let verdict = serde_json::from_slice(&output.stdout).map_err(|_| {
        let text = String::from_utf8_lossy(&output.stdout);
        BenchError::Unavailable(format!(
            "`veract verify` of slot {slot} failed with {}: {text}",
            output.status
        ))
    })?;
    Ok(Verification { verdict, elapsed, peak_memory_bytes })
}

fn read_peak_memory(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kibibytes = status.split_once("VmHWM:")?.1.split_whitespace().next()?;
    Some(kibibytes.parse::<u64>().ok()? << 10)
}
