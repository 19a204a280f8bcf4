/** Ed25519 under the rules of ZIP-215, accelerated by WebCrypto where the host has it. */

import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { InvalidInputError } from "../errors.js";
import { concatenateBytes, decodeHex, encodeHex, encodePayload, type Hex } from "./bytes.js";

const SIGNATURE_PREFIX = encodePayload("veract\x01");
const PKCS8_SEED_PREFIX = decodeHex("302e020100300506032b657004220420");
const SMALL_ORDER_COORDINATES = new Set(ED25519_TORSION_SUBGROUP.map(getYCoordinate));
const MAX_CACHED_KEY_COUNT = 4096;

const hostPublicKeys = new Map<Hex, Promise<CryptoKey | undefined>>();

function getYCoordinate(point: Hex): bigint {
  return BigInt.asUintN(255, bytesToNumberLE(decodeHex(point)));
}

function encodeSignedBytes(networkId: Hex, digest: Hex): Uint8Array<ArrayBuffer> {
  return concatenateBytes([SIGNATURE_PREFIX, decodeHex(networkId), decodeHex(digest)]);
}

/** Returns undefined on hosts without Ed25519, such as pages that are not a secure context. */
async function importHostKey(format: "raw" | "pkcs8", key: Uint8Array, usage: KeyUsage) {
  try {
    return await crypto.subtle.importKey(format, key.slice(), "Ed25519", false, [usage]);
  } catch {
    return undefined;
  }
}

function getHostPublicKey(publicKey: Hex): Promise<CryptoKey | undefined> {
  const key = hostPublicKeys.get(publicKey) ?? importHostKey("raw", decodeHex(publicKey), "verify");
  if (hostPublicKeys.size >= MAX_CACHED_KEY_COUNT) hostPublicKeys.clear();
  hostPublicKeys.set(publicKey, key);
  return key;
}

/** Refuses a key whose encoding is not reduced, or whose order is small. */
export function isPublicKeyValid(publicKey: Hex): boolean {
  const coordinate = getYCoordinate(publicKey);
  return coordinate < ed25519.Point.Fp.ORDER && !SMALL_ORDER_COORDINATES.has(coordinate);
}

/** Returns whether `publicKey` signed `digest` on the network `networkId`. */
export async function isSignatureValid(
  networkId: Hex,
  publicKey: Hex,
  digest: Hex,
  signature: Hex,
): Promise<boolean> {
  if (!isPublicKeyValid(publicKey)) return false;
  const signatureBytes = decodeHex(signature).slice();
  if (bytesToNumberLE(signatureBytes.subarray(32)) >= ed25519.Point.Fn.ORDER) return false;
  const signedBytes = encodeSignedBytes(networkId, digest);
  // The host's equation has no cofactor. It implies the cofactored one, so only acceptance is final.
  const hostKey = await getHostPublicKey(publicKey);
  if (hostKey && (await crypto.subtle.verify("Ed25519", hostKey, signatureBytes, signedBytes)))
    return true;
  return ed25519.verify(signatureBytes, signedBytes, decodeHex(publicKey), { zip215: true });
}

/** An Ed25519 key, which may stay in a hardware security module or in WebCrypto. */
export interface Signer {
  readonly publicKey: Hex;
  /** Returns the plain Ed25519 signature (RFC 8032) of `data`, which has 71 bytes. */
  sign(data: Uint8Array<ArrayBuffer>): Promise<Uint8Array>;
}

/** Returns the signer of an Ed25519 pair of WebCrypto, whose private key need not be extractable. */
export async function createWebCryptoSigner(pair: CryptoKeyPair): Promise<Signer> {
  const { name } = pair.privateKey.algorithm;
  if (name !== "Ed25519") throw new InvalidInputError(`the algorithm is ${name}, expected Ed25519`);
  return {
    publicKey: encodeHex(new Uint8Array(await crypto.subtle.exportKey("raw", pair.publicKey))),
    sign: async (data) => new Uint8Array(await crypto.subtle.sign(name, pair.privateKey, data)),
  };
}

/** Signs a domain-tagged `digest`. A signature that does not match the public key is an error. */
export async function signDigest(key: Signer, networkId: Hex, digest: Hex): Promise<Hex> {
  if (key instanceof SecretKey) return key.signDigest(networkId, digest);
  const { publicKey } = key;
  if (!/^[0-9a-f]{64}$/.test(publicKey))
    throw new InvalidInputError("the signer's publicKey is not 64 lowercase hexadecimal digits");
  const bytes = new Uint8Array(await key.sign(encodeSignedBytes(networkId, digest)));
  const signature = encodeHex(bytes);
  if (bytes.length !== 64 || !(await isSignatureValid(networkId, publicKey, digest, signature)))
    throw new InvalidInputError(
      `the signer of key ${publicKey} returned ${bytes.length} bytes that are not its signature`,
    );
  return signature;
}

/** A signing key. Its seed does not appear in logs or JSON. */
export class SecretKey implements Signer {
  readonly publicKey: Hex;
  readonly #seed: Uint8Array;
  readonly #hostKey: Promise<CryptoKey | undefined>;

  private constructor(seed: Uint8Array) {
    this.#seed = seed;
    this.publicKey = encodeHex(ed25519.getPublicKey(seed));
    this.#hostKey = importHostKey("pkcs8", concatenateBytes([PKCS8_SEED_PREFIX, seed]), "sign");
  }

  static generate(): SecretKey {
    return new SecretKey(ed25519.utils.randomSecretKey());
  }

  /** `seed` has 32 bytes. It is the `secret_key` of a key file. */
  static fromSeed(seed: Hex): SecretKey {
    return new SecretKey(decodeHex(seed));
  }

  exportSeed(): Hex {
    return encodeHex(this.#seed);
  }

  async sign(data: Uint8Array<ArrayBuffer>): Promise<Uint8Array> {
    const hostKey = await this.#hostKey;
    if (!hostKey) return ed25519.sign(data, this.#seed);
    return new Uint8Array(await crypto.subtle.sign("Ed25519", hostKey, data));
  }

  async signDigest(networkId: Hex, digest: Hex): Promise<Hex> {
    return encodeHex(await this.sign(encodeSignedBytes(networkId, digest)));
  }
}
