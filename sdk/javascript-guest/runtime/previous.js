// Assigns an exported state to the new instance, and fails unless `migrate` takes whatever did not fit.

import { resolveConstants } from "./constants.js";
import {
  defineAttributes,
  defineField,
  describeSpecialField,
  findDefect,
  PRIVATE_FLAG,
  readGraph,
} from "./graph.js";
import { host } from "./host.js";
import { createCollection } from "./instance.js";
import { NameMapping } from "./names.js";
import { findSeparatedObjects } from "./sharing.js";
import { BYTES_MARK, describeFunction, FIELDS_MARK, VERSION_1_MARK } from "./upgrade.js";
import { capturedFields, initialVariables, listProgramVariables } from "./variables.js";

const describeChange = (name) =>
  name.startsWith("this.")
    ? `${name}, or a variable in its closure, has changed`
    : `the top-level variable ${name} has changed`;

/** If the export starts with `mark`, the next read continues after it. */
const skipMark = (mark) =>
  host.decodeText(host.readRawState(0, Math.min(host.getStateSize(), mark.length)), false) === mark;

function readRemainingBytes() {
  const offset = host.getReadOffset();
  return host.readRawState(offset, host.getStateSize() - offset);
}

/** Version 1 of the export shows no trace of what it omits, so the engine examines the old memory. That also completes `root.code`. */
function checkVersion1(root) {
  const omission = host.findVersion1Omission(root.variables.map(([name]) => name));
  if (omission)
    throw new Error(
      `the old module's engine does not export ${omission}: query that state in a pause, pass it in the upgrade's payload, and give the new class the field static acceptsStateLoss = true`,
    );
  const names = host.listVersion1Functions();
  for (let index = 0; index < names.length; index += 2)
    root.code.push([names[index], 0, 0, { name: names[index + 1], fingerprint: null }]);
}

/** Returns the root of an export of fields. */
function readFields(instance, Process, isVersion1, defects) {
  const mapping = new NameMapping(isVersion1 ? undefined : readGraph([]), Process.previousNames);
  const knownObjects = isVersion1 ? [instance.process] : instance.knownObjects;
  const constants = readGraph(knownObjects, mapping, defects);
  const objects = resolveConstants(constants, instance, mapping, defects);
  const root = readGraph([...knownObjects, ...objects], mapping, defects, !isVersion1);
  return { kind: "Object", items: [], code: [], capturedNames: [], ...root, mapping };
}

/** Adds to `defects` each initial object of the fields `replacedNames` that another field also refers to. */
function markDetachedObjects(instance, replacedNames, defects) {
  const fields = instance.listFields().filter(({ value }) => typeof value === "object" && value);
  const { replaced = [], kept = [] } = Object.groupBy(fields, ({ name }) =>
    replacedNames.has(name) ? "replaced" : "kept",
  );
  if (replaced.length === 0 || kept.length === 0) return;
  const constants = [...initialVariables.values()].flatMap(({ groups }) => groups.flat());
  const partition = host.partitionObjects(
    replaced.map(({ value }) => value),
    [...instance.knownObjects, ...constants],
    replaced.length,
  );
  for (const [index, [objects]] of partition.entries()) {
    const description = `the initial value of this.${replaced[index].name}, which the old state replaces`;
    const keptValues = kept.map(({ value }) => value);
    if (host.findPath(keptValues, objects, instance.knownObjects).length === 0) continue;
    for (const object of objects) defects.set(object, { description });
  }
}

/** What the new instance did not receive. The migration fails unless `migrate` takes all of it. */
class Previous {
  /** The `value` of each name, and the `cause` that it was not kept. */
  #values = new Map();
  #awaits;
  #bytes;
  #privatizedFields = [];

  constructor(instance, Process, defects) {
    if (skipMark(BYTES_MARK)) {
      this.#awaits = readGraph([]);
      this.#bytes = readRemainingBytes();
    } else if (skipMark(FIELDS_MARK)) {
      this.#assignState(instance, readFields(instance, Process, false, defects), defects);
    } else if (skipMark(VERSION_1_MARK)) {
      const root = readFields(instance, Process, true, defects);
      if (Process.acceptsStateLoss !== true) checkVersion1(root);
      this.#assignState(instance, root, defects);
    } else {
      this.#bytes = host.readRawState(0, host.getStateSize());
    }
  }

