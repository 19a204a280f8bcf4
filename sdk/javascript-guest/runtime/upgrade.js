// Carries the fields of a process's instance to the next module, or fails.

import { Context, Sender } from "./context.js";
import {
  ACCESSOR_FLAGS,
  defineField,
  describeSpecialField,
  findDefect,
  listFields,
  PRIVATE_FLAG,
  readGraph,
  writeGraph,
} from "./graph.js";
import { host } from "./host.js";
import { pendingRequests, RequestError, TimeoutError } from "./replies.js";
import {
  compareVariables,
  listConstants,
  listDeclarations,
  recordVariables,
  resolveConstants,
} from "./variables.js";

/** The first bytes of an export. The last one is its version. */
const FORMAT_MARK = "veract-javascript\x01";
const MAX_LISTED_SLOT_COUNT = 5;

/** The prototype of each class by the name that an export gives it, and the reverse. */
const prototypes = new Map([["null", null]]);
const classNames = new Map([[null, "null"]]);
/** What the build left: the instance's fields by name, its prototype, and whether it is extensible. */
let initialFields;
let initialPrototype;
let wasExtensible;

function registerClass(name, Class) {
  if (typeof Class !== "function" || typeof Class.prototype !== "object") return;
  prototypes.set(name, Class.prototype);
  if (!classNames.has(Class.prototype)) classNames.set(Class.prototype, name);
}

for (const name of Object.getOwnPropertyNames(globalThis)) registerClass(name, globalThis[name]);
for (const [name, Class] of Object.entries({ Context, RequestError, Sender, TimeoutError }))
  registerClass(name, Class);

/** Functions, accessors and private methods that the constructor defined are code, not state. */
const isCode = ({ name, value, flags }) =>
  initialFields.has(name) &&
  initialFields.get(name).value === value &&
  (typeof value === "function" || (describeSpecialField(name, flags) && !name.startsWith("#")));

/** Records what the program's top-level code and the constructor have created. */
export function recordInitialState(process) {
  for (const [name, value] of listDeclarations()) registerClass(`class ${name}`, value);
  initialFields = new Map(listFields(process).map((field) => [field.name, field]));
  [initialPrototype, wasExtensible] = [
    Object.getPrototypeOf(process),
    Object.isExtensible(process),
  ];
  const getCode = ({ key, name, value, flags }) => [
    `this.${name}`,
    flags & ACCESSOR_FLAGS ? Object.getOwnPropertyDescriptor(process, key) : value,
  ];
  recordVariables(process, [...initialFields.values().filter(isCode).map(getCode)]);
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
  const current = listFields(process);
  const fields = current
    .filter((field) => !isCode(field))
    .map(({ name, flags, value }) => [name, flags, initialFields.has(name), value]);
  const names = new Set(current.map((field) => field.name));
  const deletedNames = [...initialFields.keys()].filter((name) => !names.has(name));
  const { changed: variables, intact } = compareVariables();
  if (Object.getPrototypeOf(process) !== initialPrototype)
    variables.push(["this.__proto__", classNames.get(Object.getPrototypeOf(process))]);
  const isSealed = wasExtensible && !Object.isExtensible(process);
  const root = { fields, deletedNames, variables, awaits, isSealed };
  const constants = listConstants(root, process, intact, classNames);
  host.writeRawState(FORMAT_MARK);
  writeGraph(constants, [process], classNames);
  writeGraph(root, [process, ...constants.map(({ object }) => object)], classNames);
}

const describeChange = (name) =>
  name.startsWith("this.")
    ? `${name}, or a variable in its closure, has changed`
    : `the top-level variable ${name} has changed`;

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
    const constants = readGraph([process], prototypes, this.#defects);
    const objects = resolveConstants(constants, process, classNames, this.#defects);
    const root = readGraph([process, ...objects], prototypes, this.#defects);
    this.#awaits = root.awaits;
    for (const name of root.deletedNames) delete process[name];
    for (const [name, value] of root.variables)
      this.#values.set(name, { value, cause: describeChange(name) });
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
    if (root.isSealed) Object.preventExtensions(process);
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
