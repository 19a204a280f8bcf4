/** The checkpointed states from which attested values follow. */

import type { Hex } from "./bytes.js";
import {
  type Codec,
  type Decoded,
  defineList,
  defineStruct,
  encode,
  u16,
  u32,
  u64,
  u8,
} from "./codec.js";
import {
  defineHash,
  hashCodec,
  hashObject,
  HashTag,
  processIdCodec,
  signatureCodec,
} from "./hash.js";
import { getShard } from "./message.js";
import { type CheckContext, signaturesCodec } from "./signatures.js";

/** Precedes the origins, where an attestation without them has the tag of its premise. */
const ORIGINS_TAG = 3;
const MAX_ORIGIN_COUNT = 4096;

export const parentCodec = defineStruct({ slot: u64, stateRoot: hashCodec });
const listCodec = defineList(defineStruct({ index: u16, origin: parentCodec }), MAX_ORIGIN_COUNT);

/** The origin of each item of a batch that has one. The other items follow from the empty state. */
export type Origins = Decoded<typeof listCodec>;

/** Takes no bytes for false, so that an attestation of format version 1 keeps its encoding. */
export const hasOriginsCodec: Codec<boolean> = {
  read(reader) {
    const hasOrigins = reader.bytes[reader.offset] === ORIGINS_TAG;
    if (hasOrigins) reader.skipBytes(1);
    return hasOrigins;
  },
  write(writer, hasOrigins) {
    if (hasOrigins) u8.write(writer, ORIGINS_TAG);
  },
};

export const originsCodec: Codec<Origins | null> = {
  read: (reader) => (hasOriginsCodec.read(reader) ? listCodec.read(reader) : null),
  write(writer, origins) {
    hasOriginsCodec.write(writer, origins !== null);
    if (origins) listCodec.write(writer, origins);
  },
};

/** Returns the leaf of the value with `hash`, when it follows from `origin`. */
export const bindOrigin = defineHash(
  HashTag.origin,
  defineStruct({ hash: hashCodec, origin: parentCodec }),
);

export const denialCodec = defineStruct({ membership: u32, signatures: signaturesCodec });
const hashDenial = defineHash(
  HashTag.originDenial,
  defineStruct({
    process: processIdCodec,
    origin: parentCodec,
    signaturesHash: hashCodec,
    membership: u32,
  }),
);
const hashSlotDenial = defineHash(
  HashTag.slotDenial,
  defineStruct({ process: processIdCodec, slot: u64, evidenceHash: hashCodec, membership: u32 }),
);

/** Checks that a storage majority lacked the checkpoint `origin` after units made `unitSignatures`. */
export function checkDenial(
  context: CheckContext,
  denial: Decoded<typeof denialCodec>,
  process: Hex,
  origin: Decoded<typeof parentCodec>,
  unitSignatures: Hex[],
): void {
  const signaturesHash = hashObject(encode(defineList(signatureCodec), unitSignatures));
  const digest = hashDenial({ process, origin, signaturesHash, membership: denial.membership });
  checkDenialQuorum(context, denial, process, digest);
}

/** Checks that a storage majority lacked `slot` after the bytes `evidence` existed. */
export function checkSlotDenial(
  context: CheckContext,
  denial: Decoded<typeof denialCodec>,
  process: Hex,
  slot: bigint,
  evidence: Uint8Array,
): void {
  const evidenceHash = hashObject(evidence);
  const digest = hashSlotDenial({ process, slot, evidenceHash, membership: denial.membership });
  checkDenialQuorum(context, denial, process, digest);
}

function checkDenialQuorum(
  context: CheckContext,
  { membership, signatures }: Decoded<typeof denialCodec>,
  process: Hex,
  digest: Hex,
): void {
  const { registry } = context;
  const replicas = registry.getReplicaSet(registry.getLane(getShard(process)), membership);
  context.requireQuorum(
    "storage",
    signatures,
    digest,
    replicas,
    Math.floor(replicas.length / 2) + 1,
    registry.version,
  );
}
