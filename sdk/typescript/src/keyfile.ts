// Members' key files, plain or encrypted.

import { ed25519 } from "@noble/curves/ed25519.js";
import type { Signer } from "./instruction.js";
import { parseObject } from "./json.js";
import { Invalid, check, fromHex } from "./wire.js";

const isEncrypted = (text: string): boolean => text.trimStart().startsWith("-----BEGIN AGE ENCRYPTED FILE-----");

export function signerFromSeed(member: bigint, keyVersion: bigint, seed: Uint8Array): Signer {
  return { member, keyVersion, sign: (message) => ed25519.sign(message, seed) };
}

/** signerFromFile takes the text of a member's key file that is not encrypted. */
export function signerFromFile(text: string): Signer {
  check(!isEncrypted(text), "the key file is encrypted: give it to openKeyFile, with its passphrase");
  const file = parseObject(text, "the key file");
  check(file.kind === "member" && typeof file.member === "bigint", "the key file is not a member's");
  return signerFromSeed(file.member, file.version ?? 0n, fromHex(file.signing_secret, "signing_secret", 32));
}

/** openKeyFile takes the text of a member's key file, which may be encrypted. */
export async function openKeyFile(text: string, passphrase?: string): Promise<Signer> {
  if (!isEncrypted(text) || passphrase === undefined) return signerFromFile(text);
  const { Decrypter, armor } = await import("age-encryption"); // Most programs never need to load it.
  const decrypter = new Decrypter();
  decrypter.addPassphrase(passphrase);
  try {
    text = await decrypter.decrypt(armor.decode(text), "text");
  } catch (cause) {
    throw new Invalid("the passphrase is wrong, or the key file is damaged", { cause });
  }
  return signerFromFile(text);
}
