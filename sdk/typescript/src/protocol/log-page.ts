/** Log pages, and the signatures that authorized their entries. */

import { ensure, ensureAtMost, ensureEqual } from "../errors.js";
import {
  assignmentCodec,
  checkAssignment,
  checkProposalSignature,
  signedHeaderFields,
} from "./assignment.js";
import { getModule } from "./body.js";
import { areBytesEqual, type Hex } from "./bytes.js";
import {
  type Decoded,
  defineList,
  defineOption,
  defineStruct,
  encode,
  u16,
  u64,
  unit,
} from "./codec.js";
import { definePruned } from "./merkle.js";
import {
  checkWellFormed,
  entryCodec,
  EntryFlag,
  getEntryShardCount,
  getShard,
  getSource,
  type HashedEntry,
  hashEntry,
  hashLogStart,
  isCorrection,
} from "./message.js";
import type { CheckContext } from "./signatures.js";
import { checkAttestation, defineAttested } from "./statements.js";

export const evidenceCodec = defineList(defineAttested(u16));
const provenanceCodec = defineStruct({
  ...signedHeaderFields,
  positions: definePruned(unit),
  evidence: evidenceCodec,
});
export const logPageCodec = defineStruct({
  entries: defineList(entryCodec),
  anchor: defineOption(assignmentCodec),
  provenance: defineList(provenanceCodec),
  lastSlot: u64,
});

type Provenance = Decoded<typeof provenanceCodec>;
export type LogPage = Decoded<typeof logPageCodec>;

/** Checks that `page` is the certified log of `process` from `firstSlot`, and returns its entries. */
export function checkLogPage(
  context: CheckContext,
  page: LogPage,
  process: Hex,
  firstSlot: bigint,
): HashedEntry[] {
  const entries = page.entries.map(hashEntry);
  const lastEntry = entries.at(-1);
  if (!lastEntry) return entries;
  let slot = firstSlot;
  let previous =
    slot === 1n ? hashLogStart({ networkId: context.registry.networkId, process }) : undefined;
  for (const entry of entries) {
    ensureEqual("target of an entry", entry.process, process);
    ensureEqual("slot of an entry", entry.slot, slot++);
    ensure(
      entry.previous === (previous ?? entry.previous),
      () => `the hash chain is broken at slot ${entry.slot}`,
    );
    previous = entry.logHash;
  }
  ensure(page.anchor, "the log page has no assignment for its last entry");
  const lastEncoding = encode(entryCodec, lastEntry);
  ensure(
    checkAssignment(context, page.anchor).some((entry) =>
      areBytesEqual(encode(entryCodec, entry), lastEncoding),
    ),
    `the entry at slot ${lastEntry.slot} is not the certified one`,
  );
  ensureAtMost("slot of the page's last entry", lastEntry.slot, page.lastSlot);
  return entries;
}

/** Checks every scheduler, client and committee signature of `entries`, which are those of `page`. */
export function checkProvenance(
  context: CheckContext,
  page: LogPage,
  entries: HashedEntry[],
): void {
  let coveredCount = 0;
  for (const provenance of page.provenance) {
    const run = entries.slice(coveredCount, coveredCount + provenance.positions.items.length);
    coveredCount += run.length;
    checkProposalSignature(context, provenance, provenance.positions, run);
    checkAuthorization(context, provenance, run);
  }
  ensureEqual("count of entries with provenance", coveredCount, entries.length);
}

/** Returns the scheduler of each entry. It is proved once {@link checkProvenance} has passed. */
export function listSchedulers({ provenance }: LogPage): number[] {
  return provenance.flatMap(({ header, positions }) => positions.items.map(() => header.scheduler));
}

/** Like {@link listSchedulers}, for the units that attested each entry, in ascending order. */
export function listAttesters({ provenance }: LogPage): number[][] {
  return provenance.flatMap(({ positions, evidence }) => {
    const attesters = positions.items.map((): number[] => []);
    for (const { signer, batch } of evidence)
      for (const { value } of batch.items) attesters[value]?.push(signer);
    return attesters.map((signers) => signers.sort((first, second) => first - second));
  });
}

/** Returns the attesting committee members for each entry of `run`. */
function checkEvidence(
  context: CheckContext,
  { header, evidence }: Provenance,
  run: HashedEntry[],
): Map<HashedEntry, number[]> {
  const signersByEntry = new Map<HashedEntry, number[]>();
  for (const attested of evidence) {
    const { signer } = attested;
    const getLeaf = (index: number) => {
      const entry = run[index];
      const source = entry && getSource(entry.message);
      ensure(entry && source, () => `evidence index ${index} is not a delivery or timer`);
      const signers = signersByEntry.get(entry) ?? [];
      const committee = context.registry.getCommittee(getShard(source), header.registryVersion);
      ensure(
        committee.includes(signer),
        () => `node ${signer} is not in the committee of ${source}`,
      );
      ensure(!signers.includes(signer), () => `node ${signer} attests slot ${entry.slot} twice`);
      signersByEntry.set(entry, [...signers, signer]);
      return entry.messageId;
    };
    checkAttestation(context, attested, getLeaf, header.registryVersion);
  }
  return signersByEntry;
}

function checkAuthorization(
  context: CheckContext,
  provenance: Provenance,
  run: HashedEntry[],
): void {
  const { registry } = context;
  const version = provenance.header.registryVersion;
  registry.checkVersion(version);
  const signersByEntry = checkEvidence(context, provenance, run);
  for (const entry of run) {
    const { message, slot } = entry;
    const { shardCount, spreadsSpawns } = registry.getEntryRules(getShard(entry.process), version);
    checkWellFormed(message, shardCount);
    ensureEqual("spread-spawns mark", (entry.flags & EntryFlag.spreadSpawns) !== 0, spreadsSpawns);
    ensureEqual(
      "shard count of an entry",
      getEntryShardCount(entry.flags) ?? shardCount,
      shardCount,
    );
    const isModuleMissing = (entry.flags & EntryFlag.moduleMissing) !== 0;
    const module = message.kind === "timer" ? undefined : getModule(message.body);
    ensureEqual(
      "module-missing flag",
      isModuleMissing,
      module !== undefined && !registry.hasModule(module, version),
    );
    ensure(
      !isCorrection(entry) || message.kind === "delivery",
      () => `the correction at slot ${slot} is no delivery`,
    );
    if (message.kind === "client") {
      ensure(!isModuleMissing, () => `the client message at slot ${slot} names a missing module`);
      context.requireSignature(message.sender, entry.messageId, message.signature);
    } else {
      const count = signersByEntry.get(entry)?.length ?? 0;
      const source = message.kind === "timer" ? message.target : message.source;
      const committeeThreshold = registry.getThreshold(getShard(source));
      ensure(
        count >= committeeThreshold,
        () =>
          `slot ${slot} has ${count} attestations, below the threshold of ${committeeThreshold}`,
      );
    }
  }
}
