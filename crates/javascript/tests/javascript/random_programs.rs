//! Runs random programs with and without upgrades, and compares their answers.

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use veract_javascript::{Program, build_module, build_version_1_module};

use crate::support::ControlledProcess;

/// One way to hold a total. `%A` and `%B` are top-level names, `%f` is a member's, and `n` the amount.
#[derive(Clone, Copy, Default)]
struct Holder {
    declarations: &'static str,
    /// Wraps the base class `%base`.
    heritage: &'static str,
    members: &'static str,
    add: &'static str,
    read: &'static str,
    /// Whether an upgrade to the same source must succeed after `add`.
    is_kept: bool,
}

const KEPT: Holder =
    Holder { declarations: "", heritage: "", members: "", add: "", read: "", is_kept: true };
const REFUSED: Holder = Holder { is_kept: false, ..KEPT };
const SUM_ENTRIES: &str = "this.%f.reduce((sum, entry) => sum + entry.getValue(), 0)";

#[rustfmt::skip]
const HOLDERS: &[Holder] = &[
    Holder { members: "%f = 0;", add: "this.%f += n", read: "this.%f", ..KEPT },
    Holder { members: "#%f = [];", add: "this.#%f.push(n)", read: "this.#%f.join()", ..KEPT },
    Holder { declarations: "class %A extends Map {}", members: "%f = new %A();",
        add: "this.%f.set(this.%f.size, n)", read: "[this.%f instanceof %A, ...this.%f]", ..KEPT },
    Holder { declarations: "class %A extends Array {}", members: "%f = new %A();",
        add: "this.%f.push(n)", read: "[this.%f instanceof %A, ...this.%f]", ..KEPT },
    Holder {
        declarations: "var %A = class { constructor(n) { this.n = n } getValue() { return this.n } };
            var %B = class { constructor(n) { this.n = n } getValue() { return -this.n } };",
        members: "%f = [];", add: "this.%f.push(n % 2 ? new %A(n) : new %B(n))", read: SUM_ENTRIES, ..KEPT },
    Holder {
        declarations: "var %A = class { getValue() { return 1 } }; var %B = class extends %A {};",
        members: "%f = [];", add: "this.%f.push(n % 2 ? new %A() : new %B())",
        read: "this.%f.map((entry) => entry instanceof %B)", ..KEPT },
    Holder { declarations: "var %A = {}, %B = {};", members: "%f = [];",
        add: "this.%f.push(n % 2 ? %A : %B)", read: "this.%f.map((side) => side === %A)", ..KEPT },
    Holder { declarations: "const %A = (Base) => class extends Base { static %f = {} };",
        heritage: "%A(%base)", members: "%f = [];", add: "this.%f.push(this.constructor.%f)",
        read: "this.%f.map((item) => item === this.constructor.%f)", ..KEPT },
    Holder { declarations: "const %A = (Base) => class extends Base { %f = 0; add_%f(n) { this.%f += n } };",
        heritage: "%A(%base)", add: "this.add_%f(n)", read: "this.%f", ..KEPT },
    Holder { declarations: "Math.%f = {};", members: "%f = [];", add: "this.%f.push(Math.%f)",
        read: "this.%f.map((item) => item === Math.%f)", ..KEPT },
    Holder { declarations: "let %A = 0;", add: "%A += n", read: "%A", ..REFUSED },
    Holder { declarations: "const %A = (Base) => class extends Base { static %f = [] };",
        heritage: "%A(%base)", add: "this.constructor.%f.push(n)", read: "this.constructor.%f.join()", ..REFUSED },
    Holder { declarations: "function %A(Base) { let total = 0; return class extends Base { %f(n) { return total += n } } }",
        heritage: "%A(%base)", add: "this.%f(n)", read: "this.%f(0)", ..REFUSED },
    Holder { declarations: "const %A = ((total) => new (class { add(n) { return total += n } })())(0);",
        add: "%A.add(n)", read: "%A.add(0)", ..REFUSED },
    Holder { declarations: "const %A = Object.create({ list: [] });", add: "%A.list.push(n)", read: "%A.list.join()", ..REFUSED },
    Holder { declarations: "const %A = { __proto__: { list: [] }, get() { return super.list } }.get;",
        add: "%A().push(n)", read: "%A().join()", ..REFUSED },
    Holder { declarations: "const %A = ((total) => (function* () { for (;;) total += yield total })())(0); %A.next(); %A.next(0);",
        add: "%A.next(n)", read: "%A.next(0).value", ..REFUSED },
    Holder { declarations: "const %A = new Proxy({ total: 0 }, {});", add: "%A.total += n", read: "%A.total", ..REFUSED },
    Holder { declarations: "const %A = Symbol(), %B = Symbol();", members: "static [%A] = 0; static [%B] = 0;",
        add: "this.constructor[%A] += n", read: "this.constructor[%A]", ..REFUSED },
    Holder { add: "import.meta.%f = (import.meta.%f ?? 0) + n", read: "import.meta.%f", ..REFUSED },
];

