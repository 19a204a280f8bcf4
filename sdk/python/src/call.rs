//! Runs operations on Tokio's threads, and hands their values to a Python thread or event loop.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use veract_client::ErrorKind;

use crate::failure::{Failure, Result};
use crate::value::Value;

/// The longest time for which a wait delays a signal handler, such as that of Ctrl-C.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(50);
/// A client has one task for each lane and connection, and verifies large batches on other threads.
const MAX_THREAD_COUNT: usize = 8;

/// The runtime, and the id of the process that has its threads.
static RUNTIME: LazyLock<(std::io::Result<Runtime>, u32)> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let runtime = Builder::new_multi_thread()
        .worker_threads(core_count.min(MAX_THREAD_COUNT))
        .thread_name("veract")
        .enable_all()
        .build();
    (runtime, std::process::id())
});

fn get_runtime() -> Result<&'static Runtime> {
    let (runtime, process_id) = &*RUNTIME;
    if *process_id != std::process::id() {
        return Err(Failure::invalid_input(
            "this process was forked after its parent had connected, so it lacks the client's \
             threads; connect only after the fork, or use the start method \"spawn\" of multiprocessing",
        ));
    }
    runtime.as_ref().map_err(|error| {
        Failure::new(ErrorKind::Unavailable, format!("cannot start the client's threads: {error}"))
    })
}

/// Sends the values that precede the last one of a call.
#[derive(Clone)]
pub struct Emitter(mpsc::Sender<Result<Value>>);

impl Emitter {
    /// Waits until Python has taken the previous value, which is the backpressure of a feed.
    pub async fn emit_value(&self, value: Value) {
        // Without a receiver, the task is about to be aborted.
        _ = self.0.send(Ok(value)).await;
    }
}

/// A running operation. It yields one or more values and then `None`, or raises an exception.
#[pyclass(frozen, module = "veract._native")]
pub struct Call {
    values: Mutex<mpsc::Receiver<Result<Value>>>,
    task: AbortHandle,
}

impl Call {
    pub fn start<F>(build_operation: impl FnOnce(Emitter) -> F) -> Result<Self>
    where
        F: Future<Output = Result<Value>> + Send + 'static,
    {
        let (sender, values) = mpsc::channel(1);
        let operation = Box::pin(build_operation(Emitter(sender.clone())));
        let task = get_runtime()?.spawn(async move {
            let outcome = AssertUnwindSafe(operation).catch_unwind().await.unwrap_or_else(|_| {
                Err(Failure::new(ErrorKind::Unavailable, "the client panicked; see standard error"))
            });
            _ = sender.send(outcome).await;
        });
        Ok(Self { values: Mutex::new(values), task: task.abort_handle() })
    }

    fn lock_values(&self) -> PyResult<parking_lot::MutexGuard<'_, mpsc::Receiver<Result<Value>>>> {
        (self.values.try_lock()).ok_or_else(|| PyRuntimeError::new_err("another thread is reading"))
    }
}

fn convert_value(py: Python<'_>, value: Option<Result<Value>>) -> PyResult<Bound<'_, PyAny>> {
    value.transpose()?.unwrap_or(Value::None).into_python(py)
}

#[pymethods]
impl Call {
    /// Returns the next value. Other threads run meanwhile, and a signal handler can interrupt it.
    fn wait<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let (runtime, mut values) = (get_runtime()?, self.lock_values()?);
        let values = &mut *values;
        loop {
            let receive_value =
                async { tokio::time::timeout(SIGNAL_INTERVAL, values.recv()).await };
            match py.detach(|| runtime.block_on(receive_value)) {
                Ok(value) => return convert_value(py, value),
                Err(_) => py.check_signals()?,
            }
        }
    }

    /// Returns the next value, or `Ellipsis`. In that case `notifier` gets `token` once there is one.
    fn poll<'py>(
        &self,
        py: Python<'py>,
        notifier: &Notifier,
        token: u64,
    ) -> PyResult<Bound<'py, PyAny>> {
        get_runtime()?;
        let waker = Waker::from(Arc::new(TokenWaker(notifier.0.clone(), token)));
        let poll = self.lock_values()?.poll_recv(&mut Context::from_waker(&waker));
        match poll {
            Poll::Ready(value) => convert_value(py, value),
            Poll::Pending => Ok(py.Ellipsis().into_bound(py)),
        }
    }

    fn has_value(&self) -> PyResult<bool> {
        Ok(!self.lock_values()?.is_empty())
    }

    fn cancel(&self) {
        // A forked process must not wake the runtime, whose locks it may have inherited.
        if get_runtime().is_ok() {
            self.task.abort();
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.cancel();
    }
}

struct TokenQueue {
    tokens: Mutex<Vec<u64>>,
    /// It holds one byte exactly while `tokens` is not empty.
    reader: UnixStream,
    writer: UnixStream,
}

struct TokenWaker(Arc<TokenQueue>, u64);

impl Wake for TokenWaker {
    fn wake(self: Arc<Self>) {
        let mut tokens = self.0.tokens.lock();
        if tokens.is_empty() {
            (&self.0.writer).write_all(&[0]).expect("the socket is open and empty");
        }
        tokens.push(self.1);
    }
}

/// A file descriptor for an event loop, which is readable while some of its calls have values.
#[pyclass(frozen, module = "veract._native")]
pub struct Notifier(Arc<TokenQueue>);

#[pymethods]
impl Notifier {
    #[new]
    fn new() -> PyResult<Self> {
        let (reader, writer) = UnixStream::pair()?;
        Ok(Self(Arc::new(TokenQueue { tokens: Mutex::default(), reader, writer })))
    }

    fn fileno(&self) -> RawFd {
        self.0.reader.as_raw_fd()
    }

    fn take_tokens(&self) -> PyResult<Vec<u64>> {
        let mut tokens = self.0.tokens.lock();
        if !tokens.is_empty() {
            (&self.0.reader).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut tokens))
    }
}
