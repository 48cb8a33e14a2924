// Every validator as a tile whose area is its stake.

import { isCounted } from "./condition.js";
import { byId, count, html, membersOf, say, shareOf, stakeShare, svg } from "./elements.js";

const maxNamed = 4;

/** The tiles are laid out again only when the map's size or the table changes. */
let map = { size: "", tiles: [] };

/** squarify fills a box with strips of tiles, largest first, keeping them as near to square as it can. */
function squarify(validators, width, height, total) {
  const areas = validators.map((each) => shareOf(each.stake, total) * width * height);
  const boxes = [];
  for (let [x, y] = [0, 0]; boxes.length < areas.length; ) {
    const upright = width - x > height - y;
    const side = Math.max(Number.EPSILON, upright ? height - y : width - x);
    const first = boxes.length;
    const skew = (last, sum) => Math.max((areas[first] * side ** 2) / sum ** 2, sum ** 2 / (areas[last] * side ** 2));
    let [last, sum] = [first, areas[first]];
    while (last + 1 < areas.length && skew(last + 1, sum + areas[last + 1]) <= skew(last, sum)) sum += areas[++last];
    const depth = sum / side;
    for (let i = first, along = 0; i <= last; along += areas[i++] / depth) {
      const length = areas[i] / depth;
      boxes.push(upright ? { x, y: y + along, width: depth, height: length } : { x: x + along, y, width: length, height: depth });
    }
    if (upright) x += depth;
    else y += depth;
  }
  return boxes;
}

function layOut({ validators, total }, width, height) {
  const largest = validators.filter((each) => each.stake > 0n).toSorted((a, b) => Number(b.stake - a.stake));
  return squarify(largest, width, height, total).map(({ x, y, width, height }, i) => {
    const validator = largest[i];
    const gap = Math.min(1.5, Math.min(width, height) / 6);
    const title = svg("title");
    const element = svg("a", { href: `#/validator/${validator.index}`, tabindex: -1 }, title, svg("rect", { x, y, width: width - gap, height: height - gap, rx: gap }));
    const label = [validator.name, `#${validator.index}`].find((text) => height > 20 && width > 9 + 6 * text.length);
    if (label) element.append(svg("text", { x: x + 5, y: y + 14 }, label));
    return { validator, element, title, share: stakeShare(validator.stake, total) };
  });
}

/** stateOf says "absent" only on the word of a roll call: a certificate leaves out whoever voted late. */
export function stateOf(view) {
  const { presence, condition } = view.overview;
  const present = membersOf(presence.validators);
  const outdated = view.unreachable || !isCounted(view) || (condition === "stalled" && !presence.roll_call);
  return (index) => {
    if (outdated) return "unknown";
    if (present(index)) return "present";
    return presence.roll_call ? "absent" : "unknown";
  };
}

export function drawValidators(view) {
  const { network, overview } = view;
  const { width, height } = byId("validator-map").getBoundingClientRect();
  if (map.size !== `${width} ${height} ${network.epoch}`) {
    map = { size: `${width} ${height} ${network.epoch}`, tiles: layOut(network, width, height) };
    byId("validator-map").replaceChildren(...map.tiles.map((tile) => tile.element));
  }
  const state = stateOf(view);
  const groups = { present: [], absent: [], unknown: [] };
  for (const tile of map.tiles) {
    const now = state(tile.validator.index);
    groups[now].push(tile);
    if (tile.element.getAttribute("class") === now) continue;
    tile.element.setAttribute("class", now);
    tile.title.textContent = `${tile.validator.name} (#${tile.validator.index}): ${tile.share} of stake, ${now}`;
  }
  byId("validator-counts").replaceChildren(...Object.entries(groups).flatMap(([name, tiles]) =>
    tiles.length ? [html("i", { class: name }), `${count(tiles.length)} ${name}`] : []));
  const named = groups.absent.slice(0, maxNamed).map(({ validator, share }) => `${validator.name}\u00a0(${share})`);
  say("validator-detail", named.length ? `Largest absent: ${named.join(", ")}` : groups.unknown.length ? "" : "Every validator answered.");
  say("validator-note", overview.relay
    ? "Area is stake. Absent means not heard in time for the last roll call."
    : "Area is stake. This node sees only who signed its newest certificates; a relay sees who is absent.");
}
