// Finds the new code's class or constant for each top-level name of the old code.
//
// A name identifies its declaration unless a bundler or minifier may have chosen it. Those number or
// shorten names by their order and frequency, so such a name counts only together with a fingerprint.

import { Context, Sender } from "./context.js";
import { describeLayout, listFields, writeGraph } from "./graph.js";
import { host } from "./host.js";
import { RequestError, TimeoutError } from "./replies.js";
import { listDeclarations } from "./variables.js";
import { PROGRAM_ID } from "./program.js";

/** Stands for the program of an export of version 1, which has no id. */
export const VERSION_1_ID = "version 1";
/** With more names of two characters than this, a minifier may have gone on to three. */
const MAX_SHORT_NAME_COUNT = 2_000;
const AMBIGUOUS = { isAmbiguous: true };

/** The prototype of each class that every module has, by the name that an export gives it. */
const BUILTIN_PROTOTYPES = new Map([["null", null]]);
for (const [name, Class] of [
  ...Object.getOwnPropertyNames(globalThis).map((name) => [name, globalThis[name]]),
  ...Object.entries({ Context, RequestError, Sender, TimeoutError }),
]) {
  if (isClass(Class)) BUILTIN_PROTOTYPES.set(name, Class.prototype);
}

/** The name that an export gives each prototype. */
export const classNames = invertMap(BUILTIN_PROTOTYPES);
/** The JSON of this program's `id`, its `declarations`, and what identifies its private fields. */
export let programDescription;

function isClass(value) {
  return typeof value === "function" && typeof value.prototype === "object";
}

/** The first key of a value wins. */
function invertMap(map) {
  return new Map([...map].reverse().map(([key, value]) => [value, key]));
}

const computeShortDigest = (write) => host.computeStreamDigest(write).slice(0, 16);
export const computeFunctionFingerprint = (value) =>
  computeShortDigest(() => host.writeSourceOutline(value));

/** Sets the `family` of each declaration of one file, whose members a bundler can rename to each other. */
function findFamilies(declarations) {
  const shortCount = declarations.filter(({ name }) => name.length <= 2).length;
  const isMinified = 3 * shortCount > declarations.length;
  const maxMinifiedLength = shortCount > MAX_SHORT_NAME_COUNT ? 3 : 2;
  const byName = new Map(declarations.map((declaration) => [declaration.name, declaration]));
  for (const declaration of declarations) {
    const { name } = declaration;
    // esbuild writes `Entry2`, Rollup `Entry$1`, and webpack `sales_Entry`.
    const stem = name.replace(/^[a-z]\w*_(?=[A-Z])|\d*\$?\d+$/g, "");
    const isShort = isMinified && name.length <= maxMinifiedLength;
    // The original name can itself end with digits, as in `EntryV1` and `EntryV12`.
    const originals = stem === name ? [] : [stem];
    for (let prefix = name; /\d\d$/.test(prefix);) originals.push((prefix = prefix.slice(0, -1)));
    const isNumbered = originals.some((original) => byName.has(original) || original in globalThis);
    declaration.family = isShort ? "" : stem;
    if (isShort || isNumbered) declaration.isGenerated = true;
    for (const original of originals)
      if (byName.has(original)) byName.get(original).isGenerated = true;
  }
}

/** Marks each of `declarations`, which have one function as their value, that is not its definition. */
function findAliases(declarations) {
  const ownName = listFields(declarations[0].value).find(({ key }) => key === "name")?.value;
  const named = declarations.find(({ name }) => name === ownName);
  const definition = named ?? declarations[0];
  for (const declaration of declarations) {
    if (declaration === definition) continue;
    declaration.isAlias = true;
    // Only the order within a file shows which came first.
    if (!named && declaration.path !== definition.path)
      (definition.rivals ??= []).push(declaration.label);
  }
}

