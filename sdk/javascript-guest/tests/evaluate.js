// A process that evaluates each payload as the body of a method, so that a scenario holds its own code.

import * as veract from "veract";

let topLevelCount = 0;

class Order {
  static nextId = 0;
  constructor(amount) {
    this.amount = amount;
  }
  double() {
    return 2 * this.amount;
  }
}

class Secret {
  #value = 1;
}

class Balances extends Map {}

/** Returns the text of the error that `action` throws. */
function catchError(action) {
  try {
    return `returned ${action()}`;
  } catch (error) {
    return String(error);
  }
}

export default class Evaluator {
  count = 0;
  obsolete = "old";
  #hidden = 0;
  increment = () => ++this.count;
  replies = [];

  run(context, payload, previous) {
    const print = (...values) => context.writeOutput(values.join(" "));
    const code = veract.decodeText(payload);
    return eval(`(${code.includes("await ") ? "async " : ""}() => { ${code}\n})`)();
  }

  init = this.run;
  handleMessage = this.run;
  handleQuery = this.run;
  handleTimerMessage = this.run;

  migrate(context, previous, payload) {
    this.run(context, payload, previous);
  }

  handleTimer(context) {
    context.writeOutput("default timer");
  }

  handleTimeout(context, attachment) {
    this.replies.push(`timeout ${veract.decodeText(attachment)}`);
  }

  handleReply(context, { attachment, failure, output, isLate }) {
    const firstLine = veract.decodeText(output).split("\n")[0];
    this.replies.push(`${veract.decodeText(attachment)}:${failure}:${firstLine}:${isLate}`);
  }
}
