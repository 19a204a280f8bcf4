/**
 * Whether programs that were written for one interface still work with another. Postcard encodes
 * positions and not names, so a changed type can give old bytes a new meaning.
 */

import { InvalidInputError } from "../errors.js";
import type { ModuleInterface } from "./interface.js";
import { listMembers, splitVariant } from "./types.js";

/** Further differences are counted in the text of an error, and not named. */
const MAX_NAMED_DIFFERENCES = 8;

type Member = [name: string, type: unknown];

/** An upgrade after which old senders or readers would be misunderstood or refused. */
export class IncompatibleUpgradeError extends InvalidInputError {
  override name = "IncompatibleUpgradeError";

  constructor(readonly differences: string[]) {
    const named = differences.slice(0, MAX_NAMED_DIFFERENCES);
    if (named.length < differences.length)
      named.push(`and ${differences.length - named.length} more`);
    super(
      `the new module's interface is incompatible with the current one: ${named.join("; ")}; ` +
        "the option allowIncompatible upgrades nevertheless",
    );
  }
}

/** Returns each payload of `oldInterface` that would not keep its meaning, starting with its path. */
export function listIncompatibilities(
  oldInterface: ModuleInterface | undefined,
  newInterface: ModuleInterface | undefined,
): string[] {
  const newTypes = new Map(listPayloads(newInterface));
  return listPayloads(oldInterface).flatMap(([path, type]) =>
    newTypes.has(path)
      ? compareTypes(path, type, newTypes.get(path), path === "message" || path === "query")
      : `${path}: the new module does not describe it`,
  );
}

/** Omits `init`, which an upgraded process never receives. */
function listPayloads(moduleInterface: ModuleInterface | undefined): Member[] {
  const members = new Map(listMembers(moduleInterface?.description));
  const roles = ["message", "output", "query"].map((role): Member => [role, members.get(role)]);
  const named = ["answers", "events"].flatMap((role) =>
    (listMembers(members.get(role)) ?? []).map(([name, type]): Member => [`${role}.${name}`, type]),
  );
  return [...roles.filter(([, type]) => type !== undefined && type !== null), ...named];
}

/** Returns the outermost type as a description of version 1 has it, with bytes as a list. */
function convertToVersion1(type: unknown): Member {
  const [kind = "", content] = splitVariant(type) ?? [];
  if (kind === "char") return ["string", null];
  if (kind === "bytes") return ["list", "u8"];
  if (kind === "set") return ["list", content];
  return kind === "map" ? ["list", { tuple: content }] : [kind, content];
}

/** Whether a reader of `readerKind` would merge items or refuse text that `writerKind` allows. */
function isMoreRestricted(readerKind: string, writerKind: string): boolean {
  if (readerKind === "set") return writerKind !== "set" && writerKind !== "map";
  return (readerKind === "char" || readerKind === "map") && writerKind !== readerKind;
}

/** Returns the type's key in a description, with its length if it has one. */
function formatKind([kind = "", content]: Member | [] = []): string {
  if (kind === "fixed_bytes") return `${kind} ${content as number}`;
  return kind === "tuple" ? `${kind} ${(content as unknown[]).length}` : kind;
}

/** Integers above 8 bits have one encoding for each signedness. */
function isWiderInteger(oldKind: string, newKind: string): boolean {
  const match = /^([iu])(\d+) \1(\d+)$/.exec(`${oldKind} ${newKind}`);
  return match !== null && Number(match[2]) >= 16 && Number(match[2]) < Number(match[3]);
}

/** An integer may become wider only if the process reads it, which `isInput` says. */
function compareTypes(
  path: string,
  oldType: unknown,
  newType: unknown,
  isInput: boolean,
): string[] {
  const [[kind, oldContent], converted] = [convertToVersion1(oldType), convertToVersion1(newType)];
  const [newKind, newContent] = converted;
  const [oldText, newText] = [formatKind(splitVariant(oldType)), formatKind(splitVariant(newType))];
  const isNarrowed = isInput
    ? isMoreRestricted(newText, oldText)
    : isMoreRestricted(oldText, newText);
  if (isNarrowed || formatKind([kind, oldContent]) !== formatKind(converted)) {
    const isCompatible = isInput && isWiderInteger(kind, newKind);
    return isCompatible ? [] : [`${path}: the type was ${oldText}, and is ${newText}`];
  }
  switch (kind) {
    case "option":
    case "list":
      return compareTypes(path, oldContent, newContent, isInput);
    case "tuple":
      return (oldContent as unknown[]).flatMap((item, index) =>
        compareTypes(`${path}.${index}`, item, (newContent as unknown[])[index], isInput),
      );
    case "struct":
    case "enum":
      return compareMembers(path, kind, oldContent as Member[], newContent as Member[], isInput);
    default:
      return [];
  }
}

/** Stops at a changed name, since all later members may have moved. */
function compareMembers(
  path: string,
  kind: "struct" | "enum",
  oldMembers: Member[],
  newMembers: Member[],
  isInput: boolean,
): string[] {
  // An appended variant changes no old payload, and an old reader refuses it.
  const count = Math.max(oldMembers.length, kind === "enum" ? 0 : newMembers.length);
  const differences = [];
  for (let index = 0; index < count; index++) {
    const [oldMember, newMember] = [oldMembers[index], newMembers[index]];
    if (oldMember === undefined || oldMember[0] !== newMember?.[0]) {
      const [oldName, newName] = [oldMember, newMember].map((member) =>
        member ? JSON.stringify(member[0]) : "absent",
      );
      const member = `${kind === "enum" ? "variant" : "field"} ${index}`;
      return [...differences, `${path}: ${member} was ${oldName}, and is ${newName}`];
    }
    differences.push(
      ...compareTypes(`${path}.${oldMember[0]}`, oldMember[1], newMember[1], isInput),
    );
  }
  return differences;
}
