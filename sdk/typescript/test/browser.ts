import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import type { TestContext } from "node:test";
import { type Page, chromium } from "playwright-core";

/** openBrowser notes every error in a page or its worker. Only a request may fail, as it does while a node is down. */
export async function openBrowser(t: TestContext, errors: string[]) {
  const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium || command -v google-chrome", { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
  t.after(() => browser.close());
  const context = await browser.newContext({ viewport: { width: 1440, height: 1000 }, ignoreHTTPSErrors: true });
  context.setDefaultTimeout(60_000);
  context.on("weberror", (error) => errors.push(String(error.error().stack)));
  context.on("console", (message) => message.type() === "error" && !message.text().startsWith("Failed to load resource") && errors.push(message.text()));
  return context;
}

/** A devnet greets once it has started its nodes, which may not be listening yet. */
export async function visitOnceListening(t: TestContext, page: Page, url: string) {
  while (!(await fetch(url, { method: "HEAD", signal: t.signal }).then(() => true, () => t.signal.aborted))) await page.waitForTimeout(100);
  await page.goto(url);
}

export const shows = (page: Page, selector: string, text: string | RegExp) => page.locator(selector, { hasText: text }).first().waitFor()
  .catch(async () => assert.fail(`${selector} never showed ${text}. The page says: ${(await page.innerText("body")).replace(/\s+/g, " ").slice(0, 600)}`));
