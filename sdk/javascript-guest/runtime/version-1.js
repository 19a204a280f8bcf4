// What version 1 of the export, which release e4fe83b4 put into each module, omits of a program.
//
// That exporter follows no prototype, and writes only the fields of a plain instance. Clients evaluate
// an old module's source to get this list, and a migration applies it to its own program.

import { ENUMERABLE_FLAG, listFields, PRIVATE_FLAG, WRITABLE_FLAG } from "./graph.js";
import { host } from "./host.js";
import { initialVariables, TEMPLATES_NAME } from "./variables.js";

/** Returns what can change in `object`, unless it is only code. */
function describeState(object) {
  const fields = listFields(object);
  if (typeof object === "function") {
    const captured = host.findCapturedName(object);
    if (captured !== undefined) return `the captured variable ${captured}`;
    const field = fields.find(({ flags }) => flags & (ENUMERABLE_FLAG | PRIVATE_FLAG));
    return field && `the static field ${field.name}`;
  }
  if (host.getClassId(object) !== host.getClassId({}) || fields.length === 0) return "an object";
  const field = fields.find(
    ({ value, flags }) => flags & WRITABLE_FLAG && typeof value !== "function",
  );
  return field && `the property ${field.name}`;
}

/** Version 1 copies an object that only a built-in one refers to, so `===` with it no longer holds. */
function listBuiltinAdditions() {
  const builtins = listFields(globalThis).filter(
    ({ value, flags }) =>
      !(flags & ENUMERABLE_FLAG) && Object(value) === value && value !== globalThis,
  );
  return builtins.flatMap(({ name, value }) =>
    listFields(value)
      .filter(
        (field) => field.flags & ENUMERABLE_FLAG && typeof field.value === "object" && field.value,
      )
      .map((field) => `the identity of ${name}.${field.name}`),
  );
}

export function listExportGaps(instance) {
  if (instance.process.exportState) return [];
  const gaps = listBuiltinAdditions();
  if (instance.layers.length > 1) gaps.push("the fields behind the proxy that is its instance");
  if (instance.kind !== "Object")
    gaps.push("the contents of its instance, which extends a built-in class");
  for (const [name, { groups }] of initialVariables) {
    if (/^[^#]* \(\d+ of \d+\)$/.test(name)) gaps.push(`the symbol key ${name}`);
    // Only a handler can put state into these.
    if (name.endsWith("import.meta") || name === TEMPLATES_NAME) continue;
    const state = groups[2].map(describeState).find(Boolean);
    if (state) gaps.push(`${state}, which ${name} reaches only through a prototype`);
  }
  return gaps;
}