  #withhold(name, value, cause) {
    this.#values.set(name, { value, cause });
  }

  #assignState(instance, root, defects) {
    const { initialFields, target } = instance;
    this.#awaits = root.awaits;
    const sharedObjects = findSeparatedObjects(instance, root);
    this.#findPrivatizedFields(instance, root.fields);
    markDetachedObjects(instance, new Set(root.fields.map(([name]) => name)), defects);
    // A class that has only now got a collection as its base keeps the initial items.
    if (root.kind !== "Object" && !instance.replaceItems(root.kind, root.items)) {
      const cause = "an upgrade cannot keep the contents of the instance's built-in base class";
      this.#withhold("this", createCollection(root.kind, root.items), cause);
    }
    for (const name of root.deletedNames) delete target[initialFields.get(name)?.key ?? name];
    for (const [name, value] of root.variables) this.#withhold(name, value, describeChange(name));
    for (const [name, flags, wasDeclared, value] of root.fields) {
      const [declaration, specialField] = [
        initialFields.get(name),
        describeSpecialField(name, flags),
      ];
      if (flags & PRIVATE_FLAG && root.mapping.isPrivateNameAmbiguous(name))
        this.#withhold(name, value, `${name} may be another field in the new class`);
      else if (declaration && flags & PRIVATE_FLAG) declaration.layer[declaration.key] = value;
      else if (wasDeclared && !declaration)
        this.#withhold(name, value, `the new class has no field ${name}`);
      else if (specialField) this.#withhold(name, value, `an upgrade cannot keep ${specialField}`);
      else defineField(target, name, value, flags);
    }
    root.code.forEach((field) => this.#compareCode(instance, ...field));
    this.#compareCapturedFields(instance, root.capturedNames);
    for (const { object, variable } of sharedObjects) {
      if (this.#values.has(variable)) continue;
      defects.set(object, {
        description: `separate from the variable ${variable}, whose object is now its initial value`,
        remedy: "in migrate, move its contents to that object and assign it, or assign a copy",
      });
    }
    if (root.isSealed) Object.preventExtensions(target);
  }

  /** Finds each old field that the new class declares only as a new private one, with another value. */
  #findPrivatizedFields({ initialFields }, fields) {
    for (const [name, , wasDeclared, value] of fields) {
      const field = !wasDeclared && !initialFields.has(name) && initialFields.get(`#${name}`);
      if (!field || field.isCode || fields.some(([other]) => other === field.name)) continue;
      const initial = field.layer[field.key];
      if (!Object.is(initial, value)) this.#privatizedFields.push({ ...field, name, initial });
    }
  }

  /** A field that chooses among functions, as in a state machine, must not get another one unnoticed. */
  #compareCode({ initialFields }, name, flags, initialFlags, old) {
    const declaration = initialFields.get(name);
    if (!declaration) return;
    if (flags !== initialFlags) defineAttributes(declaration.layer, declaration.key, flags);
    const current = describeFunction(declaration.value);
    if (!old || old.name === current?.name || old.fingerprint === current?.fingerprint) return;
    const cause = `this.${name} was the function ${old.name}, and has another initial value in the new class`;
    this.#withhold(`this.${name}`, old.name, cause);
  }

  /** A variable or closure that newly shares a field's initial value would not see the old state. */
  #compareCapturedFields(instance, oldNames) {
    const values = new Map(instance.listFields().map(({ name, value }) => [name, value]));
    for (const { field, variable, objects } of capturedFields) {
      if (oldNames.includes(field) || this.#values.has(variable)) continue;
      if (host.findReferences([values.get(field)], instance.knownObjects, [objects]).length > 0)
        continue;
      const cause = `${variable} refers to the initial value of this.${field}, which the old state replaces`;
      this.#withhold(variable, undefined, cause);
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

  static checkComplete(previous, target) {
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
    for (const { name, layer, key, initial } of previous.#privatizedFields) {
      if (Object.hasOwn(target, name) && Object.is(layer[key], initial))
        throw new Error(
          `the new field #${name} does not get the value of this.${name}: in migrate, assign #${name} or delete this.${name}`,
        );
    }
  }
}

export function migrateState(instance, Process, context, payload) {
  /** The `description` and optional `remedy` of each object that is not what the old state had. */
  const defects = new Map();
  const previous = new Previous(instance, Process, defects);
  if (instance.process.migrate?.(context, previous, payload) instanceof Promise)
    throw new TypeError("migrate must not be async");
  Previous.checkComplete(previous, instance.target);
  if (defects.size === 0) return;
  const roots = [
    ["this", instance.target],
    ["the proxy", instance.process],
    ...listProgramVariables(),
  ];
  const defect = findDefect(roots, defects);
  if (defect)
    throw new Error(
      `${defect.path} was ${defect.description}, so an upgrade cannot keep it: ${defect.remedy ?? "replace it in migrate"}`,
    );
}