/// The innermost base class. At most one exists in a program.
#[rustfmt::skip]
const BASES: &[Holder] = &[
    Holder { heritage: "Object", add: "this.%f = n", read: "this.%f", ..KEPT },
    Holder { heritage: "Object", add: "this.%f = n", read: "this.%f", ..KEPT },
    Holder { heritage: "Map", add: "this.set(n, this.size)", read: "[...this]", ..KEPT },
    Holder { heritage: "Set", add: "this.add(n)", read: "[...this]", ..KEPT },
    Holder { heritage: "Array", add: "this.push(n)", read: "[...this]", ..KEPT },
    Holder { declarations: "class %A { constructor() { return new Proxy(this, {}) } }", heritage: "%A",
        add: "this.%f = n", read: "this.%f", ..KEPT },
    Holder { heritage: "Object", members: "constructor() { super(); return new Proxy(this, { get: (target, name) => typeof target[name] === 'function' ? target[name].bind(target) : target[name] }) }",
        add: "this.%f = n", read: "this.%f", ..KEPT },
];

/// How a bundler names the top-level declarations.
#[derive(Clone, Copy, Debug)]
enum Naming {
    Written,
    Numbered,
    Minified,
}

fn generate_names(naming: Naming, count: usize, random: &mut StdRng) -> Vec<String> {
    let mut names = Vec::from_iter((0..count as u8).map(|index| match (naming, index) {
        (Naming::Written, _) => format!("Name{}", char::from(b'A' + index)),
        (Naming::Numbered, 0) => "Entry".to_owned(),
        (Naming::Numbered, _) => format!("Entry{}", index + 1),
        (Naming::Minified, _) => char::from(b'A' + index).to_string(),
    }));
    if !matches!(naming, Naming::Written) {
        names.shuffle(random);
    }
    names
}

fn format_program(holders: &[Holder], naming: Naming, random: &mut StdRng) -> Program {
    let count_names = |holder: &Holder| ["%A", "%B"].map(|name| holder.declarations.contains(name));
    let name_count = holders.iter().flat_map(count_names).filter(|is_used| *is_used).count();
    let mut names = generate_names(naming, name_count, random).into_iter();
    let [mut declarations, mut base, mut members, mut additions, mut reads] =
        [""; 5].map(String::from);
    for (index, holder) in holders.iter().enumerate() {
        let [first, second] =
            count_names(holder).map(|is_used| is_used.then(|| names.next()).flatten());
        let fill = |text: &str| {
            text.replace("%A", first.as_deref().unwrap_or_default())
                .replace("%B", second.as_deref().unwrap_or_default())
                .replace("%f", &format!("field{index}"))
        };
        declarations += &(fill(holder.declarations) + "\n");
        members += &fill(holder.members);
        if !holder.heritage.is_empty() {
            base = fill(holder.heritage).replace("%base", &base);
        }
        additions += &format!("(n) => {},", fill(holder.add));
        reads += &format!("String({}),", fill(holder.read));
    }
    let text = format!(
        "import {{ decodeJson }} from 'veract';\n{declarations}
        export default class extends {base} {{ {members}
            handleMessage(context, payload) {{ const [index, n] = decodeJson(payload); [{additions}][index](n) }}
            handleQuery(context) {{ context.writeOutput([{reads}].join(' | ')) }}
        }}"
    );
    Program::from_text("bundle.js", &text)
}

