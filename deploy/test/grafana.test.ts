/** The dashboard against the types that Grafana publishes for its JSON model. */

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import ts from "typescript";

/** Returns the compiler's errors for `json` as a literal, in which an unknown key is one too. */
function listSchemaErrors(json: string): string[] {
  const path = join(import.meta.dirname, "dashboard.ts");
  const source = `import type { Dashboard } from "@grafana/schema";
    type Json<T> = T extends string ? \`\${T}\`
      : T extends number ? number
      : T extends object ? { [Key in keyof T]: Json<T[Key]> }
      : T;
    export const dashboard: Json<Dashboard> = ${json};`;
  const options = { strict: true, skipLibCheck: true, module: ts.ModuleKind.NodeNext, types: [] };
  const host = ts.createCompilerHost(options);
  host.readFile = (name) => (name === path ? source : ts.sys.readFile(name));
  const diagnostics = ts.getPreEmitDiagnostics(ts.createProgram([path], options, host));
  return diagnostics.map(({ messageText }) => ts.flattenDiagnosticMessageText(messageText, " "));
}

test("the dashboard has Grafana's schema, which refuses a misspelled key or value", async () => {
  const json = await readFile(join(import.meta.dirname, "../grafana-dashboard.json"), "utf8");
  assert.deepEqual(listSchemaErrors(json), []);
  const altered = json.replace('"gridPos"', '"gridPosition"').replace('"query",', '"queried",');
  assert.match(listSchemaErrors(altered).join(), /queried[^]*gridPosition/);
});
