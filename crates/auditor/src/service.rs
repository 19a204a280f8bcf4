//! The auditor's outer loop: it connects again, and opens or discards its store, as failures require.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fs::{File, TryLockError};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use veract_client::{Client, ProofReceipt};
use veract_config::{ConfigError, read_registry};
use veract_protocol::{LaneShare, NodeId, ProcessId, RESTORE_REMEDY, Registry};
use veract_verifier::{FollowError, Follower, FollowerOptions, FraudVerdict, StoreError, Vm};

use crate::disk_store::DiskStore;
use crate::session::POLL_INTERVAL;
use crate::status::{REPORT_INTERVAL, SharedStatus, Status};

const DEFAULT_MEMORY_BUDGET: usize = 2 << 30;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A killed predecessor holds the lock and the port until it has exited.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(3);
/// An equal warning is repeated only after this long.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

pub struct AuditorOptions {
    pub network_file: PathBuf,
    pub state_directory: PathBuf,
    pub proof_directory: PathBuf,
    pub follower: FollowerOptions,
    /// Where it serves `/status` and `/metrics`.
    pub listen_address: Option<SocketAddr>,
}

impl AuditorOptions {
    /// Returns the options of an auditor of all lanes that serves no HTTP.
    pub fn new(network_file: PathBuf, state_directory: PathBuf) -> Self {
        let follower =
            FollowerOptions { share: LaneShare::ALL, memory_budget: DEFAULT_MEMORY_BUDGET };
        let proof_directory = state_directory.join("proofs");
        Self { network_file, state_directory, proof_directory, follower, listen_address: None }
    }
}

pub enum Event<'a> {
    /// Once a second.
    Status(&'a Status),
    Warning(&'a str),
    /// `receipt` is `None` if the network has not accepted the proof.
    Fraud {
        registry: &'a Registry,
        verdict: &'a FraudVerdict,
        path: Option<&'a Path>,
        receipt: Option<ProofReceipt>,
    },
}

/// Why an auditor cannot start. Nothing ends one that has started.
#[derive(Debug, thiserror::Error)]
pub enum AuditorError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("cannot use the state directory {path}: {1}", path = .0.display())]
    Directory(PathBuf, String),
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error("cannot start the auditor: {0}")]
    Host(String),
}

pub(crate) struct Service<'a> {
    pub options: &'a AuditorOptions,
    pub on_event: &'a (dyn Fn(Event) + Sync),
    pub runtime: &'a Runtime,
    pub shared: Arc<SharedStatus>,
    /// Held during a pass of repair requests.
    pub repair_lock: Arc<tokio::sync::Mutex<()>>,
    /// The committees of the sources whose messages the last probe has found missing.
    pub reported_committees: Mutex<BTreeSet<Vec<NodeId>>>,
    /// The file of the first proof that the network has refused, by process and culprits.
    pub refused_proofs: Mutex<BTreeMap<(ProcessId, Vec<NodeId>), PathBuf>>,
    last_warning: Mutex<Option<(String, Instant)>>,
}

/// Audits the network until the process ends. It blocks, and calls `on_event` from any thread.
pub fn run_auditor(
    options: &AuditorOptions,
    on_event: &(dyn Fn(Event) + Sync),
) -> Result<Infallible, AuditorError> {
    let registry = read_registry(&options.network_file)?;
    let directory = &options.state_directory;
    let _lock = lock_directory(directory)
        .map_err(|error| AuditorError::Directory(directory.clone(), error.to_string()))?;
    let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build();
    let runtime = runtime.map_err(|error| AuditorError::Host(error.to_string()))?;
    let _context = runtime.enter();
    let vm =
        Vm::new(registry.parameters()).map_err(|error| AuditorError::Host(error.to_string()))?;
    let (shared, repair_lock, reported_committees, refused_proofs, last_warning) =
        Default::default();
    let service = Service {
        options,
        on_event,
        runtime: &runtime,
        shared,
        repair_lock,
        reported_committees,
        refused_proofs,
        last_warning,
    };
    if let Some(address) = options.listen_address {
        let listener = runtime.block_on(tokio::net::TcpListener::bind(address));
        let listener = listener.map_err(|error| AuditorError::Listen(address, error))?;
        runtime.spawn(axum::serve(listener, service.shared.clone().create_router()).into_future());
    }
    runtime.spawn(service.shared.clone().send_reports(options.follower.share));
    thread::scope(|scope| {
        let ((_stop_sender, stop_receiver), service) = (mpsc::channel::<()>(), &service);
        scope.spawn(move || {
            while stop_receiver.recv_timeout(REPORT_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                on_event(Event::Status(&service.shared.get_status()));
            }
        });
        service.run_followers(&registry, &vm.with_tiered_compilation())
    })
}

