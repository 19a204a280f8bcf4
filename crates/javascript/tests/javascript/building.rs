//! Imports, TypeScript, errors of a build, and the check of a module's source.

use std::fs;

use veract_javascript::{Error, Program, build_module, verify_source};

use crate::support::{build_text, get_sdk_directory, spawn_module};

fn query_module(module: &[u8]) -> String {
    let (harness, process) = spawn_module(module);
    String::from_utf8_lossy(&harness.query_process(process, "").unwrap().output).into_owned()
}

#[test]
fn erased_types_keep_the_meaning_and_the_positions() {
    let program = Program::read(&get_sdk_directory().join("tests/syntax.ts")).unwrap();
    let line =
        program.files["syntax.ts"].lines().position(|line| line.contains("new Error")).unwrap() + 1;
    let output = query_module(&build_module(&program).unwrap());
    assert_eq!(output, format!("1 2 3 4 5 6 7 8 9 get,size,other syntax.ts:{line}"));
}

#[test]
fn line_separator_in_a_comment_ends_a_statement_in_both_languages() {
    let text = "function read() { return /*\u{2028}*/ 5 }
        export default class { handleQuery(context) { context.writeOutput(`${read()}`) } }";
    for path in ["a.js", "a.ts"] {
        assert_eq!(query_module(&build_text(path, text).unwrap()), "undefined", "{path}");
    }
}

#[test]
fn erased_cast_or_mark_does_not_regroup_the_code_around_it() {
    let build = |body: &str| {
        let query = "handleQuery(context) { context.writeOutput(`${run()}`) }";
        build_text(
            "a.TS",
            &format!("function run() {{ {body} }} export default class {{ {query} }}"),
        )
    };
    for body in ["3 << 2 as number\n + 5", "2 ** 3 as number ** 2", "3 << 2 as any as number\n - 1"]
    {
        let error = build(&format!("return {body}")).map(drop).expect_err(body).to_string();
        assert!(error.contains("put the cast in parentheses"), "{error}");
    }
    for (body, expected) in [
        ("return 3 * 2 as number\n + 5", "11"),
        ("return (3 << 2 as number)\n + 5", "17"),
        ("const a = String as any\n\u{a0}\u{b}(1); return typeof a", "function"),
        (
            "class A { static?\n get?\n size() {} } return [Object.keys(new A()), typeof new A().size]",
            "static,get,function",
        ),
    ] {
        assert_eq!(query_module(&build(body).unwrap()), expected, "{body}");
    }
}

