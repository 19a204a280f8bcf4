// The state outside the instance's fields: top-level variables, static fields, globals, built-in
// objects and closures.
//
// An upgrade runs the new top-level code, so it must detect each change to this state. A field can also
// refer to an object of it, a constant. That reference moves to the new code's equal object.

import { Context, Sender } from "./context.js";
import { ENUMERABLE_FLAG, listFields, PRIVATE_FLAG, writeGraph } from "./graph.js";
import { host } from "./host.js";
import * as sdk from "./index.js";

/** By name: the `value` that the build left, two `groups` of the objects that it owns, and their `fingerprint`. */
const initialVariables = new Map();
/** The values of the instance's initial fields that are code, by the names that errors give them. */
let codeFields;

/** Returns the program's top-level variables by name. The path precedes a name that two files have. */
export function listDeclarations() {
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
    ...Object.entries({ ...sdk, Context, Sender }).map(([name, value]) => [
      `veract.${name}`,
      value,
    ]),
  ];
}

/** Returns the `variables` by name, the `builtins` among them, and the `owners`: the functions whose static fields are among them. */
function listVariables() {
  const [variables, owners] = [listDeclarations(), new Set()];
  for (const [owner, object] of [...variables, ["globalThis", globalThis]]) {
    if (typeof object !== "function" && object !== globalThis) continue;
    owners.add(object);
    for (const { name, value, flags } of listFields(object)) {
      if (flags & (ENUMERABLE_FLAG | PRIVATE_FLAG)) variables.set(`${owner}.${name}`, value);
    }
  }
  const builtins = new Map(listBuiltins());
  return { variables: new Map([...variables, ...codeFields, ...builtins]), owners, builtins };
}

const computeFingerprint = ({ groups, owner }) =>
  groups[0].length > 0 &&
  host.computeStreamDigest(() => host.writeFingerprint(groups.flat(), owner));

export function recordVariables(process, code) {
  codeFields = code;
  const { variables, owners } = listVariables();
  const partition = host.partitionObjects([...variables.values()], process);
  for (const [name, value] of variables) {
    const groups = partition[initialVariables.size];
    const variable = { value, groups, owner: owners.has(value) && value };
    variable.fingerprint = computeFingerprint(variable);
    initialVariables.set(name, variable);
  }
}

/** Returns the name and value of each variable in `changed`, and the program's names whose objects are `intact`. */
export function compareVariables() {
  const [{ variables, builtins }, changed, intact] = [listVariables(), [], []];
  for (const [name, initial] of initialVariables) {
    const isIntact = computeFingerprint(initial) === initial.fingerprint;
    if (isIntact && !builtins.has(name)) intact.push(name);
    if (!isIntact || !Object.is(variables.get(name), initial.value))
      changed.push([name, variables.get(name)]);
  }
  changed.push(...variables.entries().filter(([name]) => !initialVariables.has(name)));
  return { changed, intact };
}

/** Returns a function that gives the digest of a group's data, which other code can compare. */
function createDigestCache(process, classNames) {
  const digests = new Map();
  const computeDigest = (group) =>
    host.computeStreamDigest(() => writeGraph(group, [process], classNames));
  return (group) => digests.getOrInsertComputed(group, computeDigest);
}

/** Describes each object of the variables `names` that `root` refers to. `object` is its value. */
export function listConstants(root, process, names, classNames) {
  const groups = names.flatMap((name) => initialVariables.get(name).groups);
  const getDigest = createDigestCache(process, classNames);
  return host.findReferences(root, process, groups).map(([position, index]) => ({
    name: names[position >> 1],
    groupIndex: position & 1,
    index,
    digest: getDigest(groups[position]),
    object: groups[position][index],
  }));
}

/** Returns this code's object for each of `constants`. Without an equal one, it adds a copy to `defects`. */
export function resolveConstants(constants, process, classNames, defects) {
  const getDigest = createDigestCache(process, classNames);
  return constants.map(({ name, groupIndex, index, digest, object }) => {
    const group = initialVariables.get(name)?.groups[groupIndex];
    if (group && getDigest(group) === digest) return group[index];
    defects.set(object, `an object of ${name}, which the new code ${group ? "changes" : "lacks"}`);
    return object;
  });
}
