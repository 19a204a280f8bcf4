//! The committed example modules, run on the real VM.

mod authorization;
mod chain;
mod ledger;
mod market;
mod stress;
mod support;
