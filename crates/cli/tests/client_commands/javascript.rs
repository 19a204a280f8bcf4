//! JavaScript processes in what only a network has: pauses, and the clients' checks.

use veract_javascript::{Program, build_version_1_module};

use crate::Fixture;

const ACCOUNT: &str = "const withTotal = (Base) => class extends Base { static total = [0] };
export default class extends withTotal(Object) {
  handleMessage() { this.constructor.total[0] += 5 }
  handleQuery(context) { context.writeOutput(`${this.constructor.total}`) }
}";

#[tokio::test]
async fn upgrade_of_a_module_of_the_first_engine_is_refused_if_it_would_lose_state() {
    let fixture = Fixture::start();
    let module = build_version_1_module(&Program::from_text("account.js", ACCOUNT)).unwrap();
    fixture.write_file("old.wasm", &module);
    let process = fixture.run_text(&["spawn", "old.wasm", "--controller", "self"]);
    let process = process.trim();
    fixture.run_text(&["send", process, "--wait"]);
    assert_eq!(fixture.run_json(&["source", process])["files"]["account.js"], ACCOUNT);

    fixture.write_file("plain.js", b"export default class {}");
    let upgrade = ["upgrade", process, "plain.js", "--allow-incompatible"];
    fixture.assert_failure(
        &upgrade,
        1,
        "does not export a change of the contents of the object in total",
    );
    fixture.assert_failure(&["upgrade", process, "old.wasm"], 1, "build its source again");
    assert_eq!(fixture.run_json(&["query", process])["output"], "5");

    fixture.write_file("plain.js", b"export default class { static acceptsStateLoss = true }");
    assert_eq!(fixture.run_json(&upgrade)["status"], "success");
    assert_eq!(fixture.run_json(&["verify", process])["valid"], true);
}

#[tokio::test]
async fn await_of_a_reply_does_not_postpone_a_deadline_after_a_pause() {
    let fixture = Fixture::start();
    let source = "export default class {
      async handleMessage(context) {
        if (context.sender.id === context.process) return;
        context.sendMessage(context.process);
        this.deadlineUs = context.timestampUs + 1000;
        context.startTimer({ deadlineUs: this.deadlineUs });
        await context.awaitReply();
      }
      handleTimerMessage() {}
      handleQuery(context) { context.writeOutput(`${this.deadlineUs}`) }
    }";
    fixture.write_file("auction.js", source.as_bytes());
    let spawn = |module| {
        fixture.run_json(&["spawn", module, "--wait"])["process"].as_str().unwrap().to_owned()
    };
    let (process, sender) = (spawn("auction.js"), spawn("example:stress"));
    let id = process.parse().unwrap();
    fixture.run_text(&["pause", &process]);
    fixture.run_text(&["send", &sender, "--data", &format!("send {process} 0")]);
    fixture.client.open_results(id, 2..=2).unwrap().wait_for_page().await.unwrap();
    fixture.run_text(&["resume", &process]);
    let mut slot = 2;
    let timer = loop {
        slot += 1;
        let page =
            fixture.client.open_results(id, slot..=slot).unwrap().wait_for_page().await.unwrap();
        if let Some(timer) = page.unwrap().results[0].timers.first().cloned() {
            break timer;
        }
    };
    assert_eq!(fixture.run_json(&["query", &process])["output"], timer.wake_time.to_string());
}
