import assert from "node:assert/strict";
import { test } from "node:test";
import { Calendar } from "../src/calendar.js";

const at = (time: string) => BigInt(Date.parse(time));

test("a business day follows its zone through a change of the clocks", () => {
  const zone = { name: "Europe/Brussels", offsets: ["2027-01-01T00:00+01:00", "2027-03-28T03:00+02:00"] };
  const calendar = new Calendar(0n, { zone, day_change: "18:45", dvp_cutoff: "16:00", closed_at_weekends: true });
  assert.deepEqual(["2027-03-26", "2027-03-29"].map((date) => calendar.start(date)), [at("2027-03-25T17:45Z"), at("2027-03-28T16:45Z")]);
  assert.deepEqual([-1n, 0n].map((ms) => calendar.dateAt(at("2027-03-29T16:45Z") + ms)), ["2027-03-29", "2027-03-30"]);
  assert.deepEqual([true, false].map((withCash) => calendar.cutOff("2027-03-29", withCash)), [at("2027-03-29T14:00Z"), undefined]);
  assert.equal(calendar.with(["2027-03-29"]).addBusinessDays("2027-03-26", 1), "2027-03-30");
});

test("cut-offs change from the date that the operators have set", () => {
  const calendar = new Calendar(0n, { dvp_cutoff: "16:00" }).with([], [{ date: "2027-03-30", dvp: "12:00", fop: "13:00" }]);
  assert.deepEqual(["2027-03-29", "2027-03-30", "2027-03-31"].map((date) => calendar.cutOff(date, true)), [at("2027-03-29T16:00Z"), at("2027-03-30T12:00Z"), at("2027-03-31T12:00Z")]);
  assert.equal(calendar.cutOff("2027-03-30", false), at("2027-03-30T13:00Z"));
});