#[test]
fn module_is_the_same_in_every_directory_and_has_its_imports() {
    let build_in_new_directory = || {
        let directory = tempfile::tempdir().unwrap();
        for (path, text) in [
            (
                "shared/value.ts",
                "\u{feff}import '../source/main.js';\r\nexport const value: number = 7;\r\n",
            ),
            ("source/unused.js", "not JavaScript"),
            (
                "source/main.js",
                "import { value } from '../shared/./value.ts';
                 export default class { handleQuery(context) { context.writeOutput(`${value}`) } }",
            ),
        ] {
            let path = directory.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        build_module(&Program::read(&directory.path().join("source/main.js")).unwrap()).unwrap()
    };
    let module = build_in_new_directory();
    assert!(module == build_in_new_directory());
    assert_eq!(query_module(&module), "7");
    let program = verify_source(&module).unwrap();
    assert_eq!(Vec::from_iter(program.files.keys()), ["shared/value.ts", "source/main.js"]);
}

#[test]
fn source_that_is_not_the_code_is_refused() {
    let module = build_text("a.js", "export default class { text = 'honest' }").unwrap();
    let positions =
        Vec::from_iter((0..module.len()).filter(|&index| module[index..].starts_with(b"honest")));
    // The first is in the memory and the last in the source. Byte 100,000 is in the engine's code.
    for index in [positions[0], positions[positions.len() - 1], 100_000] {
        let mut changed = module.clone();
        changed[index] ^= 1;
        assert!(matches!(verify_source(&changed), Err(Error::Mismatch)), "byte {index}");
    }
    assert!(matches!(verify_source(b"\0asm\x01\0\0\0"), Err(Error::NoSource)));

    let mut program = Program::from_text("a.js", "export default class {}");
    program.files.insert("decoy.js".to_owned(), String::new());
    assert!(build_module(&program).unwrap_err().to_string().contains("is never imported"));
    for path in ["../a.js", "/a.js", "veract:main.js"] {
        assert!(matches!(
            build_text(path, "export default class {}"),
            Err(Error::InvalidSection(_))
        ));
    }
}

#[test]
fn program_with_many_functions_and_a_long_loop_builds() {
    let functions =
        String::from_iter((0..2_000).map(|index| format!("function f{index}() {{}}\n")));
    let main = "let sum = 0; for (let index = 0; index < 200_000; index++) sum += index;
        export default class { handleQuery(context) { context.writeOutput(`${sum}`) } }";
    assert_eq!(query_module(&build_text("a.js", &(functions + main)).unwrap()), "19999900000");
}

#[test]
fn nested_functions_share_the_text_of_their_file() {
    let (start, end) = ("() => ".repeat(8), "()".repeat(8));
    let comment = "a".repeat(1_500_000);
    let text = format!(
        "const read = {start}() => {{ /* {comment} */ }};
        export default class {{ handleQuery(context) {{
            context.writeOutput([read{end}, eval('() => 5')].map((item) => String(item).length).join()) }} }}"
    );
    assert_eq!(query_module(&build_text("a.js", &text).unwrap()), "1500016,7");
}

#[test]
fn failed_build_names_its_cause_and_position() {
    for (path, text, expected) in [
        ("a.js", "\nlet é = ;", "a.js:2:9: Unexpected token"),
        ("a.js", "import x from 'lodash'", "a.js:1:15: cannot import \"lodash\""),
        ("a.js", "import x from './b'", "must end with .js"),
        ("a.js", "import { x } from 'veract'", "Could not find export 'x'"),
        ("a.ts", "import { Context } from 'veract'", "import it with `import type`"),
        ("a.ts", "enum Side { Buy }", "a.ts:1:1: an enum is not supported"),
        ("a.ts", "class A { constructor(private x: number) {} }", "a parameter property"),
        ("a.js", "", "must have a class as its default export"),
        ("a.js", "export default class { constructor(context) {} }", "init(context, payload)"),
        ("a.js", "\nnull.x", "of null\n    at <anonymous> (a.js:2:"),
        ("a.js", "export default class { start = Date.now() }", "have no time: read it in init"),
        ("a.js", "await new Promise(() => {})", "a top-level await never finished"),
        ("a.js", &"(".repeat(100_000), "nested too deeply"),
        ("a.js", &" ".repeat(3 << 20), "the source is above the size limit"),
    ] {
        let error = build_text(path, text).map(drop).unwrap_err().to_string();
        assert!(error.contains(expected), "{text:.60}: {error}");
    }
}

#[test]
fn memory_that_exceeds_a_module_is_compressed_and_expanded_by_a_spawn_and_an_upgrade() {
    let functions = String::from_iter(
        (0..5_000).map(|index| format!("function f{index}() {{ return {index} }}\n")),
    );
    let module = crate::support::build_evaluator(&functions, "total = 0;");
    let mut process = crate::support::ControlledProcess::spawn(&module);
    process.send(
        "this.total = f4999(); this.list = Array.from({ length: 200000 }, (_, index) => [index])",
    );
    process.upgrade(&module, "this.total += f1()").unwrap();
    assert_eq!(
        process.query("[this.total, this.list.at(-1), f2500]"),
        "5000,199999,function f2500() { return 2500 }"
    );
}
