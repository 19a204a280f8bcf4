//! The fuel of the cycle collector, and the memory that a process gets back.

use veract_protocol::{Action, ProcessLimits, Status};

use crate::support::{ControlledProcess, build_evaluator};

const BOOK: &str = "orders = new Map(); firstId = 0; nextId = 0;
    add(count) { while (count--) this.orders.set(this.nextId++, { limit: { price: 5 }, fills: [], fees: {} }) }
    replace(count) { while (count--) { this.orders.delete(this.firstId++); this.add(1) } }";

fn spawn_with_fuel(members: &str, fuel_per_message: u64) -> ControlledProcess {
    let limits = ProcessLimits { fuel_per_message, ..ProcessLimits::default() };
    ControlledProcess::spawn_with_limits(&build_evaluator("", members), limits)
}

fn spawn_with_memory(module: &[u8], memory_pages: u32) -> ControlledProcess {
    ControlledProcess::spawn_with_limits(
        module,
        ProcessLimits { memory_pages, ..ProcessLimits::default() },
    )
}

#[test]
fn collection_takes_a_small_share_of_any_fuel_limit() {
    for (fuel_limit, order_count, batch_size) in [(5_000_000, 4_000, 50), (40_000_000, 20_000, 200)]
    {
        let mut process = spawn_with_fuel(BOOK, fuel_limit);
        let mut fuel = Vec::new();
        for method in ["add", "replace", "add"] {
            for _ in 0..order_count / batch_size {
                fuel.push(process.send(&format!("this.{method}({batch_size})")).fuel_used);
            }
        }
        fuel.sort();
        assert!(fuel[fuel.len() - 1] - fuel[0] < fuel_limit / 3, "{fuel:?}");
    }
}

#[test]
fn large_array_or_large_garbage_behind_a_cycle_stops_no_later_message() {
    let mut process = spawn_with_fuel("groups = []; numbers = [];", 20_000_000);
    for _ in 0..100 {
        process.send("this.groups.push(Array.from({ length: 1000 }, () => ({ tags: [] })))");
        process.send("this.numbers.length += 5000; this.numbers.fill(0, -5000)");
    }
    // Freeing those 200,000 objects takes several times the fuel of a message.
    process.send("const cycle = { groups: this.groups }; cycle.self = cycle; this.groups = null");
    for _ in 0..100 {
        let outcome = process.send("for (let i = 0; i < 300; i++) { const a = {}; a.self = a }");
        assert!(outcome.fuel_used < 20_000_000 / 3, "{outcome:?}");
    }
}

#[test]
fn long_concatenations_behind_a_cycle_are_freed_in_steps() {
    let mut process = spawn_with_fuel("texts = [];", 10_000_000);
    for _ in 0..600 {
        process.send("let text = ''; for (let i = 0; i < 100; i++) text += `${i}`.padEnd(600); this.texts.push(text)");
    }
    process.send("const cycle = { texts: this.texts }; cycle.self = cycle; this.texts = []");
    for _ in 0..100 {
        process.send("Array.from({ length: 100 }, () => ({}))");
    }
}

#[test]
fn large_collections_behind_cycles_and_a_window_of_cycles_are_freed() {
    let module = build_evaluator("", "orders = new Map(); nextId = 0;");
    for (fuel_per_message, message_count, code) in [
        (100_000_000, 60, "const cycle = { table: new Array(60_000).fill(0) }; cycle.self = cycle"),
        (50_000_000, 300, "for (let i = 0; i < 200; i++) { const order = { id: this.nextId++, fills: [] };
            order.fills.push({ order }); this.orders.set(order.id, order); this.orders.delete(order.id - 1000) }"),
    ] {
        let limits = ProcessLimits { fuel_per_message, memory_pages: 128 };
        let mut process = ControlledProcess::spawn_with_limits(&module, limits);
        for _ in 0..message_count {
            process.send(code);
        }
    }
    // The second map fits only if the first is freed.
    let limits = ProcessLimits { fuel_per_message: 10_000_000, memory_pages: 80 };
    let mut process = ControlledProcess::spawn_with_limits(&module, limits);
    for _ in 0..4 {
        for _ in 0..60 {
            process.send("for (let i = 0; i < 250; i++) this.orders.set(this.nextId++, [])");
        }
        process.send(
            "const cycle = { orders: this.orders }; cycle.self = cycle; this.orders = new Map()",
        );
        for _ in 0..200 {
            process.send("Array.from({ length: 300 }, () => ({}))");
        }
    }
}

