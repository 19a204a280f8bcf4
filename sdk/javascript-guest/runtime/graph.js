// The headers that create the objects of an exported state. engine/src/graph.rs has the encoding.
//
// A header is the name of a built-in class, the name of the object's class, and what the built-in
// constructor needs. Writing never fails, because the old code of an upgrade cannot be fixed. It marks
// what it cannot keep, and the new code decides.

import { host } from "./host.js";

const { getClassId } = host;

const CONFIGURABLE_FLAG = 1;
export const WRITABLE_FLAG = 2;
export const ENUMERABLE_FLAG = 4;
export const ACCESSOR_FLAGS = 48;
export const PRIVATE_FLAG = 64;
const SYMBOL_FLAG = 128;
const UNSUPPORTED_KIND = "unsupported";

const isFixedBuffer = (buffer) => !buffer.resizable && !buffer.detached && !buffer.immutable;
const readBuiltins =
  (Class, ...names) =>
  (object) =>
    names.map((name) => Reflect.get(Class.prototype, name, object));

const createViewKind = (View, lengthName) => ({
  sample: new View(new ArrayBuffer(0)),
  isSupported: (view) => isFixedBuffer(Reflect.get(View.prototype, "buffer", view)),
  getArguments: readBuiltins(View, "buffer", "byteOffset", lengthName),
});

/** By the name of the built-in class, whose constructor is the default of `create`. */
const KINDS = {
  Object: { sample: {}, create: () => ({}) },
  Array: { sample: [], create: () => [] },
  Map: { sample: new Map() },
  Set: { sample: new Set() },
  Date: { sample: new Date(0), getArguments: (date) => [Date.prototype.getTime.call(date)] },
  RegExp: { sample: /a/, getArguments: readBuiltins(RegExp, "source", "flags") },
  Error: {
    sample: new Error(),
    getArguments: readBuiltins(Error, "stack"),
    create: (value) =>
      Object.defineProperty(new Error(), "stack", { value, writable: true, configurable: true }),
  },
  ArrayBuffer: {
    sample: new ArrayBuffer(0),
    isSupported: isFixedBuffer,
    getArguments: (buffer) => [new Uint8Array(buffer)],
    create: (bytes) => bytes.buffer,
  },
  DataView: createViewKind(DataView, "byteLength"),
};
for (const type of "Int8 Uint8 Uint8Clamped Int16 Uint16 Int32 Uint32 BigInt64 BigUint64 Float16 Float32 Float64".split(
  " ",
)) {
  KINDS[`${type}Array`] = createViewKind(globalThis[`${type}Array`], "length");
}
const KIND_NAMES = new Map(
  Object.entries(KINDS).map(([name, { sample }]) => [getClassId(sample), name]),
);

/** The built-in classes whose instances have internal state, by their prototypes. */
const BASE_NAMES = new Map(
  [...Object.keys(KINDS), "Promise", "WeakMap", "WeakSet"].map((name) => [
    globalThis[name].prototype,
    name,
  ]),
);

/** Returns what the methods of `Class` need in an instance: its built-in `base`, and private members. */
export function describeLayout(Class) {
  let [base, hasPrivateMembers] = [undefined, false];
  // The prototype of a class with private methods has their brand.
  for (let item = Class.prototype; item && !base; item = Object.getPrototypeOf(item)) {
    base = BASE_NAMES.get(item);
    hasPrivateMembers ||= !base && listFields(item).some(({ flags }) => flags & PRIVATE_FLAG);
  }
  for (let item = Class; item; item = Object.getPrototypeOf(item))
    hasPrivateMembers ||= host.definesPrivateField(item) === 1;
  return { base: base ?? "Object", hasPrivateMembers };
}

function describeUnsupported(value) {
  if (typeof value !== "object") return `a ${typeof value}`;
  const Class = [Promise, WeakMap, WeakSet].find(
    (Class) => getClassId(value) === getClassId(new Class(Class === Promise ? () => {} : [])),
  );
  return Class
    ? `a ${Class.name}`
    : "a proxy, an iterator, a boxed primitive or a resizable buffer";
}

