import assert from "node:assert/strict";
import { test } from "node:test";
import { Opcode } from "../../src/vm/binary.js";
import { rewriteModule } from "../../src/vm/rewrite.js";

const HANDLER_NAME = [...Buffer.from("veract_handle")];

/** Builds a module whose handler runs `code`. Every section stays below 128 bytes. */
function buildModule(code: number[], memoryLimits = [0, 1]): Uint8Array {
  const encodeSection = (id: number, item: number[]) => [id, item.length + 1, 1, ...item];
  return Uint8Array.from(
    [
      [0, 0x61, 0x73, 0x6d, 1, 0, 0, 0],
      encodeSection(1, [0x60, 2, 0x7f, 0x7f, 0]),
      encodeSection(3, [0]),
      encodeSection(5, memoryLimits),
      encodeSection(7, [HANDLER_NAME.length, ...HANDLER_NAME, 0, 0]),
      encodeSection(10, [code.length + 2, 0, ...code, Opcode.end]),
    ].flat(),
  );
}

test("a module without globals is rewritten into a valid one", () => {
  assert(WebAssembly.validate(rewriteModule(buildModule([Opcode.nop])).bytes));
});

test("a module cannot refer to the fuel global that the rewrite appends", () => {
  assert.throws(
    () => rewriteModule(buildModule([Opcode.i64Const, 1, Opcode.globalSet, 0])),
    /not valid WebAssembly/,
  );
});

test("features that the engine accepts but the specification does not are refused", () => {
  const vectorSplat = [Opcode.i32Const, 0, 0xfd, 0x0f, Opcode.drop];
  assert.throws(() => rewriteModule(buildModule(vectorSplat)), /unsupported instruction 0xfd/);
  const nullReference = [0xd0, 0x70, Opcode.drop];
  assert.throws(() => rewriteModule(buildModule(nullReference)), /unsupported instruction 0xd0/);
  assert.throws(() => rewriteModule(buildModule([], [3, 1, 1])), /shared/);
});
