//! The life cycle of a node process.
//!
//! Shutdown is the same as a crash: everything acknowledged is already durable, so a signal just
//! ends the process, and recovery is the only start-up path.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::{Builder, Handle};
use veract_client::{Client, ClientLimits};
use veract_config::{NodeConfig, get_node_registry_path, read_key_file, read_registry};
use veract_protocol::{Identity, NodeDescriptor, PublicKey, Registry};
use veract_state_machine::Role;
use veract_storage::DiskOrigin;
use veract_transport::bind_listener;

use crate::certificate_cache::track_certificates;
use crate::host::CertificateQuerier;
use crate::http::{create_monitoring_router, serve_http};
use crate::logging::{Logger, initialize_logging};
use crate::monitor::{Monitor, RoleSources};
use crate::object_collector::start_object_collector;
use crate::object_repair::start_object_repair;
use crate::pid_file::{lock_pid_file, retry_while_busy};
use crate::recovery::{restart_process, restore_process_name};
use crate::registry_cache::{
    self, apply_cached_registry, apply_node_registry, maintain_registry_cache,
};
use crate::resources::Resources;
use crate::restored_disk::remove_record_when_ready;
use crate::roles::apply_stored_registry;
use crate::stop_signals::{SignalThread, StopSignals};
use crate::{Host, HostOptions, NodeError};

/// A smaller network gains nothing from datagrams, and would notice a dead scheduler later.
const MIN_DATAGRAM_NODE_COUNT: usize = 100;

const REGISTRY_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A configured node that knows its identity and does not serve yet. A process has at most one.
pub struct Node {
    pub config: NodeConfig,
    pub identity: Identity,
    pub descriptor: NodeDescriptor,
    pub registry: Arc<Registry>,
    pub(crate) resources: Resources,
    initial_commands: Vec<veract_protocol::AdministratorCommand>,
    pub(crate) sources: RoleSources,
    pub(crate) disk_origin: DiskOrigin,
    pub(crate) certificate_querier: Option<Arc<CertificateQuerier>>,
    pub(crate) signal_thread: Option<SignalThread>,
    client_runtime: Handle,
    _logger: Logger,
}

impl Node {
    /// Reads the configuration at `path`, sets the process up, and finds the key in the registry.
    pub fn open(path: &Path) -> Result<Self, NodeError> {
        restore_process_name();
        let config = NodeConfig::read(path)?;
        let secret_key = read_key_file(&config.key_file)?;
        let registry = read_registry(&config.network_file)?;
        let initial_commands = veract_config::read_initial_commands(path)?;
        let logger = initialize_logging(&config.settings)?;
        config.pid_file.as_deref().map_or(Ok(()), lock_pid_file)?;
        let resources = Resources::acquire(&config.settings)?;
        let client_runtime = start_runtime("client-io", resources.thread_count)?;

        let public_key = secret_key.public_key();
        let registry = apply_cached_registry(registry, &config.data_directory, &public_key)?;
        let registry = apply_node_registry(registry, &config.key_file, &public_key)?;
        let registry = apply_stored_registry(registry, &config, &public_key)?;
        let registry = client_runtime.block_on(complete_registry(registry, public_key));
        let node = registry.find_node_by_key(&public_key);
        let node = node.ok_or(NodeError::Unregistered(public_key))?.clone();
        if !node.can_connect() {
            return Err(NodeError::Excluded { name: node.descriptor.name, status: node.status });
        }
        Ok(Self {
            config,
            identity: Identity::new(&registry, node.id, secret_key),
            descriptor: node.descriptor,
            registry,
            resources,
            initial_commands,
            sources: RoleSources::default(),
            disk_origin: DiskOrigin::Live,
            certificate_querier: None,
            signal_thread: None,
            client_runtime,
            _logger: logger,
        })
    }

