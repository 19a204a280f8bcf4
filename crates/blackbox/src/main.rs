//! The command line of the black-box fault test.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use veract_auditor::{AuditorOptions, Event, run_auditor};
use veract_blackbox::dishonest::{Behavior, run_dishonest_node};
use veract_blackbox::load::{Load, LoadOptions};
use veract_blackbox::local::alerts::list_all_faults;
use veract_blackbox::local::collusion::COLLUSION_UNIT_COUNT;
use veract_blackbox::local::{DISCARDED_SPECULATION_COUNTER, FaultInjector, FaultPlan};
use veract_blackbox::report::Report;
use veract_blackbox::run::{
    ExternalFaults, connect_client, evaluate_run, record_external_run, record_local_run,
};
use veract_cluster::Layout;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Records what clients send and receive under faults, and checks it against Veract's promises.
#[derive(Parser)]
#[command(after_help = "Prints a JSON report. Exit codes: 0 passed, 1 failed, 2 could not finish.")]
enum Command {
    /// Start a temporary standard cluster, and inject seeded faults into it
    Local(LocalArguments),
    /// Use an existing network, into which the caller injects faults
    External(ExternalArguments),
    /// Measure how soon `network status` and Prometheus report each fault, and clear again
    Alerts(AlertArguments),
    /// Run one node, like `veract node`
    Node(NodeArguments),
    /// Make members of one committee lie together, and measure how soon the auditor convicts them
    Collusion(CollusionArguments),
    /// The auditor of a cluster whose nodes run this program, with the arguments of `veract audit`
    #[command(hide = true)]
    Audit(AuditArguments),
}

#[derive(clap::Args)]
struct LocalArguments {
    #[command(flatten)]
    load: LoadOptions,
    /// Number of faults
    #[arg(long = "faults", default_value_t = FaultPlan::FULL_LENGTH)]
    fault_count: usize,
    /// Seconds per fault: half with the fault, and half without
    #[arg(long, default_value_t = 12, value_name = "SECONDS")]
    fault_interval: u32,
    /// Fail only lane leaders, so that blocks are lost after compute units have executed them
    #[arg(long)]
    leader_faults: bool,
    /// Also add lanes among the faults, and use them
    #[arg(long = "growth")]
    has_growth: bool,
    /// Also fill and hang the disks of leaders and validators, with three validators per lane. It needs `cc`
    #[arg(long = "disk-faults")]
    has_disk_faults: bool,
    /// Also run an auditor, which must accuse no honest unit. Its repairs can hide lost messages
    #[arg(long = "auditor")]
    has_auditor: bool,
    /// The `veract` binary for honest nodes [default: this program]
    #[arg(long, value_name = "FILE")]
    executable: Option<PathBuf>,
    /// Copy the logs of the nodes to this directory at the end
    #[arg(long, value_name = "DIRECTORY", value_parser = parse_local_path)]
    log_directory: Option<PathBuf>,
}

#[derive(clap::Args)]
struct ExternalArguments {
    /// The genesis file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Seconds of load. All faults must end within them
    #[arg(long, default_value_t = 180, value_name = "SECONDS")]
    duration: u32,
    /// Leave out the product's own audit, for example to run `veract audit` on another machine
    #[arg(long)]
    skip_audit: bool,
    #[command(flatten)]
    load: LoadOptions,
    #[command(flatten)]
    faults: ExternalFaults,
}

#[derive(clap::Args)]
struct AlertArguments {
    /// The `veract` binary
    #[arg(long, value_name = "FILE")]
    executable: PathBuf,
    /// Run only the faults whose names start with one of these [default: all]
    #[arg(long = "fault", value_name = "PREFIX")]
    prefixes: Vec<String>,
    #[command(flatten)]
    load: LoadOptions,
}

