/** Bundles that are well formed and false. */

import assert from "node:assert/strict";
import { deflateSync, inflateSync } from "node:zlib";
import { decode, type Decoded, encode } from "../../src/protocol/codec.js";
import type { bundleCodec } from "../../src/verifier/bundle.js";
import { proofFileCodec } from "../../src/verifier/proof-file.js";
import { segmentCodec } from "../../src/verifier/segment.js";

type Bundle = Decoded<typeof bundleCodec>;
type Segment = Decoded<typeof segmentCodec>;

export function getLast<T>(items: T[] | undefined): T {
  const item = items?.at(-1);
  assert(item !== undefined, "expected a non-empty list");
  return item;
}

/** Flips one bit of the hexadecimal field `name`. */
export function flipBit<Name extends string>(value: Record<Name, string>, name: Name): void {
  value[name] = (parseInt(value[name].charAt(0), 16) ^ 1).toString(16) + value[name].slice(1);
}

function defineBundleAlteration(alter: (bundle: Bundle) => unknown) {
  return (file: Uint8Array): Uint8Array => {
    const decoded = decode(proofFileCodec, file);
    assert(decoded.proof.kind === "bundle");
    alter(decoded.proof);
    return encode(proofFileCodec, decoded);
  };
}

function defineSegmentAlteration(alter: (segment: Segment) => unknown) {
  return defineBundleAlteration((bundle) => {
    const segment = decode(segmentCodec, inflateSync(bundle.segment.data));
    alter(segment);
    const expanded = encode(segmentCodec, segment);
    bundle.segment = { expandedSize: BigInt(expanded.length), data: deflateSync(expanded) };
  });
}

export const ALTERATIONS = {
  "state root": defineBundleAlteration((bundle) => flipBit(bundle, "stateRoot")),
  slot: defineBundleAlteration((bundle) => bundle.slot--),
  "byte after the zlib stream": defineBundleAlteration(
    ({ segment }) => (segment.data = Buffer.concat([segment.data, Buffer.of(0)])),
  ),
  "second zlib stream": defineBundleAlteration(
    ({ segment }) => (segment.data = Buffer.concat([segment.data, deflateSync("")])),
  ),
  "missing zlib checksum": defineBundleAlteration(
    ({ segment }) => (segment.data = segment.data.subarray(0, -4)),
  ),
  "expanded size": defineBundleAlteration(({ segment }) => segment.expandedSize--),
  timestamp: defineSegmentAlteration(({ log }) => getLast(log.entries).timestamp++),
  "entry order": defineSegmentAlteration(({ log }) => log.entries.reverse()),
  payload: defineSegmentAlteration(({ log }) => {
    getLast(
      log.entries.flatMap(({ message }) => (message.kind === "timer" ? [] : message)),
    ).body.payload = Buffer.from("altered");
  }),
  "scheduler signature": defineSegmentAlteration(({ log }) =>
    flipBit(getLast(log.provenance), "signature"),
  ),
  "storage signature": defineSegmentAlteration(({ log }) =>
    flipBit(getLast(log.anchor?.proof.signatures), "signature"),
  ),
  "repeated vote": defineSegmentAlteration(({ log: { anchor } }) =>
    anchor?.proof.signatures.fill(getLast(anchor.proof.signatures)),
  ),
  "missing provenance": defineSegmentAlteration(({ log }) => log.provenance.pop()),
  object: defineSegmentAlteration(({ objects }) => getLast(objects).reverse()),
};
