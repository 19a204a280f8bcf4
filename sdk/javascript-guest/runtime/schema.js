// The types of an interface description, each with its binary encoding. ../veract.d.ts documents them.

import { host } from "./host.js";

export class Type {
  constructor(description, handle) {
    this.description = description;
    this.handle = handle;
  }

  encode(value) {
    return host.encodeValue(this.handle, value);
  }

  decode(payload) {
    return host.decodeValue(this.handle, payload);
  }
}

function checkType(type, name) {
  if (!(type instanceof Type)) throw new TypeError(`${name} must be a type of schema`);
  return type;
}

const defineLeaf = (name) => new Type(name, host.defineType(name));
const defineWrapper = (name) => (type) =>
  new Type({ [name]: checkType(type, "the item").description }, host.defineType(name, type.handle));
const listMembers = (types, key) =>
  Object.entries(types).map(([name, type]) => [name, checkType(type, name)[key]]);

function listNamedMembers(types, key) {
  const name = Object.keys(types).find((name) => /^\d+$/.test(name));
  if (name !== undefined)
    throw new TypeError(`the name ${name} must not be a number, because an object reorders those`);
  return listMembers(types, key);
}

function checkOptional(type) {
  if (checkType(type, "the item").description === "unit" || type.description.option)
    throw new TypeError("null would be ambiguous in an option of an option or unit");
  return type;
}

const convertType = (description, type, encode, decode) =>
  new Type(description, host.defineType("converted", type.handle, encode, decode));

function checkCharacter(text) {
  if (typeof text !== "string" || [...text].length !== 1)
    throw new TypeError("a char must be one character");
  return text;
}

/** `Collection` is `Set` or `Map`. Equal objects are distinct keys, so only other repeated keys are refused. */
function defineCollection(description, Collection, item) {
  const encode = (collection) => {
    if (!(collection instanceof Collection))
      throw new TypeError(`the value must be a ${Collection.name}`);
    return [...collection];
  };
  const decode = (items) => {
    const collection = new Collection(items);
    if (collection.size !== items.length)
      throw new TypeError(`a ${Collection.name} in the payload repeats a key`);
    return collection;
  };
  return convertType(description, schema.list(item), encode, decode);
}

const [unit, string] = [defineLeaf("unit"), defineLeaf("string")];
const VARIANT_MEMBERS = listMembers({ kind: unit, value: unit }, "handle");

export const schema = {
  unit,
  string,
  bool: defineLeaf("bool"),
  f32: defineLeaf("f32"),
  f64: defineLeaf("f64"),
  bytes: defineLeaf("bytes"),
  char: convertType("char", string, checkCharacter, checkCharacter),
  option: (type) => defineWrapper("option")(checkOptional(type)),
  list: defineWrapper("list"),
  fixedBytes: (length) => new Type({ fixed_bytes: length }, host.defineType("fixed_bytes", length)),
  tuple: (...types) =>
    new Type(
      { tuple: types.map((type) => type?.description) },
      host.defineType("tuple", listMembers(types, "handle")),
    ),
  struct: (fields) =>
    new Type(
      { struct: listNamedMembers(fields, "description") },
      host.defineType("struct", listMembers(fields, "handle")),
    ),
  enum: (variants) =>
    new Type(
      { enum: listNamedMembers(variants, "description") },
      host.defineType("enum", listMembers(variants, "handle"), VARIANT_MEMBERS),
    ),
  set: (item) => defineCollection({ set: item?.description }, Set, item),
  map: (key, value) =>
    defineCollection(
      { map: [key?.description, value?.description] },
      Map,
      schema.tuple(key, value),
    ),
};
for (const bitCount of [8, 16, 32, 64, 128]) {
  for (const sign of "ui")
    schema[sign + bitCount] = new Type(sign + bitCount, host.defineType(sign, bitCount));
}
schema.processId = schema.fixedBytes(24);
schema.publicKey = schema.moduleHash = schema.fixedBytes(32);

/** Returns the custom section for the `interface` of a class. */
export function describeInterface(types) {
  const describe = ([name, type]) => [
    name,
    name === "answers" || name === "events"
      ? Object.fromEntries(listMembers(type, "description"))
      : checkType(type, name).description,
  ];
  return JSON.stringify({ version: 2, ...Object.fromEntries(Object.entries(types).map(describe)) });
}
