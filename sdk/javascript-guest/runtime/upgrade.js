// Carries the fields of a process's instance to the next module, or fails.

import { Context, Sender } from "./context.js";
import {
  defineField,
  describeSpecialField,
  ENUMERABLE_FLAG,
  findDefect,
  listFields,
  PRIVATE_FLAG,
  readGraph,
  writeGraph,
} from "./graph.js";
import { host } from "./host.js";
import { pendingRequests, RequestError, TimeoutError } from "./replies.js";
import { Type } from "./schema.js";

/** The first bytes of an export. The last one is its version. */
const FORMAT_MARK = "veract-javascript\x01";
const MAX_LISTED_SLOT_COUNT = 5;

/** The prototype of each class by the name that an export gives it, and the reverse. */
const prototypes = new Map([["null", null]]);
const classNames = new Map([[null, "null"]]);
/** What the build left: the instance's fields by name, and a digest of each top-level variable. */
let initialFields;
let initialDigests;

function registerClass(name, Class) {
  if (typeof Class !== "function" || typeof Class.prototype !== "object") return;
  prototypes.set(name, Class.prototype);
  if (!classNames.has(Class.prototype)) classNames.set(Class.prototype, name);
}

for (const name of Object.getOwnPropertyNames(globalThis)) registerClass(name, globalThis[name]);
for (const [name, Class] of Object.entries({ Context, RequestError, Sender, TimeoutError }))
  registerClass(name, Class);

/** Returns the program's top-level variables by name. The path precedes a name that two files have. */
function listDeclarations() {
  const [items, counts, declarations] = [host.listVariables(), new Map(), new Map()];
  const indexes = [...items.keys()].filter(
    (index) => index % 3 === 0 && !items[index].startsWith("veract:"),
  );
  for (const index of indexes) counts.set(items[index + 1], counts.has(items[index + 1]));
  for (const index of indexes) {
    const [path, name, value] = items.slice(index, index + 3);
    declarations.set(counts.get(name) ? `${path}:${name}` : name, value);
  }
  return declarations;
}

/** Returns the state outside the instance: top-level variables, static fields and globals. */
function listVariables() {
  const variables = listDeclarations();
  for (const [owner, object] of [...variables, ["globalThis", globalThis]]) {
    if (typeof object !== "function" && object !== globalThis) continue;
    for (const { name, value, flags } of listFields(object)) {
      if (flags & (ENUMERABLE_FLAG | PRIVATE_FLAG)) variables.set(`${owner}.${name}`, value);
    }
  }
  return variables;
}

/** A schema type never changes, and its description is large. */
const computeDigest = (process, value) =>
  value instanceof Type
    ? value
    : host.computeStreamDigest(() => writeGraph(value, process, classNames));

/** Records what the program's top-level code and the constructor have created. */
export function recordInitialState(process) {
  for (const [name, value] of listDeclarations()) registerClass(`class ${name}`, value);
  initialFields = new Map(listFields(process).map((field) => [field.name, field]));
  initialDigests = new Map(
    [...listVariables()].map(([name, value]) => [name, computeDigest(process, value)]),
  );
}

function describeAwaits(awaitingHandlerCount) {
  if (pendingRequests.size === 0)
    return awaitingHandlerCount > 0
      ? `${awaitingHandlerCount} handlers await a promise`
      : undefined;
  const slots = [...pendingRequests.values().take(MAX_LISTED_SLOT_COUNT)].map(
    (request) => request.slot,
  );
  return `an await is pending for ${pendingRequests.size} of the old code's requests, the first from slot ${slots.join(", ")}`;
}

export function exportState(process, context, awaitingHandlerCount) {
  const awaits = describeAwaits(awaitingHandlerCount);
  if (process.exportState) {
    if (awaits) throw new Error(`${awaits}, and exportState cannot keep that`);
    return host.writeRawState(process.exportState(context));
  }
  // Functions, accessors and private methods that the constructor defined are code, not state.
  const isCode = ({ name, value, flags }) =>
    initialFields.has(name) &&
    initialFields.get(name).value === value &&
    (typeof value === "function" || (describeSpecialField(name, flags) && !name.startsWith("#")));
  const current = listFields(process);
  const fields = current
    .filter((field) => !isCode(field))
    .map(({ name, flags, value }) => [name, flags, initialFields.has(name), value]);
  const names = new Set(current.map((field) => field.name));
  const deletedNames = [...initialFields.keys()].filter((name) => !names.has(name));
  const variables = [...listVariables()].filter(
    ([name, value]) => computeDigest(process, value) !== initialDigests.get(name),
  );
  host.writeRawState(FORMAT_MARK);
  writeGraph({ fields, deletedNames, variables, awaits }, process, classNames);
}

/** What the new instance did not receive. The migration fails unless `migrate` takes all of it. */
class Previous {
  /** The `value` of each name, and the `cause` that it was not kept. */
  #values = new Map();
  #awaits;
  #bytes;
  #defects = new Map();

  constructor(process) {
    const size = host.getStateSize();
    if (
      host.decodeText(host.readRawState(0, Math.min(size, FORMAT_MARK.length)), false) !==
      FORMAT_MARK
    ) {
      this.#bytes = host.readRawState(0, size);
      return;
    }
    const { root, defects } = readGraph(process, prototypes);
    [this.#awaits, this.#defects] = [root.awaits, defects];
    for (const name of root.deletedNames) delete process[name];
    for (const [name, value] of root.variables)
      this.#values.set(name, { value, cause: `the top-level variable ${name} has changed` });
    for (const [name, flags, wasDeclared, value] of root.fields) {
      const [declaration, specialField] = [
        initialFields.get(name),
        describeSpecialField(name, flags),
      ];
      if (declaration && flags & PRIVATE_FLAG) process[declaration.key] = value;
      else if (wasDeclared && !declaration)
        this.#values.set(name, { value, cause: `the new class has no field ${name}` });
      else if (specialField)
        this.#values.set(name, { value, cause: `an upgrade cannot keep ${specialField}` });
      else defineField(process, name, value, flags);
    }
  }

  has(name) {
    return this.#values.has(name);
  }

  take(name) {
    const item = this.#values.get(name);
    if (!this.#values.delete(name))
      throw new Error(`the old state has no removed field or changed variable ${name}`);
    return item.value;
  }

  takeBytes() {
    const bytes = this.#bytes;
    if (!bytes) throw new Error("the old module exported its fields, not bytes");
    this.#bytes = undefined;
    return bytes;
  }

  abandonAwaits() {
    this.#awaits = undefined;
  }

  acceptUnmarkedExport() {
    host.acceptUnmarkedExport();
  }

  static checkComplete(previous, process) {
    if (previous.#bytes)
      throw new Error(
        "the old module exported bytes: read them in migrate with previous.takeBytes()",
      );
    if (previous.#awaits) {
      throw new Error(
        `${previous.#awaits}: upgrade once none is, or call previous.abandonAwaits() in migrate and implement handleReply`,
      );
    }
    for (const [name, { cause }] of previous.#values)
      throw new Error(`${cause}: call previous.take(${JSON.stringify(name)}) in migrate`);
    const defect = previous.#defects.size > 0 && findDefect(process, previous.#defects);
    if (defect)
      throw new Error(
        `${defect.path} was ${defect.description}, so an upgrade cannot keep it: replace it in migrate`,
      );
  }
}

export function migrateState(process, context, payload) {
  const previous = new Previous(process);
  if (process.migrate?.(context, previous, payload) instanceof Promise)
    throw new TypeError("migrate must not be async");
  Previous.checkComplete(previous, process);
}
