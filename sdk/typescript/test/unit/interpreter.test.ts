/** Repeats the comparisons with the Rust VM, with every transaction in the interpreter. */

import { mock } from "node:test";
import type { Transaction } from "../../src/vm/host.js";
import { Instance } from "../../src/vm/instance.js";

// eslint-disable-next-line @typescript-eslint/unbound-method -- it is called with a receiver
const { runTransaction } = Instance.prototype;
mock.method(
  Instance.prototype,
  "runTransaction",
  function (this: Instance, transaction: Transaction) {
    return runTransaction.call(this, transaction, true);
  },
);

await import("./generated-logs.test.js");
await import("./golden-logs.test.js");
await import("./profile.test.js");