/** Returns the `key`, `name`, `value` and `flags` of each own property. It runs no getter. */
export function listFields(object) {
  const [items, fields] = [host.listProperties(object), []];
  for (let index = 0; index < items.length; index += 3) {
    const key = items[index];
    const isSymbol = typeof key === "symbol";
    const flags = items[index + 2];
    fields.push({
      key,
      name: isSymbol ? String(key).slice("Symbol(".length, -1) : key,
      value: items[index + 1],
      flags,
    });
  }
  // A class and its base can each have a private field of one name, and two symbols one description.
  const isSpecial = ({ flags }) => flags & (PRIVATE_FLAG | SYMBOL_FLAG);
  if (!fields.some(isSpecial)) return fields;
  for (const [name, group] of Map.groupBy(fields, (field) => field.name)) {
    for (const [index, field] of group.length > 1 ? group.entries() : [])
      if (isSpecial(field)) field.name = `${name} (${index + 1} of ${group.length})`;
  }
  return fields;
}

/** Returns why a property with `flags` cannot be defined again, if that is so. */
export function describeSpecialField(name, flags) {
  if (flags & ACCESSOR_FLAGS) return `the getter or setter ${name}`;
  if (flags & PRIVATE_FLAG)
    return name.startsWith("#") ? `the private field ${name}` : "a private method";
  return flags & SYMBOL_FLAG ? `the symbol key ${name}` : undefined;
}

const decodeFlags = (flags) => ({
  configurable: flags & CONFIGURABLE_FLAG,
  enumerable: flags & ENUMERABLE_FLAG,
  ...(flags & ACCESSOR_FLAGS ? {} : { writable: flags & WRITABLE_FLAG }),
});

export const defineAttributes = (object, key, flags) =>
  Object.defineProperty(object, key, decodeFlags(flags));

export const defineField = (object, key, value, flags) =>
  Object.defineProperty(object, key, { value, ...decodeFlags(flags) });

/**
 * Writes `root`. A reference to one of `knownObjects` is read as one to the reader's at that index.
 * A compact graph keeps shared strings, and needs less memory. It must be the call's last one.
 */
export function writeGraph(root, knownObjects, classNames, isCompact = false) {
  function getHeader(value) {
    const name = KIND_NAMES.get(getClassId(value));
    if (!name || KINDS[name].isSupported?.(value) === false)
      return [UNSUPPORTED_KIND, null, describeUnsupported(value)];
    return [
      name,
      classNames.get(Object.getPrototypeOf(value)),
      ...(KINDS[name].getArguments?.(value) ?? []),
    ];
  }
  host.writeGraph(root, knownObjects, getHeader, isCompact);
}

/** Returns the `root` of `writeGraph`. It adds to `defects` what each object that is not exact stands for. */
export function readGraph(knownObjects, mapping, defects, isCompact = false) {
  const markDefect = (object, defect) => (defects.set(object, defect), object);
  function getFactory(name, className, ...values) {
    if (name === UNSUPPORTED_KIND) return () => markDefect({}, { description: values[0] });
    const { prototypes } = mapping;
    const [Builtin, prototype] = [prototypes.get(name).constructor, prototypes.get(className)];
    const create =
      KINDS[name].create?.bind(null, ...values) ?? Reflect.construct.bind(null, Builtin, values);
    if (prototype === Builtin.prototype) return create;
    if (prototype === undefined) {
      const defect = mapping.describeMissingClass(className);
      return () => markDefect(create(), defect);
    }
    const createInstance = () => Object.setPrototypeOf(create(), prototype);
    const defect = mapping.describeLayoutChange(className, name);
    return defect ? () => markDefect(createInstance(), defect) : createInstance;
  }
  const hooks = {
    getFactory,
    parseBigInt: BigInt,
    setInMap: Map.prototype.set,
    addToSet: Set.prototype.add,
    markSpecialField(object, name, flags) {
      if (!defects.has(object))
        markDefect(object, { description: `an object with ${describeSpecialField(name, flags)}` });
    },
  };
  return host.readGraph(knownObjects, hooks, isCompact);
}

/** Returns the `path` and the defect of a key of `defects` that one of the named `roots` leads to, if there is one. */
export function findDefect(roots, defects) {
  const values = roots.map(([, value]) => value);
  const objects = host
    .findPath(values, [...defects.keys()], [])
    .reverse()
    .slice(1);
  if (objects.length === 0) return undefined;
  const getStep = (child, index) => {
    const field = listFields(objects[index]).find(({ value }) => value === child);
    if (field) return `.${field.name}`;
    return Object.getPrototypeOf(objects[index]) === child ? ".__proto__" : "[...]";
  };
  const [name] = roots[values.indexOf(objects[0])];
  return { path: name + objects.slice(1).map(getStep).join(""), ...defects.get(objects.at(-1)) };
}
