/** The network that served this page. */

import {
  Client,
  computeNetworkId,
  type Conviction,
  decodeBase64,
  decodeGenesis,
  type Genesis,
  getSpawn,
  type HashedEntry,
  type Hex,
} from "@veract/sdk";
import { raceWithTimeout } from "../../sdk/typescript/src/client/gateway-pool.js";
import { type Code, parseDescription, UNKNOWN_CODE } from "./code.js";
import { findEscrowHolder } from "./market.js";

/** What a process's spawn says about it. */
export interface ProcessInfo {
  owner: Hex;
  /** The slot of the spawn. Messages may reach an id before it. */
  slot: bigint;
  /** The module of the spawn. */
  module: Hex;
  /** Whether it was spawned without a controller, so that `module` never changes. */
  isImmutable: boolean;
  /** The name of the example that `module` is, with what tells apart its processes. */
  label: string;
}

/** Pages reload by themselves, so a request reports its failure early. */
const REQUEST_TIMEOUT_MS = 10_000;
/** An export replays a log, and may wait for another. */
const EXPORT_TIMEOUT_MS = 40_000;
/** Entries are shown without their description while the compute units are slower than this. */
const MODULE_TIMEOUT_MS = 1500;
/** One search for a spawn reads this many pages. The next one continues after them. */
const MAX_SEARCHED_PAGES = 4;

let client: Promise<Client> | undefined;
const processInfos = new Map<Hex, Promise<ProcessInfo | undefined>>();
/** The last slot that is known to hold no spawn, for each process whose spawn has not been found. */
const searchedSlots = new Map<Hex, bigint>();
const codes = new Map<Hex, Promise<Code>>();

function readMetadata(name: string): string {
  return document.querySelector(`meta[name="veract-${name}"]`)?.getAttribute("content") ?? "";
}

export function isSavedCopy(): boolean {
  return location.protocol === "file:";
}

/** Returns the genesis that the node embedded in the page. */
export function getEmbeddedGenesis(): Genesis {
  return decodeGenesis(decodeBase64(readMetadata("genesis")));
}

/** The page in the repository has no genesis. */
export function findEmbeddedGenesis(): Genesis | undefined {
  try {
    return getEmbeddedGenesis();
  } catch {
    return undefined;
  }
}

/** Whether a node of the network of `genesis` serves this page. */
export function isServedNetwork(genesis: Genesis): boolean {
  const embedded = isSavedCopy() ? undefined : findEmbeddedGenesis();
  return embedded !== undefined && computeNetworkId(embedded) === computeNetworkId(genesis);
}

export function getGatewayUrl(): string {
  return new URL(".", location.href).href;
}

export function getClient(): Promise<Client> {
  client ??= Client.create({
    genesis: getEmbeddedGenesis(),
    gatewayUrls: [getGatewayUrl()],
    timeoutMs: REQUEST_TIMEOUT_MS,
  });
  return client;
}

/** Returns the convictions that `client` has verified, which are none before its first answer. */
export function listKnownConvictions({ registry }: Client): readonly Conviction[] {
  return registry.version > 0n ? registry.convictions : [];
}

export function connectExportClient(): Promise<Client> {
  return Client.create({
    genesis: getEmbeddedGenesis(),
    gatewayUrls: [getGatewayUrl()],
    timeoutMs: EXPORT_TIMEOUT_MS,
  });
}

/** Returns the name of the example module with the hash `module`, or the empty string. */
export function getModuleName(module: Hex | null): string {
  const pairs = readMetadata("module-names")
    .split(",")
    .map((pair) => pair.split("="));
  return pairs.find(([hash]) => hash === module)?.[1] ?? "";
}

async function findSpawnEntry(client: Client, process: Hex): Promise<HashedEntry | undefined> {
  for (let pageCount = 0; pageCount < MAX_SEARCHED_PAGES; pageCount++) {
    const from = (searchedSlots.get(process) ?? 0n) + 1n;
    const { entries } = await client.readLog(process, {
      from,
      to: from === 1n ? 1n : undefined,
      skipMarks: true,
    });
    const entry = entries.find(({ message }) => getSpawn(message));
    if (entry || entries.length === 0) return entry;
    searchedSlots.set(process, from + BigInt(entries.length - 1));
  }
  return undefined;
}

async function fetchProcessInfo(client: Client, process: Hex): Promise<ProcessInfo | undefined> {
  const entry = await findSpawnEntry(client, process);
  const spawn = entry && getSpawn(entry.message);
  if (!spawn || entry.message.kind === "timer") return undefined;
  const moduleName = getModuleName(spawn.module);
  const holder = findEscrowHolder(moduleName, entry.message.body.payload);
  const name = holder ? `${moduleName} of key ${holder.slice(0, 6)}…` : moduleName;
  const label = spawn.controller && name ? `spawned as ${name}` : name;
  return {
    owner: spawn.owner,
    slot: entry.slot,
    module: spawn.module,
    isImmutable: !spawn.controller,
    label,
  };
}

/** Returns undefined while no spawn is found. That result is not remembered. */
export function getProcessInfo(client: Client, process: Hex): Promise<ProcessInfo | undefined> {
  const forgetFailure = () => void processInfos.delete(process);
  const info =
    processInfos.get(process) ??
    fetchProcessInfo(client, process).then((info) => info ?? forgetFailure(), forgetFailure);
  processInfos.set(process, info);
  return info;
}

/** Without the module's bytes, the code has only its name. A failure is not remembered. */
export function getModuleCode(client: Client, module: Hex | null): Promise<Code> {
  if (!module) return Promise.resolve(UNKNOWN_CODE);
  const name = getModuleName(module);
  const code =
    codes.get(module) ??
    client.downloadModule(module).then(
      (bytes) => ({ name, description: parseDescription(bytes) }),
      () => {
        codes.delete(module);
        return { name };
      },
    );
  codes.set(module, code);
  return code;
}

/** Returns the module that executes every slot of `process`. After an upgrade, payloads may mean something else. */
export async function findFixedModule(client: Client, process: Hex): Promise<Hex | null> {
  const info = await getProcessInfo(client, process);
  return info?.isImmutable ? info.module : null;
}

/** Returns the module of `process` after `slot`, or null if that is not known in time. */
export async function findModule(client: Client, process: Hex, slot: bigint): Promise<Hex | null> {
  const info = await getProcessInfo(client, process);
  if (info?.isImmutable) return slot < info.slot ? null : info.module;
  const answer = client.readCode(process, { slot }).catch(() => undefined);
  return (await raceWithTimeout([answer], MODULE_TIMEOUT_MS))?.module ?? null;
}
