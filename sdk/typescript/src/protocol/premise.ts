/** The condition under which a compute unit attests messages. */

import { ensure } from "../errors.js";
import { type BlockId, blockIdCodec } from "./certificate.js";
import { type Codec, defineEnum, u64 } from "./codec.js";

/** The block on whose certification an attestation depends. */
export interface Premise extends BlockId {
  /** The generation of the block; 0 in an attestation of format version 1, which names none. */
  generation: bigint;
}

const tagCodec = defineEnum(["none", "block", "generation"]);

export const premiseCodec: Codec<Premise | null> = {
  read(reader) {
    const tag = tagCodec.read(reader);
    if (tag === "none") return null;
    const block = blockIdCodec.read(reader);
    if (tag === "block") return { ...block, generation: 0n };
    const generation = u64.read(reader);
    ensure(generation > 0n, "the generation of a premise is 0, expected at least 1");
    return { ...block, generation };
  },
  write(writer, premise) {
    tagCodec.write(writer, !premise ? "none" : premise.generation ? "generation" : "block");
    if (premise) blockIdCodec.write(writer, premise);
    if (premise?.generation) u64.write(writer, premise.generation);
  },
};
