/** The genesis, which is the root of trust, and its file format. */

import { parse as parseToml } from "smol-toml";
import { describeError, ensure, ensureEqual, InvalidInputError } from "../errors.js";
import type { Hex } from "./bytes.js";
import {
  type Codec,
  decode,
  type Decoded,
  defineEnum,
  defineList,
  defineOption,
  defineStruct,
  encode,
  text,
  u16,
  u64,
  u8,
} from "./codec.js";
import { defineHash, HashTag, publicKeyCodec } from "./hash.js";

export const nodeDescriptorCodec = defineStruct({
  name: text,
  role: defineEnum(["scheduler", "compute", "storage"]),
  publicKey: publicKeyCodec,
  address: text,
  httpUrl: text,
});
const parametersCodec = defineStruct({
  laneCount: u16,
  shardCount: u16,
  replicationFactor: defineOption(u16),
  committeeSize: u8,
  committeeThreshold: u8,
  checkpointSlots: u64,
  checkpointFuel: u64,
});
const commonFieldsCodec = defineStruct({
  version: u8,
  administrator: publicKeyCodec,
  parameters: parametersCodec,
  nodes: defineList(nodeDescriptorCodec),
});
const admittedKeysCodec = defineList(publicKeyCodec);
/** The version of a network that starts closed. It appends `admittedKeys`. */
const CLOSED_GENESIS_VERSION = 2;
export const genesisCodec: Codec<Genesis> = {
  read(reader) {
    const genesis = commonFieldsCodec.read(reader);
    if (genesis.version !== CLOSED_GENESIS_VERSION) return genesis;
    return { ...genesis, admittedKeys: admittedKeysCodec.read(reader) };
  },
  write(writer, genesis) {
    commonFieldsCodec.write(writer, genesis);
    if (genesis.admittedKeys) admittedKeysCodec.write(writer, genesis.admittedKeys);
  },
};

export type NodeDescriptor = Decoded<typeof nodeDescriptorCodec>;
export type Role = NodeDescriptor["role"];
export type NetworkParameters = Decoded<typeof parametersCodec>;
export type Genesis = Decoded<typeof commonFieldsCodec> & { admittedKeys?: Hex[] };

export const computeNetworkId = defineHash(HashTag.genesis, genesisCodec);

export function checkLanes(
  lanes: Omit<NetworkParameters, "replicationFactor" | "checkpointSlots" | "checkpointFuel">,
): void {
  const { laneCount, shardCount, committeeSize, committeeThreshold } = lanes;
  ensure(laneCount >= 1 && laneCount <= 1024, `lane count ${laneCount} is outside 1 to 1024`);
  ensure(
    shardCount > 0 && shardCount % laneCount === 0,
    `shard count ${shardCount} is not a positive multiple of ${laneCount}`,
  );
  ensure(
    committeeSize <= 7 &&
      committeeThreshold <= committeeSize &&
      committeeThreshold * 2 > committeeSize,
    `threshold ${committeeThreshold} of ${committeeSize} is not a majority of at most 7 compute units`,
  );
}

export function checkParameters({ version, parameters, admittedKeys }: Genesis): void {
  ensureEqual("genesis version", version, admittedKeys ? CLOSED_GENESIS_VERSION : 1);
  checkLanes(parameters);
  ensure(
    parameters.replicationFactor !== 0 &&
      parameters.checkpointSlots > 0 &&
      parameters.checkpointFuel > 0,
    "the replication factor and the checkpoint intervals must be positive",
  );
}

interface GenesisFile {
  version: number;
  administrator: string;
  admitted_keys?: string[];
  parameters: Record<
    "lane_count" | "shard_count" | "committee_size" | "committee_threshold",
    number
  > &
    Record<"checkpoint_slots" | "checkpoint_fuel", number | bigint> & {
      replication_factor?: number;
    };
  nodes: { name: string; role: Role; public_key: string; address: string; http_url: string }[];
}

/** Parses the content of a genesis file (`network.toml`), or the same fields in JSON. */
export function parseGenesis(content: string): Genesis {
  try {
    const file: unknown = content.trimStart().startsWith("{")
      ? JSON.parse(content)
      : parseToml(content, { integersAsBigInt: "asNeeded" });
    // The round trip checks the type and range of every field.
    return decodeGenesis(encode(genesisCodec, convertGenesisFile(file as GenesisFile)));
  } catch (cause) {
    throw new InvalidInputError(`invalid genesis file: ${describeError(cause)}`, { cause });
  }
}

/** Decodes the canonical encoding of a genesis. */
export function decodeGenesis(encoded: Uint8Array): Genesis {
  return decode(genesisCodec, encoded);
}

function convertGenesisFile(file: GenesisFile): Genesis {
  for (const field of ["version", "administrator", "parameters", "nodes"])
    ensure(field in file, `field ${field} is missing`);
  const { version, administrator, parameters, nodes } = file;
  return {
    version,
    administrator: administrator.toLowerCase(),
    ...(file.admitted_keys && { admittedKeys: file.admitted_keys.map((key) => key.toLowerCase()) }),
    parameters: {
      laneCount: parameters.lane_count,
      shardCount: parameters.shard_count,
      replicationFactor: parameters.replication_factor ?? null,
      committeeSize: parameters.committee_size,
      committeeThreshold: parameters.committee_threshold,
      checkpointSlots: BigInt(parameters.checkpoint_slots),
      checkpointFuel: BigInt(parameters.checkpoint_fuel),
    },
    nodes: nodes.map((node) => ({
      ...node,
      publicKey: node.public_key.toLowerCase(),
      httpUrl: node.http_url,
    })),
  };
}
