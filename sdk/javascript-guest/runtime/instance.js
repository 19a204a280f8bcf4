// The parts of a process's instance: its proxies, its fields, and its items if it extends a collection.

import { ACCESSOR_FLAGS, describeSpecialField, listFields } from "./graph.js";
import { host } from "./host.js";

const callBuiltin = (method, target, ...values) => Reflect.apply(method, target, values);

/** By the built-in class: how to replace the items of an instance by those of `host.listItems`. */
const COLLECTIONS = {
  Array(target, items) {
    target.length = 0;
    for (const item of items) callBuiltin(Array.prototype.push, target, item);
  },
  Map(target, items) {
    callBuiltin(Map.prototype.clear, target);
    for (let index = 0; index < items.length; index += 2)
      callBuiltin(Map.prototype.set, target, items[index], items[index + 1]);
  },
  Set(target, items) {
    callBuiltin(Set.prototype.clear, target);
    for (const item of items) callBuiltin(Set.prototype.add, target, item);
  },
};

/** Returns a collection of the built-in class `kind`, or undefined if that is none. */
export function createCollection(kind, items) {
  if (!Object.hasOwn(COLLECTIONS, kind)) return undefined;
  const collection = new globalThis[kind]();
  COLLECTIONS[kind](collection, items);
  return collection;
}

/** Returns the getter and setter of a field, or undefined if it has a value. */
function listAccessors({ layer, key, flags }) {
  if (!(flags & ACCESSOR_FLAGS)) return undefined;
  const { get, set } = Object.getOwnPropertyDescriptor(layer, key);
  return [get, set];
}

export class Instance {
  /** `process` is what the constructor returned. */
  constructor(process) {
    this.process = process;
    /** `process`, and the target of each proxy. */
    this.layers = [process];
    this.proxyHandlers = [];
    for (let parts; (parts = host.listProxyParts(this.layers.at(-1)));) {
      this.layers.push(parts[0]);
      this.proxyHandlers.push(parts[1]);
    }
    this.target = this.layers.at(-1);
    /** The objects that an export refers to without writing them. */
    this.knownObjects = [process, this.target];
    /** The built-in class. An upgrade cannot keep the contents of an "unsupported" one. */
    this.kind =
      ["Object", ...Object.keys(COLLECTIONS)].find(
        (name) => host.getClassId(new globalThis[name]()) === host.getClassId(this.target),
      ) ?? "unsupported";
    this.initialPrototype = Object.getPrototypeOf(this.target);
    this.wasExtensible = Object.isExtensible(this.target);
    /** By name. Only code has its `value`, because data would keep all that it later refers to. */
    this.initialFields = new Map();
    for (const { value, ...field } of this.listFields()) {
      const { name, flags } = field;
      const isCode =
        typeof value === "function" || (describeSpecialField(name, flags) && name[0] !== "#");
      const code = isCode && { isCode: true, value, accessors: listAccessors(field) };
      this.initialFields.set(name, code ? { ...field, ...code } : field);
    }
  }

  /** Each field also has the `layer` that holds it. A proxy can hold private ones. */
  listFields() {
    return this.layers.flatMap((layer) => listFields(layer).map((field) => ({ ...field, layer })));
  }

  /** Functions, accessors and private methods that the constructor defined are code, not state. */
  isCode(field) {
    const initial = this.initialFields.get(field.name);
    if (initial?.isCode !== true || initial.value !== field.value) return false;
    const accessors = listAccessors(field);
    return [0, 1].every((index) => accessors?.[index] === initial.accessors?.[index]);
  }

  /** Returns the name and value of each field that is code. An accessor's value is its descriptor. */
  listCode() {
    return this.listFields()
      .filter((field) => this.isCode(field))
      .map(({ key, name, value, flags, layer }) => [
        `this.${name}`,
        flags & ACCESSOR_FLAGS ? Object.getOwnPropertyDescriptor(layer, key) : value,
      ]);
  }

  /** Returns whether this instance, of the same `kind`, has taken `items`. */
  replaceItems(kind, items) {
    if (kind !== this.kind || kind === "unsupported") return false;
    if (kind !== "Object") COLLECTIONS[kind](this.target, items);
    return true;
  }
}
