//! One expected failure for each known issue that needs the `veract` binary. The others
//! are in the `known_issues` modules of other crates' suites, and in `known-issues.test.ts` files.
//!
//! Only a marked assertion may be violated; see `expect_failure.rs`.

#[macro_use]
mod expect_failure;

mod marker;
