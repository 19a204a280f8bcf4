//! The auditors of an inventory. They have no key and no entry in the registry, only a service each.

use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use serde::Serialize;
use veract_protocol::LaneShare;

use crate::inventory::parse_host;
use crate::{ConfigError, Inventory, NetworkDirectory, Result};

/// Further auditors of one host count down from it, away from the nodes' ports.
const FIRST_PORT: u16 = 7399;
const MAX_AUDITOR_COUNT: usize = 256;
const DEFAULT_DATA_DIRECTORY: &str = "/var/lib/veract";

#[derive(Clone, Debug, Serialize)]
pub struct PlannedAuditor {
    pub name: String,
    pub host: String,
    pub http_url: String,
    #[serde(skip)]
    share: LaneShare,
    #[serde(skip)]
    listen_address: SocketAddr,
    #[serde(skip)]
    state_directory: PathBuf,
}

impl Inventory {
    /// Divides the lanes among the hosts in `auditors`.
    pub fn plan_auditors(&self) -> Result<Vec<PlannedAuditor>> {
        if self.auditors.len() > MAX_AUDITOR_COUNT {
            let reason = format!(
                "auditor count is {}, above the limit of {MAX_AUDITOR_COUNT}",
                self.auditors.len()
            );
            return Err(ConfigError::InvalidLayout(reason));
        }
        let count = NonZeroU16::new(self.auditors.len() as u16).unwrap_or(NonZeroU16::MIN);
        let data_directory = self.data_directory.as_deref().filter(|path| path.is_absolute());
        let mut auditors = Vec::<PlannedAuditor>::new();
        for (index, host) in (0..).zip(&self.auditors) {
            let ((host, listen_ip), name) = (parse_host(host)?, format!("auditor-{index}"));
            let port =
                FIRST_PORT - auditors.iter().filter(|other| other.host == host).count() as u16;
            auditors.push(PlannedAuditor {
                http_url: format!("http://{host}:{port}"),
                share: LaneShare { index, count },
                listen_address: (listen_ip, port).into(),
                state_directory: data_directory
                    .unwrap_or(Path::new(DEFAULT_DATA_DIRECTORY))
                    .join(&name),
                name,
                host,
            });
        }
        Ok(auditors)
    }
}

impl NetworkDirectory {
    pub fn auditors_directory(&self) -> PathBuf {
        self.0.join("auditors")
    }

    /// Writes the environment file that `deploy/veract-auditor@.service` reads.
    pub(crate) fn create_auditor_file(&self, auditor: &PlannedAuditor) -> Result<()> {
        let PlannedAuditor { name, host, share, listen_address, state_directory, .. } = auditor;
        let text = format!(
            "# Veract auditor {name}, on {host}.\nSTATE_DIRECTORY_PATH={:?}\nPARTITION={share}\nLISTEN_ADDRESS=\"{listen_address}\"\n",
            state_directory.display().to_string()
        );
        let path = self.auditors_directory().join(format!("{name}.env"));
        let outcome = std::fs::create_dir_all(self.auditors_directory())
            .and_then(|()| std::fs::write(&path, text));
        outcome.map_err(ConfigError::from_io("write", &path))
    }
}
