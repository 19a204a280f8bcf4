/** The network that served this page. */

import { Client, decodeBase64, decodeGenesis, type Genesis, getSpawn, type Hex } from "@veract/sdk";
import { findEscrowHolder } from "./market.js";

/** What a process's spawn says about it. */
export interface ProcessInfo {
  owner: Hex;
  /** The name of the example module that it was spawned with, or the empty string. */
  moduleName: string;
  /** `moduleName`, with what tells apart the processes of that module. */
  label: string;
}

/** Pages reload by themselves, so a request reports its failure early. */
const REQUEST_TIMEOUT_MS = 10_000;
/** An export replays a log, and may wait for another. */
const EXPORT_TIMEOUT_MS = 40_000;

let client: Promise<Client> | undefined;
const processInfos = new Map<Hex, Promise<ProcessInfo | undefined>>();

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

export function getGatewayUrl(): string {
  return new URL(".", location.href).href;
}

export function getClient(): Promise<Client> {
  client ??= Client.connect({
    genesis: getEmbeddedGenesis(),
    gatewayUrls: [getGatewayUrl()],
    timeoutMs: REQUEST_TIMEOUT_MS,
  });
  return client;
}

export function connectExportClient(): Promise<Client> {
  return Client.connect({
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

async function fetchProcessInfo(client: Client, process: Hex): Promise<ProcessInfo | undefined> {
  const [entry] = (await client.readLog(process, { to: 1n })).entries;
  const spawn = entry && getSpawn(entry.message);
  if (!spawn || entry.message.kind === "timer") return undefined;
  const moduleName = getModuleName(spawn.module);
  const holder = findEscrowHolder(moduleName, entry.message.body.payload);
  const label = holder ? `${moduleName} of key ${holder.slice(0, 6)}…` : moduleName;
  // After an upgrade, the payloads may mean something else.
  return { owner: spawn.owner, moduleName: spawn.controller ? "" : moduleName, label };
}

/** Returns undefined if the first entry is unavailable or no spawn. A failure is not remembered. */
export function getProcessInfo(client: Client, process: Hex): Promise<ProcessInfo | undefined> {
  const forgetFailure = () => void processInfos.delete(process);
  const info = processInfos.get(process) ?? fetchProcessInfo(client, process).catch(forgetFailure);
  processInfos.set(process, info);
  return info;
}
