/** A module that exhausts the engine's stack. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { SecretKey, verifyProcess } from "@veract/sdk";
import { encodeUnsigned } from "../../src/vm/binary.js";
import { TestCluster } from "../support/cluster.js";

const cluster = await TestCluster.start();
after(() => cluster.stop());
const [client, key] = [await cluster.connectClient(), SecretKey.generate()];

/** Returns a module that recurses `depth` times, each time with 900 values on the operand stack. */
function buildRecursiveModule(depth: number): Uint8Array {
  const encodeVector = (content: number[]) => [...encodeUnsigned(content.length), ...content];
  const encodeName = (name: string) => encodeVector([...Buffer.from(name)]);
  const repeatCode = (code: number[]) => Array<number[]>(900).fill(code).flat();
  const bodies = [
    // Returns an i64.
    [0, 0x42, 1, 0x0b],
    // Pushes the results of function 0, calls itself while its parameter is positive, and adds them.
    [
      ...[0, ...repeatCode([0x10, 0])],
      ...[0x20, 0, 0x04, 0x7e, 0x20, 0, 0x41, 1, 0x6b, 0x10, 1, 0x05, 0x42, 0, 0x0b],
      ...[...repeatCode([0x7c]), 0x0b],
    ],
    // Calls function 1 with `depth`, except in the initialization.
    [0, 0x20, 0, 0x04, 0x40, 0x41, 0x80 | (depth & 0x7f), depth >> 7, 0x10, 1, 0x1a, 0x0b, 0x0b],
  ];
  const types = [3, 0x60, 0, 1, 0x7e, 0x60, 1, 0x7f, 1, 0x7e, 0x60, 2, 0x7f, 0x7f, 0];
  return Uint8Array.from([
    ...[0, 97, 115, 109, 1, 0, 0, 0],
    ...[1, ...encodeVector(types)],
    ...[3, ...encodeVector([3, 0, 1, 2])],
    ...[5, ...encodeVector([1, 0, 1])],
    ...[
      7,
      ...encodeVector([2, ...encodeName("memory"), 2, 0, ...encodeName("veract_handle"), 0, 2]),
    ],
    ...[10, ...encodeVector([3, ...bodies.flatMap(encodeVector)])],
  ]);
}

test("a module with deep operand stacks is verified", async () => {
  const findVerificationError = async (depth: number) => {
    const { process } = await client.spawnProcess(key, buildRecursiveModule(depth));
    assert.equal((await client.settleMessage(key, process, "")).outcome.status, "success");
    return verifyProcess(client, process).then(
      () => undefined,
      (error: unknown) => String(error),
    );
  };
  assert.equal(await findVerificationError(20), undefined);
  assert.equal(await findVerificationError(450), undefined);
});
