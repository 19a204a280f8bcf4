// Writes and reads a graph of values exactly: with its classes, shared references and cycles.
//
// An object's first occurrence has only what creates it. The contents of all objects follow in that
// order, so neither side recurses. Writing never fails, because the old code of an upgrade cannot be
// fixed. It marks what it cannot keep, and the new code decides.

import { host } from "./host.js";

const { getClassId, listProperties, readValue, writePrimitive, writeTag } = host;

const BIGINT_TAG = 16;
const REFERENCE_TAG = 17;
const OBJECT_TAG = 18;
const UNSUPPORTED_TAG = 19;

const CONFIGURABLE_FLAG = 1;
const WRITABLE_FLAG = 2;
export const ENUMERABLE_FLAG = 4;
const ACCESSOR_FLAGS = 48;
export const PRIVATE_FLAG = 64;
const SYMBOL_FLAG = 128;

const getBuiltin = (Class, name, object) => Reflect.get(Class.prototype, name, object);
const isFixedBuffer = (buffer) => !buffer.resizable && !buffer.detached && !buffer.immutable;

function readItems(read, addItem) {
  for (let count = read(); count > 0; count--) addItem();
}

const createViewKind = (View, lengthName) => ({
  sample: new View(new ArrayBuffer(0)),
  isSupported: (view) => isFixedBuffer(getBuiltin(View, "buffer", view)),
  writeHeader: (view, write) =>
    ["buffer", "byteOffset", lengthName].forEach((name) => write(getBuiltin(View, name, view))),
  create: (read) => new View(read(), read(), read()),
});

