//! Text forms of a guest's log lines, backtraces and fuel by function.

use veract_harness::{CallTrace, FunctionFuel};

use crate::output::{escape_text, format_table};

/// JSON has all of them.
const MAX_LISTED_FUNCTION_COUNT: usize = 20;

/// Returns a paragraph for each call, or nothing.
pub fn format_calls(calls: &[CallTrace], is_truncated: bool) -> Vec<String> {
    let notice = is_truncated.then(|| "further log lines or calls are omitted".to_owned());
    calls.iter().map(format_call).chain(notice).collect()
}

fn format_call(call: &CallTrace) -> String {
    let mut lines = vec![format!("{} of {} at slot {}", call.handler, call.process, call.slot)];
    lines.extend(call.log_lines.iter().map(|line| format!("  log     {}", escape_text(line))));
    if let Some(failure) = &call.failure {
        let cause: Vec<_> = failure.cause.lines().map(escape_text).collect();
        lines.push(format!("  failed  {}", cause.join("\n        | ")));
        lines.extend(failure.hint.map(|hint| format!("  hint    {hint}")));
        lines.extend(failure.backtrace.iter().map(|frame| {
            let function = escape_text(&frame.function);
            match frame.repeat_count {
                1 => format!("    in {function}"),
                count => format!("    in {function} ({count} frames)"),
            }
        }));
    }
    lines.join("\n")
}

/// Returns a table of the most expensive functions, if any ran.
pub fn format_functions(functions: &[FunctionFuel]) -> Option<String> {
    let format_row = |row: &FunctionFuel| {
        let [own_fuel, total_fuel, call_count] =
            [row.own_fuel, row.total_fuel, row.call_count].map(|count| count.to_string());
        [own_fuel, total_fuel, call_count, row.function.clone()]
    };
    let rows: Vec<_> = functions.iter().take(MAX_LISTED_FUNCTION_COUNT).map(format_row).collect();
    (!rows.is_empty()).then(|| format_table(["OWN FUEL", "TOTAL FUEL", "CALLS", "FUNCTION"], &rows))
}
