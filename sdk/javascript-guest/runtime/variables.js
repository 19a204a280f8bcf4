// The state outside the instance's fields: top-level variables, static fields, globals, built-in
// objects and closures.
//
// An upgrade runs the new top-level code, so it must detect each change to this state.

import { Context, Sender } from "./context.js";
import { ACCESSOR_FLAGS, ENUMERABLE_FLAG, listFields, PRIVATE_FLAG } from "./graph.js";
import { host } from "./host.js";
import * as sdk from "./index.js";
import { Type } from "./schema.js";

export const TEMPLATE_PREFIX = "the tagged template ";

/** By name: the `value` that the build left, three `groups` of the objects that it owns, and their `fingerprint`. */
export const initialVariables = new Map();
/** Each `field` whose initial value has `objects` that the constructor also gave to a `variable` or closure. */
export const capturedFields = [];
/** The instance's initial fields that are code, and the other objects that no variable may lead to. */
let codeFields;
let otherRoots;
/** The result of `listAttributes` at the end of the build. */
let initialAttributes;

/** Returns the `path`, `name` and `value` of each top-level variable. Its `label` has the path if two files have the name. */
export function listDeclarations() {
  const [items, isRepeated, declarations] = [host.listVariables(), new Map(), []];
  for (let index = 0; index < items.length; index += 3) {
    const [path, name, value] = [items[index], items[index + 1], items[index + 2]];
    if (path.startsWith("veract:")) continue;
    isRepeated.set(name, isRepeated.has(name));
    declarations.push({ label: name, path, name, value });
  }
  for (const declaration of declarations)
    if (isRepeated.get(declaration.name))
      declaration.label = `${declaration.path}:${declaration.name}`;
  return declarations;
}

// The first read creates this property, which would count as a change.
void globalThis[Symbol.toStringTag];

/** The prototypes that no global refers to. */
const HIDDEN_PROTOTYPES = [
  [].values(),
  [].values().map(String),
  Iterator.from({ next() {} }),
  new Map().keys(),
  new Set().keys(),
  ""[Symbol.iterator](),
  "".matchAll(/./g),
  Uint8Array,
  async function () {},
  function* () {},
  async function* () {},
  Object.getPrototypeOf(async function* () {}).prototype,
].map(Object.getPrototypeOf);

/** Returns the name and value of each built-in object. A handler can change those like any other. */
function listBuiltins() {
  const globals = listFields(globalThis).filter(
    ({ value, flags }) => !(flags & ENUMERABLE_FLAG) && value !== globalThis,
  );
  return [
    ...globals.map(({ name, value }) => [`globalThis.${name}`, value]),
    ["built-in prototypes", HIDDEN_PROTOTYPES],
    ["globalThis.__proto__", Object.getPrototypeOf(globalThis)],
    ["Error.stackTraceLimit", Error.stackTraceLimit],
    ["Error.prepareStackTrace", Error.prepareStackTrace],
    ...Object.entries({ ...sdk, Context, Sender, Type }).map(([name, value]) => [
      `veract.${name}`,
      value,
    ]),
  ];
}

/** Returns the top-level variables, static fields and globals by name. It adds each with static fields to `owners`. */
export function listProgramVariables(owners = new Set()) {
  const variables = new Map(listDeclarations().map(({ label, value }) => [label, value]));
  for (const [owner, object] of [...variables, ["globalThis", globalThis]]) {
    if (typeof object !== "function" && object !== globalThis) continue;
    owners.add(object);
    for (const { name, value, flags } of listFields(object)) {
      if (flags & (ENUMERABLE_FLAG | PRIVATE_FLAG)) variables.set(`${owner}.${name}`, value);
    }
  }
  return variables;
}

const listVariables = (owners) =>
  new Map([...listProgramVariables(owners), ...codeFields, ...listBuiltins(), ...otherRoots]);

