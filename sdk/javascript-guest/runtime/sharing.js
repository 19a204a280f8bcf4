// Finds an object of the old state at a path where the new class's initial value shares a variable's
// object. Assigning it would separate the field from that variable.

import { listFields } from "./graph.js";
import { host } from "./host.js";
import { initialVariables } from "./variables.js";

/** The paths at which the initial fields refer to a variable's object. All items of a collection have one. */
export const sharedPaths = [];

const isObject = (value) => typeof value === "object" && value !== null;
const isOfClass = (value, sample) => host.getClassId(value) === host.getClassId(sample);
/** The items of a frozen collection other than an array can still change. */
const isImmutable = (value) =>
  (isOfClass(value, {}) || isOfClass(value, [])) && Object.isFrozen(value);

/** Returns the name of the variable that owns each object. */
function mapOwners() {
  const owners = new Map();
  for (const [name, { groups }] of initialVariables)
    for (const object of groups.flat()) owners.set(object, name);
  return owners;
}

/** Returns the `step` of its path, the `key` and the `value` of each object that `parent` refers to. */
function listChildren(parent) {
  const children = listFields(parent).map(({ name, value }) => ({
    step: `.${name}`,
    key: name,
    value,
  }));
  const [items, isMap] = [host.listItems(parent), isOfClass(parent, new Map())];
  for (let index = isMap ? 1 : 0; index < items.length; index += isMap ? 2 : 1) {
    // An index identifies an item only among collections of one length.
    const id = isMap ? undefined : `${index} of ${items.length}`;
    children.push({ step: "[]", key: isMap ? items[index - 1] : index, id, value: items[index] });
  }
  return children.filter(({ value }) => isObject(value));
}

export function recordSharedPaths(instance) {
  const fields = instance.listFields().filter(({ value }) => isObject(value));
  if (fields.length === 0) return;
  const [owners, paths] = [mapOwners(), new Set()];
  const constants = [[...owners.keys()]];
  const hasConstant = (values) =>
    host.findReferences(values, instance.knownObjects, constants).length > 0;
  if (!hasConstant(fields.map(({ value }) => value))) return;
  for (const { name, value } of fields.filter(({ value }) => hasConstant([value]))) {
    const [queue, visited] = [[[name, value]], new Set(instance.knownObjects)];
    for (const [path, object] of queue) {
      if (owners.has(object)) paths.add(path);
      else if (!visited.has(object)) {
        visited.add(object);
        for (const child of listChildren(object)) queue.push([path + child.step, child.value]);
      }
    }
  }
  for (const path of paths) sharedPaths.push(path);
}

/** Returns each child of `initial` with the `old` value that has its key in `oldParent`. */
function pairChildren(initial, oldParent) {
  const oldChildren = Map.groupBy(listChildren(oldParent), ({ key }) => key);
  return listChildren(initial).map((child) => ({
    ...child,
    old: oldChildren.get(child.key)?.find(({ step, id }) => step === child.step && id === child.id)
      ?.value,
  }));
}

/**
 * Returns the `object` and `variable` of each newly shared path of the exported `root`. An object that
 * equals the variable's is no exception: a handler may have made it as a copy, or compare it by identity.
 */
export function findSeparatedObjects(instance, root) {
  const oldPaths = new Set(root.sharedPaths ?? sharedPaths);
  if (sharedPaths.every((path) => oldPaths.has(path))) return [];
  const [owners, results] = [mapOwners(), []];
  const initialValues = new Map(instance.listFields().map(({ name, value }) => [name, value]));
  for (const [path, , , old] of root.fields) {
    const queue = [{ path, old, value: initialValues.get(path) }];
    const visited = new Set(instance.knownObjects);
    for (const { path, old, value } of queue) {
      if (!isObject(old) || !isObject(value) || oldPaths.has(path)) continue;
      if (owners.has(old) || visited.has(old)) continue;
      visited.add(old);
      const variable = owners.get(value);
      if (variable !== undefined && !isImmutable(value)) results.push({ object: old, variable });
      else
        for (const child of pairChildren(value, old))
          queue.push({ ...child, path: path + child.step });
    }
  }
  return results;
}
