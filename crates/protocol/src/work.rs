//! Counts the costly operations of each thread, from which the simulator derives CPU time. Without
//! the `testing` feature it counts nothing.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Signing,
    /// One call of the verifier, whatever its number of signatures.
    SignatureBatch,
    SignatureCheck,
    /// Those of the checks that are of a batch header, whose number does not follow that of records.
    HeaderSignatureCheck,
    /// Decoding or encoding one record of a block, and hashing it.
    RecordHashing,
    RecordAdmission,
}

pub const OPERATION_COUNT: usize = Operation::RecordAdmission as usize + 1;

#[cfg(feature = "testing")]
thread_local! {
    static COUNTS: std::cell::RefCell<[u64; OPERATION_COUNT]> = Default::default();
}

#[cfg_attr(not(feature = "testing"), expect(unused_variables))]
pub(crate) fn record_work(operation: Operation, count: usize) {
    #[cfg(feature = "testing")]
    COUNTS.with_borrow_mut(|counts| counts[operation as usize] += count as u64);
}

/// Returns this thread's counts since the last call, indexed by [`Operation`].
#[cfg(feature = "testing")]
pub fn take_work() -> [u64; OPERATION_COUNT] {
    COUNTS.take()
}
