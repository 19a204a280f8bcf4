// Moves a field's reference to a constant, which is an object of a top-level variable, to the new code's
// equal object.

import { listFields, writeGraph } from "./graph.js";
import { host } from "./host.js";
import { PROGRAM_ID } from "./program.js";
import { initialVariables, TEMPLATE_PREFIX } from "./variables.js";

const GROUP_COUNT = 3;

function memoize(compute) {
  const results = new Map();
  return (key) => results.getOrInsertComputed(key, compute);
}

/** Returns a function that gives the digest of a value's data, which other code can compare. */
const createDigestCache = (instance, classNames) =>
  memoize((value) =>
    host.computeStreamDigest(() =>
      writeGraph(value, [...new Set(instance.knownObjects)], classNames),
    ),
  );

/** Returns a function that gives the digest of the functions and closures of a variable's `groups`. */
const createCodeDigestCache = () =>
  memoize((groups) => host.computeStreamDigest(() => host.writeCodeOutline(groups.flat())));

/** Describes each object of the variables `names` that `root` refers to. `object` is its value. */
export function listConstants(root, instance, names, classNames) {
  const groups = names.flatMap((name) => initialVariables.get(name).groups);
  const references = host.findReferences(root, instance.knownObjects, groups);
  if (references.length === 0) return [];
  const [getDigest, getCodeDigest] = [
    createDigestCache(instance, classNames),
    createCodeDigestCache(),
  ];
  const aliases = Map.groupBy(initialVariables.keys(), (name) => initialVariables.get(name).value);
  return references.map(([position, index]) => {
    const name = names[Math.floor(position / GROUP_COUNT)];
    const variable = initialVariables.get(name);
    return {
      name,
      aliases: aliases.get(variable.value).filter((alias) => alias !== name),
      groupIndex: position % GROUP_COUNT,
      index,
      digest: getDigest(groups[position]),
      codeDigest: getCodeDigest(variable.groups),
      object: groups[position][index],
    };
  });
}

/** Returns the objects of `group` that property names alone lead to from its first. */
function listNamedObjects(group) {
  const [members, named] = [new Set(group), new Set(group.slice(0, 1))];
  for (const object of named) {
    if (Array.isArray(object)) continue;
    for (const { value } of listFields(object)) if (members.has(value)) named.add(value);
  }
  return named;
}

/** Returns this code's object for each of `constants`. Without an equal one, it adds a copy to `defects`. */
export function resolveConstants(constants, instance, mapping, defects) {
  const [getDigest, getCodeDigest] = [
    createDigestCache(instance, mapping.classNames),
    createCodeDigestCache(),
  ];
  const findOwner = memoize((value) =>
    initialVariables.values().find(({ groups }) => groups[0][0] === value && value !== undefined),
  );
  function findVariable(name) {
    const variable = initialVariables.get(name);
    return variable?.groups[0].length === 0 ? (findOwner(variable.value) ?? variable) : variable;
  }
  const getNamedObjects = memoize(listNamedObjects);
  const groupByDigest = memoize((group) => Map.groupBy(group, getDigest));
  const hasCode = memoize((groups) => groups.flat().some((item) => typeof item === "function"));

  /** Whether the new code may have reordered objects that differ only in their functions or closures. */
  const mayBeReordered = ({ groups }, { groupIndex, index, codeDigest }) =>
    (codeDigest ? getCodeDigest(groups) !== codeDigest : hasCode(groups)) &&
    !getNamedObjects(groups[0]).has(groups[groupIndex][index]) &&
    groupByDigest(groups[groupIndex]).get(getDigest(groups[groupIndex][index])).length > 1;

  /** Returns the `variable` that has `constant`, or a `defect`. */
  function findConstant(constant) {
    const { name, aliases = [], groupIndex, digest } = constant;
    const isDeclared = mapping.declaredValues.has(name);
    const resolved = mapping.resolveVariable(name);
    if (resolved.isAmbiguous && !isDeclared)
      return { defect: mapping.describeAmbiguity(resolved.label) };
    const variable = isDeclared
      ? findOwner(mapping.declaredValues.get(name))
      : findVariable(resolved.name);
    const isEqual = (other) => other && getDigest(other.groups[groupIndex]) === digest;
    if (!isEqual(variable)) {
      const change = variable ? "changes" : "lacks";
      return { defect: { description: `an object of ${name}, which the new code ${change}` } };
    }
    if (isDeclared) return { variable };
    const isRepeated = name.startsWith(TEMPLATE_PREFIX) && variable.value.length > 1;
    if (isRepeated && mapping.programId !== PROGRAM_ID)
      return { defect: { description: "the strings of one of several equal tagged templates" } };
    const rivals = aliases.map((alias) => findVariable(mapping.resolveVariable(alias).name));
    if (rivals.some((rival) => rival !== variable && isEqual(rival)))
      return { defect: mapping.describeAmbiguity(name) };
    const cause = "whose objects differ only in their code, and may have a new order";
    return mayBeReordered(variable, constant)
      ? { defect: mapping.describeAmbiguity(name, cause) }
      : { variable };
  }

  return constants.map((constant) => {
    const { variable, defect } = findConstant(constant);
    if (variable) return variable.groups[constant.groupIndex][constant.index];
    defects.set(constant.object, defect);
    return constant.object;
  });
}
