// Presence, the wait and throughput over the last minutes, by the node's clock.

import { nowAtNode } from "./condition.js";
import { closes } from "./blocks.js";
import { byId, count, keepsLedger, percent, say, sentence, svg, whyNoLedger } from "./elements.js";

const minute = 60_000;
const spans = [2 * minute, 4 * minute, 10 * minute];
const averagingMs = 10_000;
/** A line is broken where nothing was measured for this long. */
const gapMs = 8_000;
const margin = { left: 40, top: 6, bottom: 20 };

export function drawTrends({ overview, network, final, samples }) {
  const end = nowAtNode();
  const known = end - (final[0]?.final_at_ms ?? end);
  const span = spans.findLast((each) => known >= 0.75 * each) ?? spans[0];
  const period = { start: end - span, end, gap: Math.max(gapMs, 2 * network.parameters.block_interval_ms) };
  const shown = (points) => points.filter(([at]) => at >= period.start);

  // Blocks reach back to before the page was opened, and samples go on through a stall.
  const counts = [...final.map((block) => ({ at: block.final_at_ms, share: block.share_present })), ...samples].sort((a, b) => a.at - b.at);
  const presence = shown(counts.map(({ at, share }) => [at, share]).filter(([, share]) => share > 0));
  const atLeast = overview.relay ? "" : "≥ "; // Only a relay gets roll calls.
  say("presence-figure", presence.length ? `${atLeast}${percent(presence.at(-1)[1])}` : "–");
  say("presence-extreme", presence.length ? `at the last count; the chart’s lowest is ${atLeast}${percent(Math.min(...values(presence)))}` : "");
  drawChart("presence-chart", period, { top: 1, label: (share) => percent(share, 0), limit: 2 / 3, area: true, main: presence });

  if (!keepsLedger(overview)) {
    for (const note of ["wait-note", "throughput-note"]) say(note, sentence(whyNoLedger(overview)));
  }

  const waits = (field) => shown(final.filter((block) => block.longest_wait_ms > 0).map((block) => [block.final_at_ms, block[field] / 1000]));
  const longest = waits("longest_wait_ms");
  const worst = Math.max(0, ...values(longest));
  say("wait-figure", worst ? `${longest.at(-1)[1].toFixed(1)} s` : "–");
  say("wait-extreme", worst ? `for the latest transfers; the chart’s longest is ${worst.toFixed(1)} s` : "");
  drawChart("wait-chart", period, { top: roundUp(Math.max(10, worst)), label: (seconds) => `${seconds} s`, main: longest, second: waits("mean_wait_ms") });

  const rates = keepsLedger(overview) ? throughput(final, period) : [];
  say("throughput-figure", rates.length ? formatRate(rates.at(-1)[1]) : "–");
  drawChart("throughput-chart", period, { top: roundUp(Math.max(1, ...values(rates))), label: count, area: true, main: rates });
}

const values = (points) => points.map(([, value]) => value);
const endings = (block) => block.settled + block.refused;
const formatRate = (rate) => (rate > 0 && rate < 10 ? rate.toFixed(1) : count(Math.round(rate)));

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 8, 10].find((step) => step * power >= value);
}

/**
 * throughput averages from one final block to another, so that it doesn't jump
 * as a block enters or leaves the window. With none in the window it is zero.
 */
function throughput(final, { start, end }) {
  const points = [];
  let [oldest, next, outcomes] = [0, 1, 0];
  for (let at = end - Math.floor((end - start) / 1000) * 1000; at <= end; at += 1000) {
    for (; next < final.length && final[next].final_at_ms <= at; next++) outcomes += endings(final[next]);
    if (next < 2) continue;
    const last = final[next - 1].final_at_ms;
    while (oldest + 2 < next && final[oldest + 1].final_at_ms <= last - averagingMs) outcomes -= endings(final[++oldest]);
    // A closing block becomes final just before the next block of transfers, whose outcomes would count for no time.
    if (oldest + 2 < next && closes(final[oldest])) outcomes -= endings(final[++oldest]);
    const whole = final[next - 1].height - final[oldest].height === next - 1 - oldest;
    if (at - last > averagingMs) points.push([at, 0]);
    else if (whole) points.push([at, (1000 * outcomes) / Math.max(1000, last - final[oldest].final_at_ms)]);
  }
  return points;
}

function runs(points, gap) {
  const found = [];
  points.forEach((point, i) => (i > 0 && point[0] - points[i - 1][0] <= gap ? found.at(-1).push(point) : found.push([point])));
  return found;
}

function drawChart(id, { start, end, gap }, { top, label, limit, area, main, second = [] }) {
  const { width, height } = byId(id).getBoundingClientRect();
  const x = (at) => (margin.left + ((at - start) / (end - start)) * (width - margin.left)).toFixed(1);
  const y = (value) => (margin.top + (1 - value / top) * (height - margin.top - margin.bottom)).toFixed(1);
  const level = (value, kind) => svg("line", { class: kind, x1: margin.left, x2: width, y1: y(value), y2: y(value) });
  const trace = (run) => `M${run.map(([at, value]) => `${x(at)} ${y(value)}`).join("L")}`;
  // The round caps of "h0" make a dot of a single point.
  const line = (points, kind) => svg("path", { class: kind, d: runs(points, gap).map((run) => `${trace(run)}h0`).join("") });
  const floors = runs(area ? main : [], gap).map((run) => `${trace(run)}V${y(0)}H${x(run[0][0])}Z`);
  const time = (at, anchor) => svg("text", { x: x(at), y: height - 2, "text-anchor": anchor }, at === end ? "now" : `${(end - at) / minute} min ago`);

  byId(id).replaceChildren(
    ...[0, top / 2, top].flatMap((value) => [
      level(value, "grid"),
      svg("text", { x: margin.left - 7, y: y(value), dy: 4, "text-anchor": "end" }, label(value)),
    ]),
    time(start, "start"), time((start + end) / 2, "middle"), time(end, "end"),
    svg("path", { class: "area", d: floors.join("") }),
    ...(limit ? [level(limit, "limit")] : []),
    line(second, "second"), line(main, "main"));
}