/// Returns the number of upgrades that succeeded after a change, and of those that were refused.
fn run_seed(process: &mut ControlledProcess, seed: u64) -> [usize; 2] {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut holders =
        vec![BASES[seed as usize % BASES.len()], HOLDERS[seed as usize % HOLDERS.len()]];
    holders.extend(HOLDERS.sample(random, 2));
    let naming = *[Naming::Written, Naming::Numbered, Naming::Minified].choose(random).unwrap();
    let [first, second] = [(); 2].map(|()| format_program(&holders, naming, random));
    let mut modules = vec![build_module(&first).unwrap()];
    modules.extend((second != first).then(|| build_module(&second).unwrap()));
    // Most holders refuse an upgrade once they have changed, so the others come first.
    let mut indexes = Vec::from_iter((0..holders.len()).flat_map(|index| [index; 2]));
    indexes.shuffle(random);
    indexes.sort_by_key(|&index| !holders[index].is_kept);
    let messages = Vec::from_iter(
        indexes.iter().map(|index| format!("[{index}, {}]", random.random_range(1..99))),
    );

    process.respawn(&modules[0]);
    let expected =
        Vec::from_iter(messages.iter().map(|message| (process.send(message), process.query("")).1));
    let mut counts = [0; 2];
    for is_from_version_1 in [false, true] {
        let mut current = match is_from_version_1 {
            true => build_version_1_module(&first).unwrap(),
            false => modules[0].clone(),
        };
        process.respawn(&current);
        let first_upgrade_step = if is_from_version_1 { messages.len() - 2 } else { 0 };
        for (step, message) in messages.iter().enumerate() {
            process.send(message);
            let next = modules.choose(random).unwrap();
            let context = format!(
                "seed {seed}, step {step}, version 1: {is_from_version_1}\n{}",
                first.files["bundle.js"]
            );
            if step >= first_upgrade_step {
                let result = process.upgrade(next, "");
                let must_succeed = *next == current && holders[indexes[step]].is_kept;
                assert!(result.is_ok() || !must_succeed, "{result:?}, {context}");
                counts[usize::from(result.is_err())] += 1;
                if result.is_ok() {
                    current.clone_from(next);
                }
            }
            assert_eq!(process.query(""), expected[step], "{context}");
        }
    }
    counts
}

fn run_seeds(seeds: std::ops::Range<u64>) {
    let module = build_module(&Program::from_text("a.js", "export default class {}")).unwrap();
    let mut process = ControlledProcess::spawn(&module);
    let counts = Vec::from_iter(seeds.map(|seed| run_seed(&mut process, seed)));
    let [success_count, refusal_count] =
        [0, 1].map(|index| counts.iter().map(|pair| pair[index]).sum::<usize>());
    assert!(success_count > 2 * counts.len() && refusal_count > 0, "{counts:?}");
}

#[test]
fn upgrades_of_random_programs_keep_their_answers_or_fail() {
    std::thread::scope(|scope| {
        for first_seed in [0, 7, 14] {
            scope.spawn(move || run_seeds(first_seed..first_seed + 7));
        }
    });
}

#[test]
#[ignore = "takes minutes"]
fn upgrades_of_many_random_programs_keep_their_answers_or_fail() {
    std::thread::scope(|scope| {
        for first_seed in [100, 200, 300, 400] {
            scope.spawn(move || run_seeds(first_seed..first_seed + 100));
        }
    });
}
