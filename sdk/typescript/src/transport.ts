// How calls reach a node: the JSON form of docs/api.md.

import { check, join, textOf, u32, u8 } from "./wire.js";

/** Post sends a JSON body and gives the answer's. It throws unless the status is 200. If it knows a node by its key and not by its URL, it must pass that key to identified. */
export interface Post {
  (url: string, body: string, signal: AbortSignal, headers?: Record<string, string>, identified?: (key: string) => void): Promise<string>;
  /** A member's history is read with this, or else with fetch. */
  stream?: Stream;
}

/** A Stream is like a Post, but gives the answer as it comes. The message of its error starts with any status that is not 200. */
export type Stream = (url: string, body: Uint8Array | string, signal: AbortSignal, headers: Record<string, string>, identified?: (key: string) => void) => AsyncIterable<Uint8Array>;

/** Room for a page of any listing, with the longest finality proof. */
const maxAnswerBytes = 8 << 20;

export async function readText(chunks: AsyncIterable<Uint8Array>): Promise<string> {
  const kept: Uint8Array[] = [];
  let size = 0;
  for await (const chunk of chunks) {
    if ((size += chunk.length) > maxAnswerBytes) throw new Error("its answer is too long");
    kept.push(chunk);
  }
  return textOf(join(kept), "the answer");
}

export function postBy(stream: Stream): Post {
  const post: Post = (url, body, signal, headers, identified) => readText(stream(url, body, signal, { "Content-Type": "application/json", ...headers }, identified));
  return Object.assign(post, { stream });
}

/** unlessAborted waits for some work, but no longer than a signal allows. */
export function unlessAborted<T>(work: Promise<T>, signal: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal.reason);
    signal.addEventListener("abort", abort);
    Promise.resolve(work).then(resolve, reject).finally(() => signal.removeEventListener("abort", abort));
    if (signal.aborted) queueMicrotask(abort); // Work that is done already still counts.
  });
}

/** boundedStream ends with its signal, even if the stream that it reads does not. */
export function boundedStream(stream: Stream): Stream {
  return async function* (url, body, signal, ...rest) {
    const chunks = stream(url, body, signal, ...rest)[Symbol.asyncIterator]();
    try {
      for (let chunk; !(chunk = await unlessAborted(chunks.next(), signal)).done;) yield chunk.value;
    } finally {
      chunks.return?.().catch(() => {}); // It has been given up.
    }
  };
}

async function* chunksOf({ body }: Response): AsyncGenerator<Uint8Array> {
  const reader = body!.getReader();
  try {
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) yield chunk.value;
  } finally {
    await reader.cancel();
  }
}

export const fetchStream: Stream = async function* (url, body, signal, headers) {
  const response = await fetch(url, { method: "POST", headers, body: body as BodyInit, signal, redirect: "error" });
  if (!response.ok) throw new Error(`${response.status} ${await readText(chunksOf(response))}`);
  yield* chunksOf(response);
};

/** PassedOver means that the transport will never talk to this node. */
export class PassedOver extends Error {}

/** A StreamEnded has the API's code for why, such as not_found, unless the stream was complete. */
export class StreamEnded extends Error {
  constructor(readonly code?: string, message = "the stream has ended") {
    super(message);
  }
}

/** Each message of a stream follows a byte of flags, and its length in four. */
const [prefixSize, endFlag] = [5, 2];

/** messagesOf makes a call whose answer is a stream, and always ends by throwing. */
export async function* messagesOf(stream: Stream, url: string, request: object, signal: AbortSignal, headers: Record<string, string>, identified?: (key: string) => void): AsyncGenerator<any, never> {
  const body = join([JSON.stringify(request)]);
  let [unread, size, needed] = [[] as Uint8Array[], 0, prefixSize];
  for await (const chunk of stream(url, join([u8(0), u32(body.length), body]), signal, { ...headers, "Content-Type": "application/connect+json" }, identified)) {
    unread.push(chunk);
    for (size += chunk.length; size >= needed;) {
      const bytes = unread.length > 1 ? join(unread) : unread[0];
      [unread, needed] = [[bytes], prefixSize + new DataView(bytes.buffer, bytes.byteOffset).getUint32(1)];
      check(needed <= maxAnswerBytes, "its answer is too long");
      if (size < needed) break;
      const message = JSON.parse(textOf(bytes.subarray(prefixSize, needed), "the answer"));
      if (bytes[0] & endFlag) throw new StreamEnded(message.error?.code, message.error?.message);
      [unread, size, needed] = [[bytes.subarray(needed)], size - needed, prefixSize];
      yield message;
    }
  }
  throw new StreamEnded();
}
