// For Node.js only: a browser can't choose which certificates it accepts.

import type { IncomingMessage } from "node:http";
import { request } from "node:https";
import { type TLSSocket, connect } from "node:tls";
import type { Post } from "./client.js";
import type { Genesis } from "./genesis.js";
import { toHex } from "./wire.js";

const serverName = "validator.tidewater.invalid";
/** Room for a receipt with the longest finality proof. */
const maxAnswerBytes = 4 << 20;

/**
 * pinnedPost needs no certificate authority. It talks only to a node that proves
 * it holds one of the genesis file's network keys, or the key of one of your observers
 * (in hexadecimal, as keygen prints it), and sends nothing before then.
 */
export function pinnedPost(genesis: Genesis, observers: string[] = []): Post {
  const keys = new Set([...genesis.validators.map((validator) => toHex(validator.networkKey)), ...observers]);
  return async (url, body, signal, headers) => {
    const { hostname, port } = new URL(url);
    const host = hostname.replace(/^\[|\]$/g, "");
    const socket = connect({ host, port: Number(port || 443), servername: serverName, rejectUnauthorized: false });
    const abort = () => socket.destroy(signal.reason);
    signal.addEventListener("abort", abort);
    try {
      await new Promise((resolve, reject) => socket.once("secureConnect", resolve).on("error", reject));
      if (!keys.has(networkKey(socket))) throw new Error("it is not a validator of this network, nor one of your observers");
      return await exchange(socket, url, body, headers);
    } finally {
      signal.removeEventListener("abort", abort);
      socket.destroy();
    }
  };
}

function networkKey(socket: TLSSocket): string {
  const key = socket.getPeerX509Certificate()?.publicKey;
  if (key?.asymmetricKeyType !== "ed25519") return "";
  return Buffer.from(key.export({ format: "jwk" }).x!, "base64url").toString("hex");
}

async function exchange(socket: TLSSocket, url: string, body: string, headers?: Record<string, string>): Promise<string> {
  const options = { method: "POST", headers: { "Content-Type": "application/json", ...headers }, createConnection: () => socket };
  const response = await new Promise<IncomingMessage>((resolve, reject) => {
    request(url, options, resolve).on("error", reject).end(body);
  });
  let answer = "";
  for await (const chunk of response.setEncoding("utf8")) {
    answer += chunk;
    if (answer.length > maxAnswerBytes) throw new Error("its answer is too long");
  }
  if (response.statusCode !== 200) throw new Error(`${response.statusCode} ${answer}`);
  return answer;
}

/** observerNumber is what an observer has in place of a validator's index, for Archive.validator. */
export function observerNumber(key: string): number {
  return (Number.parseInt(key.slice(0, 8), 16) | 0x8000_0000) >>> 0;
}
