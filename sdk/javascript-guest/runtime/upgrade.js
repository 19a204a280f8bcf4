// Exports the state of a process's instance for the next module, which previous.js reads it in.

import { listConstants } from "./constants.js";
import { writeGraph } from "./graph.js";
import { host } from "./host.js";
import { classNames, computeFunctionFingerprint, programDescription } from "./names.js";
import { pendingRequests } from "./replies.js";
import { sharedPaths } from "./sharing.js";
import { capturedFields, compareVariables } from "./variables.js";

/** The first bytes of an export of version 1. */
export const VERSION_1_MARK = "veract-javascript\x01";
/** A module of version 1 would pass other bytes to `takeBytes`. With these, it fails at the tag 0x7f. */
const VERSION_2_MARK = `${VERSION_1_MARK}\x7f\x02`;
export const FIELDS_MARK = `${VERSION_2_MARK}F`;
/** Precedes the bytes of `exportState` only while an `await` is pending. The Rust SDK refuses it. */
export const BYTES_MARK = `${VERSION_2_MARK}B`;
const MAX_LISTED_SLOT_COUNT = 5;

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

/** Returns what identifies the function in a field across versions. */
export const describeFunction = (value) =>
  typeof value === "function"
    ? { name: String(value.name), fingerprint: computeFunctionFingerprint(value) }
    : undefined;

function describeInstance(instance) {
  const { initialFields, target } = instance;
  const [current, fields, code] = [instance.listFields(), [], []];
  for (const field of current) {
    const { name, flags, value } = field;
    if (!instance.isCode(field)) fields.push([name, flags, initialFields.has(name), value]);
    else code.push([name, flags, initialFields.get(name).flags, describeFunction(value)]);
  }
  const names = new Set(current.map((field) => field.name));
  return {
    fields,
    code,
    deletedNames: [...initialFields.keys()].filter((name) => !names.has(name)),
    capturedNames: capturedFields.map(({ field }) => field),
    sharedPaths,
    isSealed: instance.wasExtensible && !Object.isExtensible(target),
    kind: instance.kind,
    items: host.listItems(target),
  };
}

export function exportState(instance, context, awaitingHandlerCount) {
  const { process, target, knownObjects } = instance;
  const awaits = describeAwaits(awaitingHandlerCount);
  if (process.exportState) {
    const bytes = process.exportState(context);
    if (awaits) {
      host.writeRawState(BYTES_MARK);
      writeGraph(awaits, [], classNames);
    }
    return host.writeRawState(bytes);
  }
  const { changed: variables, intact } = compareVariables();
  if (Object.getPrototypeOf(target) !== instance.initialPrototype)
    variables.push(["this.__proto__", classNames.get(Object.getPrototypeOf(target))]);
  const root = { ...describeInstance(instance), variables, awaits };
  const constants = listConstants(root, instance, intact, classNames);
  host.writeRawState(FIELDS_MARK);
  writeGraph(programDescription, [], classNames);
  writeGraph(constants, knownObjects, classNames);
  writeGraph(root, [...knownObjects, ...constants.map(({ object }) => object)], classNames, true);
}
