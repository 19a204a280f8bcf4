//! The marker of an expected failure. Other test suites include this file with `#[path]`.

/// Wraps the `assert!` or `assert_eq!` of the correct behaviour, which a known bug violates.
///
/// The test continues if the assertion is violated, and fails if it holds. No panic is caught, so a
/// failure in the set-up or in an operand fails the test. After a fix, remove the marker and keep
/// the assertion as the regression test.
macro_rules! expect_failure {
    (assert!($condition:expr $(, $($message:tt)*)?)) => {{
        let holds: bool = $condition;
        expect_failure!(@check holds, stringify!($condition));
        $(println!($($message)*);)?
    }};
    (assert_eq!($actual:expr, $expected:expr $(, $($message:tt)*)?)) => {
        match (&$actual, &$expected) {
            (actual, expected) => {
                expect_failure!(@check *actual == *expected, stringify!($actual == $expected));
                println!("actual: {actual:?}, expected: {expected:?}");
                $(println!($($message)*);)?
            }
        }
    };
    (@check $holds:expr, $text:expr) => {
        assert!(!$holds, "`{}` holds: remove `expect_failure!`, and the issue from docs/known-issues.md or the README", $text);
        println!("expected failure: `{}` is false", $text);
    };
}
