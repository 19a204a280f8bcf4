// The first module of a build. It creates the program's instance, and dispatches the calls of the VM.

import "./globals.js";
import { Context, Sender } from "./context.js";
import { host } from "./host.js";
import { Instance } from "./instance.js";
import { recordNames } from "./names.js";
import { migrateState } from "./previous.js";
import {
  awaitingHandlerCount,
  trackHandler,
  dispatchReply,
  dispatchTimer,
  getHandler,
  pendingRequests,
  startMigrationRequests,
} from "./replies.js";
import { describeInterface } from "./schema.js";
import { recordSharedPaths } from "./sharing.js";
import { exportState } from "./upgrade.js";
import { recordVariables } from "./variables.js";
import * as program from "veract:entry";

const SENDER_KINDS = ["none", "key", "process"];

const Process = program.default;
if (typeof Process !== "function" || !Process.prototype)
  throw new TypeError("the file must have a class as its default export");
if (Process.length > 0)
  throw new TypeError(
    "the constructor gets no arguments: move its parameters to a method init(context, payload)",
  );

/** Records what the top-level code and the constructor have created. */
function createInstance() {
  let process;
  const createdObjects = host.listCreatedObjects(() => (process = new Process()));
  const instance = new Instance(process);
  recordVariables(instance, createdObjects);
  recordNames(Process, instance);
  recordSharedPaths(instance);
  return instance;
}

const instance = createInstance();
const { process } = instance;
if (Process.interface) host.writeOutput(describeInterface(Process.interface));

function runQuery(context, payload) {
  // The query's effects are discarded, so its own requests are the only pending ones.
  pendingRequests.clear();
  const checkResult = (result) => {
    if (pendingRequests.size > 0)
      throw new TypeError("a query cannot await a request, because it sends nothing");
    if (result !== undefined)
      throw new TypeError("handleQuery must answer with context.writeOutput, not return a value");
  };
  const result = getHandler(process, "handleQuery").call(process, context, payload);
  checkResult(result instanceof Promise ? void result.then(checkResult) : result);
}

/** By call kind. */
const HANDLERS = [
  (context, payload) => process.init?.(context, payload),
  (context, payload) => getHandler(process, "handleMessage").call(process, context, payload),
  (context, payload) => dispatchTimer(process, context, payload),
  runQuery,
  (context) => exportState(instance, context, awaitingHandlerCount),
  (context, payload) => {
    startMigrationRequests();
    migrateState(instance, Process, context, payload);
  },
  (context, payload) => dispatchReply(process, context, payload),
];

// Each call needs these shapes, which would otherwise be created and freed every time.
export const RETAINED_SHAPES = [
  Object.create(Sender.prototype),
  Object.create(Sender.prototype),
  Object.create(Context.prototype),
];
RETAINED_SHAPES[1].kind = "";
RETAINED_SHAPES.push(new Context(new Sender("", "")));

host.register((kind, payload, senderKind, senderId) => {
  const result = HANDLERS[kind](
    new Context(new Sender(SENDER_KINDS[senderKind], senderId)),
    payload,
  );
  if (result !== undefined && result instanceof Promise) trackHandler(result);
});