fn lock_directory(directory: &Path) -> io::Result<File> {
    std::fs::create_dir_all(directory)?;
    let (file, start_time) = (File::open(directory)?, Instant::now());
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) if start_time.elapsed() < RELEASE_TIMEOUT => {
                thread::sleep(POLL_INTERVAL)
            }
            Err(TryLockError::WouldBlock) => {
                return Err(io::Error::other("another auditor uses it"));
            }
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
}

impl Service<'_> {
    fn run_followers(&self, registry: &Registry, vm: &Vm) -> Result<Infallible, AuditorError> {
        let directory = &self.options.state_directory;
        let store_directory = directory.join("audit-store");
        loop {
            let Err(error) = self.run_follower(&store_directory, registry, vm);
            match error {
                FollowError::ForeignStore { .. } => {
                    return Err(AuditorError::Directory(directory.clone(), error.to_string()));
                }
                FollowError::Store(StoreError::Damaged(_)) | FollowError::HistoryLost(_) => {
                    self.warn(format_args!("{error}; starting again from the first block"));
                    self.shared.status.lock().progress = Default::default();
                    if let Err(error) = DiskStore::delete(&store_directory) {
                        self.warn(format_args!(
                            "cannot delete {}: {error}",
                            store_directory.display()
                        ));
                    }
                }
                error => self.warn(format_args!("{error}; retrying")),
            }
            thread::sleep(RETRY_DELAY);
        }
    }

    /// Returns once the store must be opened again. The follower outlasts failures of the network.
    fn run_follower(
        &self,
        store_directory: &Path,
        registry: &Registry,
        vm: &Vm,
    ) -> Result<Infallible, FollowError> {
        let store = Arc::new(DiskStore::open(store_directory)?);
        let mut follower = Follower::open(store, registry, self.options.follower)?;
        self.update_status(&mut follower);
        loop {
            let cause = match self.runtime.block_on(self.connect_client(registry)) {
                Ok(client) => {
                    *self.shared.client.lock() = Some(client.clone());
                    match self.run_session(&client, vm, &mut follower) {
                        Err(FollowError::Network(error)) => error.to_string(),
                        Err(error) => return Err(error),
                    }
                }
                Err(cause) => cause,
            };
            self.warn(format_args!("{cause}; retrying"));
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Reads the network's files again, since an administrator may have changed the addresses.
    async fn connect_client(&self, initial: &Registry) -> Result<Client, String> {
        let connect = async |registry: Registry| {
            let client = Client::new(registry.clone()).with_timeout(REQUEST_TIMEOUT);
            client.adopt_later_history(&registry).await.map_err(|error| error.to_string())?;
            client.load_network_state(None).await.map_err(|error| error.to_string())?;
            Ok::<_, String>(client)
        };
        let current = read_registry(&self.options.network_file).ok();
        let current = current.filter(|registry| registry.network_id() == initial.network_id());
        match connect(current.unwrap_or_else(|| initial.clone())).await {
            // Nobody may be there to remove the registry file that a restore has outdated.
            Err(cause) if cause.contains(RESTORE_REMEDY) => {
                connect(
                    Registry::new(initial.genesis().clone()).map_err(|error| error.to_string())?,
                )
                .await
            }
            outcome => outcome,
        }
    }

    pub fn warn(&self, text: impl std::fmt::Display) {
        let (text, mut last) = (text.to_string(), self.last_warning.lock());
        if last
            .as_ref()
            .is_none_or(|(other, time)| *other != text || time.elapsed() >= WARNING_INTERVAL)
        {
            (self.on_event)(Event::Warning(&text));
            *last = Some((text, Instant::now()));
        }
    }
}
