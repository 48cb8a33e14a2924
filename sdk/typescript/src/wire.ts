// The byte notation of docs/specification/receipts.md.

import { sha256 } from "@noble/hashes/sha2.js";
import { hexToBytes } from "@noble/hashes/utils.js";

export { bytesToHex as toHex } from "@noble/hashes/utils.js";
export { equalBytes as equal } from "@noble/curves/utils.js";

/** Invalid says why an instruction, a receipt or a genesis file is no good. */
export class Invalid extends Error {
  override name = "Invalid";
}

export function check(condition: unknown, problem: string): asserts condition {
  if (!condition) throw new Invalid(problem);
}

/** checkRecord is for an object whose fields may all be left out. A promise, a function or a Map would otherwise pass for an empty one. */
export function checkRecord(value: unknown, name: string): void {
  check(Object.prototype.toString.call(value) === "[object Object]" && !("then" in (value as object)), `${name} must be an object with fields, and no promise, function, list or Map`);
}

/** checkNames keeps a field that is misspelt or in the wrong place from being dropped in silence. */
export function checkNames(value: object, name: string, known: string[]): void {
  for (const field of Object.keys(value)) check(known.includes(field), `${name} has no ${field}`);
}

/** checkFlags keeps a promise, or the text "false", from counting as true. A flag may be left out. */
export function checkFlags(flags: Record<string, unknown>): void {
  for (const name in flags) check(typeof (flags[name] ?? false) === "boolean", `${name} must be true or false`);
}

export const hashSize = 32;
export const saltSize = 16;

/** A string stands for its UTF-8, with no length and no terminator. */
type Part = Uint8Array | string;

const encoder = new TextEncoder();
// Without ignoreBOM a leading U+FEFF would vanish, and two refs would read as one.
const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

export function textOf(bytes: Uint8Array, name: string): string {
  try {
    return decoder.decode(bytes);
  } catch {
    throw new Invalid(`${name} has text that is not UTF-8`);
  }
}

/** bytesOf spares ASCII the encoder, each call of which takes a microsecond. */
function bytesOf(text: string): Uint8Array {
  const bytes = new Uint8Array(text.length);
  for (let i = 0; i < text.length; i++) if ((bytes[i] = text.charCodeAt(i)) >= 0x80) return encoder.encode(text);
  return bytes;
}

const isText = (part: Part): part is string => typeof part === "string";

export function join(parts: Part[]): Uint8Array {
  const pieces = parts.some(isText) ? parts.map((part) => (isText(part) ? bytesOf(part) : part)) : (parts as Uint8Array[]);
  let size = 0;
  for (const piece of pieces) size += piece.length;
  const joined = new Uint8Array(size);
  let offset = 0;
  for (const piece of pieces) {
    joined.set(piece, offset);
    offset += piece.length;
  }
  return joined;
}

export function startsWith(bytes: Uint8Array, ascii: string): boolean {
  for (let i = 0; i < ascii.length; i++) if (bytes[i] !== ascii.charCodeAt(i)) return false;
  return true;
}

export const hash = (...parts: Part[]): Uint8Array => sha256(join(parts));

function unsigned(value: bigint | number, bits: number): bigint {
  // A number past 2^53 has already lost digits.
  if (typeof value !== "bigint" && !Number.isSafeInteger(value)) throw new Invalid(`${value} is not an exact integer`);
  if (BigInt.asUintN(bits, BigInt(value)) !== BigInt(value)) throw new Invalid(`${value} does not fit in ${bits} bits`);
  return BigInt(value);
}

const fixed = (bits: number) => (value: bigint | number): Uint8Array => {
  const bytes = new Uint8Array(bits / 8);
  for (let at = bytes.length - 1, rest = unsigned(value, bits); rest > 0n; rest >>= 8n) bytes[at--] = Number(rest & 0xffn);
  return bytes;
};

export const u8 = fixed(8);
export const u32 = fixed(32);
export const u64 = fixed(64);

const groups = new Uint8Array(9);

export function varint(value: bigint | number): Uint8Array {
  if (typeof value === "number" && (value & 0x7f) === value) return Uint8Array.of(value); // as most lengths are
  let [rest, size] = [unsigned(value, 64), 0];
  for (; rest >= 0x80n; rest >>= 7n) groups[size++] = Number(rest & 0x7fn) | 0x80;
  const bytes = new Uint8Array(size + 1);
  for (let i = 0; i < size; i++) bytes[i] = groups[i];
  bytes[size] = Number(rest);
  return bytes;
}

