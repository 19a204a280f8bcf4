/** Merkle multiproofs. */

import { ensure, ensureEqual } from "../errors.js";
import type { Hex } from "./bytes.js";
import { type Codec, defineList, defineStruct, u16 } from "./codec.js";
import { defineHash, hashCodec, HashTag } from "./hash.js";

/** Some of a tree's leaves, and the hashes that connect them to its root. */
export interface Pruned<T> {
  leafCount: number;
  items: { index: number; value: T }[];
  proof: Hex[];
}

export function definePruned<T>(value: Codec<T>): Codec<Pruned<T>> {
  const items = defineList(defineStruct<{ index: number; value: T }>({ index: u16, value }));
  return defineStruct({ leafCount: u16, items, proof: defineList(hashCodec) });
}

const hashNode = defineHash(
  HashTag.merkleNode,
  defineStruct({ left: hashCodec, right: hashCodec }),
);

export function isStrictlyAscending(values: readonly number[]): boolean {
  return values.every((value, index) => value > (values[index - 1] ?? -1));
}

/** Returns the proven root. `getLeaf` receives each item's value and its position in `items`. */
export function computeProvenRoot<T>(
  { leafCount, items, proof }: Pruned<T>,
  getLeaf: (value: T, position: number) => Hex | undefined,
): Hex {
  const indexes = items.map((item) => item.index);
  ensure(
    Number.isSafeInteger(leafCount) &&
      indexes.length > 0 &&
      isStrictlyAscending([...indexes, leafCount]),
    `proven indexes must be non-empty, strictly ascending and below the leaf count ${leafCount}`,
  );
  let itemPosition = 0;
  let proofPosition = 0;
  const foldRange = (start: number, end: number): Hex => {
    const item = items[itemPosition];
    const isProven = item !== undefined && item.index < end;
    if (!isProven || end - start === 1) {
      const hash = isProven ? getLeaf(item.value, itemPosition++) : proof[proofPosition++];
      ensure(hash, "a Merkle proof has too few hashes");
      return hash;
    }
    let leftCount = 1;
    while (leftCount * 2 < end - start) leftCount *= 2;
    return hashNode({
      left: foldRange(start, start + leftCount),
      right: foldRange(start + leftCount, end),
    });
  };
  const root = foldRange(0, leafCount);
  ensureEqual("Merkle proof length", proof.length, proofPosition);
  return root;
}

/** Returns the root that `proof` proves for one leaf. */
export function computePathRoot(leaf: Hex, index: number, leafCount: number, proof: Hex[]): Hex {
  return computeProvenRoot({ leafCount, items: [{ index, value: leaf }], proof }, (value) => value);
}