    /// Serves `role` until SIGTERM, SIGINT or a halt. The caller must then exit the process.
    pub fn serve<R: Role>(self, role: R) -> Result<(), NodeError> {
        let options = HostOptions {
            identity: self.identity.clone(),
            registry: self.registry.clone(),
            thread_count: self.resources.thread_count,
            has_hop_loops: self.resources.has_hop_loops,
            limits: self.resources.transport_limits.clone(),
            client_runtime: self.client_runtime.clone(),
        };
        let store = self.sources.store.clone();
        let host = Host::new(role, options).map_err(NodeError::Runtime)?;
        host.set_accepts_offers(!self.disk_origin.has_data_loss_override());
        let _runtime_guard = self.client_runtime.enter();
        match self.certificate_querier.clone() {
            Some(certificate_querier) => host.serve_certificate_queries(certificate_querier),
            None => track_certificates(self.registry.clone(), &self.config.data_directory)?,
        }
        let monitor = Monitor::start(
            &host,
            create_client(&host, ClientLimits::default()),
            self.identity.node_id,
            self.sources.clone(),
        );
        let NodeConfig { listen_address, http_listen_address, .. } = self.config;
        let http_listener = bind_with_retry(http_listen_address, bind_listener)?;
        bind_with_retry(listen_address, |address| host.endpoint().listen(address))?;
        let send_datagrams = self
            .config
            .settings
            .send_datagrams
            .unwrap_or(self.registry.nodes().len() >= MIN_DATAGRAM_NODE_COUNT);
        bind_with_retry(listen_address, |address| {
            host.endpoint().listen_udp(address, send_datagrams)
        })?;
        host.start_lanes();
        if self.disk_origin != DiskOrigin::Live {
            let (host, data_directory) = (host.clone(), self.config.data_directory.clone());
            tokio::task::spawn_blocking(|| remove_record_when_ready(host, data_directory));
        }
        let cache_file = self.config.data_directory.join(registry_cache::FILE_NAME);
        let is_storage = self.descriptor.role == veract_protocol::NodeRole::Storage;
        tokio::spawn(maintain_registry_cache(
            host.subscribe_registry(),
            cache_file,
            is_storage,
            Arc::default(),
        ));
        tokio::spawn(maintain_registry_cache(
            host.subscribe_registry(),
            get_node_registry_path(&self.config.key_file),
            true,
            // Only a storage node depends on its own file.
            if is_storage { self.sources.registry_file_error.clone() } else { Arc::default() },
        ));
        if is_storage {
            let data_directory = self.config.data_directory.clone();
            tokio::spawn(crate::registry_offers::offer_registry(
                host.clone(),
                data_directory,
                self.registry.clone(),
            ));
        }
        tokio::spawn(crate::initial_commands::submit_initial_commands(
            self.initial_commands.clone(),
            host.subscribe_registry(),
        ));
        if let Some(store) = store {
            let (settings, status) = (&self.config.settings, self.sources.object_repair.clone());
            start_object_collector(store.clone(), host.subscribe_registry(), settings)?;
            let client = create_client(&host, ClientLimits::default());
            let (host, node_id) = (host.clone(), self.identity.node_id);
            let are_lanes_ready = move || host.take_snapshot().report.ready;
            start_object_repair(
                store,
                client,
                node_id,
                self.config.clone(),
                status,
                are_lanes_ready,
            )?;
        }
        let gateway = veract_gateway::create_router(
            create_client(&host, veract_gateway::CLIENT_LIMITS),
            monitor.assessor.clone(),
        );
        let router = create_monitoring_router(monitor).merge(gateway);
        tokio::spawn(serve_http(http_listener, router, self.resources.max_http_connections));
        let NodeDescriptor { name, role, .. } = &self.descriptor;
        tracing::info!(name, %role, %listen_address, %http_listen_address, "node started");
        let mut signals = StopSignals::register_handlers().map_err(NodeError::Runtime)?;
        let result = self.client_runtime.block_on(wait_for_stop(&host, &mut signals));
        match host.get_recovered_registry().filter(|_| result.is_err()) {
            Some(registry) => {
                signals.exit_on_signal().map_err(NodeError::Restart)?;
                let cache_file = self.config.data_directory.join(registry_cache::FILE_NAME);
                Err(restart_process(registry, &cache_file, self._logger, self.signal_thread))
            }
            None => result,
        }
    }
}

/// Returns `registry` if it has `key`, and otherwise the network's, however long that is down.
async fn complete_registry(registry: Registry, key: PublicKey) -> Arc<Registry> {
    if registry.find_node_by_key(&key).is_some() {
        return registry.into();
    }
    tracing::info!(%key, "the genesis file does not list this key; fetching the registry");
    let client = Client::new(registry);
    // One replica's registry proves that it has the key, but only a majority that none has it.
    let fetch_registry = async || match client.refresh_registry().await?.find_node_by_key(&key) {
        Some(_) => Ok(()),
        None => client.get_current_registry().await.map(drop),
    };
    while let Err(error) = fetch_registry().await {
        tracing::warn!(%key, %error, "cannot fetch the registry to look up this key");
        tokio::time::sleep(REGISTRY_RETRY_DELAY).await;
    }
    client.registry()
}

/// Returns a client that follows the registry of `host`.
fn create_client<R: Role>(host: &Host<R>, limits: ClientLimits) -> Client {
    let mut registries = host.subscribe_registry();
    let client = Client::with_limits(host.get_registry(), limits);
    let follower = client.clone();
    tokio::spawn(async move {
        while registries.changed().await.is_ok() {
            follower.adopt_registry(registries.borrow_and_update().clone());
        }
    });
    client
}

async fn wait_for_stop<R: Role>(
    host: &Host<R>,
    signals: &mut StopSignals,
) -> Result<(), NodeError> {
    let signal_name = tokio::select! {
        reason = host.wait_for_halt() => return Err(NodeError::Halted(reason)),
        signal_name = signals.wait_for_signal() => signal_name,
    };
    tracing::info!(signal = signal_name, "node stopping");
    host.halt(signal_name.to_owned());
    Ok(())
}

/// Starts a runtime that lasts until the process exits.
fn start_runtime(name: &str, thread_count: usize) -> Result<Handle, NodeError> {
    let mut builder = Builder::new_multi_thread();
    let runtime = builder.worker_threads(thread_count).thread_name(name).enable_all().build();
    Ok(Box::leak(Box::new(runtime.map_err(NodeError::Runtime)?)).handle().clone())
}

fn bind_with_retry<T>(
    address: SocketAddr,
    bind: impl Fn(SocketAddr) -> io::Result<T>,
) -> Result<T, NodeError> {
    retry_while_busy(|| bind(address)).map_err(|error| NodeError::Listen { address, error })
}
