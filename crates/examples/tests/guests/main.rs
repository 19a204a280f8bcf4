//! The committed example modules, run on the real VM.

mod authorization;
mod chain;
mod market;
mod stress;
mod support;
