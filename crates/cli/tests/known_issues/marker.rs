//! Tests of `expect_failure!` itself.

#[test]
fn violated_assertion_passes() {
    expect_failure!(assert!("text".starts_with('x')));
    expect_failure!(assert_eq!("text".len(), 5, "the length of {:?}", "text"));
}

#[test]
#[should_panic(expected = "remove `expect_failure!`")]
fn assertion_that_holds_fails() {
    expect_failure!(assert_eq!("text".len(), 4));
}

#[test]
#[should_panic(expected = "the operand is a number")]
fn panic_in_an_operand_fails() {
    expect_failure!(assert_eq!("text".parse::<u8>().expect("the operand is a number"), 4));
}