/** sized is `bytes(x)`: the length, then x. */
export function sized(part: Part): Uint8Array {
  const content = typeof part === "string" ? bytesOf(part) : part;
  return join([varint(content.length), content]);
}

/** list is a count, then each item. */
export const list = <T>(items: T[], encode: (item: T) => Part[]): Uint8Array =>
  join([varint(items.length), ...items.flatMap(encode)]);

export function fromHex(text: unknown, name: string, size?: number): Uint8Array {
  check(typeof text === "string" && text.length % 2 === 0 && !/[^0-9a-f]/.test(text), `${name} is not lower-case hexadecimal`);
  check(size === undefined || text.length === 2 * size, `${name} is not ${size} bytes`);
  return hexToBytes(text);
}

export function toBase64(bytes: Uint8Array): string {
  const maxArguments = 8192;
  let characters = "";
  for (let at = 0; at < bytes.length; at += maxArguments) characters += Reflect.apply(String.fromCharCode, undefined, bytes.subarray(at, at + maxArguments));
  return btoa(characters);
}

export const toBase64URL = (bytes: Uint8Array): string => toBase64(bytes).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");

export function fromBase64(text: string): Uint8Array {
  const characters = atob(text);
  const bytes = new Uint8Array(characters.length);
  for (let i = 0; i < bytes.length; i++) bytes[i] = characters.charCodeAt(i); // Uint8Array.from would take as long as the rest of a receipt's check.
  return bytes;
}

/** Reader accepts only the one canonical spelling of each value. */
export class Reader {
  private readonly data: Uint8Array;
  private offset = 0;

  constructor(data: Uint8Array, private readonly name: string) {
    this.data = new Uint8Array(data.buffer, data.byteOffset, data.length); // A Buffer's slice would not copy.
  }

  /** whole reads all of data, and refuses any left over. */
  static whole<T>(data: Uint8Array, name: string, read: (reader: Reader) => T): T {
    const reader = new Reader(data, name);
    const value = read(reader);
    check(reader.offset === data.length, `${name} has bytes left over`);
    return value;
  }

  take(size: number): Uint8Array {
    return this.data.slice(this.skip(size), this.offset);
  }

  get remaining(): number {
    return this.data.length - this.offset;
  }

  /** skip gives the offset that it has started from. */
  private skip(size: number): number {
    if (!(size <= this.data.length - this.offset)) throw new Invalid(`${this.name} is cut short`);
    return (this.offset += size) - size;
  }

  /** record gives a function that returns the bytes which have been read since. */
  record(): () => Uint8Array {
    const start = this.offset;
    return () => this.data.subarray(start, this.offset);
  }

  atEnd(): boolean { return this.offset === this.data.length; }
  u8(): number { return this.data[this.skip(1)]; }
  u32(): number { return new DataView(this.take(4).buffer).getUint32(0); }
  u64(): bigint { return new DataView(this.take(8).buffer).getBigUint64(0); }
  hash(): Uint8Array { return this.take(hashSize); }
  sized(): Uint8Array { return this.take(Number(this.varint())); }

  varint(): bigint {
    if (this.data[this.offset] < 0x80) return BigInt(this.u8());
    let value = 0n;
    for (let shift = 0n; shift < 64n; shift += 7n) {
      const byte = this.u8();
      value |= BigInt(byte & 0x7f) << shift;
      if (byte >= 0x80) continue;
      if (byte === 0 && shift > 0n) throw new Invalid(`${this.name} has a number that is not in its shortest form`);
      if (value >> 64n === 0n) return value;
    }
    throw new Invalid(`${this.name} has a number of over 64 bits`);
  }

  flag(): boolean {
    const byte = this.u8();
    check(byte <= 1, `${this.name} has a flag that is neither 0 nor 1`);
    return byte === 1;
  }

  text(): string {
    const bytes = this.sized();
    return bytes.length < 0x80 && bytes.every((byte) => byte < 0x80) ? Reflect.apply(String.fromCharCode, undefined, bytes) : textOf(bytes, this.name);
  }

  list<T>(most: number, read: () => T): T[] {
    const count = this.varint();
    check(count <= most, `${this.name} has a list of more than ${most}`);
    return Array.from({ length: Number(count) }, read);
  }
}
