/** The content of a client message or delivery. */

import type { Hex } from "./bytes.js";
import {
  bool,
  bytes,
  type Codec,
  type Decoded,
  defineEnum,
  defineOption,
  defineStruct,
  defineUnion,
  type Reader,
  u32,
  u64,
  u8,
} from "./codec.js";
import { hashCodec, processIdCodec, publicKeyCodec } from "./hash.js";

/** The attachment of a reply request, or the payload of a timer. */
export const MAX_ATTACHMENT_BYTES = 1 << 10;
/** The first byte of a body that has a reply request. No action has this tag. */
const REPLY_REQUEST_TAG = 0x80;
/** The first byte of a body that has a deferral, which precedes any request. */
const DEFERRAL_TAG = 0x81;
export const PUBLIC_KEY_DIGITS = 64;

export const statusCodec = defineEnum([
  "success",
  "aborted",
  "trapped",
  "out_of_fuel",
  "stack_overflow",
  "limit_exceeded",
  "not_spawned",
  "already_spawned",
  "module_missing",
  "unauthorized",
  "not_upgradable",
  "retired",
  "deferred",
  "not_spawned_yet",
]);

/** A deferred or early message has its outcome in a later slot. */
export function isFailure(status: Decoded<typeof statusCodec>): boolean {
  return status !== "success" && status !== "deferred" && status !== "not_spawned_yet";
}

/** A public key or a process id, which differ in length. */
export const controllerCodec: Codec<Hex> = {
  read: (reader) => (bool.read(reader) ? processIdCodec : publicKeyCodec).read(reader),
  write(writer, controller) {
    const isProcess = controller.length !== PUBLIC_KEY_DIGITS;
    bool.write(writer, isProcess);
    (isProcess ? processIdCodec : publicKeyCodec).write(writer, controller);
  },
};

const spawnFieldsCodec = defineStruct({
  module: hashCodec,
  vmVersion: u8,
  memoryPages: u32,
  fuelPerMessage: u64,
  owner: publicKeyCodec,
});

/** `vmVersion` is 2 with a `controller`, and otherwise 1. */
export type Spawn = Decoded<typeof spawnFieldsCodec> & { controller?: Hex };

export const spawnCodec: Codec<Spawn> = {
  read(reader) {
    const spawn = spawnFieldsCodec.read(reader);
    return spawn.vmVersion === 2 ? { ...spawn, controller: controllerCodec.read(reader) } : spawn;
  },
  write(writer, spawn) {
    spawnFieldsCodec.write(writer, spawn);
    if (spawn.controller) controllerCodec.write(writer, spawn.controller);
  },
};

/** Returns `spawn` with `controller`, and the version that this requires. */
export function withController(
  { module, memoryPages, fuelPerMessage, owner }: Omit<Spawn, "vmVersion">,
  controller: Hex | null,
): Spawn {
  const spawn = { module, vmVersion: 1, memoryPages, fuelPerMessage, owner };
  return controller === null ? spawn : { ...spawn, vmVersion: 2, controller };
}

const actionCodec = defineUnion({
  message: defineStruct({}),
  spawn: defineStruct({ spawn: spawnCodec }),
  upgrade: defineStruct({ module: hashCodec }),
  setController: defineStruct({ controller: defineOption(controllerCodec) }),
  retire: defineStruct({}),
  reply: defineStruct({ status: statusCodec, attachment: bytes }),
});
const replyRequestCodec = defineStruct({ isFailureOnly: bool, attachment: bytes });
const deferralCodec = defineStruct({ sender: controllerCodec, sequence: u64, timestamp: u64 });

export type Deferral = Decoded<typeof deferralCodec>;
export type Action = Exclude<Decoded<typeof actionCodec>, { kind: "message" | "spawn" }>;
/** What only a process's controller may send. */
export type ControlAction = Exclude<Action, { kind: "reply" }>;

/** An ordinary message has neither `spawn` nor `action`, and no body has both. */
export interface Body {
  spawn: Spawn | null;
  action?: Action;
  /** Makes the target's VM send the outcome of the message back. */
  replyRequest?: Decoded<typeof replyRequestCodec>;
  /** Marks the copy of a message of `sender` that a paused process sent itself, to handle it later. */
  deferral?: Deferral;
  payload: Uint8Array;
}

/** Reads `codec` if the next byte is `tag`. */
function readTagged<T>(reader: Reader, tag: number, codec: Codec<T>): T | undefined {
  if (reader.bytes[reader.offset] !== tag) return undefined;
  reader.skipBytes(1);
  return codec.read(reader);
}

export const bodyCodec: Codec<Body> = {
  read(reader) {
    const deferral = readTagged(reader, DEFERRAL_TAG, deferralCodec);
    const replyRequest = readTagged(reader, REPLY_REQUEST_TAG, replyRequestCodec);
    const action = actionCodec.read(reader);
    const body: Body = {
      spawn: action.kind === "spawn" ? action.spawn : null,
      payload: bytes.read(reader),
    };
    if (action.kind !== "message" && action.kind !== "spawn") body.action = action;
    if (replyRequest) body.replyRequest = replyRequest;
    if (deferral) body.deferral = deferral;
    return body;
  },
  write(writer, { spawn, action, replyRequest, deferral, payload }) {
    if (deferral) {
      u8.write(writer, DEFERRAL_TAG);
      deferralCodec.write(writer, deferral);
    }
    if (replyRequest) {
      u8.write(writer, REPLY_REQUEST_TAG);
      replyRequestCodec.write(writer, replyRequest);
    }
    actionCodec.write(writer, spawn ? { kind: "spawn", spawn } : (action ?? { kind: "message" }));
    bytes.write(writer, payload);
  },
};

/** Returns the attachment of a reply or reply request. */
export function getAttachment({ action, replyRequest }: Body): Uint8Array | undefined {
  return action?.kind === "reply" ? action.attachment : replyRequest?.attachment;
}

/** Returns the module of a spawn or upgrade. */
export function getModule({ spawn, action }: Body): Hex | undefined {
  return action?.kind === "upgrade" ? action.module : spawn?.module;
}