function listOtherRoots({ initialPrototype, proxyHandlers }) {
  const roots = [["this.__proto__", initialPrototype]];
  if (proxyHandlers.length > 0) roots.push(["the proxy's handler", proxyHandlers]);
  const modules = host.listModuleMetadata();
  for (let index = 0; index < modules.length; index += 2) {
    if (!modules[index].startsWith("veract:"))
      roots.push([`${modules[index]}:import.meta`, modules[index + 1]]);
  }
  for (const { key, name, flags } of listFields(globalThis)) {
    const { get, set } =
      flags & ACCESSOR_FLAGS ? Object.getOwnPropertyDescriptor(globalThis, key) : {};
    if (get) roots.push([`get globalThis.${name}`, get]);
    if (set) roots.push([`set globalThis.${name}`, set]);
  }
  // Only templates with the same text share a name, so a change of another one affects no reference.
  const getName = ({ raw }) =>
    `${TEMPLATE_PREFIX}${host.computeStreamDigest(() => host.writeRawState(JSON.stringify(raw))).slice(0, 16)}`;
  for (const entry of Map.groupBy(host.listTemplates(), getName)) roots.push(entry);
  return roots;
}

/** Returns by name the attributes of each static field and global, which no fingerprint covers. */
function listAttributes() {
  const attributes = new Map([["globalThis", [Object.isExtensible(globalThis)]]]);
  const addFields = (owner, object, mask) => {
    for (const { key, name, flags } of listFields(object)) {
      if (mask && !(flags & mask)) continue;
      const { get, set } =
        flags & ACCESSOR_FLAGS ? (Object.getOwnPropertyDescriptor(object, key) ?? {}) : {};
      attributes.set(`${owner}.${name}`, flags & ACCESSOR_FLAGS ? [flags, get, set] : [flags]);
    }
  };
  for (const { label, value } of listDeclarations())
    if (typeof value === "function") addFields(label, value, ENUMERABLE_FLAG | PRIVATE_FLAG);
  addFields("globalThis", globalThis);
  return attributes;
}

const computeFingerprint = ({ groups, owner }) =>
  groups.some((group) => group.length > 0) &&
  host.computeStreamDigest(() => host.writeFingerprint(groups.flat(), owner));

function recordCapturedFields(instance, createdObjects) {
  const fields = instance.listFields().filter(({ value }) => typeof value === "object" && value);
  if (fields.length === 0) return;
  const created = new Set(createdObjects);
  for (const [variable, { groups }] of initialVariables) {
    const objects = groups.flat().filter((item) => created.has(item) && typeof item === "object");
    for (const { name: field, value } of objects.length > 0 ? fields : []) {
      if (host.findReferences([value], instance.knownObjects, [objects]).length > 0)
        capturedFields.push({ field, variable, objects });
    }
  }
}

/** Records what the program's top-level code and the constructor, which made `createdObjects`, have left. */
export function recordVariables(instance, createdObjects) {
  [codeFields, otherRoots] = [instance.listCode(), listOtherRoots(instance)];
  const owners = new Set();
  const variables = listVariables(owners);
  const partition = host.partitionObjects(
    [...variables.values()],
    instance.layers,
    variables.size - otherRoots.length,
  );
  for (const [name, value] of variables) {
    const groups = partition[initialVariables.size];
    const variable = { value, groups, owner: owners.has(value) && value };
    variable.fingerprint = computeFingerprint(variable);
    initialVariables.set(name, variable);
  }
  initialAttributes = listAttributes();
  recordCapturedFields(instance, createdObjects);
}

/** Returns the name and value of each variable in `changed`, and the names whose objects are `intact`. */
export function compareVariables() {
  const [variables, attributes] = [listVariables(), listAttributes()];
  const [changedNames, intact] = [new Set(), []];
  for (const [name, initial] of initialVariables) {
    const isIntact = computeFingerprint(initial) === initial.fingerprint;
    if (isIntact) intact.push(name);
    if (!isIntact || !Object.is(variables.get(name), initial.value)) changedNames.add(name);
  }
  for (const name of variables.keys()) if (!initialVariables.has(name)) changedNames.add(name);
  for (const [name, initial] of initialAttributes)
    if (initial.some((item, index) => item !== attributes.get(name)?.[index]))
      changedNames.add(name);
  return { changed: Array.from(changedNames, (name) => [name, variables.get(name)]), intact };
}