export function recordNames(Process, instance) {
  const all = listDeclarations();
  Map.groupBy(all, ({ path }) => path).forEach(findFamilies);
  const declarations = all.filter(({ value }) => Object(value) === value);
  const functions = declarations.filter(({ value }) => typeof value === "function");
  for (const group of Map.groupBy(functions, ({ value }) => value).values())
    if (group.length > 1) findAliases(group);
  const classFingerprints = new Map(classNames);
  for (const declaration of functions) {
    const { label, value, isAlias } = declaration;
    const isFixed = Object.getOwnPropertyDescriptor(value, "prototype")?.writable === false;
    declaration.kind = isFixed ? "class" : "function";
    declaration.fingerprint = computeFunctionFingerprint(value);
    if (value === Process) declaration.isMain = true;
    if (!isClass(value) || isAlias || classNames.has(value.prototype)) continue;
    classNames.set(value.prototype, `class ${label}`);
    const layout = describeLayout(value);
    if (layout.base !== "Object" || layout.hasPrivateMembers) declaration.layout = layout;
    classFingerprints.set(value.prototype, declaration.fingerprint);
  }
  for (const declaration of declarations) {
    declaration.fingerprint ??= computeShortDigest(() =>
      writeGraph(declaration.value, instance.knownObjects, classFingerprints),
    );
  }
  for (const declaration of declarations) delete declaration.value;
  const chain = [];
  for (let Class = Process; Class; Class = Object.getPrototypeOf(Class))
    chain.push(computeFunctionFingerprint(Class));
  const isMinified =
    functions.some(({ isMain, family }) => isMain && family === "") ||
    !Function.prototype.toString.call(Process).includes("\n");
  const privateNames = [...instance.initialFields.keys()].filter((name) => name[0] === "#");
  programDescription = JSON.stringify({
    id: PROGRAM_ID,
    declarations,
    chain,
    isMinified,
    privateNames,
  });
}

const getLocation = ({ path, name }) => `${path}:${name}`;
const getNameKey = ({ name, kind }) => `${kind !== undefined} ${name}`;
const getFamilyKey = ({ kind, family }) => `${kind} ${family}`;
const getFingerprintKey = (declaration) =>
  `${getFamilyKey(declaration)} ${declaration.fingerprint}`;

/** The declarations of one program, by each of their keys. */
function indexDeclarations(declarations) {
  const definitions = declarations.filter(({ isAlias, isMain }) => !isAlias && !isMain);
  return {
    byLocation: new Map(declarations.map((item) => [getLocation(item), item])),
    byName: Map.groupBy(declarations, getNameKey),
    byFingerprint: Map.groupBy(definitions, getFingerprintKey),
    definitions,
  };
}

/** Returns the label of each of `oldDeclarations` with its match: one of `newDeclarations`, or `AMBIGUOUS`. */
function matchDeclarations(oldDeclarations, newDeclarations, isSameProgram) {
  const [before, after] = [oldDeclarations, newDeclarations].map(indexDeclarations);
  const groupChanged = (side, other) =>
    Map.groupBy(
      side.definitions.filter((item) => !other.byFingerprint.has(getFingerprintKey(item))),
      getFamilyKey,
    );
  const [removed, added] = [groupChanged(before, after), groupChanged(after, before)];
  const getSole = (map, key) => (map.get(key)?.length === 1 ? map.get(key)[0] : undefined);
  /** Returns the sole item of `key` in `second`, if `old` is that in `first`. */
  const pairSole = (old, first, second, key) =>
    getSole(first, key) === old ? getSole(second, key) : undefined;

  function findMatch(old) {
    const named =
      after.byLocation.get(getLocation(old)) ??
      pairSole(old, before.byName, after.byName, getNameKey(old));
    if (isSameProgram || !(old.isGenerated || named?.isGenerated)) return named;
    if (old.isMain) return newDeclarations.find(({ isMain }) => isMain);
    const equal = pairSole(old, before.byFingerprint, after.byFingerprint, getFingerprintKey(old));
    // If all others of its family are unchanged, one that has kept its name was edited.
    const isEdited = named && pairSole(old, removed, added, getFamilyKey(old)) === named;
    return equal ?? (isEdited ? named : AMBIGUOUS);
  }
  const matches = new Map(oldDeclarations.map((old) => [old.label, findMatch(old)]));
  for (const { label, rivals = [] } of oldDeclarations) {
    const isOther = (rival) => rival?.value && rival.value !== matches.get(label)?.value;
    if (rivals.some((rival) => isOther(matches.get(rival)))) matches.set(label, AMBIGUOUS);
  }
  return matches;
}

/** An export of version 1 has only labels. Returns the match of each that this program could have had. */
function matchLabels(declarations) {
  const [{ byName }, matches] = [indexDeclarations(declarations), new Map()];
  for (const declaration of declarations) {
    const { label, name, isGenerated, isAlias } = declaration;
    const isUnique = byName.get(getNameKey(declaration)).length === 1;
    const match = isGenerated || isAlias ? { ...declaration, ...AMBIGUOUS } : declaration;
    for (const key of [label, getLocation(declaration), ...(isUnique ? [name] : [])])
      if (!matches.get(key)?.kind) matches.set(key, match);
  }
  return matches;
}

/**
 * Returns a function that tells whether a private field's name may mean another field in the program
 * `current`. A minifier exchanges short names, and fields of one name have the order of their classes.
 */
