// Asks the node that served the page.

const patienceMs = 4000;

export class NoAnswer extends Error {}

const noAnswer = () => Promise.reject(new NoAnswer("this node is not answering"));

async function request(path, options) {
  const response = await fetch(path, { signal: AbortSignal.timeout(patienceMs), ...options }).catch(noAnswer);
  const text = await response.text().catch(noAnswer);
  if (response.ok) return text;
  throw new (response.status === 503 ? NoAnswer : Error)(text.startsWith("{") ? JSON.parse(text).message : text.trim());
}

export const askForText = (path) => request(path);
export const ask = async (path) => JSON.parse(await request(path));

/** call makes one of the API's calls. A public one needs no token. The console must work in a stall, so it asks for stale answers, and shows their age. */
export async function call(method, token, message) {
  if (/[^\w-]/.test(token)) throw new Error("a token has only letters, digits, - and _");
  const headers = { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) };
  return JSON.parse(await request(`tidewater.v1.DeskService/${method}`, { method: "POST", headers, body: JSON.stringify({ ...message, allowStale: true }) }));
}
