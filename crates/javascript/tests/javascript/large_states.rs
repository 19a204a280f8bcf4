use veract_harness::{Harness, derive_public_key};
use veract_protocol::{Action, Controller, Outcome, ProcessId, ProcessLimits, Spawn, Status};

use crate::support::build_file;

struct Evaluator {
    harness: Harness,
    process: ProcessId,
}

impl Evaluator {
    fn spawn(limits: ProcessLimits) -> Self {
        let (mut harness, key) = (Harness::with_tracing().unwrap(), derive_public_key("owner"));
        let module = harness.load_module(&build_file("tests/evaluate.js")).unwrap();
        let spawn =
            Spawn { limits, controller: Some(Controller::Key(key)), ..Spawn::new(module, key) };
        let process =
            harness.spawn_with_parameters(spawn, "this.items = new Map()").unwrap().process;
        Self { harness, process }
    }

    #[track_caller]
    fn run(&mut self, action: Action, code: &'static str) -> Outcome {
        let result =
            self.harness.send_action(derive_public_key("owner"), self.process, action, code);
        let outcome = result.unwrap().outcome;
        assert_eq!(outcome.status, Status::Success, "{outcome:?}");
        outcome
    }
}

#[test]
fn fuel_of_a_message_does_not_grow_with_the_heap_and_an_upgrade_is_linear() {
    // A collection of all 100,000 entries would take 90 million.
    let limits = ProcessLimits { fuel_per_message: 50_000_000, ..ProcessLimits::default() };
    let mut evaluator = Evaluator::spawn(limits);
    for _ in 0..100 {
        let code = "for (let i = 0; i < 1000; i++) this.items.set(this.count++, { balance: 5n, tags: [i] })";
        evaluator.run(Action::Message, code);
    }
    let module = evaluator.harness.get_process(evaluator.process).unwrap().module().unwrap();
    let fuel_used = evaluator.run(Action::Upgrade(module), "").fuel_used;
    assert!(fuel_used < 100_000 * 25_000, "{fuel_used}");
    let outcome =
        evaluator.run(Action::Message, "print(this.items.size, this.items.get(99_999).tags)");
    assert_eq!(outcome.output, "100000 999");
}

#[test]
fn garbage_cycles_are_freed_with_the_old_objects_that_they_hold() {
    let mut evaluator =
        Evaluator::spawn(ProcessLimits { memory_pages: 512, ..ProcessLimits::default() });
    for _ in 0..12 {
        // The buffer outlives a collection, and so becomes old. The loop creates 3 MB of cycles.
        let code = "const old = this.buffer; this.buffer = new ArrayBuffer(5e6);
            this.items.set(this.count++, { shared: this.replies });
            const cycle = { old }; cycle.self = cycle;
            for (let i = 0; i < 300; i++) { const a = { bytes: new ArrayBuffer(1e4), live: this.items }; a.self = a }";
        evaluator.run(Action::Message, code);
    }
    let code =
        "print([...this.items.values()].filter((item) => item.shared === this.replies).length)";
    assert_eq!(evaluator.run(Action::Message, code).output, "12");
}