function createPrivateNameCheck(old, current) {
  if (old?.id === current.id) return () => false;
  const isShort = (name) => /^#\S{1,2}(?: |$)/.test(name);
  const getLayout = ({ chain, privateNames }) => [...chain, ...privateNames].join();
  const isMinified =
    [old, current].some(
      (side) => side?.isMinified && side.privateNames.filter(isShort).length > 1,
    ) &&
    (!old || getLayout(old) !== getLayout(current));
  const listCommon = (side, other) =>
    side.chain.filter((item) => other.chain.includes(item)).join();
  const isReordered = old !== undefined && listCommon(old, current) !== listCommon(current, old);
  return (name) => (isMinified && isShort(name)) || (isReordered && name.includes(" "));
}

export class NameMapping {
  /** `description` is the old module's `programDescription`, if it has one. */
  constructor(description, previousNames) {
    const values = new Map(listDeclarations().map(({ label, value }) => [label, value]));
    const current = JSON.parse(programDescription);
    const { declarations } = current;
    for (const declaration of declarations) declaration.value = values.get(declaration.label);
    const old = description === undefined ? undefined : JSON.parse(description);
    this.isPrivateNameAmbiguous = createPrivateNameCheck(old, current);
    this.programId = old?.id ?? VERSION_1_ID;
    this.matches = old
      ? matchDeclarations(old.declarations, declarations, old.id === PROGRAM_ID)
      : matchLabels(declarations);
    /** The values that the program itself gives to old names. */
    this.declaredValues = new Map(Object.entries(previousNames?.[this.programId] ?? {}));
    for (const [label, value] of this.declaredValues)
      this.matches.set(label, declarations.find((item) => item.value === value) ?? { value });

    /** By label: the result of `describeLayout`, unless that is a plain object's. */
    this.oldLayouts = new Map();
    for (const { label, layout } of old?.declarations ?? [])
      if (layout) this.oldLayouts.set(label, layout);
    this.newLayouts = new Map();

    const aliases = new Set(
      old?.declarations.filter((item) => item.isAlias).map((item) => item.label),
    );
    const [named, usable] = [new Map(BUILTIN_PROTOTYPES), new Map(BUILTIN_PROTOTYPES)];
    for (const [label, match] of this.matches) {
      if (!isClass(match?.value) || aliases.has(label)) continue;
      named.set(`class ${label}`, match.value.prototype);
      if (!match.isAmbiguous) usable.set(`class ${label}`, match.value.prototype);
    }
    /** This code's prototype by the old code's name for it, and the reverse. */
    [this.prototypes, this.classNames] = [usable, invertMap(named)];
  }

  /** Returns this code's `name` for the old variable or static field `oldName`, or what `isAmbiguous`. */
  resolveVariable(oldName) {
    const [, label, member] = /^((?:[^:]*\.m?[jt]s:)?[^.]*)(.*)$/is.exec(oldName);
    if (!this.matches.has(label)) return { name: oldName, label };
    const match = this.matches.get(label);
    return { name: match?.label && match.label + member, label, isAmbiguous: match?.isAmbiguous };
  }

  /** Returns the defect of an object that the old name `label` does not identify. */
  describeAmbiguity(label, cause = "a name that may mean another declaration in the new code") {
    const entry = `{ "${this.programId}": { ${JSON.stringify(label)}: ITS_NEW_NAME } }`;
    return {
      description: `an object of ${label}, ${cause}`,
      remedy: `give the new class the field static previousNames = ${entry}`,
    };
  }

  /** Returns the defect of an object of the built-in class `kind`, if the new class for `className` needs another one. */
  describeLayoutChange(className, kind) {
    if (!className.startsWith("class ")) return undefined;
    const label = className.slice("class ".length);
    const match = this.matches.get(label);
    const current = this.newLayouts.getOrInsertComputed(match.value, describeLayout);
    // Version 1 has no layouts. Only the syntax `class` gives each instance its built-in base.
    const isUnknown = this.programId === VERSION_1_ID && match.kind !== "class";
    const old = this.oldLayouts.get(label) ?? {
      base: this.programId === VERSION_1_ID ? kind : "Object",
    };
    // An error has no internal state that a method needs.
    const isPlain = [kind, current.base].every((name) => name === "Object" || name === "Error");
    if (!isUnknown && !isPlain && current.base !== kind && current.base !== old.base)
      return {
        description: `an object of ${className}, whose built-in base has changed from ${kind} to ${current.base}`,
      };
    return current.hasPrivateMembers && !old.hasPrivateMembers
      ? { description: `an object of ${className} without the private members of the new class` }
      : undefined;
  }

  /** Returns the defect of an object whose class has the old name `className`, and no prototype here. */
  describeMissingClass(className) {
    if (className === undefined)
      return { description: "an object whose class was not declared at the top level of a file" };
    const label = className.slice("class ".length);
    return this.matches.get(label)?.isAmbiguous
      ? this.describeAmbiguity(label)
      : { description: `an object of ${className}, which the new code does not declare` };
  }
}