#[test]
fn process_without_live_data_does_not_run_out_of_memory() {
    let module = build_evaluator("", "head = { next: null }; tail = this.head;");
    for (first, repeated) in [
        (
            "",
            "this.tail = this.tail.next = { order: { i }, next: null }; this.head = this.head.next",
        ),
        (
            "Array.from({ length: 22_000 }, (_, id) => ({ id })).length",
            "const a = { i }; a.other = { a }",
        ),
        (
            "this.live = Array.from({ length: 15_000 }, (_, id) => ({ id }))",
            "const a = { i }; a.other = { a }",
        ),
        (
            "",
            "veract.schema.struct({ ['id' + context.slot + i]: veract.schema.list(veract.schema.u64) })",
        ),
    ] {
        let mut process = spawn_with_memory(&module, 64);
        process.send(first);
        for _ in 0..80 {
            process.send(&format!("for (let i = 0; i < 500; i++) {{ {repeated} }}"));
        }
    }
}

#[test]
fn process_with_a_full_memory_is_upgraded_to_its_own_source() {
    let module = build_evaluator("", "last = null; count = 0;");
    for (memory_pages, batch_size) in [(32, 50), (128, 200)] {
        let mut process = spawn_with_memory(&module, memory_pages);
        let code = format!(
            "for (let i = 0; i < {batch_size}; i++) this.last = {{ id: this.count++, previous: this.last }}"
        );
        let mut count = 0;
        while process.send_action(Action::Message, &code).status == Status::Success {
            count += batch_size;
        }
        assert!(count > 200 * memory_pages, "{count}");
        let check = format!("if (this.last.id + 1 !== {count}) throw this.last.id");
        for _ in 0..2 {
            process.upgrade(&module, &check).unwrap();
        }
    }
}

#[test]
fn upgrade_keeps_one_copy_of_a_shared_string() {
    let module = build_evaluator("", "orders = [];");
    for terms in ["flat", "literal", "rope", "rope + i"] {
        let mut process = spawn_with_memory(&module, 64);
        process.send(&format!(
            "const [flat, rope] = ['é'.repeat(9000), 'a'.repeat(9000) + '😀'.repeat(900)];
             const literal = Object.keys({{ [flat + 'a']: 1 }})[0];
             for (let i = 0; i < 2000; i++) this.orders.push({{ terms: {terms} }})"
        ));
        let summary = "veract.computeSha256(this.orders[0].terms + this.orders[1999].terms)";
        let expected = process.query(summary);
        process.upgrade(&module, "").unwrap();
        assert_eq!(process.query(summary), expected, "{terms}");
    }
}

#[test]
fn small_process_runs_in_the_least_memory() {
    let module = build_evaluator("", "count = 0;");
    let mut process = spawn_with_memory(&module, 16);
    process.send("this.count++");
    process.upgrade(&module, "").unwrap();
    assert_eq!(process.query("this.count"), "1");
}

#[test]
fn full_process_whose_limit_is_its_initial_memory_can_be_upgraded() {
    let module = build_evaluator("", "last = null; count = 0;");
    for memory_pages in [16, 17, 20] {
        let limits = ProcessLimits { memory_pages, ..ProcessLimits::default() };
        let mut process = ControlledProcess::spawn_with_limits(&module, limits);
        let code = "for (let i = 0; i < 8; i++) this.last = { previous: this.last }; this.count++";
        let messages = std::iter::repeat_with(|| process.send_action(Action::Message, code));
        let count = messages.take_while(|outcome| outcome.status == Status::Success).count();
        assert!(count > 50, "{count}");
        process.upgrade(&module, "this.last = null").unwrap();
        assert_eq!(process.query("this.count"), count.to_string());
    }
}
