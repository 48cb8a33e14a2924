// For Node.js only: a browser can't choose which certificates it accepts.

import type { IncomingMessage } from "node:http";
import { request } from "node:https";
import { type TLSSocket, connect, createSecureContext } from "node:tls";
import type { Genesis } from "./genesis.js";
import { Verifier } from "./receipt.js";
import { observerNumber, validatorsByKey } from "./table.js";
import { PassedOver, type Post, postBy, readText } from "./transport.js";

const serverName = "validator.tidewater.invalid";
const noObserver = "it is no observer of yours, and alsoRelays is not set";
/** It has no authorities, since they take 0.1 s to load and none is asked. */
const secureContext = createSecureContext({ ca: [] });

export { loadVerifier } from "./files.js";
export { observerNumber };

/**
 * pinnedPost needs no certificate authority. It talks only to a node that proves it holds a network key of the
 * latest table, or the key of one of your observers (in hexadecimal, as keygen prints it). Any validator could answer at
 * an address, so it shows a token only to the node that the token is for, and instructions only to a relay or an observer.
 * Any other node is asked only for handovers, which may show that its key or its role is a new one. Give it the client's
 * verifier, so that they learn together.
 *
 * With observers it talks to no relay, whose receipts they would not have checked. Set alsoRelays to read history that
 * they lack. See journal/bugs/bug-648-relays-beside-an-observer.md.
 */
export function pinnedPost(trusted: Verifier | Genesis, observers: string[] = [], { alsoRelays = false }: { alsoRelays?: boolean } = {}): Post {
  const { history } = trusted instanceof Verifier ? trusted : new Verifier(trusted);
  const objection = (key: string, url: string, authorization?: string) => {
    const isObserver = observers.includes(key);
    const number = isObserver ? observerNumber(key) : validatorsByKey(history.latest).get(key);
    if (number === undefined) return "it is not a validator of this network, nor one of your observers";
    if (!isObserver && observers.length > 0 && !alsoRelays) return noObserver;
    if (authorization && addresseeOf(authorization) !== number) return `the token is for node ${addresseeOf(authorization)}, and node ${number} answers`;
    if (url.endsWith("/Submit") && !isObserver && !history.latest.relays.includes(number)) return "it is a leaf, and only relays serve desks";
  };
  const toAnyone = postIf(async () => {});
  return postIf(async (key, url, signal, headers) => {
    const authorization = new Headers(headers).get("Authorization") ?? undefined;
    if (!objection(key, url, authorization)) return;
    const listing = new URL("/tidewater.v1.DeskService/ListHandovers", url).href;
    // The client's own fetch from this node may be what is waiting for us, so this one is from another source.
    await history.fetch(`unknown at ${listing}`, (request) => toAnyone(listing, request, signal), signal).catch(() => {}); // Then the objection stands.
    const standing = objection(key, url, authorization);
    if (standing) throw standing === noObserver ? new PassedOver(standing) : new Error(standing);
  });
}

/** addresseeOf reads which node a bearer token is good at. That comes after the member and the version of its key. */
const addresseeOf = (authorization: string): number => Buffer.from(authorization.replace(/^Bearer /, ""), "base64url").readUInt32BE(16);

/** postIf sends nothing until accept has passed the key that the node proves it holds. */
function postIf(accept: (key: string, url: string, signal: AbortSignal, headers?: Record<string, string>) => Promise<void>): Post {
  return postBy(async function* (url, body, signal, headers, identified) {
    signal.throwIfAborted();
    const { hostname, port } = new URL(url);
    const host = hostname.replace(/^\[|\]$/g, "");
    const socket = connect({ host, port: Number(port || 443), servername: serverName, rejectUnauthorized: false, secureContext });
    const abort = () => socket.destroy(signal.reason);
    signal.addEventListener("abort", abort);
    try {
      await new Promise((resolve, reject) => socket.once("secureConnect", resolve).on("error", reject));
      const key = networkKey(socket); // Node.js 20 gives a socket's certificate only once.
      await accept(key, url, signal, headers);
      if (socket.destroyed) throw new Error("the connection has ended");
      identified?.(key);
      yield* await exchange(socket, url, body, headers);
    } finally {
      signal.removeEventListener("abort", abort);
      socket.destroy();
    }
  });
}

function networkKey(socket: TLSSocket): string {
  const key = socket.getPeerX509Certificate()?.publicKey;
  if (key?.asymmetricKeyType !== "ed25519") return "";
  return Buffer.from(key.export({ format: "jwk" }).x!, "base64url").toString("hex");
}

async function exchange(socket: TLSSocket, url: string, body: Uint8Array | string, headers: Record<string, string>): Promise<IncomingMessage> {
  const response = await new Promise<IncomingMessage>((resolve, reject) => {
    request(url, { method: "POST", headers, createConnection: () => socket }, resolve).on("error", reject).end(body);
  });
  if (response.statusCode !== 200) throw new Error(`${response.statusCode} ${await readText(response)}`);
  return response;
}