#[derive(clap::Args)]
struct CollusionArguments {
    #[arg(long)]
    behavior: Behavior,
    /// The members of the committee that lie
    #[arg(long = "colluders", default_value_t = 2, value_name = "N")]
    colluder_count: usize,
    /// Run no load, so that only one message shows the lie, and no client can convict
    #[arg(long)]
    idle: bool,
    /// The state of the process about which they lie, which a proof must hold
    #[arg(long, default_value_t = 0, value_name = "KIB")]
    state_kib: u32,
    #[command(flatten)]
    load: LoadOptions,
}

#[derive(clap::Args)]
struct AuditArguments {
    #[arg(long, required = true)]
    follow: bool,
    #[arg(long)]
    network: PathBuf,
    #[arg(long)]
    state_directory: PathBuf,
    #[arg(long)]
    pid_file: PathBuf,
    #[arg(long, required = true)]
    exit_on_stdin_close: bool,
}

#[derive(clap::Args)]
struct NodeArguments {
    /// The node's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Deviate from the protocol [default: an honest node]
    #[arg(long)]
    behavior: Option<Behavior>,
    /// Stay honest until this file exists
    #[arg(long, requires = "behavior", value_name = "FILE")]
    start_file: Option<PathBuf>,
    /// Exit when standard input closes, so that a temporary cluster ends with its parent
    #[arg(long, hide = true)]
    exit_on_stdin_close: bool,
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Local(arguments) => print_report(run_local(arguments)),
        Command::External(arguments) => print_report(run_external(arguments)),
        Command::Alerts(arguments) => measure_alerts(arguments),
        Command::Node(arguments) => run_node(arguments).map(|()| ExitCode::SUCCESS),
        Command::Collusion(arguments) => measure_collusion(arguments),
        Command::Audit(arguments) => run_audit(arguments),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn parse_local_path(text: &str) -> veract_config::Result<PathBuf> {
    veract_config::check_local_path(text.as_ref()).map(|()| text.into())
}

fn print_report(run: impl Future<Output = Result<Report>>) -> Result<ExitCode> {
    let report = tokio::runtime::Runtime::new()?.block_on(run)?;
    println!("{}", serde_json::to_string(&report)?);
    Ok(if report.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Prints one line for each fault, which gets a cluster of its own.
fn measure_alerts(
    AlertArguments { executable, prefixes, load }: AlertArguments,
) -> Result<ExitCode> {
    let (executable, own_executable) = (executable.canonicalize()?, std::env::current_exe()?);
    let (runtime, mut exit_code) = (tokio::runtime::Runtime::new()?, ExitCode::SUCCESS);
    for fault in list_all_faults() {
        if !prefixes.is_empty()
            && !prefixes.iter().any(|prefix| format!("{fault:?}").starts_with(prefix))
        {
            continue;
        }
        let mut injector = FaultInjector::start(
            &executable,
            &own_executable,
            &std::env::temp_dir(),
            &Layout::default(),
            load.seed,
        )?;
        injector.start_auditor()?;
        let client = runtime.block_on(connect_client(&injector.cluster.network_file()))?;
        let _load = runtime.block_on(Load::start(&client, load))?;
        let report = injector.measure_alerts(&executable, fault)?;
        println!("{}", serde_json::to_string(&report)?);
        if !report.passed {
            exit_code = ExitCode::FAILURE;
        }
    }
    Ok(exit_code)
}

fn measure_collusion(arguments: CollusionArguments) -> Result<ExitCode> {
    let CollusionArguments { behavior, colluder_count, idle, state_kib, load } = arguments;
    let (executable, runtime) = (std::env::current_exe()?, tokio::runtime::Runtime::new()?);
    let layout = Layout { compute_count: COLLUSION_UNIT_COUNT, ..Layout::default() };
    let mut injector =
        FaultInjector::start(&executable, &executable, &std::env::temp_dir(), &layout, load.seed)?;
    injector.start_auditor()?;
    let client = runtime.block_on(connect_client(&injector.cluster.network_file()))?;
    let _load = (!idle).then(|| runtime.block_on(Load::start(&client, load))).transpose()?;
    let _context = runtime.enter();
    let report = injector.run_collusion(&client, behavior, colluder_count, state_kib)?;
    println!("{}", serde_json::to_string(&report)?);
    Ok(if report.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_audit(
    AuditArguments { network, state_directory, pid_file, .. }: AuditArguments,
) -> Result<ExitCode> {
    exit_on_stdin_close();
    veract_node::lock_pid_file(&pid_file)?;
    let print_event = |event: Event| match event {
        Event::Status(_) => {}
        Event::Warning(text) => eprintln!("warning: {text}"),
        Event::Fraud { verdict, receipt, .. } => {
            eprintln!("convicts {:?}: {verdict:?} {receipt:?}", verdict.culprits)
        }
    };
    let Err(error) = run_auditor(&AuditorOptions::new(network, state_directory), &print_event);
    Err(error.into())
}

async fn run_local(arguments: LocalArguments) -> Result<Report> {
    let LocalArguments {
        load,
        fault_count,
        fault_interval,
        leader_faults,
        has_growth,
        has_disk_faults,
        has_auditor,
        executable,
        log_directory,
    } = arguments;
    let own_executable = std::env::current_exe()?;
    let executable = executable.as_ref().unwrap_or(&own_executable);
    let start_injector =
        if has_disk_faults { FaultInjector::start_with_disk_faults } else { FaultInjector::start };
    let (directory, layout) = (std::env::temp_dir(), Layout::default());
    let mut injector = tokio::task::block_in_place(|| {
        start_injector(executable, &own_executable, &directory, &layout, load.seed)
    })?;
    if has_auditor {
        injector.start_auditor()?;
    }
    let interval = Duration::from_secs(fault_interval.into());
    let plan = if leader_faults {
        FaultPlan::generate_leader_faults(fault_count, interval)
    } else {
        FaultPlan::generate(load.seed, fault_count, interval)
    };
    let plan = if has_growth { plan.with_growth(load.seed) } else { plan };
    let plan = if has_disk_faults { plan.with_disk_faults(load.seed) } else { plan };
    let client = connect_client(&injector.cluster.network_file()).await?;
    let history = record_local_run(&client, load, &mut injector, &plan).await;
    eprintln!("{} discarded speculations", injector.sum_counter(DISCARDED_SPECULATION_COUNTER));
    if let Some(directory) = log_directory {
        copy_node_logs(&injector, &directory)?;
    }
    let report = evaluate_run(&history?, Some(&client)).await?;
    Ok(Report { faults: injector.descriptions.clone(), ..report })
}

fn copy_node_logs(injector: &FaultInjector, directory: &Path) -> io::Result<()> {
    std::fs::create_dir_all(directory)?;
    let auditor_log = injector.cluster.get_auditor_state().log_file;
    if auditor_log.exists() {
        std::fs::copy(auditor_log, directory.join("auditor.log"))?;
    }
    injector.cluster.nodes().into_iter().try_for_each(|node| {
        std::fs::copy(node.log_file, directory.join(format!("{}.log", node.name))).map(drop)
    })
}

async fn run_external(arguments: ExternalArguments) -> Result<Report> {
    let client = connect_client(&arguments.network).await?;
    let duration = Duration::from_secs(arguments.duration.into());
    let history = record_external_run(&client, arguments.load, duration, &arguments.faults).await?;
    evaluate_run(&history, Some(&client).filter(|_| !arguments.skip_audit)).await
}

fn exit_on_stdin_close() {
    std::thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        std::process::exit(0);
    });
}

fn run_node(arguments: NodeArguments) -> Result<()> {
    if arguments.exit_on_stdin_close {
        exit_on_stdin_close();
    }
    match arguments.behavior {
        Some(behavior) => run_dishonest_node(&arguments.config, behavior, arguments.start_file),
        None => Ok(veract_node::run_node(&arguments.config, veract_node::SignalThread::start()?)?),
    }
}
