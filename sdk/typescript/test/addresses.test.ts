import assert from "node:assert/strict";
import { test } from "node:test";
import { listedNodes } from "../src/addresses.js";

test("a list of addresses as a spreadsheet saves it reads like a clean one", () => {
  const clean = "validator,peer,api\n0,a:1,https://a:2\n1,b:1,\n2,c:1,https://c:2/\n";
  const forms = [
    clean, clean.replaceAll(",", ";"), clean.replaceAll(",", "\t"), `sep=;\r\n${clean.replaceAll(",", ";")}`, `\ufeff${clean.replace(/[^,\n]+/g, '"$&"')}`,
    clean.replaceAll("\n", "\r"), clean.replaceAll("\n", ",\r\n,,\r\n"), `\n${clean.replace("api", " API ")}`,
  ];
  for (const form of forms) assert.deepEqual([...listedNodes(form)], [[0, "https://a:2"], [2, "https://c:2"]], form);
  for (const form of ["", `${clean}3,"d`]) assert.throws(() => listedNodes(form), /^Invalid: the list of addresses/);
});
