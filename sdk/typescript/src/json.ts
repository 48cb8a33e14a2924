import { Invalid, check } from "./wire.js";

const tokens = /"(?:[^"\\]|\\.)*"(\s*:)?|-?\d[\d.eE+-]*|[{}[\]]/g;
/** No file of ours comes near this depth, and reviving a far deeper one would overflow the stack. */
const maxDepth = 64;

/**
 * parseObject is JSON.parse without its silent losses: it refuses a name that appears twice
 * and half of a surrogate pair, and gives each integer as a bigint.
 */
export function parseObject(text: string, name: string): Record<string, any> {
  try {
    JSON.parse(text);
  } catch {
    throw new Invalid(`${name} is not JSON`);
  }
  const open: Set<string>[] = [];
  // Each value becomes a string that starts with a letter for its type.
  const tagged = text.replace(tokens, (token, colon?: string) => {
    if (token === "{" || token === "[") check(open.push(new Set()) <= maxDepth, `${name} is nested too deeply`);
    else if (token === "}" || token === "]") open.pop();
    else if (colon) claim(open.at(-1)!, JSON.parse(token.slice(0, -colon.length)), name);
    else if (token.startsWith('"')) return `"s${token.slice(1)}`;
    else if (/^(0|-?[1-9]\d*)$/.test(token)) return `"n${token}"`;
    return token;
  });
  const parsed = JSON.parse(tagged, (_, value) => {
    if (typeof value !== "string") return value;
    check(!/\p{Surrogate}/u.test(value), `${name} has half of a surrogate pair`);
    return value.startsWith("n") ? BigInt(value.slice(1)) : value.slice(1);
  });
  check(parsed instanceof Object && !Array.isArray(parsed), `${name} is not a JSON object`);
  return parsed;
}

function claim(seen: Set<string>, key: string, name: string): void {
  check(!seen.has(key), `${name} has ${JSON.stringify(key)} twice`);
  seen.add(key);
}