/** By the name of the built-in class. `forEachItem` gives the contents that are not properties. */
const KINDS = {
  Object: { sample: {}, create: () => ({}) },
  Array: {
    sample: [],
    create: () => [],
    countItems: host.countDenseElements,
    forEachItem(array, visit) {
      for (let index = 0, count = host.countDenseElements(array); index < count; index++)
        visit(array[index]);
    },
    readItems: (array, read) => readItems(read, () => (array[array.length] = read())),
  },
  Map: {
    sample: new Map(),
    create: () => new Map(),
    countItems: (map) => getBuiltin(Map, "size", map),
    forEachItem: (map, visit) =>
      Map.prototype.forEach.call(map, (value, key) => (visit(key), visit(value))),
    readItems: (map, read) => readItems(read, () => Map.prototype.set.call(map, read(), read())),
  },
  Set: {
    sample: new Set(),
    create: () => new Set(),
    countItems: (set) => getBuiltin(Set, "size", set),
    forEachItem: (set, visit) => Set.prototype.forEach.call(set, (item) => visit(item)),
    readItems: (set, read) => readItems(read, () => Set.prototype.add.call(set, read())),
  },
  Date: {
    sample: new Date(0),
    writeHeader: (date, write) => write(Date.prototype.getTime.call(date)),
    create: (read) => new Date(read()),
  },
  RegExp: {
    sample: /a/,
    writeHeader: (pattern, write) =>
      ["source", "flags"].forEach((name) => write(getBuiltin(RegExp, name, pattern))),
    create: (read) => new RegExp(read(), read()),
  },
  Error: {
    sample: new Error(),
    writeHeader: (error, write) => write(getBuiltin(Error, "stack", error)),
    create: (read) =>
      Object.defineProperty(new Error(), "stack", {
        value: read(),
        writable: true,
        configurable: true,
      }),
  },
  ArrayBuffer: {
    sample: new ArrayBuffer(0),
    isSupported: isFixedBuffer,
    writeHeader: (buffer) => host.writeBytes(new Uint8Array(buffer)),
    create: (read) => read().buffer,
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

const getKind = (value) => KINDS[KIND_NAMES.get(getClassId(value))];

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
  const [items, fields] = [listProperties(object), []];
  for (let index = 0; index < items.length; index += 3) {
    const key = items[index];
    const isSymbol = typeof key === "symbol";
    const flags =
      items[index + 2] | (isSymbol && !(items[index + 2] & PRIVATE_FLAG) ? SYMBOL_FLAG : 0);
    fields.push({
      key,
      name: isSymbol ? String(key).slice("Symbol(".length, -1) : key,
      value: items[index + 1],
      flags,
    });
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

export function defineField(object, key, value, flags) {
  const [configurable, writable, enumerable] = [
    flags & CONFIGURABLE_FLAG,
    flags & WRITABLE_FLAG,
    flags & ENUMERABLE_FLAG,
  ];
  Object.defineProperty(object, key, { value, configurable, writable, enumerable });
}

/** Writes `root`. A reference to `process` is read as one to the new instance. */
export function writeGraph(root, process, classNames) {
  const indexes = new Map([[process, 0]]);
  function write(value) {
    if (writePrimitive(value)) return;
    if (typeof value === "bigint") return (writeTag(BIGINT_TAG), write(value.toString()));
    if (indexes.has(value)) return (writeTag(REFERENCE_TAG), write(indexes.get(value)));
    const kind = getKind(value);
    if (!kind || kind.isSupported?.(value) === false)
      return (writeTag(UNSUPPORTED_TAG), write(describeUnsupported(value)));
    writeTag(OBJECT_TAG);
    write(KIND_NAMES.get(getClassId(value)));
    write(classNames.get(Object.getPrototypeOf(value)));
    kind.writeHeader?.(value, write);
    indexes.set(value, indexes.size);
  }
  write(root);
  for (const object of indexes.keys()) {
    if (object === process) continue;
    const [kind, fields] = [getKind(object), listFields(object)];
    if (kind.countItems) write(kind.countItems(object));
    kind.forEachItem?.(object, write);
    write(fields.length);
    for (const { name, flags, value } of fields) (write(name), write(flags), write(value));
    write(Object.isExtensible(object));
  }
}

/** Returns the `root` of `writeGraph`, and `defects`: what each object that is not exact stands for. */
export function readGraph(process, prototypes) {
  const [objects, defects] = [[process], new Map()];
  const read = () => readValue(readTagged);
  const markDefect = (object, description) => (defects.set(object, description), object);
  function readTagged(tag) {
    if (tag === BIGINT_TAG) return BigInt(read());
    if (tag === REFERENCE_TAG) return objects[read()];
    if (tag === UNSUPPORTED_TAG) return markDefect({}, read());
    if (tag !== OBJECT_TAG) throw new Error(`the exported state has the unknown tag ${tag}`);
    const [kind, className] = [KINDS[read()], read()];
    const object = kind.create(read);
    if (prototypes.has(className)) Object.setPrototypeOf(object, prototypes.get(className));
    else if (className === undefined)
      markDefect(object, "an object whose class was not declared at the top level of a file");
    else markDefect(object, `an object of ${className}, which the new code does not declare`);
    objects.push(object);
    return object;
  }
  const root = read();
  for (let index = 1; index < objects.length; index++) {
    const object = objects[index];
    getKind(object).readItems?.(object, read);
    for (let count = read(); count > 0; count--) {
      const name = read(),
        flags = read(),
        value = read();
      const specialField = describeSpecialField(name, flags);
      if (specialField) markDefect(object, `an object with ${specialField}`);
      defineField(object, name, value, flags);
    }
    if (!read()) Object.preventExtensions(object);
  }
  return { root, defects };
}

/** Returns the `path` and `description` of a key of `defects` that `process` refers to, if there is one. */
export function findDefect(process, defects) {
  const parents = new Map([[process, undefined]]);
  for (const object of parents.keys()) {
    if (defects.has(object)) {
      let path = "";
      for (let link = parents.get(object); link; link = parents.get(link.parent))
        path = link.step + path;
      return { path: `this${path}`, description: defects.get(object) };
    }
    const visit = (value, step = "[...]") => {
      if (typeof value === "object" && value !== null && !parents.has(value))
        parents.set(value, { parent: object, step });
    };
    getKind(object)?.forEachItem?.(object, visit);
    for (const { name, value } of listFields(object)) visit(value, `.${name}`);
  }
  return undefined;
}
