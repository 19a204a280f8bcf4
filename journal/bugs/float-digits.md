# An `f32` was signed with another last digit

**Found by** an independent model tester of the clients. `--data-json 200000.01` and `ModuleInterface.encode` signed 200000.02, and 100000010 became 100000008.

**Cause.** Both accepted an error below one unit of the last nonzero digit. A digit changes from half a unit on, and the zeros at the end of an integer widened the unit.

**Fix.** A number is accepted if the `f32` is exact, or rounds to the typed digits. An integer below 10^21, which JavaScript prints in full, must be exact. The command line also counts typed zeros at the end of a fraction, which a JavaScript number does not have.

**Tests.** Refused values in `crates/interface/tests/interface.rs` and in the interface vectors. The property test had required that the shortest form of every `f32` be accepted, and 100000010 is
such a form. It now requires the refusal of exactly those integers, and the same bytes as before for all others.

**Cost.** Round numbers that an `f32` cannot hold, such as 10^11, are refused.
