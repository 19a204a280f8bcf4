//! Runs processes in tests: the real VM with in-memory delivery and a simulated clock.
//!
//! ```
//! # use veract_harness::{Harness, derive_public_key};
//! # let module_bytes = veract_examples::COUNTER.bytes;
//! let mut harness = Harness::new()?;
//! let module = harness.load_module(module_bytes)?;
//! let alice = derive_public_key("alice");
//! let counter = harness.spawn_process(alice, module, "")?.process;
//! harness.send_message(alice, counter, "hello")?;
//! harness.deliver_all()?;
//! assert_eq!(harness.query_process(counter, "")?.output, "1");
//! # Ok::<(), veract_harness::HarnessError>(())
//! ```
//!
//! [`Scenario`] drives the same harness from a TOML file, for `veract test`.

mod channels;
mod harness;
mod race;
mod scenario;

pub use harness::{Execution, Harness, HarnessError, derive_public_key};
pub use race::Race;
pub use scenario::{RunOptions, Scenario, ScenarioError, ScenarioReport, StepReport};
pub use veract_vm::{CallTrace, FailureTrace, Frame, FunctionFuel, Trace};
